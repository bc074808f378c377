package partition

import (
	"cmp"
	"slices"

	"lengthwise/internal/catalog/profile"
)

const (
	// releaseDivisor limits the slots that are between two owners to a tenth of a holder's.
	releaseDivisor = 10
	// A receiver must list all but 1/listingGapDivisor of the slots that the giver lists.
	listingGapDivisor = 20
)

// poolStep is the part of a step that concerns one pool.
type poolStep struct {
	*step
	model string
	pool  *Pool
	local *LocalPool
	// holders omits those that cannot receive a bucket now.
	holders []Number
}

func (step *step) advancePool(model string) {
	pool := step.layout.Pools[model]
	pool.setHeader(step.self, Header{
		Holders: step.selectHolders(model, pool.Holders), IsBalancing: pool.IsBalancing,
		ServedModel: step.selectServedModel(model, pool.ServedModel),
	})
	current := poolStep{step: step, model: model, pool: pool, local: cmp.Or(step.Pools[model], &LocalPool{})}
	current.holders = slices.DeleteFunc(step.listReceivers(), func(number Number) bool { return !pool.IsHolder(number) })
	current.finishReleases()
	if current.local.IsListed || !pool.IsHolder(step.self) {
		current.startReleases()
	}
}

// listsSameServers reports whether the servers that a partition got would stay in service.
func (step *step) listsSameServers(model string, number Number) bool {
	local, published := step.Pools[model], step.peers[number].FindPool(model)
	return local == nil || number == step.self || published != nil && published.SourceDigest == local.SourceDigest &&
		published.ListedSlotCount >= local.ListedSlotCount-local.ListedSlotCount/listingGapDivisor
}

func (step *poolStep) finishReleases() {
	for index := range step.pool.Buckets {
		switch bucket := &step.pool.Buckets[index]; {
		case bucket.Owner != step.self || !bucket.IsReleasing:
		case !slices.Contains(step.holders, bucket.Successor) || step.isNeeded(index):
			bucket.IsReleasing, bucket.Successor = false, 0
			bucket.Revision++
		case step.local.Buckets[index].IsDrained || !step.local.Buckets[index].IsUsed:
			bucket.transferTo(bucket.Successor)
		}
	}
}

// isNeeded reports whether an unfinished request may depend on an own bucket, because that has a profile of which the
// partition would keep no active server.
func (step *poolStep) isNeeded(index int) bool {
	isLost := func(id profile.ID) bool {
		for other := range step.pool.Buckets {
			if other != index && !step.pool.Buckets[other].IsReleasing &&
				slices.Contains(step.local.Buckets[other].ActiveProfiles, id) {
				return false
			}
		}
		return true
	}
	return step.local.HasRequests && slices.ContainsFunc(step.local.Buckets[index].Profiles, isLost)
}

// startReleases keeps the slots that the partition's requests need, so its load has to follow its servers.
func (step *poolStep) startReleases() {
	movingCount, limit := step.countMovingSlots(), step.local.ListedSlotCount/len(step.pool.Holders)/releaseDivisor
	spareCount := -step.local.DemandSlotCount
	for index := range step.local.Buckets {
		spareCount += step.local.Buckets[index].ActiveSlotCount
	}
	moves, header := planMoves(step.pool, step.local, step.holders, step.isNeeded), step.pool.Header
	header.IsBalancing = slices.ContainsFunc(moves,
		func(planned move) bool { return step.local.Buckets[planned.bucket].SlotCount > 0 })
	step.pool.setHeader(step.self, header)
	for _, planned := range moves {
		bucket, local := &step.pool.Buckets[planned.bucket], &step.local.Buckets[planned.bucket]
		switch {
		case bucket.Owner != step.self || bucket.IsReleasing || !step.listsSameServers(step.model, planned.target):
		case !local.IsUsed:
			bucket.transferTo(planned.target)
		case local.ActiveSlotCount <= spareCount && (movingCount == 0 || movingCount+local.SlotCount <= limit) &&
			!step.isNeeded(planned.bucket):
			bucket.IsReleasing, bucket.Successor = true, planned.target
			bucket.Revision++
			movingCount, spareCount = movingCount+max(1, local.SlotCount), spareCount-local.ActiveSlotCount
		}
	}
}

// countMovingSlots adds the slots that this partition drains to those that the other holders have yet to learn of or
// to describe.
func (step *poolStep) countMovingSlots() (slotCount int) {
	for index := range step.pool.Buckets {
		bucket := &step.pool.Buckets[index]
		isMoving := bucket.Owner == step.self && bucket.IsReleasing
		if peer := step.peers[bucket.Owner]; peer != nil {
			known := peer.Layout.FindPool(step.model)
			isMoving = known == nil || known.Buckets[index].Epoch < bucket.Epoch
		}
		if isMoving {
			slotCount += step.local.Buckets[index].SlotCount
		}
	}
	for _, holder := range step.holders {
		if published := step.peers[holder].FindPool(step.model); published != nil {
			slotCount += published.PendingSlotCount
		}
	}
	return slotCount
}
