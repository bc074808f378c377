package controller

import (
	"context"
	"maps"
	"slices"

	"lengthwise/internal/catalog"
	"lengthwise/internal/partition"
)

// division tells which servers belong to this partition. The catalog has an entry only for those.
type division struct {
	identity partition.Identity
	// layout includes the changes for the next delta. It may be changed only if isEdited is set.
	layout   *partition.Layout
	isEdited bool
	// summaries holds those of the last AdvanceLayout.
	summaries []*partition.Summary
}

// tenure is a partition's relation to one bucket.
type tenure struct{ isOwned, isReleasing bool }

func (division *division) findTenure(model string, bucketIndex int) tenure {
	if division.layout == nil {
		return tenure{isOwned: division.identity.IsOriginal}
	}
	self, _ := division.layout.FindMember(division.identity.ClusterID)
	pool := division.layout.FindPool(model)
	if pool == nil || self.HasLeft() || pool.Buckets[bucketIndex].Owner != self.Number {
		return tenure{}
	}
	return tenure{isOwned: true, isReleasing: pool.Buckets[bucketIndex].IsReleasing}
}

func (division *division) findServerTenure(model, url string) tenure {
	return division.findTenure(model, partition.FindBucket(url))
}

func (division *division) editPool(model string) *partition.Pool {
	if !division.isEdited {
		division.layout, division.isEdited = division.layout.Clone(), true
	}
	return division.layout.FindPool(model)
}

// storeOverride copies what operators have changed of an owned entry to the layout.
func (division *division) storeOverride(model string, entry catalog.Server) {
	origin := entry.Origin
	override := partition.Override{
		IsAdded: origin.IsAdded, AddedSlots: origin.AddedSlots, IsRemoved: origin.IsRemoved, IsDraining: entry.IsDraining,
		IsRemovalPending: origin.IsRemovalPending,
	}
	if entry.HasUnprovenLabel() && origin.Source != "" {
		override.UnprovenLabel = origin.Revision
	}
	override.WasListed = origin.WasListed && override != partition.Override{}
	if pool := division.layout.FindPool(model); pool != nil && pool.FindOverride(entry.URL) != override {
		division.editPool(model).SetOverride(entry.URL, override)
	}
}

func (division *division) resetPool(model string) {
	if division.layout.FindPool(model) != nil {
		self, _ := division.layout.FindMember(division.identity.ClusterID)
		division.editPool(model).Reset(self.Number)
	}
}

// hasOtherSlots reports whether another partition serves model.
func (division *division) hasOtherSlots(model string) bool {
	return slices.ContainsFunc(division.summaries, func(summary *partition.Summary) bool {
		return summary.FindPool(model) != nil && summary.FindPool(model).SlotCount > 0
	})
}

// listSurplus adds up the partition.PoolSummary.SurplusSlotCounts of the other partitions.
func (division *division) listSurplus() map[ServerKey]int {
	slotCounts := map[ServerKey]int{}
	for _, summary := range division.summaries {
		for model, pool := range summary.Pools {
			for url, count := range pool.SurplusSlotCounts {
				slotCounts[ServerKey{model, url}] += count
			}
		}
	}
	return slotCounts
}

// storeLayout adds the layout to the next delta if it has changed.
func (division *division) storeLayout(editor *catalog.Editor, stored *partition.Layout) {
	if division.isEdited && !division.layout.Equals(stored) {
		editor.SetLayout(division.layout)
	}
	division.isEdited = false
}

// AdvanceLayout merges what the other partitions have published, and takes this partition's next step in dividing the
// servers. It fills input.Pools. cells holds recent reports, which only a release needs.
func (controller *Controller) AdvanceLayout(ctx context.Context, input partition.Input, cells []CellReport) error {
	return controller.edit(ctx, func(editor *catalog.Editor) {
		previousSurplus := controller.division.listSurplus()
		controller.division.summaries = input.Summaries
		controller.holds.isDue = controller.holds.isDue || !maps.Equal(previousSurplus, controller.division.listSurplus())
		input.Pools = controller.describePools(editor, cells)
		controller.replaceLayout(editor, controller.division.layout.Advance(input))
	})
}

// ChangeLayout applies an operator's change. A refusal wraps settings.ErrInvalidChange.
func (controller *Controller) ChangeLayout(
	ctx context.Context, summaries []*partition.Summary, change partition.Change,
) error {
	return controller.editUnlessRefused(ctx, func(editor *catalog.Editor) error {
		clusterID := controller.division.identity.ClusterID
		next, err := controller.division.layout.MergeSummaries(clusterID, summaries).ApplyChange(clusterID, change)
		if err == nil {
			controller.replaceLayout(editor, next)
		}
		return err
	})
}

// replaceLayout adapts the entries in the same delta, so that no version of the catalog has another partition's server.
func (controller *Controller) replaceLayout(editor *catalog.Editor, next *partition.Layout) {
	previous := controller.division
	controller.division.layout, controller.division.isEdited = next, true
	for _, model := range editor.ListModels() {
		var isChanged [partition.BucketCount]bool
		for index := range isChanged {
			isChanged[index] = previous.findTenure(model, index) != controller.division.findTenure(model, index) ||
				previous.layout == nil && next != nil // The first layout lacks the overrides.
		}
		entries, pool := editor.EditPool(model), controller.pools[model]
		if slices.Contains(isChanged[:], true) {
			controller.followBuckets(entries, model, &isChanged)
		}
		if pool != nil {
			pool.followServedModel(entries)
		}
	}
}

func (controller *Controller) followBuckets(
	entries *catalog.PoolEditor, model string, isChanged *[partition.BucketCount]bool,
) {
	pool := controller.pools[model]
	for entry := range entries.ListEntries() {
		if index := partition.FindBucket(entry.URL); isChanged[index] {
			tenure := controller.division.findTenure(model, index)
			switch entry.IsLeaving = entry.HasNotice() || tenure.isReleasing; {
			case pool != nil:
				pool.applyListing(&entry)
				pool.storeEntry(entries, entry)
			case tenure.isOwned:
				entries.SetEntry(entry)
			default:
				entries.DeleteEntry(entry.URL)
			}
		}
	}
	if pool == nil {
		return
	}
	pool.importOverrides(entries)
	for url := range pool.listEndpoints() {
		if index := partition.FindBucket(url); isChanged[index] && controller.division.findTenure(model, index).isOwned {
			pool.dirtyURLs = append(pool.dirtyURLs, url)
		}
	}
}

// importOverrides adds the entries that operators have changed while another partition owned them.
func (pool *poolState) importOverrides(entries *catalog.PoolEditor) {
	for url, override := range pool.controller.division.layout.FindPool(pool.model).ListOverrides() {
		if _, exists := entries.FindEntry(url); !exists {
			entry := buildOverriddenEntry(url, override)
			pool.applyListing(&entry)
			pool.storeEntry(entries, entry)
		}
	}
}

func buildOverriddenEntry(url string, override partition.Override) catalog.Server {
	return catalog.Server{
		URL: url, State: catalog.Pending, IsDraining: override.IsDraining,
		Label: catalog.LabelBinding{Revision: override.UnprovenLabel, IsBroken: override.UnprovenLabel != ""},
		Origin: catalog.Origin{
			IsAdded: override.IsAdded, AddedSlots: override.AddedSlots, WasListed: override.WasListed,
			IsRemoved: override.IsRemoved, IsRemovalPending: override.IsRemovalPending,
		},
	}
}

// followServedModel takes the pool's name from the layout. While that has none, the partition may only propose one.
func (pool *poolState) followServedModel(entries *catalog.PoolEditor) {
	shared := pool.controller.division.layout.FindPool(pool.model)
	switch {
	case shared == nil:
	case shared.ServedModel == "" && pool.IsRemoved:
		entries.SetProposedModel("")
	case shared.ServedModel == "":
		if name := entries.GetServedModel(); name != "" {
			entries.SetProposedModel(name)
		}
	case shared.ServedModel != entries.GetServedModel():
		entries.SetServedModel(shared.ServedModel)
		for entry := range entries.ListEntries() {
			pool.dirtyURLs = append(pool.dirtyURLs, entry.URL)
		}
		fallthrough
	default:
		entries.SetProposedModel("")
	}
}
