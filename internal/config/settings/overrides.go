// Package settings defines an operator's live changes of servers, policies and
// bounds. They are stored in the replicated log and overlay the configuration
// file and discovery. The package performs no I/O.
package settings

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lengthwise/internal/config"
	"lengthwise/internal/scheduling/scheduler"
)

// format changes whenever an older release would misread the stored document or drop a part of it.
const format = 1

// Pool is one model as the configuration file and discovery describe it.
type Pool struct {
	Model string
	// Slots is the slot count of an added server that names none.
	Slots     int
	Servers   []config.Server
	Scheduler config.Scheduler
}

// Server is a server of a pool with the live changes applied.
type Server struct {
	URL      string
	Slots    int
	Draining bool
	Zone     string
}

// Overrides holds the live changes by model.
type Overrides map[string]PoolOverrides

// PoolOverrides holds one pool's live changes.
type PoolOverrides struct {
	// Scheduler maps keys of the configuration's scheduler section to values.
	Scheduler map[string]string `json:"scheduler,omitempty"`
	// Servers is keyed by normalized URL.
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

// resolveSlots returns the server's effective slot count. listedSlots is 0 if no source lists it.
func (override ServerOverride) resolveSlots(listedSlots int) int {
	if override.HasDefaultSlots {
		return cmp.Or(listedSlots, override.Slots)
	}
	return cmp.Or(override.Slots, listedSlots)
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
		return nil, errors.Join(fmt.Errorf("live settings have format %d, expected %d; upgrade this replica", stored.Format, format), err)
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

// Encode returns the stored form, which is equal for equal overrides.
func (overrides Overrides) Encode() ([]byte, error) {
	if len(overrides) == 0 {
		return nil, nil
	}
	return json.Marshal(document{Format: format, Pools: overrides})
}

// ResolveScheduler returns the pool's effective scheduler settings. They are usable
// even with an error, which names the keys that this release cannot apply.
func (overrides Overrides) ResolveScheduler(pool Pool) (resolved config.Scheduler, err error) {
	resolved = pool.Scheduler
	for key, value := range overrides[pool.Model].Scheduler {
		changed, keyError := resolved.WithValue(key, value)
		if err = errors.Join(err, keyError); keyError == nil {
			resolved = changed
		}
	}
	return resolved, err
}

// ResolveServers returns the pool's effective servers, sorted by URL.
func (overrides Overrides) ResolveServers(pool Pool) []Server {
	overrideByURL, slotsByURL := overrides[pool.Model].Servers, pool.indexSlots()
	for url, override := range overrideByURL {
		slotsByURL[url] = override.resolveSlots(slotsByURL[url])
	}
	zoneByURL := make(map[string]string, len(pool.Servers))
	for _, server := range pool.Servers {
		zoneByURL[server.URL] = server.Zone
	}
	var servers []Server
	for _, url := range slices.Sorted(maps.Keys(slotsByURL)) {
		if state := overrideByURL[url].State; state != ServerRemoved && slotsByURL[url] > 0 {
			servers = append(servers, Server{
				URL: url, Slots: slotsByURL[url], Draining: state == ServerDraining, Zone: zoneByURL[url],
			})
		}
	}
	return servers
}

func (pool Pool) indexSlots() map[string]int {
	slotsByURL := make(map[string]int, len(pool.Servers))
	for _, server := range pool.Servers {
		slotsByURL[server.URL] = server.Slots
	}
	return slotsByURL
}
