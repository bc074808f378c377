package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"lengthwise/internal/cluster/replication/schema"
	"lengthwise/internal/cluster/transport"
)

// This file implements the recovery rule. An old copy of a disk looks like a
// normal restart, so every start assumes that votes and entries were forgotten.
// Any majority that this replica was part of includes one of any N-quorum+1
// peers, so their reports bound what it can have promised. See
// journal/recovery-rule.md.

const recoveryWarningHeartbeats = uint64(10 * time.Second / heartbeatInterval)

func (n *Node) isRecovering() bool {
	return slices.ContainsFunc(n.shards, func(s *shard) bool { return s.published.recovering.Load() })
}

func (n *Node) pollPeer(p *peer) {
	if n.isRecovering() {
		n.sendControlMessage(p, kindPoll, nil)
	}
}

func (n *Node) answerPoll(p *peer, body []byte) {
	n.notePoll(p, body)
	report := n.buildReport()
	report.RestartToken = p.token.getConfirmedValue()
	n.sendControlMessage(p, kindReport, transport.MustMarshal(report))
}

func (n *Node) buildReport() *schema.Report {
	report := &schema.Report{Identity: n.identity, Membership: n.members.Load(), HasDiscardedData: n.options.HasDiscardedData}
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
	p.report, p.reportTime = report, p.confirmTime
	if n.identity == nil && report.Identity != nil {
		n.adoptIdentity(report.Identity)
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
	// An old disk can hold a smaller membership, even this replica alone, so
	// every configured replica gets time to report a later one.
	isDue := n.now >= partialPollDelay || n.haveAllReported(listNames(n.configured))
	for _, s := range n.shards {
		if n.identity != nil && s.published.recovering.Load() && (isDue || s.isLogProvenLatest()) {
			s.advanceRecovery()
		}
	}
	n.updatePeers()
}

func (n *Node) haveAllReported(names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return name != n.options.Name && n.getPeer(name).report == nil })
}

func (n *Node) warnIfRecoveryIsBlocked() {
	if !slices.ContainsFunc(n.shards, func(s *shard) bool { return s.raft == nil }) {
		return
	}
	var missing []string
	for name := range n.peerAddresses {
		if n.getPeer(name).report == nil {
			missing = append(missing, name)
		}
	}
	slices.Sort(missing)
	if names := n.listDiscardingReplicas(); n.identity == nil && len(missing) == 0 && len(names) > 0 {
		n.options.Logger.Error("no replica has the cluster's data; restore a data directory, or found an empty cluster by "+
			`removing the directory "corrupt" from --data-dir on these replicas and restarting them`, "replicas", names)
		return
	}
	n.options.Logger.Warn("waiting for peers to report their log positions", "missing_peers", missing, "founded", n.identity != nil)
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
		if getReportedPosition(best).isBehind(getReportedPosition(report)) {
			best = report
		}
	}
	isForced := len(s.node.options.ForceMembers) > 0
	isSufficient := s.hasEnoughReports(best.CommittedVoters) && s.hasEnoughReports(best.LatestVoters) ||
		s.isLogProvenLatest()
	if isForced {
		isSufficient = s.node.haveAllReported(s.node.options.ForceMembers)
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

// hasEnoughReports reports whether the peers that have answered intersect every
// majority of voters.
func (s *shard) hasEnoughReports(voters []uint64) bool {
	n := s.node
	missingCount, witnessCount := 0, 0
	for _, id := range voters {
		switch p := n.peers[id]; {
		case id == n.id:
			if n.options.AssumeIntactLog && s.log.initialized {
				witnessCount++
			}
		case p == nil || p.report == nil:
			missingCount++
		case p.report.Shards[s.number].Initialized && p.reportTime >= partialPollDelay:
			witnessCount++
		}
	}
	return missingCount == 0 || witnessCount > len(voters)-computeQuorum(len(voters))
}

func computeQuorum(voterCount int) int { return voterCount/2 + 1 }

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
