// Package settings defines an operator's live changes. Those of policies and bounds are stored in the replicated log
// and overlay the configuration file. Those of servers are stored in the catalog. The package performs no I/O.
package settings

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"strings"

	"lengthwise/internal/config"
	"lengthwise/internal/scheduling/scheduler"
)

// format changes whenever an older release would misread the stored document or drop a part of it.
const format = 1

// Overrides holds the live changes by model.
type Overrides map[string]PoolOverrides

// PoolOverrides holds one pool's live changes.
type PoolOverrides struct {
	// Scheduler maps keys of the configuration's scheduler section to values.
	Scheduler map[string]string `json:"scheduler,omitempty"`
	// Servers is keyed by normalized URL. Only release 0.4 and earlier stored it, and a new pool of the catalog imports
	// it.
	Servers map[string]ServerOverride `json:"servers,omitempty"`
}

// ServerState is what an operator requested for a server.
type ServerState string

// Values of ServerState.
const (
	ServerAdded    ServerState = "added"
	ServerDraining ServerState = "draining"
	ServerRemoved  ServerState = "removed"
)

// ServerOverride changes one server. With a positive Slots it also applies to a server that no other source lists.
type ServerOverride struct {
	State ServerState `json:"state"`
	Slots int         `json:"slots,omitempty"`
	// WasUnlisted is set if no source listed the server when it was added.
	WasUnlisted bool `json:"was_unlisted,omitempty"`
	// HasDefaultSlots is set if Slots is the pool's default, which applies only while no source lists the server.
	HasDefaultSlots bool `json:"has_default_slots,omitempty"`
}

type document struct {
	Format int       `json:"format"`
	Pools  Overrides `json:"pools"`
}

// DecodeOverrides decodes the stored form. Empty data has no overrides.
func DecodeOverrides(data []byte) (Overrides, error) {
	stored := document{Pools: Overrides{}}
	if len(data) == 0 {
		return stored.Pools, nil
	}
	if err := json.Unmarshal(data, &stored); err != nil || stored.Format != format {
		return nil, errors.Join(fmt.Errorf("live settings have format %d, expected %d; upgrade this replica",
			stored.Format, format), err)
	}
	for _, pool := range stored.Pools {
		pool.migrateScheduler()
	}
	return stored.Pools, nil
}

// storedPolicyNames maps the policies that earlier releases could store
// to the one that preempts, or does not, as they did.
var storedPolicyNames = map[string]scheduler.Policy{
	"feedback": scheduler.PolicyGittins, "shortest-preemptive": scheduler.PolicyGittins,
	"shortest": scheduler.PolicyFCFS,
}

// migrateScheduler replaces the settings that no longer exist. Unlike a file, the log cannot be edited before a start.
func (stored PoolOverrides) migrateScheduler() {
	delete(stored.Scheduler, "victim")
	delete(stored.Scheduler, "aging_rate")
	if policy, isReplaced := storedPolicyNames[strings.ToLower(stored.Scheduler["policy"])]; isReplaced {
		stored.Scheduler["policy"] = string(policy)
	}
}

// NewOverrides takes the values of the schedulers' keys by model and key, and retains those maps.
func NewOverrides(values map[string]map[string]string) Overrides {
	overrides := Overrides{}
	for model, modelValues := range values {
		overrides[model] = PoolOverrides{Scheduler: modelValues}
	}
	return overrides
}

// ListSchedulerValues returns a copy of what NewOverrides takes.
func (overrides Overrides) ListSchedulerValues() map[string]map[string]string {
	values := map[string]map[string]string{}
	for model, stored := range overrides {
		values[model] = maps.Clone(stored.Scheduler)
	}
	return values
}

// Encode returns the stored form, which is equal for equal overrides.
func (overrides Overrides) Encode() ([]byte, error) {
	if len(overrides) == 0 {
		return nil, nil
	}
	return json.Marshal(document{Format: format, Pools: overrides})
}

// ResolveScheduler returns the pool's effective scheduler settings. They are usable
// even with an error, which names the keys that this release cannot apply.
func (overrides Overrides) ResolveScheduler(pool *config.Pool) (resolved config.Scheduler, err error) {
	resolved = pool.Scheduler
	for key, value := range overrides[pool.Model].Scheduler {
		changed, keyError := resolved.WithValue(key, value)
		if err = errors.Join(err, keyError); keyError == nil {
			resolved = changed
		}
	}
	return resolved, err
}
