package executor

import (
	"context"
	"time"

	"lengthwise/internal/base/timing"
)

// A leader holds a lease for leaseDuration from the proposal of each entry that it has seen committed.
// A successor has that entry, so it was elected after the proposal, and it takes no new request for
// successorDelay. Two leaders therefore never start uncommitted requests at the same time.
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

// mayDispatchEarly reports whether a request may reach its server while its acceptance commits.
func (leader *leader) mayDispatchEarly() bool {
	return leader.proposer.holdsLease() && leader.service.options.Node.GetClusterVersion() >= leaseClusterVersion
}

// waitForEarlierLeases blocks until no earlier leader of the shard can hold a lease.
func (leader *leader) waitForEarlierLeases(ctx context.Context) error {
	if remaining := successorDelay - time.Since(leader.electionTime); remaining > 0 && !timing.Sleep(ctx, remaining) {
		return context.Cause(ctx)
	}
	return nil
}
