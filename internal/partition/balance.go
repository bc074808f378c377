package partition

import (
	"cmp"
	"slices"
)

// Balancing starts if two holders differ by 1/startGapDivisor of the larger, and aims at 1/targetGapDivisor.
const (
	startGapDivisor  = 10
	targetGapDivisor = 50
)

type move struct {
	bucket int
	target Number
}

// plan is a division of a pool's buckets that is being improved.
type plan struct {
	local   *LocalPool
	holders []Number
	// isPinned marks the buckets that cannot move now. It may be nil.
	isPinned                 func(bucket int) bool
	owners                   [BucketCount]Number
	slotCounts, bucketCounts [MaxCount]int
}

// planMoves returns the moves after which the holders have all buckets of the other partitions, and similar numbers of
// slots. It leaves the buckets of a holder that is missing in holders. Partitions with the same listing get the same
// plan, and each carries out its own part.
func planMoves(pool *Pool, local *LocalPool, holders []Number, isPinned func(bucket int) bool) (moves []move) {
	if len(holders) == 0 {
		return nil
	}
	current := plan{local: local, holders: holders, isPinned: isPinned}
	for index := range pool.Buckets {
		owner := pool.Buckets[index].getFutureOwner()
		current.owners[index] = owner
		current.slotCounts[owner] += local.Buckets[index].SlotCount
		current.bucketCounts[owner]++
	}
	for index := range slices.Backward(pool.Buckets[:]) {
		if !pool.IsHolder(current.owners[index]) {
			current.moveBucket(index, slices.MinFunc(holders, current.compareSlots))
		}
	}
	for isBalancing := pool.IsBalancing; current.balanceSlots(isBalancing); {
		isBalancing = true
	}
	for current.balanceEmptyBuckets() {
	}
	for index := range slices.Backward(pool.Buckets[:]) { // The header's bucket moves last.
		if current.owners[index] != pool.Buckets[index].getFutureOwner() {
			moves = append(moves, move{index, current.owners[index]})
		}
	}
	return moves
}

func (plan *plan) compareSlots(left, right Number) int {
	return cmp.Or(cmp.Compare(plan.slotCounts[left], plan.slotCounts[right]), plan.compareBuckets(left, right))
}

func (plan *plan) compareBuckets(left, right Number) int {
	return cmp.Compare(plan.bucketCounts[left], plan.bucketCounts[right])
}

func (plan *plan) moveBucket(index int, target Number) {
	source, slotCount := plan.owners[index], plan.local.Buckets[index].SlotCount
	plan.slotCounts[source] -= slotCount
	plan.slotCounts[target] += slotCount
	plan.bucketCounts[source]--
	plan.bucketCounts[target]++
	plan.owners[index] = target
}

// moveLastBucket moves the last bucket of source that has from minSlotCount to maxSlotCount slots, if there is one.
// A choice by size would leave the holders with unequal numbers of buckets, and so of future servers.
func (plan *plan) moveLastBucket(source, target Number, minSlotCount, maxSlotCount int) bool {
	for index, owner := range slices.Backward(plan.owners[:]) {
		if slotCount := plan.local.Buckets[index].SlotCount; owner == source && slotCount >= minSlotCount &&
			slotCount <= maxSlotCount && (plan.isPinned == nil || !plan.isPinned(index)) {
			plan.moveBucket(index, target)
			return true
		}
	}
	return false
}

func (plan *plan) balanceSlots(isBalancing bool) (hasMoved bool) {
	gapDivisor := startGapDivisor
	if isBalancing {
		gapDivisor = targetGapDivisor
	}
	fullest, emptiest := slices.MaxFunc(plan.holders, plan.compareSlots), slices.MinFunc(plan.holders, plan.compareSlots)
	gap := plan.slotCounts[fullest] - plan.slotCounts[emptiest]
	return gap*gapDivisor > plan.slotCounts[fullest] && plan.moveLastBucket(fullest, emptiest, 1, gap/2)
}

// balanceEmptyBuckets gives each holder the same share of the servers that will be listed later.
func (plan *plan) balanceEmptyBuckets() (hasMoved bool) {
	most, fewest := slices.MaxFunc(plan.holders, plan.compareBuckets), slices.MinFunc(plan.holders, plan.compareBuckets)
	return plan.bucketCounts[most] > plan.bucketCounts[fewest]+1 && plan.moveLastBucket(most, fewest, 0, 0)
}
