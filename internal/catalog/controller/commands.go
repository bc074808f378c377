package controller

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"lengthwise/internal/catalog"
	"lengthwise/internal/config"
	"lengthwise/internal/config/settings"
	"lengthwise/internal/partition"
)

// ServerChange is an operator's change of servers. Its JSON is part of the peer format.
type ServerChange struct {
	// Change is normalized. Only its parts about servers apply.
	settings.Change
	// AllowsUnknownServers is set if an earlier call may have stored the change, or if other partitions get it too.
	AllowsUnknownServers bool `json:"allows_unknown_servers,omitzero"`
	// IsDryRun returns the result or the refusal, and changes nothing.
	IsDryRun bool `json:"is_dry_run,omitzero"`
}

// ChangeResult tells which of the servers that a change names belong to the partition. It has ignored the others.
type ChangeResult struct {
	OwnedServers []ServerKey `json:"owned_servers,omitempty"`
	// FoundURLs lists those that had an entry before the change.
	FoundURLs []string `json:"found_urls,omitempty"`
}

// ChangeServers applies change as a whole or not at all. A refusal wraps settings.ErrInvalidChange.
func (controller *Controller) ChangeServers(ctx context.Context, change ServerChange) (ChangeResult, error) {
	var result ChangeResult
	err := controller.editUnlessRefused(ctx, func(editor *catalog.Editor) (err error) {
		result, err = controller.applyChange(editor, change)
		return err
	})
	if err != nil {
		return ChangeResult{}, err
	}
	return result, nil
}

// editUnlessRefused is edit for an operator's change. An error of apply wraps settings.ErrInvalidChange.
func (controller *Controller) editUnlessRefused(ctx context.Context, apply func(*catalog.Editor) error) error {
	var refusal error
	if err := controller.edit(ctx, func(editor *catalog.Editor) { refusal = apply(editor) }); err != nil {
		return err
	}
	if refusal != nil {
		return fmt.Errorf("%w: %w", settings.ErrInvalidChange, refusal)
	}
	return nil
}

func (controller *Controller) applyChange(editor *catalog.Editor, change ServerChange) (result ChangeResult, err error) {
	models := slices.DeleteFunc(slices.Sorted(maps.Keys(controller.pools)), func(model string) bool {
		return controller.pools[model].IsRemoved
	})
	if models, err = change.SelectModels(models); err != nil {
		return result, fmt.Errorf("replica %s maintains the catalog: %w", controller.options.Name, err)
	}
	for _, model := range models {
		for _, url := range change.ListURLs() {
			if controller.division.findServerTenure(model, url).isOwned {
				result.OwnedServers = append(result.OwnedServers, ServerKey{model, url})
			}
			if _, exists := editor.FindEntry(model, url); exists {
				result.FoundURLs = append(result.FoundURLs, url)
			}
		}
	}
	if err := change.CheckKnownServers(result.FoundURLs); err != nil && !change.AllowsUnknownServers {
		return result, err
	}
	plans := make([]changePlan, len(models))
	for index, model := range models {
		plans[index] = changePlan{controller.pools[model], editor.EditPool(model), map[string]catalog.Server{}}
		if err := plans[index].addChange(change.Change); err != nil {
			return result, err
		}
	}
	if change.IsDryRun {
		return result, nil
	}
	for _, plan := range plans {
		for _, entry := range plan.changed {
			plan.pool.storeEntry(plan.entries, entry)
		}
	}
	return result, nil
}

// changePlan holds the entries of one pool that a command changes, until it is known to be valid.
type changePlan struct {
	pool    *poolState
	entries *catalog.PoolEditor
	changed map[string]catalog.Server
}

func (plan changePlan) findEntry(url string) (catalog.Server, bool) {
	if entry, isChanged := plan.changed[url]; isChanged {
		return entry, true
	}
	return plan.entries.FindEntry(url)
}

func (plan changePlan) addChange(change settings.Change) error {
	isReset := slices.Contains(change.Reset, settings.ResetServers)
	controller, model := plan.pool.controller, plan.pool.model
	needsServer := (isReset || plan.hasUndrainedServer()) &&
		(!controller.division.hasOtherSlots(model) || controller.load.GetLoad().LiveModels[model])
	if isReset {
		for entry := range plan.entries.ListEntries() {
			entry.IsDraining, entry.Origin.IsRemoved, entry.Origin.IsRemovalPending = false, false, false
			entry.Origin.IsAdded, entry.Origin.AddedSlots = false, 0
			plan.changed[entry.URL] = entry
		}
	}
	for _, url := range change.AddServers {
		if !controller.division.findServerTenure(model, url).isOwned {
			continue
		}
		if err := plan.addServer(url, change.Slots); err != nil {
			return fmt.Errorf("server %s: %w", url, err)
		}
	}
	for _, url := range change.DrainServers {
		if entry, exists := plan.findEntry(url); exists && !entry.Origin.IsRemoved {
			entry.IsDraining = true
			plan.changed[url] = entry
		}
	}
	plan.removeServers(change.RemoveServers)
	if needsServer && !plan.hasUndrainedServer() {
		return fmt.Errorf("model %q would have no server left for its accepted requests; add one first", model)
	}
	return nil
}

// addServer stores only a difference from the server's listing.
func (plan changePlan) addServer(url string, requestedSlots int) error {
	entry, _ := plan.findEntry(url)
	origin := &entry.Origin
	entry.URL, entry.IsDraining, origin.IsRemoved, origin.IsRemovalPending = url, false, false, false
	if origin.AddedSlots = cmp.Or(requestedSlots, origin.AddedSlots); origin.AddedSlots == origin.ListedSlots {
		origin.AddedSlots = 0
	}
	origin.IsAdded = origin.Source == "" || origin.AddedSlots != 0
	plan.changed[url] = entry
	return config.CheckSlotCount(cmp.Or(origin.AddedSlots, origin.ListedSlots, plan.pool.Config.Slots))
}

func (plan changePlan) hasUndrainedServer() bool { return len(plan.listUndrainedServers()) > 0 }

// listUndrainedServers may list a server twice.
func (plan changePlan) listUndrainedServers() (undrained []catalog.Server) {
	for _, entry := range slices.AppendSeq(slices.Collect(maps.Values(plan.changed)), plan.entries.ListEntries()) {
		entry, _ = plan.findEntry(entry.URL)
		if !entry.IsDraining && !entry.Origin.IsRemoved && plan.pool.countSlots(entry.Origin) > 0 {
			undrained = append(undrained, entry)
		}
	}
	return undrained
}

// importLegacyServers adds the live changes of release 0.4 to a pool that is new in the catalog.
func (pool *poolState) importLegacyServers(entries *catalog.PoolEditor) {
	for url, override := range pool.controller.options.ListLegacyServers(pool.model) {
		entry := catalog.Server{
			URL: url, State: catalog.Pending, IsDraining: override.State == settings.ServerDraining,
			Origin: catalog.Origin{
				IsAdded: override.Slots > 0, WasListed: !override.WasUnlisted,
				IsRemoved: override.State == settings.ServerRemoved,
			},
		}
		if !override.HasDefaultSlots {
			entry.Origin.AddedSlots = override.Slots
		}
		pool.storeEntry(entries, entry)
	}
}

// ListOverrides returns what operators have changed among the servers of a configured pool, by URL. With a layout, that
// covers all partitions.
func ListOverrides(pool *catalog.Pool, divided *partition.Pool, defaultSlotCount int) map[string]settings.ServerOverride {
	overrides := map[string]settings.ServerOverride{}
	addEntry := func(entry *catalog.Server, slotCount int) {
		var override settings.ServerOverride
		if origin := entry.Origin; origin.IsAdded {
			override = settings.ServerOverride{
				State: settings.ServerAdded, Slots: slotCount,
				WasUnlisted: !origin.WasListed, HasDefaultSlots: origin.AddedSlots == 0,
			}
		}
		if entry.IsDraining {
			override.State = settings.ServerDraining
		} else if entry.Origin.IsRemoved {
			override.State = settings.ServerRemoved
		}
		if override.State != "" {
			overrides[entry.URL] = override
		}
	}
	for url, override := range divided.ListOverrides() {
		addEntry(new(buildOverriddenEntry(url, override)), cmp.Or(override.AddedSlots, defaultSlotCount))
	}
	for entry := range pool.ListEntries() {
		addEntry(entry, entry.CountSlots())
	}
	return overrides
}
