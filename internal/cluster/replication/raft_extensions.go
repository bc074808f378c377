package replication

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// This file holds every use of go.etcd.io/raft/v3 that its documentation does not promise, except that
// wire.go encodes only the message fields that it knows. Each has a test in raft_extensions_test.go.
// Treat an upgrade of the library as a protocol change.

// forgetLeader replaces the election timer: a follower is never ticked, so it
// refuses pre-votes until this call. A leader is replaced only if
// a majority has forgotten it.
func (s *shard) forgetLeader() {
	_ = s.raft.ForgetLeader() // Raft returns no error for this message type.
	s.drainReady()
	s.campaignIfDue()
}

// filterAppend drops the empty appends with which Raft broadcasts each commit, but not the one with
// which it detects lost messages. It also drops a probe that is still in flight: Raft repeats it for
// every heartbeat response, and a resumed follower answers all the heartbeats that have queued up.
func (f *follower) filterAppend(message *raftpb.Message, now time.Duration) (isNeeded bool) {
	if len(message.Entries) == 0 {
		return f.probeExpected
	}
	if f.appendIndex == message.GetIndex() && (f.loadCount > 0 || f.peer.confirmTime < f.appendTime+heartbeatInterval/2) {
		return false
	}
	f.appendIndex, f.appendTime = message.GetIndex(), now
	return true
}

// noticeContext marks the heartbeat that stands for a commit notice, so that
// its response is not sent. Raft's own contexts have eight bytes.
var noticeContext = []byte{0}

// commitAsFollower commits up to index in the log of the leader of term. By log
// matching, this log equals that one up to any entry of that term. It fabricates a heartbeat.
func (s *shard) commitAsFollower(index, term uint64) {
	index = min(index, s.log.getLastIndex())
	if index > s.log.commit && s.log.getTerm(index) == term && s.log.term == term && s.leaderID != raft.None && s.leadership == nil {
		s.stepMessage(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: new(s.leaderID), Term: &term, Commit: &index, Context: noticeContext,
		})
	}
}

// resetProgress makes the leader forget what a follower has acknowledged. Raft
// never lowers a match index, so the follower is removed and added again, in
// memory only. A voter that acknowledges nothing keeps the quorum from
// shrinking in between.
func (s *shard) resetProgress(id uint64) {
	member := s.membership.FindMember(s.node.peers[id].name)
	if member == nil {
		return
	}
	s.changeConfiguration(raftpb.ConfChangeAddNode, reservedRaftID)
	s.changeConfiguration(raftpb.ConfChangeRemoveNode, id)
	s.changeConfiguration(getChangeType(member), id)
	s.changeConfiguration(raftpb.ConfChangeRemoveNode, reservedRaftID)
	s.cancelSnapshotTransfer(id)
}

// endTerm makes a leader step down, by fabricating a response of a higher term.
func (s *shard) endTerm() {
	s.stepMessage(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &s.node.id, Term: new(s.leadership.term + 1)})
	s.drainReady()
}

// deferResponses holds votes and acknowledgements, this replica's own included,
// until the log is synced. Raft may read the entries from shardLog at once, so
// entries that a majority has synced are applied without waiting for this disk.
// The library expects MsgStorageAppendResp only after the sync, but counts nothing by it.
func (s *shard) deferResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		switch isPreVote := response.GetType() == raftpb.MsgPreVoteResp; {
		case isPreVote && response.GetTo() != s.node.id:
			s.sendMessage(response) // A pre-vote promises nothing.
		case isPreVote, response.GetType() == raftpb.MsgStorageAppendResp:
			s.stepMessage(response)
		default:
			s.holdResponse(response)
		}
	}
}

// placeholderData is the Data of entries that are only on disk. Raft needs just
// their size, so the event loop never reads the disk. Its pages are never touched.
// Raft must pass entries from its storage on without copying their data.
var placeholderData [MaxProposalBytes]byte

func isPlaceholder(entry *raftpb.Entry) bool {
	return len(entry.Data) > 0 && &entry.Data[0] == &placeholderData[0]
}
