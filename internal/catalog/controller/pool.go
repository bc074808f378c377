package controller

import (
	"context"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/source"
)

const (
	// poolDeletionDelay lets a configuration reach every replica before a pool that this one lacks loses its entries.
	poolDeletionDelay = 10 * time.Minute
	// redescriptionDivisor limits the servers that a changed configuration takes out of service at once to a tenth.
	redescriptionDivisor = 10
)

// poolState is what the controller knows of a pool beyond the catalog. The goroutine of Controller.run owns it.
type poolState struct {
	Pool
	controller *Controller
	model      string
	// probeOptions is the value for catalog.Process.ProbeOptions.
	probeOptions uint64

	sources     []*sourceState
	stopSources context.CancelFunc
	// dirtyURLs holds the entries that may no longer match the sources or the configuration.
	dirtyURLs   []string
	inspections map[string]*inspection
	// outdatedURLs holds servers that were described with other options, and redescribedURLs the last that were taken
	// out of service for that reason.
	outdatedURLs, redescribedURLs []string
	election                      modelElection
	// listTimes holds the time at which a source began to list each URL, for as long as findEntryTime needs it.
	listTimes map[string]time.Time
	// incompleteTime is the last time at which the pool lacked a source's report, or the partition a layout.
	incompleteTime time.Time
	// removalTimes tells since when this controller has known of each pending removal.
	removalTimes map[string]time.Time
	// noticeTimes holds the time of the last notice of each sidecar that is shutting down.
	noticeTimes map[string]time.Time
}

// SetPools applies the replica's configuration. It leaves the catalog's other pools as they are, for poolDeletionDelay.
// pools must include every pool of the earlier calls that the catalog has.
func (controller *Controller) SetPools(ctx context.Context, pools []Pool) error {
	return controller.edit(ctx, func(editor *catalog.Editor) {
		for _, configured := range pools {
			controller.configurePool(editor, configured)
		}
	})
}

func (controller *Controller) configurePool(editor *catalog.Editor, configured Pool) {
	model := configured.Config.Model
	stored, pool := controller.options.GetCatalog().FindPool(model), controller.pools[model]
	if stored == nil && configured.IsRemoved {
		return
	}
	if pool == nil {
		pool = &poolState{
			controller: controller, model: model, inspections: map[string]*inspection{}, incompleteTime: time.Now(),
			listTimes: map[string]time.Time{}, removalTimes: map[string]time.Time{},
			noticeTimes: map[string]time.Time{},
		}
		controller.pools[model] = pool
	} else {
		pool.stopSources()
	}
	pool.Pool, pool.probeOptions = configured, max(1, xxhash.Sum64String(configured.Prober.DescribeOptions()))
	pool.startSources()
	entries := editor.EditPool(model)
	if entries.SetSourceDigest(source.ComputeDigest(configured.Config)); stored == nil {
		pool.importLegacyServers(entries)
	}
	pool.importOverrides(entries)
	// The name stays valid if the operator deletes the key again.
	if names := configured.Config.ServedModels; len(names) > 0 && !slices.Contains(names, entries.GetServedModel()) &&
		controller.division.layout == nil {
		entries.SetServedModel(names[0])
	}
	pool.outdatedURLs, controller.holds.isDue = nil, true
	for entry := range stored.ListEntries() {
		pool.dirtyURLs = append(pool.dirtyURLs, entry.URL)
		pool.updateInspection(entry.URL, entry)
		if entry.Process.ProbeOptions != pool.probeOptions {
			pool.outdatedURLs = append(pool.outdatedURLs, entry.URL)
		}
		if entry.Process.IsShuttingDown {
			pool.noticeTimes[entry.URL] = time.Now()
		}
		if entry.HeldSlotCount > 0 {
			controller.holds.addServer(ServerKey{model, entry.URL})
		}
	}
}

// storeEntry derives the entry's slots from its origin, and deletes an entry that has nothing left to remember
// or belongs to another partition.
func (pool *poolState) storeEntry(entries *catalog.PoolEditor, entry catalog.Server) {
	pool.trackRemoval(&entry)
	previous, _ := entries.FindEntry(entry.URL)
	tenure := pool.controller.division.findServerTenure(pool.model, entry.URL)
	entry.Process.IsShuttingDown = entry.Process.IsShuttingDown && entry.State == catalog.InService
	if entry.IsLeaving = entry.HasNotice() || tenure.isReleasing; tenure.isOwned {
		pool.controller.division.storeOverride(pool.model, entry)
	} else {
		entry = catalog.Server{URL: entry.URL}
	}
	slotCount := pool.countSlots(entry.Origin)
	entry.HeldSlotCount = min(entry.HeldSlotCount, slotCount)
	entry.Slots = slotCount - entry.HeldSlotCount
	if entry.IsMember() != previous.IsMember() {
		entry.State, entry.Reason = catalog.Pending, ""
		forgetUnprovenDescription(&entry)
	}
	if entry.IsMember() != previous.IsMember() || slotCount != previous.CountSlots() {
		pool.controller.holds.isDue = true
	}
	if slotCount == 0 && !entry.IsDraining && !entry.Origin.IsRemoved {
		entries.DeleteEntry(entry.URL)
	} else {
		entries.SetEntry(entry)
	}
}

// countSlots returns 0 for a server that nothing lists.
func (pool *poolState) countSlots(origin catalog.Origin) int {
	switch {
	case origin.AddedSlots > 0:
		return origin.AddedSlots
	case origin.IsAdded && origin.Source == "":
		return max(1, pool.Config.Slots)
	default:
		return origin.ListedSlots
	}
}

// redescribeOutdatedServers takes the next part of outdatedURLs out of service once the previous part has left Pending.
func (pool *poolState) redescribeOutdatedServers(editor *catalog.Editor) {
	if len(pool.outdatedURLs) == 0 {
		return
	}
	entries := editor.EditPool(pool.model)
	if slices.ContainsFunc(pool.redescribedURLs, func(url string) bool {
		entry, _ := entries.FindEntry(url)
		return entry.State == catalog.Pending && !entry.IsDraining && entry.IsMember()
	}) {
		return
	}
	limit := max(1, pool.controller.options.GetCatalog().FindPool(pool.model).CountServers()/redescriptionDivisor)
	pool.redescribedURLs = nil
	pool.outdatedURLs = slices.DeleteFunc(pool.outdatedURLs, func(url string) bool {
		entry, _ := entries.FindEntry(url)
		if entry.State != catalog.InService || entry.Process.ProbeOptions == pool.probeOptions {
			return true
		}
		if entry.IsDraining || len(pool.redescribedURLs) == limit {
			return false
		}
		entry.State, entry.Reason = catalog.Pending,
			"the pool's configuration has changed, so the server is described again"
		pool.storeEntry(entries, entry)
		pool.redescribedURLs = append(pool.redescribedURLs, url)
		return true
	})
}

// deleteIdlePools deletes each pool that the configuration lacks, once it has had no request for poolDeletionDelay.
func (controller *Controller) deleteIdlePools(editor *catalog.Editor) {
	for stored := range controller.options.GetCatalog().ListPools() {
		model, pool := stored.Model, controller.pools[stored.Model]
		switch idleTime, isIdle := controller.idleTimes[model]; {
		case pool != nil && !pool.IsRemoved, controller.load.GetLoad().LiveModels[model]:
			delete(controller.idleTimes, model)
		case !isIdle:
			controller.idleTimes[model] = time.Now()
		case time.Since(idleTime) >= poolDeletionDelay:
			editor.DeletePool(model)
			controller.division.resetPool(model)
			delete(controller.idleTimes, model)
			if delete(controller.pools, model); pool != nil {
				for url := range pool.inspections {
					pool.updateInspection(url, nil)
				}
			}
		}
	}
}
