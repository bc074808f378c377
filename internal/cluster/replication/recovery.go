package replication

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"

	"lengthwise/internal/cluster/replication/schema"
	"lengthwise/internal/cluster/transport"
)

// This file implements the recovery rule. An old copy of a disk looks like a
// normal restart, so every start assumes that votes and entries were forgotten.
// Any majority that this replica was part of includes one of any N-quorum+1
// peers, so their reports bound what it can have promised. See
// journal/recovery-rule.md.

func (n *Node) isRecovering() bool {
	return slices.ContainsFunc(n.shards, func(s *shard) bool { return s.published.recovering.Load() })
}

func (n *Node) pollPeer(p *peer) {
	if n.isRecovering() {
		n.sendControlMessage(p, kindPoll, nil)
	}
}

func (n *Node) answerPoll(p *peer, body []byte) {
	if n.isAdoptionUnsynced() {
		return
	}
	n.notePoll(p, body)
	report := n.buildReport()
	report.RestartToken = p.token.getConfirmedValue()
	n.sendControlMessage(p, kindReport, transport.MustMarshal(report))
}

func (n *Node) buildReport() *schema.Report {
	report := &schema.Report{
		Identity: n.identity, Membership: cmp.Or(n.newestMembership.Load(), n.configured),
		HasDiscardedData: n.options.HasDiscardedData, ForcedMembers: n.options.ForceMembers, IsForcePending: n.force.isPending,
		HasCopiedFiles: n.hasCopiedFiles,
		RecoveryNumber: n.recoveryNumbers.reported, HighestRecoveryNumbers: n.recoveryNumbers.highest,
	}
	for _, s := range n.shards {
		report.Shards = append(report.Shards, s.buildReport())
	}
	return report
}

func (s *shard) buildReport() *schema.ShardReport {
	if s.raft != nil {
		s.drainReady()
	}
	last := s.log.getLastPosition()
	report := &schema.ShardReport{
		Term: s.log.term, LastTerm: last.term, LastIndex: last.index,
		DurableIndex: s.applier.stateMachine.GetDurableIndex(), Initialized: s.log.initialized,
		Recovering:      s.published.recovering.Load(),
		CommittedVoters: buildConfState(s.log.getCommittedMembership()).Voters,
		LatestVoters:    buildConfState(s.log.getLatestMembership()).Voters,
	}
	if len(s.node.options.ForceMembers) > 0 {
		s.addForcedFields(report)
	}
	return report
}

func getReportedPosition(report *schema.ShardReport) position {
	return position{report.LastTerm, report.LastIndex}
}

func (n *Node) handleReport(p *peer, body []byte) error {
	report := &schema.Report{}
	if err := report.UnmarshalVT(body); err != nil {
		return err
	}
	if err := n.checkCompatible(report); err != nil {
		return err
	}
	if n.identity == nil && report.IsForcePending {
		return nil // The sender's identity is about to be replaced.
	}
	p.report, p.reportTime = report, p.confirmTime
	if report.Identity != nil {
		n.noteMembership(report.Membership)
		if n.identity == nil {
			n.adoptIdentity(report.Identity)
		}
		n.mergeRecoveryNumbers(p, report)
	}
	n.advanceRecovery()
	return nil
}

func (n *Node) advanceRecovery() {
	if !n.isRecovering() {
		return
	}
	for _, p := range n.peers {
		if !p.confirmed {
			// An uncommitted entry that only a failed peer holds must not block elections.
			p.report = nil
		}
	}
	if n.identity == nil {
		n.foundClusterIfAgreed()
	}
	n.advanceForce()
	for _, s := range n.shards {
		if n.identity != nil && !n.force.isPending && s.published.recovering.Load() {
			s.advanceRecovery()
		}
	}
	n.updatePeers()
}

func (s *shard) advanceRecovery() {
	best := s.buildReport()
	term := best.Term
	for _, p := range s.node.peers {
		if p.report == nil {
			continue
		}
		report := p.report.Shards[s.number]
		term = max(term, report.Term)
		// Of equal logs, one may know that their last membership is committed, and so need no removed voter.
		// A peer without an identity reports no voters.
		winsTie := getReportedPosition(best) == getReportedPosition(report) &&
			len(report.LatestVoters) > 0 && slices.Equal(report.CommittedVoters, report.LatestVoters)
		if winsTie || getReportedPosition(best).isBehind(getReportedPosition(report)) {
			best = report
		}
	}
	isForced := s.node.isForceInEffect()
	isSufficient := s.hasEnoughReports(best) || s.isLogProvenLatest()
	if isForced {
		isSufficient = s.node.haveSurvivorsReported()
	}
	if !isSufficient {
		return
	}
	// Every sufficient set of reports gives a valid floor, so the lowest is kept.
	if floor := getReportedPosition(best); s.raft == nil || floor.isBehind(s.voteFloor) {
		s.voteFloor = floor
	}
	if s.raft == nil {
		s.abstainThroughTerm(term)
		if isForced {
			s.forceMembership()
		}
		s.startRaft()
	}
	s.checkRecovered()
}

// abstainThroughTerm makes the replica reject leaders before term and cast no
// new vote in it.
func (s *shard) abstainThroughTerm(term uint64) {
	if term > s.log.term || s.log.vote == raft.None {
		s.log.term, s.log.vote = term, reservedRaftID
		s.queueShardRecord()
	}
}

// checkRecovered ends the recovery once Raft's own vote rule implies the floor.
func (s *shard) checkRecovered() {
	if !s.published.recovering.Load() || s.log.getLastPosition().isBehind(s.voteFloor) {
		return
	}
	s.voteFloor = position{}
	s.published.recovering.Store(false)
	if !s.log.initialized {
		s.log.initialized = true
		s.queueShardRecord()
	}
}
