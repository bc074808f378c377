package settings

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"lengthwise/internal/config"
)

// Elements of Change.Reset that name a whole section.
const (
	ResetScheduler = "scheduler"
	ResetServers   = "servers"
)

// ErrInvalidChange reports that a change was refused and nothing was stored.
var ErrInvalidChange = errors.New("invalid change")

// Change is an operator's edit. Its parts apply in the order of the fields. Those about servers go to the catalog.
type Change struct {
	// Model selects one pool. Without it the change applies to every pool, but AddServers needs a single one.
	Model string `json:"model,omitempty"`
	// Reset lists scheduler keys, ResetScheduler or ResetServers, which return to the configuration file's values.
	Reset        []string          `json:"reset,omitempty"`
	SetScheduler map[string]string `json:"set_scheduler,omitempty"`
	// AddServers also undoes a drain or a removal. Slots defaults to the server's current count, then to the pool's.
	AddServers    []string `json:"add_servers,omitempty"`
	Slots         int      `json:"slots,omitempty"`
	DrainServers  []string `json:"drain_servers,omitempty"`
	RemoveServers []string `json:"remove_servers,omitempty"`
}

// HasServerChanges reports whether the change concerns the catalog.
func (change Change) HasServerChanges() bool {
	return len(change.ListURLs()) > 0 || slices.Contains(change.Reset, ResetServers)
}

// ListURLs returns the servers that the change names.
func (change Change) ListURLs() []string {
	return slices.Concat(change.AddServers, change.DrainServers, change.RemoveServers)
}

// CheckKnownServers refuses to drain or remove a server that is not among knownURLs.
func (change Change) CheckKnownServers(knownURLs []string) error {
	for _, url := range slices.Concat(change.DrainServers, change.RemoveServers) {
		if !slices.Contains(knownURLs, url) {
			return fmt.Errorf("server %s is in no selected pool", url)
		}
	}
	return nil
}

// Normalize checks what does not depend on the stored state, and normalizes the URLs. models are the configured ones.
func (change *Change) Normalize(models []string) error {
	_, err := change.SelectModels(models)
	if err = cmp.Or(err, change.normalizeValues()); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidChange, err)
	}
	return nil
}

// SelectModels returns those of models to which the change applies.
func (change Change) SelectModels(models []string) ([]string, error) {
	switch {
	case slices.Contains(models, change.Model):
		return []string{change.Model}, nil
	case change.Model != "":
		return nil, fmt.Errorf("unknown model %.80q, expected one of %q", change.Model, models)
	case len(change.AddServers) > 0 && len(models) > 1:
		return nil, fmt.Errorf("adding a server requires a model, one of %q", models)
	}
	return models, nil
}

// BuildUpdate returns a function that applies a normalized change to the stored form of the overrides. It is
// idempotent, so a compare-and-swap loop may call it again on data that already has the change.
func BuildUpdate(change Change, models []string) func(data []byte) ([]byte, error) {
	return func(data []byte) ([]byte, error) {
		overrides, err := DecodeOverrides(data)
		if err != nil {
			return nil, err
		}
		overrides.applyChange(change, models)
		return overrides.Encode()
	}
}

// ListSchedulerChanges returns the values that a normalized change gives the schedulers' keys, by model and key. The
// value of a key that it resets is empty.
func (overrides Overrides) ListSchedulerChanges(change Change, models []string) map[string]map[string]string {
	values, changed := overrides.ListSchedulerValues(), NewOverrides(overrides.ListSchedulerValues())
	changed.applyChange(change, models)
	for model, modelValues := range values {
		maps.DeleteFunc(modelValues, func(key, _ string) bool { return changed[model].Scheduler[key] != "" })
		for key := range modelValues {
			modelValues[key] = ""
		}
	}
	selected, _ := change.SelectModels(models)
	for _, model := range selected {
		if values[model] == nil {
			values[model] = map[string]string{}
		}
		maps.Copy(values[model], change.SetScheduler)
	}
	return values
}

func (overrides Overrides) applyChange(change Change, models []string) {
	for model, stored := range overrides { // This includes models that have left the configuration.
		if change.Model == "" || change.Model == model {
			stored.resetKeys(change.Reset)
		}
	}
	selected, _ := change.SelectModels(models)
	for _, model := range selected {
		changed := PoolOverrides{Scheduler: map[string]string{}, Servers: overrides[model].Servers}
		maps.Copy(changed.Scheduler, overrides[model].Scheduler)
		maps.Copy(changed.Scheduler, change.SetScheduler)
		overrides[model] = changed
	}
	overrides.DeleteEmptyPools()
}

// DeleteEmptyPools deletes the pools without a change.
func (overrides Overrides) DeleteEmptyPools() {
	maps.DeleteFunc(overrides, func(_ string, stored PoolOverrides) bool {
		return len(stored.Scheduler)+len(stored.Servers) == 0
	})
}

func (change *Change) normalizeValues() (err error) {
	for _, urls := range []*[]string{&change.AddServers, &change.DrainServers, &change.RemoveServers} {
		if *urls, err = NormalizeURLs(*urls); err != nil {
			return err
		}
	}
	for _, key := range change.Reset {
		if key != ResetScheduler && key != ResetServers {
			if err := config.CheckLiveSchedulerKey(key); err != nil {
				return err
			}
		}
	}
	for key, value := range change.SetScheduler {
		if _, err := (config.Scheduler{}).WithValue(key, value); err != nil {
			return err
		}
	}
	return nil
}

// NormalizeURLs returns the canonical form of each server URL.
func NormalizeURLs(urls []string) (normalized []string, err error) {
	normalized = make([]string, len(urls))
	for index, url := range urls {
		if normalized[index], err = config.NormalizeServerURL(url); err != nil {
			return nil, err
		}
	}
	return normalized, nil
}

func (stored PoolOverrides) resetKeys(keys []string) {
	for _, key := range keys {
		switch key {
		case ResetScheduler:
			clear(stored.Scheduler)
		case ResetServers:
			clear(stored.Servers)
		default:
			delete(stored.Scheduler, key)
		}
	}
}
