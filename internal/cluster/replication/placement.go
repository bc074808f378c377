package replication

import (
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"lengthwise/internal/cluster/placement"
	"lengthwise/internal/cluster/replication/schema"
)

// This file feeds the placement.Planner and starts the transfers that it proposes.

// PlacementPolicy says which replicas should lead. Replicas whose policies differ only balance less.
type PlacementPolicy struct {
	// LeaderCount is positive or placement.AllLeaders.
	LeaderCount int
	// Zones maps the names of replicas to their zones.
	Zones map[string]string
}

// placementState belongs to the event loop, except for its atomic fields.
type placementState struct {
	planner *placement.Planner
	policy  PlacementPolicy
	layout  placement.Layout
	// voters are those of shard 0, and view and report as of the last tick.
	voters []placement.Voter
	view   placement.View
	report placement.Report
	// memberTime is when the replica was last a member whose removal had not been requested.
	memberTime      time.Duration
	commitLatencies durationMean

	isSaturated atomic.Bool
	isDiskSlow  atomic.Bool
}

func (n *Node) initializePlacement() {
	n.placement.planner = placement.NewPlanner(n.id, n.options.ShardCount)
	n.placement.view = placement.View{
		Peers:     make(map[uint64]placement.Report),
		LeaderIDs: make([]uint64, n.options.ShardCount), Orders: make([][]uint64, n.options.ShardCount),
	}
}

// SetPlacementPolicy takes ownership of policy.Zones. By default all replicas lead.
func (n *Node) SetPlacementPolicy(policy PlacementPolicy) {
	n.postFunction(func() {
		n.placement.policy = policy
		n.placement.voters = n.listVoters(n.members.Load())
		n.requestTick()
	})
}

// SetLeadershipEligible with false transfers all leadership and takes none,
// unless no eligible replica can lead.
func (n *Node) SetLeadershipEligible(eligible bool) {
	if n.ineligible.Swap(!eligible) == eligible {
		n.postFunction(n.requestTick)
	}
}

// SetImpaired with true transfers all leadership to eligible replicas, and takes only that of ineligible ones.
func (n *Node) SetImpaired(isImpaired bool) {
	if n.isImpaired.Swap(isImpaired) != isImpaired {
		n.postFunction(n.requestTick)
	}
}

func (p *peer) hasFlags(flags uint64) bool { return p.isReachable() && p.received.flags&flags == flags }

func (n *Node) listVoters(membership *schema.Membership) []placement.Voter {
	var voters []placement.Voter
	for _, member := range membership.GetMembers() {
		if !member.Learner {
			zone := n.placement.policy.Zones[member.Name]
			voters = append(voters, placement.Voter{ID: computeRaftID(member.Name), Zone: zone})
		}
	}
	return voters
}

// orderVoters uses the shard's own voters, which differ from those of shard 0 during a membership change.
func (s *shard) orderVoters() {
	layout := s.node.placement.layout
	layout.Voters, layout.ShardCount = s.node.listVoters(s.membership), len(s.node.shards)
	s.voters = layout.OrderVoters(s.number)
}

// updatePlacement runs at the start of each tick.
func (n *Node) updatePlacement(isHeartbeatTick bool) {
	state := &n.placement
	state.view.Now = n.now
	clear(state.view.Peers)
	for id, p := range n.peers {
		if p.isReachable() {
			state.view.Peers[id] = p.received.getReport()
		}
		if p.hasFlags(flagCurrent) {
			p.currentTime = n.now
		}
	}
	layout, hasChanged := state.planner.UpdateLayout(state.voters, state.policy.LeaderCount, state.view.Peers)
	state.layout = layout
	for _, s := range n.shards {
		if hasChanged {
			s.orderVoters()
		}
		state.view.LeaderIDs[s.number], state.view.Orders[s.number] = s.leaderID, s.voters
	}
	state.planner.SetAvailability(n.computeAvailability())
	if isHeartbeatTick {
		n.recordHealthSample(n.now - n.heartbeatTime)
	}
	state.report = state.planner.GetReport(n.now)
}

func (n *Node) computeAvailability() placement.Availability {
	member := n.members.Load().FindMember(n.options.Name)
	if member != nil && !member.Leaving {
		n.placement.memberTime = n.now
	}
	switch {
	case n.ineligible.Load() || n.isRemovalOverdue():
		return placement.Excluded
	case n.isImpaired.Load() && (n.IsLeaving() || member == nil || n.isRecovering()):
		return placement.Excluded
	case n.isImpaired.Load():
		return placement.Impaired
	case n.IsLeaving():
		return placement.Leaving
	case member == nil || n.isRecovering():
		return placement.Unavailable
	}
	return placement.Available
}

func (n *Node) computeFlags() uint64 {
	isCurrent := !slices.ContainsFunc(n.shards, func(s *shard) bool { return !s.published.current.Load() })
	return encodeReport(n.placement.report) | encodeFlag(flagShortOfCPU, n.isShortOfCPU()) |
		encodeFlag(flagReadyForRemoval, n.isReadyForRemoval()) | encodeFlag(flagCurrent, isCurrent)
}

// canSucceed reports whether a follower could lead the shard at once.
func (s *shard) canSucceed(id uint64) bool {
	return s.node.peers[id].hasFlags(flagCurrent) && s.isCaughtUp(id)
}

// balanceLeadership runs on the leader at each heartbeat.
func (s *shard) balanceLeadership() {
	state := &s.node.placement
	transfer, isDue := state.planner.PlanTransfer(&state.view, s.number, s.canSucceed)
	if isDue && s.transferLeadership(transfer.SuccessorID) {
		state.planner.RecordTransfer(s.node.now, transfer)
		s.node.options.Logger.Info("transferring leadership", "shard", s.number,
			"successor", s.node.peers[transfer.SuccessorID].name, "reason", transfer.Reason.String())
	}
}

// transferLeadership reports whether it has started a transfer. That pauses proposals
// for electionTimeout or two round trips if the successor fails, so attempts within a term are spaced.
func (s *shard) transferLeadership(id uint64) bool {
	n, l := s.node, s.leadership
	if id == raft.None || n.now < l.nextTransferTime {
		return false
	}
	l.nextTransferTime = n.now + electionTimeout + placement.RebalanceInterval
	l.successorVoteTime = n.now + 2*n.peers[id].roundTrip + voteTimeout
	s.submitProposals()
	s.raft.TransferLeader(id)
	n.scheduleUrgentBatch(n.peers[id])
	s.markPending()
	return true
}
