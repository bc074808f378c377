package replication

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"lengthwise/internal/cluster/recovery"
)

// maxJitterTermCount is the number of leaderless terms after which the random delay of a campaign stops growing.
const maxJitterTermCount = 10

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
	// votingIDs have answered this term's candidacy. hasLostVote is true if one of them has restarted since.
	votingIDs   []uint64
	hasLostVote bool
	// refusingIDs are the voters that have refused the latest pre-vote, and lostIDs those that have lost theirs in this election.
	refusingIDs, lostIDs []uint64
	// supportedIDs are the candidates that this replica has yielded to in this election, until yieldEndTime.
	supportedIDs []uint64
	yieldEndTime time.Duration
	// lastIndexes holds the last log index of each voter that has requested a pre-vote since a leader was known.
	lastIndexes map[uint64]uint64
}

// isPrecededBy reports whether the voter p campaigns before this replica.
func (s *shard) isPrecededBy(p *peer) bool {
	fitness, ownFitness := p.received.getReport().GetFitness(), s.node.placement.report.GetFitness()
	if fitness != ownFitness {
		return fitness > ownFitness
	}
	return slices.Index(s.voters, p.id) < slices.Index(s.voters, s.node.id)
}

// isPossibleWinner reports whether id is another replica that is reachable and has not lost in this election.
func (s *shard) isPossibleWinner(id uint64) bool {
	return s.node.peers[id].isReachable() && !slices.Contains(s.election.lostIDs, id)
}

// computeRank returns the number of reachable voters that campaign before this replica.
func (s *shard) computeRank() (rank int) {
	for _, id := range s.voters {
		if s.isPossibleWinner(id) && s.isPrecededBy(s.node.peers[id]) {
			rank++
		}
	}
	return rank
}

// computeQuorumRoundTrip returns the time in which a majority, or else every reachable voter, answers this replica.
func (s *shard) computeQuorumRoundTrip() time.Duration {
	roundTrips := []time.Duration{0}
	for _, id := range s.voters {
		if p := s.node.peers[id]; p.isReachable() {
			roundTrips = append(roundTrips, p.roundTrip)
		}
	}
	slices.Sort(roundTrips)
	return roundTrips[min(recovery.ComputeQuorum(len(s.voters)), len(roundTrips))-1]
}

// computeVoteTimeout returns the time that a candidate gets to collect its votes and announce itself.
// It includes two round trips, because this replica's links may be faster than the candidate's.
func (s *shard) computeVoteTimeout() time.Duration {
	latency := s.computeQuorumRoundTrip() + s.node.diskMonitor.getLastDuration()
	return min(time.Duration(max(s.election.termCount, 1))*voteTimeout+2*latency, acknowledgementLifetime)
}

func getCandidatePosition(request *raftpb.Message) recovery.Position {
	return recovery.Position{Term: request.GetLogTerm(), Index: request.GetIndex()}
}

// yieldToCandidate suspends this replica's own candidacy when it grants a pre-vote. Two pre-votes that cross would
// otherwise both succeed and split the vote, as they do whenever the link delay exceeds campaignStagger. Of two
// replicas that have both campaigned only one yields, and none yields twice to a candidate that cannot win.
func (s *shard) yieldToCandidate(p *peer, preVote *raftpb.Message) {
	s.drainReady()
	if s.leaderID == p.id && preVote.GetTerm() > s.log.term {
		s.forgetLeader() // Its pre-vote shows that it has stepped down.
	}
	e := &s.election
	if s.leaderID == raft.None {
		e.recordLastIndex(p.id, preVote.GetIndex())
	}
	own, candidate := s.log.getLastPosition(), getCandidatePosition(preVote)
	isGranted := s.leaderID == raft.None && preVote.GetTerm() > s.log.term && !candidate.IsBehind(own)
	if !isGranted || slices.Contains(e.supportedIDs, p.id) {
		return
	}
	if e.attemptCount == 0 || own.IsBehind(candidate) || s.isPrecededBy(p) {
		e.supportedIDs, e.yieldEndTime = append(e.supportedIDs, p.id), s.node.now+s.computeVoteTimeout()
	}
}

func (s *shard) isYielding() bool {
	return s.node.now < s.election.yieldEndTime && slices.ContainsFunc(s.election.supportedIDs, s.isPossibleWinner)
}

func (s *shard) canCampaign() bool {
	return !s.published.recovering.Load() && !s.installing && slices.Contains(s.voters, s.node.id) &&
		!s.awaitsForcedMembership()
}

func (s *shard) checkLeaderTimeout() {
	if s.leaderID == raft.None {
		return
	}
	if s.node.now-s.freshness.messageTime > electionTimeout+s.computeAllowance() || s.isCongestedLeader(s.node.peers[s.leaderID]) {
		s.forgetLeader()
	}
}

// isCongestedLeader reports whether p has not confirmed hearing this replica for electionTimeout, although a majority has.
// It holds only for the length of an election after the last timely message, because nobody replaces a leader that one follower finds late.
// It never holds after this replica's own pause, when the peers' confirmations return one by one.
func (s *shard) isCongestedLeader(p *peer) bool {
	now := s.node.now
	if p == nil || now-p.confirmTime <= electionTimeout {
		return false
	}
	timeout := electionTimeout + s.computeAllowance()
	return now-p.confirmTime > timeout && now-s.freshness.timelyMessageTime <= timeout &&
		!s.node.placement.report.IsPausing && len(s.voters) > 0 && now-s.computeQuorumContactTime() <= electionTimeout/2
}

func (s *shard) campaignIfDue() {
	e, now := &s.election, s.node.now
	if s.leaderID != raft.None || now < e.retryTime || !s.canCampaign() || s.isYielding() {
		return
	}
	delay := time.Duration(s.computeRank()) * campaignStagger
	if now < e.startTime+delay {
		return
	}
	// The first retries are quick: peers ignore a pre-vote until they too have
	// detected the failure.
	e.attemptCount, e.refusingIDs = e.attemptCount+1, nil
	e.retryTime = now + delay + min(time.Duration(e.attemptCount)*tickInterval, voteTimeout)
	_ = s.raft.Campaign() // Raft returns no error for this message type.
	s.markPending()
}

// recordPreVoteRefusal tells the voters once this replica cannot win, so that the next candidate starts
// at once. Only the fastest followers get an urgent entry, so the first candidates are often behind.
func (s *shard) recordPreVoteRefusal(refusingID uint64) {
	e, possibleCount := &s.election, 0
	e.refusingIDs = append(e.refusingIDs, refusingID)
	for _, id := range s.voters {
		if id == s.node.id || s.node.peers[id].isReachable() && !slices.Contains(e.refusingIDs, id) {
			possibleCount++
		}
	}
	if s.leaderID != raft.None || possibleCount >= recovery.ComputeQuorum(len(s.voters)) || slices.Contains(e.lostIDs, s.node.id) {
		return
	}
	e.lostIDs, e.retryTime = append(e.lostIDs, s.node.id), s.node.now+voteTimeout
	for _, id := range s.voters {
		s.sendMessage(&raftpb.Message{Type: messageCandidacyLost.Enum(), To: &id, Term: new(s.log.term)})
	}
}

func (s *shard) receiveLostCandidacy(message *raftpb.Message) {
	if e := &s.election; s.leaderID == raft.None && message.GetTerm() == s.log.term && !slices.Contains(e.lostIDs, message.GetFrom()) {
		e.lostIDs = append(e.lostIDs, message.GetFrom())
		s.campaignIfDue()
	}
}

// handleLostPeer does not wait for an election whose candidate has failed.
func (s *shard) handleLostPeer(p *peer) {
	switch {
	case s.leaderID == p.id:
		s.forgetLeader()
	case s.leadership != nil:
		s.raft.ReportUnreachable(p.id)
	case s.raft != nil && s.leaderID == raft.None:
		if s.log.vote == p.id {
			s.election.startTime = min(s.election.startTime, s.node.now)
		}
		s.campaignIfDue()
	}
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
		s.leadership = &leadership{term: s.log.term, heartbeatCommit: s.log.commit, watch: commitWatch{fallbackTime: never}}
		s.leadership.logHolds = make(map[uint64]*logHold)
		s.resetFollowers()
		s.probeLaggingVoters()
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

func (e *electionState) recordLastIndex(id, index uint64) {
	if e.lastIndexes == nil {
		e.lastIndexes = make(map[uint64]uint64)
	}
	e.lastIndexes[id] = index
}

// probeLaggingVoters anticipates the rejection of a new leader's first append by each voter whose pre-vote showed a
// shorter log, which saves a round trip before the first commit. An outdated index only causes entries to be sent again.
func (s *shard) probeLaggingVoters() {
	for id, lastIndex := range s.election.lastIndexes {
		if nextIndex := s.getProgress(id).Next; s.log.base.Index <= lastIndex && lastIndex+1 < nextIndex {
			s.stepMessage(&raftpb.Message{
				Type: raftpb.MsgAppResp.Enum(), From: &id, Term: new(s.log.term),
				Reject: new(true), Index: new(nextIndex - 1), RejectHint: &lastIndex,
			})
		}
	}
}

func (s *shard) scheduleElection(termChanged bool) {
	e, now := &s.election, s.node.now
	e.startTime, e.retryTime, e.attemptCount, e.lostIDs, e.supportedIDs = now, 0, 0, nil, nil
	if termChanged {
		e.termTime, e.votingIDs, e.hasLostVote = now, nil, false
		e.termCount++
		// Replicas that disagree on the order must not collide in the same way in every term.
		jitter := rand.N(time.Duration(min(e.termCount, maxJitterTermCount)) * campaignStagger)
		e.startTime += s.computeVoteTimeout() + jitter
	}
	if s.leaderID != raft.None {
		e.termCount, e.lastIndexes = 0, nil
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
		s.node.placement.planner.RecordLeaderChange(s.node.now, s.number)
	}
	s.published.leader.Store(leader)
}
