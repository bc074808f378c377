package partition

import (
	"cmp"
	"maps"
	"slices"
)

const (
	// DefaultMinServerCount is the number of servers that each holder of a pool must get before the pool is divided
	// further. A holder keeps at least two thirds of it, the size from which a pool schedules as well as a large one.
	// See journal/partitions.md.
	DefaultMinServerCount = 96
	// minMovedServerCount keeps a pool with its holder if it is too small to stay available while it moves.
	minMovedServerCount = 8
	// A pool changes its holders for balance only if two partitions differ by 1/wholePoolGapDivisor of the larger.
	wholePoolGapDivisor = 4
)

// selectHolderCount keeps currentCount until each holder has less than two thirds of minServerCount.
func selectHolderCount(currentCount, serverCount, minServerCount int) int {
	count := max(1, serverCount/minServerCount)
	if count < currentCount && 3*serverCount >= 2*currentCount*minServerCount {
		return currentCount
	}
	return count
}

// addPools divides each new pool whose entry of the registry this partition owns. It first lets the other partitions
// read the same configuration, which saves moving servers that are already in service.
func (step *step) addPools() {
	for _, model := range slices.Sorted(maps.Keys(step.Pools)) {
		local := step.Pools[model]
		if step.layout.Pools[model] != nil || step.layout.Registry[FindBucket(model)].Owner != step.self ||
			!local.HasReports || !local.IsOverdue && !step.isConfiguredEverywhere(model) {
			continue
		}
		pool := &Pool{}
		for index := range pool.Buckets {
			pool.Buckets[index].Owner = step.self
		}
		pool.Holders = step.selectHolders(model, nil)
		step.layout.Pools[model] = pool
		for _, planned := range planMoves(pool, local, pool.Holders, nil) {
			pool.Buckets[planned.bucket].Owner = planned.target
		}
	}
}

func (step *step) isConfiguredEverywhere(model string) bool {
	return !slices.ContainsFunc(step.Self.ConfiguredNames, func(name string) bool {
		member, exists := step.layout.FindName(name)
		return name != step.Self.Name && !member.HasLeft() && (!exists || step.peers[member.Number].FindPool(model) == nil)
	})
}

// selectHolders keeps as many of current as it can, and adds the partitions with the fewest slots. A holder that is
// merely down stays.
func (step *step) selectHolders(model string, current []Number) []Number {
	holders := slices.DeleteFunc(slices.Clone(current),
		func(number Number) bool { return step.layout.Members[number].State != Active })
	count, local := max(1, len(current)), step.Pools[model]
	if local != nil && (local.IsListed || current == nil) {
		count = selectHolderCount(len(current), local.ServerCount, cmp.Or(step.MinServerCount, DefaultMinServerCount))
	}
	candidates := slices.DeleteFunc(step.listReceivers(), func(number Number) bool {
		return slices.Contains(holders, number) ||
			local != nil && number != step.self && step.peers[number].FindPool(model) == nil
	})
	slotCounts := step.estimateSlotCounts()
	bySlotCount := func(left, right Number) int { return cmp.Compare(slotCounts[left], slotCounts[right]) }
	slices.SortStableFunc(holders, bySlotCount)
	slices.SortStableFunc(candidates, bySlotCount)
	if holders = append(holders, candidates...); len(holders) == 0 {
		return []Number{step.self}
	}
	return slices.Sorted(slices.Values(holders[:min(count, len(holders))]))
}

// estimateSlotCounts returns the slots of all pools that each partition will have once they are balanced.
func (step *step) estimateSlotCounts() map[Number]int {
	slotCounts := map[Number]int{}
	for model, pool := range step.layout.Pools {
		for _, holder := range pool.Holders {
			slotCounts[holder] += step.estimateShare(model)
		}
	}
	return slotCounts
}

// estimateShare counts a pool without servers as one slot, so that such pools are spread too.
func (step *step) estimateShare(model string) int {
	if local := step.Pools[model]; local != nil {
		return max(1, local.ListedSlotCount/len(step.layout.Pools[model].Holders))
	}
	return 0
}

// moveWholePool replaces the fullest partition by the emptiest as a holder of one pool. All partitions select the same
// pool, and its header's owner changes it. The share is at most half of the gap, so the move is never reversed.
func (step *step) moveWholePool() {
	receivers, slotCounts := step.listReceivers(), step.estimateSlotCounts()
	if len(receivers) < 2 {
		return
	}
	bySlotCount := func(left, right Number) int { return cmp.Compare(slotCounts[left], slotCounts[right]) }
	fullest, emptiest := slices.MaxFunc(receivers, bySlotCount), slices.MinFunc(receivers, bySlotCount)
	gap := slotCounts[fullest] - slotCounts[emptiest]
	selectedModel, selectedShare := "", 0
	for _, model := range slices.Sorted(maps.Keys(step.layout.Pools)) {
		pool, share := step.layout.Pools[model], step.estimateShare(model)
		if share > selectedShare && 2*share <= gap && pool.IsHolder(fullest) && !pool.IsHolder(emptiest) &&
			step.Pools[model].ServerCount >= minMovedServerCount*len(pool.Holders) {
			selectedModel, selectedShare = model, share
		}
	}
	if selectedShare == 0 || gap*wholePoolGapDivisor < slotCounts[fullest] || !step.listsSameServers(selectedModel, emptiest) {
		return
	}
	pool := step.layout.Pools[selectedModel]
	holders := slices.Clone(pool.Holders)
	holders[slices.Index(holders, fullest)] = emptiest
	slices.Sort(holders)
	pool.setHeader(step.self, Header{Holders: holders, IsBalancing: true, ServedModel: pool.ServedModel})
}

// selectServedModel keeps the pool's name, unless the configuration excludes it. A pool without one takes the proposal
// of a partition that has identified servers, preferably the pool's own name.
func (step *step) selectServedModel(model, current string) string {
	local := cmp.Or(step.Pools[model], &LocalPool{})
	if len(local.ServedModels) > 0 && !slices.Contains(local.ServedModels, current) {
		return local.ServedModels[0]
	}
	proposals := []string{local.ProposedModel}
	for _, number := range slices.Sorted(maps.Keys(step.peers)) {
		if published := step.peers[number].FindPool(model); published != nil {
			proposals = append(proposals, published.ProposedModel)
		}
	}
	if slices.Contains(proposals, model) {
		return cmp.Or(current, model)
	}
	return cmp.Or(current, cmp.Or(proposals...))
}
