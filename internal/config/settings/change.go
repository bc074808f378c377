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

// Change is an atomic edit of the overrides. Its parts apply in the order of the fields.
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

// BuildUpdate returns a function that applies change to the stored form of the overrides. It is
// idempotent, so a compare-and-swap loop may call it again on data that already has the change.
func BuildUpdate(change Change, pools []Pool) func(data []byte) ([]byte, error) {
	isRepeated := false
	return func(data []byte) ([]byte, error) {
		overrides, err := DecodeOverrides(data)
		if err != nil {
			return nil, err
		}
		if err := overrides.applyChange(change, pools, isRepeated); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidChange, err)
		}
		isRepeated = true
		return overrides.Encode()
	}
}

func (overrides Overrides) applyChange(change Change, pools []Pool, isRepeated bool) error {
	selected, err := change.selectPools(pools)
	if err = cmp.Or(err, change.normalizeValues()); err != nil {
		return err
	}
	if !isRepeated { // A server that this change has reset is no longer known.
		if err := overrides.checkServersExist(slices.Concat(change.DrainServers, change.RemoveServers), selected); err != nil {
			return err
		}
	}
	for model, stored := range overrides { // This includes models that have left the configuration.
		if change.Model == "" || change.Model == model {
			stored.resetKeys(change.Reset)
		}
	}
	for _, pool := range selected {
		if err := overrides.changePool(change, pool); err != nil {
			return err
		}
	}
	maps.DeleteFunc(overrides, func(_ string, stored PoolOverrides) bool { return len(stored.Scheduler)+len(stored.Servers) == 0 })
	return nil
}

func (change *Change) selectPools(pools []Pool) ([]Pool, error) {
	var models []string
	for _, pool := range pools {
		if models = append(models, pool.Model); pool.Model == change.Model {
			return []Pool{pool}, nil
		}
	}
	switch {
	case change.Model != "":
		return nil, fmt.Errorf("unknown model %.80q, expected one of %q", change.Model, models)
	case len(change.AddServers) > 0 && len(pools) > 1:
		return nil, fmt.Errorf("adding a server requires a model, one of %q", models)
	}
	return pools, nil
}

// normalizeValues checks what does not depend on the stored overrides, and normalizes the URLs.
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

func (overrides Overrides) checkServersExist(urls []string, pools []Pool) error {
	for _, pool := range pools {
		slotsByURL := pool.indexSlots()
		urls = slices.DeleteFunc(urls, func(url string) bool { return slotsByURL[url] > 0 || overrides[pool.Model].Servers[url].State != "" })
	}
	if len(urls) > 0 {
		return fmt.Errorf("server %s is in no selected pool", urls[0])
	}
	return nil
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

func (overrides Overrides) changePool(change Change, pool Pool) error {
	changed := PoolOverrides{Scheduler: map[string]string{}, Servers: map[string]ServerOverride{}}
	maps.Copy(changed.Scheduler, overrides[pool.Model].Scheduler)
	maps.Copy(changed.Scheduler, change.SetScheduler)
	maps.Copy(changed.Servers, overrides[pool.Model].Servers)
	editor := serverEditor{overrideByURL: changed.Servers, listedSlots: pool.indexSlots()}
	for _, url := range change.AddServers {
		if err := editor.addServer(url, change.Slots, pool.Slots); err != nil {
			return fmt.Errorf("server %s: %w", url, err)
		}
	}
	for _, url := range change.DrainServers {
		editor.drainServer(url)
	}
	for _, url := range change.RemoveServers {
		editor.removeServer(url)
	}
	needsServer := overrides.hasActiveServer(pool) || slices.Contains(change.Reset, ResetServers)
	overrides[pool.Model] = changed
	if needsServer && !overrides.hasActiveServer(pool) {
		return fmt.Errorf("model %q would have no server left for its accepted requests; add one first", pool.Model)
	}
	return nil
}

func (overrides Overrides) hasActiveServer(pool Pool) bool {
	return slices.ContainsFunc(overrides.ResolveServers(pool), func(server Server) bool { return !server.Draining })
}

// serverEditor stores only differences from the listed servers: those of the configuration file and discovery.
type serverEditor struct {
	overrideByURL map[string]ServerOverride
	listedSlots   map[string]int
}

func (editor serverEditor) addServer(url string, requestedSlots, defaultSlots int) error {
	previous, listedSlots := editor.overrideByURL[url], editor.listedSlots[url]
	slots := cmp.Or(requestedSlots, previous.resolveSlots(listedSlots), defaultSlots)
	editor.overrideByURL[url] = ServerOverride{
		State:           ServerAdded,
		Slots:           slots,
		WasUnlisted:     listedSlots == 0 && (previous.State == "" || previous.WasUnlisted),
		HasDefaultSlots: requestedSlots == 0 && (previous.Slots == 0 || previous.HasDefaultSlots),
	}
	if slots == listedSlots {
		delete(editor.overrideByURL, url)
	}
	return config.CheckSlotCount(slots)
}

func (editor serverEditor) drainServer(url string) {
	if override := editor.overrideByURL[url]; override.State != ServerRemoved && override.Slots+editor.listedSlots[url] > 0 {
		override.State = ServerDraining
		editor.overrideByURL[url] = override
	}
}

// removeServer also stores the removal of a URL that a source has stopped listing, because it may list it again.
func (editor serverEditor) removeServer(url string) {
	override := editor.overrideByURL[url]
	delete(editor.overrideByURL, url)
	if editor.listedSlots[url] > 0 || override.State != "" && !override.WasUnlisted {
		editor.overrideByURL[url] = ServerOverride{State: ServerRemoved}
	}
}
