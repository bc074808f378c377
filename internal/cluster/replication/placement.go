package replication

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// This file decides which replica should lead. A transfer interrupts the shard's
// generations, so one that only improves the balance is delayed and spaced.
const (
	// A replica is busy from busyDelay with minBusyLoad streams and twice the mean, until
	// busyHoldDuration without half as many and 1.5 times the mean. Leadership has no effect on either number.
	minBusyLoad      = 200
	busyDelay        = 2 * time.Second
	busyHoldDuration = time.Minute
)

type placementState struct {
	pauses pauseMonitor
	// The client load was last below the threshold at normalLoadTime.
	normalLoadTime, busyUntil time.Duration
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

// SetClientLoad states the number of client streams that this replica serves.
// With far more than the mean, it hands its shards to the least loaded replicas.
func (n *Node) SetClientLoad(streamCount int) { n.clientLoad.Store(uint64(max(streamCount, 0))) }

func (p *peer) getClientLoad() uint64 { return p.received.flags >> clientLoadShift }

func (p *peer) hasFlags(flags uint64) bool { return p.isReachable() && p.received.flags&flags == flags }

func (n *Node) countPeers(predicate func(*peer) bool) (count int) {
	for _, p := range n.peers {
		if p.isReachable() && predicate(p) {
			count++
		}
	}
	return count
}

func (n *Node) updateBusyState() {
	load := n.clientLoad.Load()
	totalLoad, replicaCount := load, uint64(1)
	for _, p := range n.peers {
		if p.isReachable() && p.received.getSupportedVersion() > 1 {
			totalLoad, replicaCount = totalLoad+p.getClientLoad(), replicaCount+1
		}
	}
	state := &n.placement
	if load < minBusyLoad || load*replicaCount <= 2*totalLoad {
		state.normalLoadTime = n.now
	}
	staysBusy := n.now < state.busyUntil && 2*load >= minBusyLoad && 2*load*replicaCount > 3*totalLoad
	if staysBusy || n.now-state.normalLoadTime >= busyDelay {
		state.busyUntil = n.now + busyHoldDuration
	}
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
	setFlag(flagBusy, n.now < n.placement.busyUntil)
	return flags
}

// computeFitness orders replicas for leadership: ineligible, busy, others.
func computeFitness(flags uint64) int {
	switch {
	case flags&flagEligible == 0:
		return 0
	case flags&flagBusy != 0:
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
			s.transferLeadership(s.findSuccessor(s.voters, computeFitness(flagEligible|flagBusy)))
		}
	case n.flags&flagBusy != 0:
		// The busiest replica chooses first, so that the next one sees its choice.
		busierCount := n.countPeers(func(p *peer) bool { return p.hasFlags(flagBusy) && p.getClientLoad() > n.clientLoad.Load() })
		s.rebalanceLeadership(s.sortVotersByLoad(), time.Duration(busierCount)*electionTimeout/2)
	default:
		// A shard that has left a busy replica stays where it is.
		count := slices.IndexFunc(s.voters, func(id uint64) bool { return id == n.id || n.peers[id].hasFlags(flagBusy) })
		s.rebalanceLeadership(s.voters[:max(count, 0)], rebalanceDelay)
	}
}

// sortVotersByLoad puts first those that lead the fewest shards, then those with the fewest clients.
func (s *shard) sortVotersByLoad() []uint64 {
	shardCounts := make(map[uint64]int)
	for _, other := range s.node.shards {
		shardCounts[other.leaderID]++
	}
	others := slices.DeleteFunc(slices.Clone(s.voters), func(id uint64) bool { return id == s.node.id })
	slices.SortStableFunc(others, func(left, right uint64) int {
		return cmp.Or(cmp.Compare(shardCounts[left], shardCounts[right]),
			cmp.Compare(s.node.peers[left].getClientLoad(), s.node.peers[right].getClientLoad()))
	})
	return others
}

// rebalanceLeadership transfers the shard once one of candidates has been able to take it for delay.
func (s *shard) rebalanceLeadership(candidates []uint64, delay time.Duration) {
	n, l := s.node, s.leadership
	id := s.findSuccessor(candidates, computeFitness(flagEligible))
	// A busy leader's best successor changes with the loads, which is no sign of instability.
	if id != l.successorID && (n.flags&flagBusy == 0 || l.successorID == raft.None) {
		l.successorTime = n.now
	}
	if l.successorID = id; id != raft.None && n.now-l.successorTime >= delay && n.now-n.placement.rebalanceTime >= rebalanceInterval &&
		s.isTransferSafe() {
		n.placement.rebalanceTime = n.now
		s.transferLeadership(id)
	}
}

// transferLeadership pauses proposals for up to electionTimeout if the
// successor fails, so attempts within a term are spaced.
func (s *shard) transferLeadership(id uint64) {
	if l := s.leadership; id != raft.None && s.node.now >= l.nextTransferTime {
		l.nextTransferTime = s.node.now + electionTimeout + rebalanceInterval
		s.submitProposals()
		s.raft.TransferLeader(id)
		s.node.scheduleUrgentBatch(s.node.peers[id])
		s.markPending()
	}
}
