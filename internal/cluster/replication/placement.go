package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// This file decides which replica should lead. A transfer interrupts the shard's
// long replies, so one that only improves the balance is delayed and spaced.

type placementState struct {
	pauses  pauseMonitor
	latency latencyMonitor
	// eligibleTime is when the replica was last eligible, if it is not now.
	eligibleTime time.Duration
	// memberTime is when the replica was last a member whose removal had not been requested.
	memberTime    time.Duration
	rebalanceTime time.Duration
}

// SetLeadershipEligible with false transfers all leadership and takes none,
// unless no eligible replica can lead.
func (n *Node) SetLeadershipEligible(eligible bool) {
	if n.ineligible.Swap(!eligible) == eligible {
		n.postFunction(n.requestTick)
	}
}

func (p *peer) hasFlags(flags uint64) bool { return p.isReachable() && p.received.flags&flags == flags }

func (n *Node) countPeers(predicate func(*peer) bool) (count int) {
	for _, p := range n.peers {
		if p.isReachable() && predicate(p) {
			count++
		}
	}
	return count
}

func (n *Node) computeFlags() (flags uint64) {
	member := findMember(n.members.Load(), n.options.Name)
	if member != nil && !member.Leaving {
		n.placement.memberTime = n.now
	}
	isImpaired := n.diskMonitor.isSlow(n.now) || n.now < n.placement.pauses.impairedUntil
	setFlag := func(flag uint64, isSet bool) {
		if isSet {
			flags |= flag
		}
	}
	setFlag(flagEligible, !isImpaired && !n.ineligible.Load() && member != nil && !n.IsLeaving() && !n.isRecovering())
	setFlag(flagReadyForRemoval, n.isReadyForRemoval())
	setFlag(flagCurrent, !slices.ContainsFunc(n.shards, func(s *shard) bool { return !s.published.current.Load() }))
	setFlag(flagPausing, n.now < n.placement.pauses.recentUntil)
	setFlag(flagSlow, n.placement.latency.isSlow)
	setFlag(flagHolding, n.now < n.placement.latency.holdUntil)
	return flags
}

// computeFitness orders replicas for leadership: ineligible, slow or on hold, others.
func computeFitness(flags uint64) int {
	switch {
	case flags&flagEligible == 0:
		return 0
	case flags&(flagSlow|flagHolding) != 0:
		return 1
	}
	return 2
}

// isTransferDue runs on an ineligible leader.
func (s *shard) isTransferDue() bool {
	switch n := s.node; {
	case n.ineligible.Load() || n.isRemovalOverdue():
		return true
	case n.IsLeaving():
		return s.isTransferSafe()
	default:
		// The delay for a slow disk or pauses lets peers with the same cause report it too.
		return n.now-n.placement.eligibleTime >= electionTimeout
	}
}

// findSuccessor returns the first of the fittest candidates that could lead at once, or raft.None.
func (s *shard) findSuccessor(candidates []uint64, minFitness int) uint64 {
	successorID := raft.None
	for _, id := range candidates {
		if p := s.node.peers[id]; p.hasFlags(flagCurrent) && computeFitness(p.received.flags) >= minFitness && s.isCaughtUp(id) {
			successorID, minFitness = id, computeFitness(p.received.flags)+1
		}
	}
	return successorID
}

// balanceLeadership runs on the leader at each heartbeat.
func (s *shard) balanceLeadership() {
	n := s.node
	switch {
	case n.flags&flagEligible == 0:
		if s.isTransferDue() {
			s.transferLeadership(s.findSuccessor(s.voters, computeFitness(flagEligible|flagSlow)))
		}
	case n.placement.latency.isSlow:
		s.leadership.successorID = raft.None
		s.shedShard()
	default:
		// A shard that a preferred replica has shed stays where it is.
		count := slices.IndexFunc(s.voters, func(id uint64) bool { return id == n.id || n.peers[id].received.flags&flagHolding != 0 })
		s.rebalanceLeadership(s.voters[:max(count, 0)])
	}
}

// rebalanceLeadership transfers the shard once one of candidates has been able to take it for rebalanceDelay.
func (s *shard) rebalanceLeadership(candidates []uint64) {
	n, l := s.node, s.leadership
	id := s.findSuccessor(candidates, computeFitness(flagEligible))
	if id != l.successorID {
		l.successorID, l.successorTime = id, n.now
	}
	isDue := n.now-l.successorTime >= rebalanceDelay && n.now-n.placement.rebalanceTime >= rebalanceInterval
	if id != raft.None && isDue && s.isTransferSafe() && s.transferLeadership(id) {
		n.placement.rebalanceTime = n.now
	}
}

// transferLeadership reports whether it has started a transfer. That pauses proposals
// for up to electionTimeout if the successor fails, so attempts within a term are spaced.
func (s *shard) transferLeadership(id uint64) bool {
	n, l := s.node, s.leadership
	if id == raft.None || n.now < l.nextTransferTime || n.options.PrepareTransfer != nil && !n.options.PrepareTransfer(s.number) {
		return false
	}
	l.nextTransferTime = n.now + electionTimeout + rebalanceInterval
	n.postFunction(func() { // This follows the proposals that PrepareTransfer has made.
		if s.leadership == l {
			s.submitProposals()
			s.raft.TransferLeader(id)
			n.scheduleUrgentBatch(n.peers[id])
			s.markPending()
		}
	})
	return true
}
