package executor

import (
	"context"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/timing"
)

// A leader holds a lease for leaseDuration from the proposal of each entry that it has seen committed.
// A successor has that entry, so it was elected after the proposal, and it takes no keyed or repeated request for
// successorDelay. Only such a request can have reached the earlier leader too, so two leaders never start the same one.
const (
	leaseDuration = 200 * time.Millisecond
	// successorDelay allows for monotonic clocks whose rates differ by 25%.
	successorDelay = leaseDuration * 5 / 4
	// leaseClusterVersion is the first cluster version whose leaders all wait for successorDelay.
	leaseClusterVersion = 2
)

func (proposer *proposer) holdsLease() bool {
	return proposer.readClock() < proposer.leaseEndClock.Load()
}

// earlyDispatches tracks a leader's requests that reach their server while their acceptance commits.
type earlyDispatches struct {
	pendingCount atomic.Int64
	// resumeClock is the shard clock before which there are none, because leadership is about to move.
	resumeClock atomic.Int64
}

// beginEarlyDispatch reports whether a request may be dispatched before its acceptance has committed.
// If so, endEarlyDispatch must follow that commit.
func (leader *leader) beginEarlyDispatch() bool {
	// Counting first makes a concurrent PrepareTransfer see either the count or no dispatch.
	leader.early.pendingCount.Add(1)
	if leader.proposer.holdsLease() && leader.proposer.readClock() >= leader.early.resumeClock.Load() &&
		leader.service.options.Node.GetClusterVersion() >= leaseClusterVersion {
		return true
	}
	leader.endEarlyDispatch()
	return false
}

func (leader *leader) endEarlyDispatch() { leader.early.pendingCount.Add(-1) }

// PrepareTransfer suspends the shard's early dispatches. It returns true once a transfer of its leadership would
// abandon none, or waiting is pointless because the leader commits nothing. The transfer must then follow. It does not block.
func (service *Service) PrepareTransfer(shard int) bool {
	leader := service.getLeader(shard)
	if leader == nil {
		return true
	}
	leader.early.resumeClock.Store(leader.proposer.readClock() + operationTimeout.Microseconds())
	if leader.early.pendingCount.Load() > 0 && leader.proposer.holdsLease() {
		return false
	}
	leader.prepareHandover()
	return true
}

// waitForEarlierLeases blocks until no earlier leader of the shard can hold a lease.
func (leader *leader) waitForEarlierLeases(ctx context.Context) error {
	if remaining := successorDelay - time.Since(leader.electionTime); remaining > 0 && !timing.Sleep(ctx, remaining) {
		return context.Cause(ctx)
	}
	return nil
}
