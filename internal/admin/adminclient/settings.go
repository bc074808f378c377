package adminclient

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"lengthwise/internal/admin"
	"lengthwise/internal/config/settings"
)

// PrintSettings prints the effective scheduler settings and the live changes.
func (console Console) PrintSettings(ctx context.Context) error {
	return console.printSettings(console.Client.GetSettings(ctx))
}

// SetSettings applies assignments of the form KEY=VALUE to model, or to every pool if model is empty.
func (console Console) SetSettings(ctx context.Context, model string, assignments []string) error {
	change := settings.Change{Model: model, SetScheduler: map[string]string{}}
	for _, assignment := range assignments {
		key, value, isValid := strings.Cut(assignment, "=")
		if !isValid {
			return fmt.Errorf("invalid argument %q, expected KEY=VALUE such as max_wait=5s", assignment)
		}
		change.SetScheduler[normalizeKey(key)] = strings.TrimSpace(value)
	}
	return console.printSettings(console.Client.ChangeSettings(ctx, change))
}

// ResetSettings returns keys, which are those of settings.Change.Reset, to the configuration file's values.
func (console Console) ResetSettings(ctx context.Context, model string, keys []string) error {
	change := settings.Change{Model: model}
	for _, key := range keys {
		change.Reset = append(change.Reset, normalizeKey(key))
	}
	return console.printSettings(console.Client.ChangeSettings(ctx, change))
}

func normalizeKey(key string) string {
	return strings.TrimPrefix(strings.ReplaceAll(strings.ToLower(strings.TrimSpace(key)), "-", "_"), "scheduler.")
}

func (console Console) printSettings(current *admin.Settings, err error) error {
	if err != nil {
		return err
	}
	return printResult(console, current, writeSettings)
}

func writeSettings(output io.Writer, current *admin.Settings) {
	fmt.Fprintln(output, "MODEL\tSETTING\tVALUE\tSOURCE")
	for _, model := range slices.Sorted(maps.Keys(current.Schedulers)) {
		values, overrides := current.Schedulers[model], current.Overrides[model]
		for _, key := range slices.Sorted(maps.Keys(values)) {
			source := "file"
			if overrides.Scheduler[key] != "" {
				source = "live"
			}
			writeText(output, "%s\t%s\t%s\t%s\n", model, key, values[key], source)
		}
		for _, url := range slices.Sorted(maps.Keys(overrides.Servers)) {
			value := string(overrides.Servers[url].State)
			if slots := overrides.Servers[url].Slots; slots > 0 {
				value += fmt.Sprintf(", %d slots", slots)
			}
			writeText(output, "%s\t%s\t%s\tlive\n", model, url, value)
		}
	}
}
