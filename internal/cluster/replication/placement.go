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

	// clientStreamCost is the cost of serving a client's stream, relative to leading its generation.
	clientStreamCost = 0.25
	// maxLoadRatio bounds the new leader's load after a transfer, relative to the old leader's before it.
	maxLoadRatio = 0.85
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
// With far more than the mean, it hands shards to the least loaded replicas, as long as that lowers the highest load.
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
		s.rebalanceLeadership(n.selectLessLoaded(s.voters), time.Duration(1+busierCount)*electionTimeout/2)
	default:
		// A shard whose preferred replica is busy moves only to lower the load.
		count := slices.IndexFunc(s.voters, func(id uint64) bool { return id == n.id || n.peers[id].hasFlags(flagBusy) })
		if count >= 0 && s.voters[0] != n.id {
			s.rebalanceLeadership(slices.Concat(s.voters[:count], n.selectLessLoaded(s.voters[count:count+1])), rebalanceDelay)
		}
	}
}

// selectLessLoaded returns those of ids that would, with one more shard, be clearly
// less loaded than this replica is now. The least loaded is first.
func (n *Node) selectLessLoaded(ids []uint64) []uint64 {
	streamCount := float64(n.clientLoad.Load())
	loads := map[uint64]float64{n.id: clientStreamCost * streamCount}
	for id, p := range n.peers {
		if p.isReachable() {
			loads[id], streamCount = clientStreamCost*float64(p.getClientLoad()), streamCount+float64(p.getClientLoad())
		}
	}
	if streamCount < minBusyLoad {
		return nil // The proportions of so few streams are noise.
	}
	shardLoad := streamCount / float64(len(n.shards))
	for _, s := range n.shards {
		loads[s.leaderID] += shardLoad
	}
	ids = slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return loads[id]+shardLoad >= maxLoadRatio*loads[n.id] })
	slices.SortStableFunc(ids, func(left, right uint64) int { return cmp.Compare(loads[left], loads[right]) })
	return ids
}

// rebalanceLeadership transfers the shard once one of candidates has been able to take it for delay.
func (s *shard) rebalanceLeadership(candidates []uint64, delay time.Duration) {
	n, l := s.node, s.leadership
	id := s.findSuccessor(candidates, computeFitness(flagEligible|flagBusy))
	// A busy leader's best successor changes with the loads, which is no sign of instability.
	if id != l.successorID && (n.flags&flagBusy == 0 || l.successorID == raft.None) {
		l.successorTime = n.now
	}
	if l.successorID = id; id != raft.None && n.now-l.successorTime >= delay && n.now-n.placement.rebalanceTime >= rebalanceInterval &&
		s.isTransferSafe() && s.transferLeadership(id) {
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
	s.submitProposals()
	s.raft.TransferLeader(id)
	n.scheduleUrgentBatch(n.peers[id])
	s.markPending()
	return true
}
