package partition

import (
	"maps"
	"slices"

	"lengthwise/internal/catalog/profile"
)

// Input is what the leader of a partition's catalog knows when it advances the Layout.
type Input struct {
	Self Identity
	// Summaries holds a recent one for each other partition that serves.
	Summaries []*Summary
	// Pools holds the pools of the partition's catalog by model.
	Pools map[string]*LocalPool
	// Settings holds the live settings from before the partition had a layout, as in Change.
	Settings map[string]map[string]string
	// MayRetire is set if nothing but its buckets keeps a draining partition in the cluster.
	MayRetire bool
	// MinServerCount replaces DefaultMinServerCount unless it is 0.
	MinServerCount int
}

// LocalPool is one pool as a partition sees it.
type LocalPool struct {
	// PoolSummary needs only SourceDigest, ListedSlotCount and ProposedModel.
	PoolSummary
	// ServerCount counts the listed servers of all partitions. It is a lower bound unless IsListed is set.
	ServerCount int
	IsListed    bool
	// HasReports is set once each source has been read or has failed. IsOverdue is set if that is so long ago that a
	// new pool should no longer wait for the other partitions.
	HasReports, IsOverdue bool
	// HasRequests is set if the partition has an unfinished request of the model. DemandSlotCount is the number of slots
	// in which all of them would run, except those of low priority.
	HasRequests     bool
	DemandSlotCount int
	// ServedModel is the name in the catalog, and ServedModels holds the configured ones.
	ServedModel  string
	ServedModels []string
	Buckets      [BucketCount]LocalBucket
}

// LocalBucket is one bucket as a partition sees it.
type LocalBucket struct {
	// SlotCount is the sum over the listed servers, whoever owns them.
	SlotCount int
	// ActiveSlotCount is the sum over the active servers in the catalog.
	ActiveSlotCount int
	// IsUsed is set if one of the bucket's servers is in the catalog, or has an open attempt.
	IsUsed bool
	// IsDrained is set if none of them has an attempt, or can get one while the bucket's current release lasts.
	IsDrained bool
	// Profiles holds those of its servers in the catalog, and ActiveProfiles those of the active ones.
	Profiles, ActiveProfiles []profile.ID
}

// step is one call of Advance, by a member that has not left.
type step struct {
	Input
	layout *Layout
	self   Number
	// peers holds the summaries of the other members that know their number and have not left.
	peers map[Number]*Summary
}

// Advance returns the partition's next copy of the layout, or nil while it has no number. The partition must commit
// the result before it publishes it or uses a server that it has gained, and must stop using the servers that it has
// lost in the same commit.
func (layout *Layout) Advance(input Input) *Layout {
	next := layout.MergeSummaries(input.Self.ClusterID, input.Summaries)
	if next == nil {
		next = foundLayout(input)
	}
	self, isMember := next.FindMember(input.Self.ClusterID)
	if !isMember || self.HasLeft() {
		return next
	}
	current := step{Input: input, layout: next, self: self.Number, peers: map[Number]*Summary{}}
	for _, summary := range input.Summaries {
		member, exists := next.FindMember(summary.ClusterID)
		if exists && !member.HasLeft() && summary.Layout != nil && next.IsSameCluster(summary.Layout) {
			current.peers[member.Number] = summary
		}
	}
	if current.isCoordinator() {
		current.takeAbandonedBuckets()
		current.addMembers()
	}
	current.addPools()
	current.passRegistry()
	current.moveWholePool()
	for _, model := range slices.Sorted(maps.Keys(next.Pools)) {
		current.advancePool(model)
	}
	if self.State == Draining && input.MayRetire && next.CountBuckets(self.Number) == 0 {
		next.RaiseState(self.Number, Retired)
	}
	return next
}

// MergeSummaries returns a Clone with all that the partition clusterID may learn from summaries. It ignores other
// clusters, and fenced partitions, whose buckets may already have been taken. Without a layout it returns nil until a
// summary lists the partition.
func (layout *Layout) MergeSummaries(clusterID string, summaries []*Summary) *Layout {
	next := layout.Clone()
	for _, summary := range summaries {
		if _, isListed := summary.Layout.FindMember(clusterID); next == nil && isListed {
			next = summary.Layout.Clone()
		}
		sender, _ := next.FindMember(summary.ClusterID)
		if next != nil && summary.Layout != nil && sender.State != Fenced && next.IsSameCluster(summary.Layout) {
			next.merge(summary.Layout)
		}
	}
	return next
}

// foundLayout returns nil unless this partition is number 0. A cluster that had no partitions keeps its servers.
// Otherwise the first name founds the layout, once every other partition has reported that it has none.
func foundLayout(input Input) *Layout {
	self := input.Self
	if self.Name == "" || !self.IsOriginal && !isFounder(input) {
		return nil
	}
	layout := &Layout{
		Members: []Member{{Name: self.Name, ClusterID: self.ClusterID}}, Pools: map[string]*Pool{},
		Settings: map[string]map[string]Setting{},
	}
	layout, _ = layout.ApplyChange(self.ClusterID, Change{Settings: input.Settings})
	for model, local := range input.Pools {
		if self.IsOriginal {
			layout.Pools[model] = &Pool{Header: Header{Holders: []Number{0}, ServedModel: local.ServedModel}}
		}
	}
	return layout
}

func isFounder(input Input) bool {
	names := input.Self.ConfiguredNames
	return names[0] == input.Self.Name && !slices.ContainsFunc(names[1:], func(name string) bool {
		summary := input.findSummary(name)
		return summary == nil || summary.Layout != nil || summary.IsOriginal ||
			!slices.Equal(summary.ConfiguredNames, names)
	})
}

func (input *Input) findSummary(name string) *Summary {
	for _, summary := range input.Summaries {
		if summary.Name == name {
			return summary
		}
	}
	return nil
}

// isCoordinator reports whether this is the lowest member that has not left, and all others have published the same
// members. It then knows every transfer that any of them will ever learn from a partition that has left.
func (step *step) isCoordinator() bool {
	return !slices.ContainsFunc(step.layout.Members, func(member Member) bool {
		if member.HasLeft() || member.Number == step.self {
			return false
		}
		peer := step.peers[member.Number]
		return member.Number < step.self || peer == nil || !slices.Equal(peer.Layout.Members, step.layout.Members)
	})
}

func (step *step) takeAbandonedBuckets() {
	for _, table := range step.layout.listTables() {
		for index := range table {
			if step.layout.Members[table[index].Owner].HasLeft() {
				table[index].transferTo(step.self)
			}
		}
	}
}

func (step *step) addMembers() {
	for _, name := range step.Self.ConfiguredNames {
		if summary := step.findSummary(name); summary != nil && summary.Layout == nil &&
			step.layout.CheckCandidate(step.Self, summary.Identity) == nil {
			step.layout.Members = append(step.layout.Members,
				Member{Number: Number(len(step.layout.Members)), Name: name, ClusterID: summary.ClusterID})
		}
	}
}

// listReceivers returns the active members that are known to serve, in ascending order.
func (step *step) listReceivers() (numbers []Number) {
	for _, member := range step.layout.Members {
		if member.State == Active && (member.Number == step.self || step.peers[member.Number] != nil) {
			numbers = append(numbers, member.Number)
		}
	}
	return numbers
}

// passRegistry spreads the right to add pools, so that no partition is needed for all of them.
func (step *step) passRegistry() {
	active := slices.DeleteFunc(slices.Clone(step.layout.Members),
		func(member Member) bool { return member.State != Active })
	for index := 0; index < BucketCount && len(active) > 0; index++ {
		bucket, target := &step.layout.Registry[index], active[index%len(active)].Number
		if bucket.Owner == step.self && step.peers[target] != nil {
			bucket.transferTo(target)
		}
	}
}
