package partition

import (
	"time"

	"lengthwise/internal/catalog/profile"
)

// Identity is what a partition knows of itself without a Layout.
type Identity struct {
	Name string `json:"name"`
	// ClusterID is the founding ID of its log, or empty until it has been founded.
	ClusterID string `json:"cluster_id"`
	// IsOriginal is set if it was founded without a name. Its stored IDs then have number 0.
	IsOriginal bool `json:"is_original,omitzero"`
	ShardCount int  `json:"shard_count"`
	// ConfiguredNames lists the partitions of its configuration, in ascending order.
	ConfiguredNames []string `json:"configured_names"`
}

// Summary is what any replica publishes about its partition. It is immutable, and its JSON is part of the peer format.
type Summary struct {
	Identity
	// IsServing is set if the replica follows a majority of its partition. Otherwise the other fields may be outdated.
	IsServing bool `json:"is_serving"`
	// Layout is the partition's committed copy. It is nil until the partition has a number.
	Layout *Layout `json:"layout,omitempty"`
	// Pools holds the pools of the partition's catalog by model, including those of which it has no server.
	Pools map[string]*PoolSummary `json:"pools"`
	// Keys tells routers which idempotency keys the partition holds. This package does not interpret it.
	Keys []byte `json:"keys,omitempty"`
}

// PoolSummary describes the part of a pool that one partition has.
type PoolSummary struct {
	// SlotCount is the sum over Profiles.
	SlotCount int `json:"slot_count"`
	// PendingSlotCount counts the slots of the servers whose first description has neither ended nor failed.
	PendingSlotCount int `json:"pending_slot_count,omitzero"`
	// UsedSlotCount counts the slots of the open attempts, and WaitingCount the queued and paused requests.
	UsedSlotCount int `json:"used_slot_count"`
	WaitingCount  int `json:"waiting_count"`
	// MissCost is the mean time per token by which a miss in the prefix caches delays a short prompt, as the cells measure it.
	MissCost time.Duration `json:"miss_cost_ns,omitzero"`
	// IsClosing is set while the partition passes all of its servers to others. It can pass the last of them only
	// without requests, so it should get new ones only if no other partition has slots.
	IsClosing bool `json:"is_closing,omitzero"`
	// SurplusSlotCounts holds, by URL, the slots of the open attempts on servers that have left the pool. Another
	// partition may have the same engine under another pool or URL.
	SurplusSlotCounts map[string]int `json:"surplus_slot_counts,omitempty"`
	// Profiles lists those with active servers, oldest first.
	Profiles []ProfileSummary `json:"profiles"`
	// ContextLength is described by catalog.Pool.FindContextLength.
	ContextLength int `json:"context_length,omitzero"`

	// SourceDigest, ListedSlotCount and ProposedModel are described by catalog.PoolHeader.
	SourceDigest    uint64 `json:"source_digest,omitzero"`
	ListedSlotCount int    `json:"listed_slot_count,omitzero"`
	ProposedModel   string `json:"proposed_model,omitzero"`
}

// ProfileSummary describes a partition's active servers of one profile.
type ProfileSummary struct {
	ID profile.ID `json:"id"`
	// ContextLength is 0 if the servers report no limit.
	ContextLength int `json:"context_length,omitzero"`
	SlotCount     int `json:"slot_count"`
}

// FindPool returns nil for a nil Summary or an unknown model.
func (summary *Summary) FindPool(model string) *PoolSummary {
	if summary == nil {
		return nil
	}
	return summary.Pools[model]
}

// View is what one process knows of all partitions. It is immutable.
type View struct {
	// Layout merges all published copies. It is nil for a cluster without partitions.
	Layout *Layout
	// Partitions is indexed by Number, and includes those that have left. A cluster without partitions has one element,
	// and one whose partitions have yet to be numbered has none.
	Partitions []Status
}

// Status is one partition in a View.
type Status struct {
	Member
	// Summary is the last one that was received, or nil.
	Summary *Summary
	// IsReachable is set if Summary is recent, and has IsServing.
	IsReachable bool
}

// FindContextLength returns the longest context of a model in the partitions that have slots for it, or without any
// slots in all partitions. It returns 0 if the length is unknown.
func (view *View) FindContextLength(model string) int {
	activeLength, knownLength, hasSlots := 0, 0, false
	for _, status := range view.Partitions {
		if pool := status.Summary.FindPool(model); pool != nil && !status.HasLeft() {
			if knownLength = max(knownLength, pool.ContextLength); pool.SlotCount > 0 {
				activeLength, hasSlots = max(activeLength, pool.ContextLength), true
			}
		}
	}
	if hasSlots {
		return activeLength
	}
	return knownLength
}
