package replication

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"lengthwise/internal/cluster/replication/schema"
)

// Flow control limits, per shard.
const (
	maxAppendBytes      = 512 << 10
	maxInflightBytes    = 4 << 20
	maxInflightMessages = 1024
	maxApplyingBytes    = 2 << 20
	// Raft refuses proposals above maxUncommittedBytes. As many bytes again may wait for it before the term ends.
	maxUncommittedBytes = 2 * MaxProposalBytes
	// Synced entries leave memory above leaderCacheBytes if they are applied, and otherwise above maxCacheBytes.
	leaderCacheBytes = 2 << 20
	maxCacheBytes    = maxInflightBytes
)

// shard is one Raft group. Except for published, applier and reads.next, its
// state belongs to the event loop.
type shard struct {
	node      *Node
	number    int
	logger    *slog.Logger
	log       *shardLog
	applier   *applier
	published publishedState

	// raft is nil until enough peers have reported their log positions.
	raft *raft.RawNode
	// hasEvidence is true if the latest reports were sufficient for the recovery.
	hasEvidence bool
	// membership is the configuration that raft uses, and voters its voters in
	// order of preference for leadership.
	membership *schema.Membership
	voters     []uint64
	leaderID   uint64
	leadership *leadership // nil unless this replica leads
	pending    bool        // in Node.pendingShards

	dispatchedIndex uint64 // last index passed to the applier
	awaitedIndex    uint64 // last index that is applied urgently
	appliedIndex    uint64 // last index that the applier has confirmed

	election  electionState
	reads     readState
	freshness freshnessState

	snapshotRecipients map[uint64]context.CancelFunc
	installing         bool
	installTerm        uint64
	cancelInstall      context.CancelFunc
	installSequence    uint64 // the record of the last installed snapshot
	installedBase      *schema.Base
}

func newShard(n *Node, number int, log *shardLog, stateMachine StateMachine) *shard {
	s := &shard{
		node: n, number: number, log: log, logger: n.options.Logger.With("shard", number),
		snapshotRecipients: make(map[uint64]context.CancelFunc),
	}
	s.applier = newApplier(s, stateMachine)
	s.published.leader.Store(&leaderTerm{term: log.term})
	s.published.recovering.Store(true)
	return s
}

func (s *shard) startRaft() {
	// The state machine can be ahead of the log. The applier then skips entries.
	s.appliedIndex = min(s.applier.appliedIndex.Load(), s.log.commit)
	s.dispatchedIndex = s.appliedIndex
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID: s.node.id, Storage: s.log, Applied: s.appliedIndex,
		HeartbeatTick: 1, ElectionTick: int(electionTimeout / heartbeatInterval),
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppendBytes, MaxCommittedSizePerReady: maxApplyingBytes,
		MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes, MaxUncommittedEntriesSize: maxUncommittedBytes,
		Logger: &raft.DefaultLogger{Logger: slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug)},
	})
	if err != nil {
		s.node.reportFailure(fmt.Errorf("start shard=%d: %w", s.number, err))
		return
	}
	s.raft = rawNode
	s.election.startTime = s.node.now + heartbeatInterval
	s.setMembership(s.log.getCommittedMembership())
	s.markPending()
}

// markPending schedules processReady for the end of the iteration.
func (s *shard) markPending() {
	if !s.pending {
		s.pending = true
		s.node.pendingShards = append(s.node.pendingShards, s)
	}
}

// stepMessage ignores Raft's refusals: senders retry, or are no longer members.
func (s *shard) stepMessage(message *raftpb.Message) {
	_ = s.raft.Step(message)
	s.markPending()
}

// stepResponse drops votes that arrive after the candidacy's earlier votes have expired or may be forgotten.
func (s *shard) stepResponse(message *raftpb.Message) {
	if e := &s.election; message.GetType() == raftpb.MsgVoteResp {
		if s.node.now-e.termTime > acknowledgementLifetime || e.hasLostVote {
			return
		}
		e.votingIDs = append(e.votingIDs, message.GetFrom())
	}
	s.stepMessage(message)
}

func (s *shard) receiveMessage(p *peer, message *raftpb.Message) {
	switch message.GetType() {
	case messageCommitNotice:
		s.receiveCommitNotice(message)
	case messageCandidacyLost:
		s.receiveLostCandidacy(message)
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		// A leader that can send but not receive, or only with a long delay, must not prevent an election.
		if p.connected {
			s.recordLeaderContact(p, message)
			if !s.isCongestedLeader(p) {
				s.stepMessage(message)
				s.adoptAge(message)
			}
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp, raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		isWithdrawn := message.GetType() == raftpb.MsgPreVoteResp && !message.GetReject() && s.isYielding()
		if p.confirmed && !isWithdrawn {
			s.leadership.recordResponse(message, s.node.now)
			s.stepResponse(message)
			if message.GetType() == raftpb.MsgPreVoteResp && message.GetReject() {
				s.recordPreVoteRefusal(p.id)
			}
		}
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if s.node.recovery.MayVoteFor(s.number, getCandidatePosition(message)) {
			if message.GetType() == raftpb.MsgPreVote {
				s.yieldToCandidate(p, message)
			}
			s.stepMessage(message)
		}
	case raftpb.MsgTimeoutNow:
		if p.confirmed && s.canCampaign() {
			s.stepMessage(message)
		}
	case raftpb.MsgReadIndex:
		if s.canServeReads() {
			message.Term = nil
			s.stepMessage(message)
		}
	case raftpb.MsgReadIndexResp:
		s.stepMessage(message)
	}
}

func (s *shard) receiveCommitNotice(notice *raftpb.Message) {
	s.awaitedIndex = max(s.awaitedIndex, notice.GetIndex())
	s.expediteDeferredTasks(notice.GetIndex()) // An earlier append may have carried the commit index.
	s.drainReady()
	s.commitAsFollower(notice.GetCommit(), notice.GetTerm())
}

func (s *shard) handleTick(isHeartbeatTick bool) {
	s.drainReady()
	cacheBytes := 0
	if s.leadership == nil {
		s.cancelOutdatedInstall()
		s.checkLeaderTimeout()
		s.campaignIfDue()
	} else {
		cacheBytes = leaderCacheBytes
		s.handleLeaderTick(isHeartbeatTick)
	}
	s.updateFreshness()
	s.requestReadIndex()
	s.log.evictEntries(s.appliedIndex, s.node.syncedSequence, cacheBytes)
	s.log.evictEntries(s.log.commit, s.node.syncedSequence, maxCacheBytes) // A catch-up receives faster than it applies.
	s.requestTickIfWaiting()
}

// requestTickIfWaiting keeps the ticks frequent while a timeout may expire soon.
func (s *shard) requestTickIfWaiting() {
	if s.leaderID == raft.None || !s.published.current.Load() || s.node.now-s.freshness.contactTime > electionTimeout/2 {
		s.node.requestTick()
	}
}

func (s *shard) processReady() {
	s.drainReady()
	s.requestRoundIfNeeded()
	s.notifyReaders()
	s.requestTickIfWaiting()
	s.pending = false
}

// drainReady handles Raft's output, after which the shard's fields match Raft's state.
func (s *shard) drainReady() {
	for s.raft.HasReady() {
		ready := s.raft.Ready()
		termChanged := ready.HardState != nil && ready.GetTerm() != s.log.term
		s.persistReady(&ready)
		if ready.SoftState != nil || termChanged {
			s.updateRole(termChanged)
		}
		for _, message := range ready.Messages {
			s.routeMessage(message)
		}
		s.confirmReads(ready.ReadStates)
	}
}

func (s *shard) persistReady(ready *raft.Ready) {
	voteChanged := false
	if state := ready.HardState; state != nil {
		voteChanged = state.GetTerm() != s.log.term || state.GetVote() != s.log.vote
		if s.leadership != nil {
			s.node.requestFlush() // for the commit notices
			s.finishTimingRound(state.GetCommit())
		}
		s.log.term, s.log.vote, s.log.commit = state.GetTerm(), state.GetVote(), state.GetCommit()
		s.published.commitIndex.Store(s.log.commit)
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		s.log.discardEntries(s.installedBase)
		s.dispatchedIndex, s.appliedIndex = s.log.base.Index, s.log.base.Index
		s.setMembership(s.log.base.Membership)
		s.queueShardRecord()
	}
	for _, entry := range ready.Entries {
		s.appendEntry(entry)
	}
	if voteChanged {
		s.queueShardRecord()
	}
	s.checkRecovered()
}

func (s *shard) routeMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgStorageAppend:
		s.deferResponses(message.Responses)
	case raftpb.MsgStorageApply:
		s.dispatchEntries(message.Entries, message.Responses[0])
	case raftpb.MsgApp:
		s.sendAppend(message)
	case raftpb.MsgSnap:
		s.startSnapshotTransfer(message.GetTo(), message.GetTerm())
	case raftpb.MsgReadIndexResp:
		s.leadership.requestNotice(message.GetTo(), message.GetIndex())
		s.sendMessage(message)
	default:
		if !bytes.Equal(message.Context, noticeContext) {
			s.sendMessage(message)
		}
	}
}

func (s *shard) sendMessage(message *raftpb.Message) {
	if p := s.node.peers[message.GetTo()]; p != nil {
		s.node.queueMessage(p, shardMessage{s, message})
	}
}
