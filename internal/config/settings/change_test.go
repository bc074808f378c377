package settings

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/config"
)

var (
	testModels = []string{"chat", "batch"}
	testPools  = []*config.Pool{
		{Model: "chat", Scheduler: config.Scheduler{MaxWait: time.Second}},
		{Model: "batch", Scheduler: config.Scheduler{MaxWait: time.Hour}},
	}
)

// applyChanges also requires that each update is idempotent.
func applyChanges(t *testing.T, changes ...Change) Overrides {
	t.Helper()
	var data []byte
	for _, change := range changes {
		update := BuildUpdate(change, testModels)
		changed, err := update(data)
		if err == nil {
			data, err = update(changed)
		}
		if err != nil || !bytes.Equal(changed, data) {
			t.Fatalf("change %+v: first result %s, second result %s, error %v", change, changed, data, err)
		}
	}
	overrides, err := DecodeOverrides(data)
	if err != nil {
		t.Fatal(err)
	}
	return overrides
}

func TestSchedulerChangesOverlayEachPool(t *testing.T) {
	overrides := applyChanges(t, Change{SetScheduler: map[string]string{"max_wait": "5 S", "policy": "FCFS", "headroom_fraction": "0"}},
		Change{Model: "batch", Reset: []string{"max_wait"}})
	overrides["chat"].Scheduler["key_of_a_later_release"] = "1"
	for index, expectedWait := range []time.Duration{5 * time.Second, time.Hour} {
		resolved, err := overrides.ResolveScheduler(testPools[index])
		if options := resolved.BuildOptions(); options.MaxWait != expectedWait || options.Policy != "fcfs" || options.HeadroomFraction >= 0 || (err != nil) != (index == 0) {
			t.Errorf("pool %d: expected fcfs with max_wait=%s and no headroom, actual %+v with error %v", index, expectedWait, options, err)
		}
	}
}

func TestInvalidChangesAreRefused(t *testing.T) {
	set := func(key, value string) Change { return Change{SetScheduler: map[string]string{key: value}} }
	for expected, change := range map[string]Change{
		"expected a positive duration":     set("max_wait", "-1s"),
		"expected a value":                 set("max_pause", ""),
		"expected a number greater than 1": set("max_slowdown", "0.5"),
		"expected a positive number":       set("headroom_fraction", "NaN"),
		"expected true or false":           set("disable_affinity", "2"),
		`unknown policy "random"`:          set("policy", "random"),
		"cannot change while running":      set("predictor", "constant"),
		`did you mean "policy"?`:           {Reset: []string{"polcy"}},
		`unknown model "Chat"`:             {Model: "Chat"},
		"requires a model":                 {AddServers: []string{"http://third"}},
		"must not contain credentials":     {Model: "chat", AddServers: []string{"http://user:key@third"}},
	} {
		if err := change.Normalize(testModels); !errors.Is(err, ErrInvalidChange) || !strings.Contains(err.Error(), expected) {
			t.Errorf("change %+v: expected an error containing %q, actual %v", change, expected, err)
		}
	}
}

func TestStoredSettingsOfEarlierReleasesAreMigrated(t *testing.T) {
	for name, expected := range map[string]string{
		"Feedback": "gittins", "shortest-preemptive": "gittins", "shortest": "fcfs",
	} {
		overrides, decodeErr := DecodeOverrides([]byte(`{"format":1,"pools":{"chat":{"scheduler":` +
			`{"victim":"cheapest","aging_rate":"0","policy":"` + name + `"}}}}`))
		resolved, err := overrides.ResolveScheduler(testPools[0])
		if err = errors.Join(decodeErr, err); err != nil || resolved.Policy != expected {
			t.Errorf("stored policy %q: expected %q, actual %q with error %v", name, expected, resolved.Policy, err)
		}
	}
}

func TestLaterFormatIsNotOverwritten(t *testing.T) {
	if data, err := BuildUpdate(Change{}, testModels)([]byte(`{"format":2,"pools":{}}`)); err == nil {
		t.Errorf("expected an error, actual data %q", data)
	}
}
