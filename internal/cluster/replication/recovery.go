package replication

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"lengthwise/internal/cluster/recovery"
	"lengthwise/internal/cluster/replication/schema"
	"lengthwise/internal/cluster/transport"
)

// This file exchanges the reports of the recovery rule, and applies the decisions of the package recovery.

func (n *Node) buildRecoveryOptions(replay *logReplay, marker recovery.Marker) recovery.Options {
	options := recovery.Options{
		ShardCount: n.options.ShardCount, Incarnation: n.incarnation, Marker: marker,
		AssumeIntactLog: n.options.AssumeIntactLog,
		LogEnd: recovery.LogEnd{
			Incarnation: replay.replica.GetIncarnation(), Sequence: replay.lastSequence,
			ContinuedIncarnation: replay.replica.GetContinuedIncarnation(),
		},
	}
	if token := replay.replica.GetRestartToken(); token != nil && len(n.options.ForceMembers) == 0 {
		options.Token = recovery.Token{
			Value: token.Value, Holders: token.Holders, Age: n.openTime.Sub(time.Unix(0, token.StopTime)),
		}
	}
	return options
}

func (n *Node) isRecovering() bool {
	return slices.ContainsFunc(n.shards, func(s *shard) bool { return s.published.recovering.Load() })
}

// isRecoverySynced reports whether the log on disk has everything that this replica has promised in any run.
func (n *Node) isRecoverySynced() bool {
	return !n.recovery.IsRecovering() && n.syncedSequence >= n.restart.recoveredSequence
}

func (n *Node) sendPoll(p *peer, restartToken uint64) {
	n.sendControlMessage(p, transport.KindRecoveryPoll, transport.MustMarshal(&schema.Poll{
		RestartToken: restartToken, LineageId: n.recovery.GetLineageID(), IsRecovered: n.isRecoverySynced(),
	}))
}

func (n *Node) pollIfRecovering(p *peer) {
	if n.isRecovering() {
		n.sendPoll(p, 0)
	}
}

// announceLineage polls p unless its latest report shows that it would confirm this run's sync marker.
func (n *Node) announceLineage(p *peer) {
	if p.isReachable() && p.report.GetLineageId() != n.recovery.GetLineageID() && n.isRecoverySynced() {
		n.sendPoll(p, 0)
	}
}

func (n *Node) announceLineageToAll() {
	for _, p := range n.peers {
		n.announceLineage(p)
	}
}

func (n *Node) answerPoll(p *peer, body []byte) error {
	poll := &schema.Poll{}
	if err := poll.UnmarshalVT(body); err != nil || n.isAdoptionUnsynced() {
		return err
	}
	n.recovery.RecordLineage(p.id, poll.LineageId, poll.IsRecovered && p.confirmed)
	if poll.RestartToken != 0 && p.confirmed {
		n.recovery.HoldToken(p.id, poll.RestartToken)
	}
	report := n.buildReport()
	report.RestartToken, report.LineageId = n.recovery.ConfirmToken(p.id), n.recovery.ConfirmLineage(p.id)
	n.sendControlMessage(p, transport.KindRecoveryReport, transport.MustMarshal(report))
	return nil
}

func (n *Node) buildReport() *schema.Report {
	report := &schema.Report{
		Identity: n.identity, Membership: cmp.Or(n.newestMembership.Load(), n.configured),
		HasDiscardedData: n.options.HasDiscardedData, ForcedMembers: n.options.ForceMembers, IsForcePending: n.force.isPending,
		RequestsFounding: n.requestsFounding(),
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
		Term: s.log.term, LastTerm: last.Term, LastIndex: last.Index,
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

func getReportedPosition(report *schema.ShardReport) recovery.Position {
	return recovery.Position{Term: report.LastTerm, Index: report.LastIndex}
}

func (n *Node) handleReport(p *peer, body []byte) error {
	report := &schema.Report{}
	if err := report.UnmarshalVT(body); err != nil {
		return err
	}
	if p.refusal = n.checkCompatible(report); p.refusal != nil {
		return p.refusal
	}
	if n.identity == nil && report.IsForcePending {
		return nil // The sender's identity is about to be replaced.
	}
	p.report, p.reportTime = report, p.confirmTime
	if report.Identity != nil {
		n.noteMembership(report.Membership)
		if n.identity == nil {
			n.adoptIdentity(report)
		}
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
	n.publishWaitReason()
}

func (s *shard) advanceRecovery() {
	view := s.buildRecoveryView()
	decision := s.node.recovery.Advance(s.number, view)
	if s.hasEvidence = decision.IsSufficient; !s.hasEvidence {
		return
	}
	if !s.node.restart.hasNamedRun {
		// Every response of this run waits for this record, and so for a marker that covers the replayed log.
		s.node.queueReplicaRecord()
	}
	if s.raft == nil {
		s.abstainThroughTerm(decision.Term)
		if view.IsForced {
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

func (s *shard) checkRecovered() {
	if !s.node.recovery.RecordPosition(s.number, s.log.getLastPosition()) {
		return
	}
	s.published.recovering.Store(false)
	if !s.log.initialized {
		s.log.initialized = true
		s.queueShardRecord()
	}
	if n := s.node; !n.recovery.IsRecovering() {
		n.restart.recoveredSequence = n.lastSequence
		n.waitReason.Store(nil)
		n.postFunction(n.announceLineageToAll) // The records may be synced already.
	}
}
