package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// electionState replaces Raft's randomized election timer: followers are never
// ticked, and campaign in an order on which all replicas agree.
type electionState struct {
	// startTime is when the first candidate may campaign.
	startTime time.Duration
	// retryTime is the earliest time of this replica's next pre-vote.
	retryTime    time.Duration
	attemptCount int
	// termTime is when the term last changed, and termCount the number of terms
	// since a leader was known.
	termTime  time.Duration
	termCount int
}

// orderVoters returns a shard's order of preference for leadership. First
// choices are spread evenly, and so are the second choices of the shards that
// share a first choice.
func orderVoters(voters []uint64, shard int) []uint64 {
	if len(voters) < 2 {
		return voters
	}
	first := shard % len(voters)
	others := slices.Concat(voters[first+1:], voters[:first])
	second := shard / len(voters) % len(others)
	return slices.Concat(voters[first:first+1], others[second:], others[:second])
}

func (n *Node) computeFlags() uint64 {
	flags := uint64(flagEligible | flagCurrent)
	if n.mustTransferLeadership() || n.diskMonitor.isSlow(n.now) || n.isRecovering() {
		flags &^= flagEligible
	}
	if slices.ContainsFunc(n.shards, func(s *shard) bool { return !s.published.current.Load() }) {
		flags &^= flagCurrent
	}
	return flags
}

func (n *Node) mustTransferLeadership() bool {
	member := findMember(n.members.Load(), n.options.Name)
	return n.ineligible.Load() || member == nil || member.Leaving
}

// computeRank returns the number of reachable voters that campaign before this
// replica. Eligible voters precede ineligible ones.
func (s *shard) computeRank() int {
	rank, precedes, ownEligibility := 0, true, s.node.flags&flagEligible
	for _, id := range s.voters {
		if id == s.node.id {
			precedes = false
		} else if p := s.node.peers[id]; p.isReachable() {
			if eligibility := p.received.flags & flagEligible; eligibility > ownEligibility || eligibility == ownEligibility && precedes {
				rank++
			}
		}
	}
	return rank
}

func (s *shard) canCampaign() bool {
	return !s.published.recovering.Load() && !s.installing && slices.Contains(s.voters, s.node.id)
}

func (s *shard) checkLeaderTimeout() {
	if s.leaderID != raft.None && s.node.now-s.freshness.messageTime > electionTimeout {
		s.forgetLeader()
	}
}

// forgetLeader lets this replica grant pre-votes. A leader is replaced only if
// a majority has forgotten it.
func (s *shard) forgetLeader() {
	_ = s.raft.ForgetLeader() // Raft returns no error for this message type.
	s.drainReady()
	s.campaignIfDue()
}

func (s *shard) campaignIfDue() {
	e, now := &s.election, s.node.now
	if s.leaderID != raft.None || now < e.retryTime || !s.canCampaign() {
		return
	}
	delay := time.Duration(s.computeRank()) * campaignStagger
	if now < e.startTime+delay {
		return
	}
	// The first retries are quick: peers ignore a pre-vote until they too have
	// detected the failure.
	e.attemptCount++
	e.retryTime = now + delay + min(time.Duration(e.attemptCount)*tickInterval, voteTimeout)
	_ = s.raft.Campaign() // Raft returns no error for this message type.
	s.markPending()
}

// updateRole follows a change of Raft's term, role or leader.
func (s *shard) updateRole(termChanged bool) {
	status := s.raft.BasicStatus()
	isLeader := status.RaftState == raft.StateLeader
	if s.leadership != nil && (!isLeader || termChanged) {
		s.leadership = nil
		s.applier.queueFunction(s.applier.endLeadership)
		for _, cancel := range s.snapshotRecipients {
			cancel()
		}
	}
	if isLeader && s.leadership == nil {
		s.leadership = &leadership{term: s.log.term, heartbeatCommit: s.log.commit, urgent: urgentState{fallbackTime: never}}
		s.resetFollowers()
	}
	if status.Lead != s.leaderID || termChanged {
		s.leaderID = status.Lead
		s.scheduleElection(termChanged)
		s.publishLeader()
		s.reads.retryTime = 0
		s.updateFreshness()
		s.requestReadIndex()
	}
}

func (s *shard) scheduleElection(termChanged bool) {
	e, now := &s.election, s.node.now
	e.startTime, e.retryTime, e.attemptCount = now, 0, 0
	if termChanged {
		e.termTime = now
		e.termCount++
		e.startTime += min(time.Duration(e.termCount)*voteTimeout+2*s.node.diskMonitor.getLastDuration(), acknowledgementLifetime)
	}
	if s.leaderID != raft.None {
		e.termCount = 0
	}
}

func (s *shard) publishLeader() {
	leader := &leaderTerm{term: s.log.term}
	if s.leaderID == s.node.id {
		leader.name = s.node.options.Name
	} else if p := s.node.peers[s.leaderID]; p != nil {
		leader.name = p.name
	}
	if leader.name != "" {
		s.node.counters.leaderChanges.Add(1)
	}
	s.published.leader.Store(leader)
}

// findSuccessor returns the first of candidates that could lead at once, or raft.None.
func (s *shard) findSuccessor(candidates []uint64, requiredFlags uint64) uint64 {
	for _, id := range candidates {
		if p := s.node.peers[id]; p != nil && p.received.flags&requiredFlags == requiredFlags && s.isCaughtUp(id) {
			return id
		}
	}
	return raft.None
}

// balanceLeadership transfers the shard to a preferred replica. A transfer
// interrupts the shard's generations, so those made only for balance are
// delayed and spaced.
func (s *shard) balanceLeadership() {
	n, l := s.node, s.leadership
	candidates, isEligible := s.voters, n.flags&flagEligible != 0
	if ownRank := slices.Index(candidates, n.id); isEligible && ownRank >= 0 {
		candidates = candidates[:ownRank]
	}
	if id := s.findSuccessor(candidates, flagEligible|flagCurrent); id != l.successorID {
		l.successorID, l.successorTime = id, n.now
	}
	switch stableDuration := n.now - l.successorTime; {
	case l.successorID == raft.None:
	case n.mustTransferLeadership(), !isEligible && stableDuration >= electionTimeout:
		// The delay for a slow disk lets peers that share the disk report it too.
		s.transferLeadership(l.successorID)
	case stableDuration >= rebalanceDelay && n.now-n.rebalanceTime >= rebalanceInterval &&
		(n.options.IsTransferSafe == nil || n.options.IsTransferSafe(s.number)):
		n.rebalanceTime = n.now
		s.transferLeadership(l.successorID)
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
