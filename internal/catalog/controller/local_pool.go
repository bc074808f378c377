package controller

import (
	"iter"
	"slices"
	"time"

	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/partition"
)

const (
	// configurationTimeout is the time for which a new pool waits until the other partitions have it too.
	configurationTimeout = 3 * time.Second
	// The stored ListedSlotCount may be wrong by 1/listedSlotDivisor, so that another partition's servers rarely cause a
	// delta.
	listedSlotDivisor = 100
)

// CellReport tells which servers of a cell are in use. Its JSON is part of the peer format.
type CellReport struct {
	Model   string     `json:"model"`
	Profile profile.ID `json:"profile"`
	Index   int        `json:"index"`
	// Version is a version of the catalog that the cell and all shard leaders have applied.
	Version uint64 `json:"version"`
	// UsedURLs lists the draining servers with a slot that is granted, leased or not known to be free.
	UsedURLs []string `json:"used_urls,omitempty"`
}

// describePools returns the value of partition.Input.Pools.
func (controller *Controller) describePools(
	editor *catalog.Editor, cells []CellReport,
) map[string]*partition.LocalPool {
	pools, load := map[string]*partition.LocalPool{}, controller.load.GetLoad()
	for _, model := range editor.ListModels() {
		entries, local := editor.EditPool(model), &partition.LocalPool{HasRequests: load.LiveModels[model]}
		if pool := controller.pools[model]; pool != nil && !pool.IsRemoved {
			pool.describeListing(entries, local)
		}
		header := entries.GetHeader()
		local.ServedModel, local.ProposedModel = header.ServedModel, header.ProposedModel
		local.SourceDigest, local.ListedSlotCount = header.SourceDigest, header.ListedSlotCount
		local.DemandSlotCount = load.DemandSlotCounts[model]
		describeEntries(entries, local, slices.DeleteFunc(slices.Clone(cells),
			func(report CellReport) bool { return report.Model != model }))
		pools[model] = local
	}
	for server := range load.SlotCounts {
		if local := pools[server.Model]; local != nil {
			bucket := &local.Buckets[partition.FindBucket(server.URL)]
			bucket.IsUsed, bucket.IsDrained = true, false
		}
	}
	return pools
}

// listEndpoints iterates over the URLs that the sources list, with the slots from the first source of each.
func (pool *poolState) listEndpoints() iter.Seq2[string, int] {
	return func(yield func(string, int) bool) {
		for index, state := range pool.sources {
			for url, endpoint := range state.endpoints {
				isRepeated := slices.ContainsFunc(pool.sources[:index],
					func(earlier *sourceState) bool { return earlier.endpoints[url].URL != "" })
				if !isRepeated && !yield(url, endpoint.Slots) {
					return
				}
			}
		}
	}
}

// describeListing counts the servers of all partitions that are neither drained nor removed.
func (pool *poolState) describeListing(entries *catalog.PoolEditor, local *partition.LocalPool) {
	slotCounts, total := map[string]int{}, 0
	for url, slotCount := range pool.listEndpoints() {
		slotCounts[url] = slotCount
	}
	for url, override := range pool.controller.division.layout.FindPool(pool.model).ListOverrides() {
		if override.IsDraining || override.IsRemoved {
			delete(slotCounts, url)
		} else if _, isListed := slotCounts[url]; !isListed || override.AddedSlots > 0 {
			slotCounts[url] = pool.countSlots(buildOverriddenEntry(url, override).Origin)
		}
	}
	for url, slotCount := range slotCounts {
		local.Buckets[partition.FindBucket(url)].SlotCount += slotCount
		total += slotCount
	}
	local.ServerCount, local.ServedModels, local.IsListed = len(slotCounts), pool.Config.ServedModels, !pool.hasUnreadSource()
	local.HasReports = !slices.ContainsFunc(pool.sources, func(state *sourceState) bool { return !state.hasReported })
	if !local.HasReports || pool.controller.division.layout == nil {
		pool.incompleteTime = time.Now()
	}
	local.IsOverdue = time.Since(pool.incompleteTime) >= configurationTimeout
	stored := entries.GetHeader().ListedSlotCount
	if (local.IsListed || total > stored) && max(total-stored, stored-total)*listedSlotDivisor > stored {
		entries.SetListedSlotCount(total)
	}
}

func describeEntries(entries *catalog.PoolEditor, local *partition.LocalPool, cells []CellReport) {
	for index := range local.Buckets {
		local.Buckets[index].IsDrained = true
	}
	addProfile := func(ids *[]profile.ID, id profile.ID) {
		if id != 0 && !slices.Contains(*ids, id) {
			*ids = append(*ids, id)
		}
	}
	for entry := range entries.ListEntries() {
		if !entry.IsMember() {
			continue
		}
		bucket := &local.Buckets[partition.FindBucket(entry.URL)]
		bucket.IsUsed, bucket.IsDrained = true, bucket.IsDrained && isDrained(&entry, cells)
		if entry.State != catalog.Rejected {
			addProfile(&bucket.Profiles, entry.Profile)
		}
		if entry.IsActive() {
			addProfile(&bucket.ActiveProfiles, entry.Profile)
			bucket.ActiveSlotCount += entry.Slots
		}
	}
}

// isDrained reports whether a server is unused, and its cell and all shard leaders know that it is leaving.
func isDrained(entry *catalog.Server, cells []CellReport) (isConfirmed bool) {
	if !entry.IsLeaving {
		return false
	}
	for _, report := range cells {
		if slices.Contains(report.UsedURLs, entry.URL) {
			return false
		}
		isConfirmed = isConfirmed || report.Index == entry.Cell && report.Profile == entry.Profile &&
			report.Version >= max(entry.LeaveVersion, entry.CellVersion, entry.Epoch)
	}
	return isConfirmed
}
