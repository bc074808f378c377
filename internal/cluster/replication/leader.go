package replication

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// leadership is the state of one term in which this replica leads a shard.
type leadership struct {
	term uint64
	// announced is true once the term's first entry has been passed to the applier.
	announced bool
	proposals []*raftpb.Entry
	notifyIDs []uint64
	followers map[uint64]*follower
	// The commit index at the previous tick and at the previous heartbeat.
	tickCommit, heartbeatCommit uint64
	// successorID has been preferred over this replica since successorTime.
	successorID      uint64
	successorTime    time.Duration
	nextTransferTime time.Duration
}

type follower struct {
	// The follower gets commit notices until sentCommit reaches noticeIndex.
	sentCommit, noticeIndex uint64
	// probeExpected lets one empty append pass, with which Raft detects lost messages.
	probeExpected bool
	// loadCount is the number of appends queued for the loader goroutine.
	loadCount int
	// loadIndex is the Index field of the last of them.
	loadIndex uint64
}

// messageLoad is an append that waits for disk reads, or for an earlier append that does.
type messageLoad struct {
	shardMessage
	follower *follower
	reads    []entryRead
}

func (l *leadership) getFollower(id uint64) *follower {
	if l == nil {
		return nil
	}
	return l.followers[id]
}

func (l *leadership) requestNotice(id, index uint64) {
	if f := l.getFollower(id); f != nil {
		f.noticeIndex = max(f.noticeIndex, index)
	}
}

func (l *leadership) recordResponse(response *raftpb.Message) {
	if response.GetType() == raftpb.MsgHeartbeatResp || response.GetReject() {
		if f := l.getFollower(response.GetFrom()); f != nil {
			f.probeExpected = true
		}
	}
}

func (s *shard) resetFollowers() {
	s.leadership.followers = make(map[uint64]*follower)
	for _, member := range s.membership.Members {
		if id := computeRaftID(member.Name); id != s.node.id {
			s.leadership.followers[id] = &follower{}
		}
	}
}

func (s *shard) queueProposal(term uint64, data []byte, notify []string) {
	l := s.leadership
	if l == nil || l.term != term {
		return
	}
	if len(data) > MaxProposalBytes {
		s.logger.Error("ending term after an oversized proposal", "size", len(data), "limit", MaxProposalBytes)
		s.stepMessage(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &s.node.id, Term: new(term + 1)})
		return
	}
	l.proposals = append(l.proposals, &raftpb.Entry{Data: data})
	for _, name := range notify {
		l.notifyIDs = append(l.notifyIDs, computeRaftID(name))
	}
	s.markPending()
}

// submitProposals appends the queued proposals with one message per follower.
// Raft refuses them during a transfer. They then stay queued, so that an
// aborted transfer leaves no gap.
func (s *shard) submitProposals() {
	l := s.leadership
	if l == nil || len(l.proposals) == 0 || s.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), Entries: l.proposals}) != nil {
		return
	}
	s.drainReady()
	for _, id := range l.notifyIDs {
		l.requestNotice(id, s.log.getLastIndex())
	}
	clear(l.proposals)
	l.proposals, l.notifyIDs = l.proposals[:0], l.notifyIDs[:0]
}

func (s *shard) handleLeaderTick(isHeartbeatTick bool) {
	l := s.leadership
	for _, f := range l.followers {
		f.noticeIndex = max(f.noticeIndex, l.tickCommit)
	}
	l.tickCommit = s.log.commit
	if isHeartbeatTick {
		s.reconcileMembership()
		s.balanceLeadership()
		l.heartbeatCommit = s.log.commit
		// All shards tick together, so their heartbeats share one batch per peer.
		s.raft.Tick()
	}
	s.markPending()
}

// sendAppend drops the empty appends with which Raft broadcasts each commit,
// and diverts appends of evicted entries to the loader goroutine.
func (s *shard) sendAppend(message *raftpb.Message) {
	f := s.leadership.getFollower(message.GetTo())
	if f == nil || len(message.Entries) == 0 && !f.probeExpected {
		return
	}
	if f.loadCount > 0 && f.loadIndex == message.GetIndex() {
		// Raft repeats a probe at every heartbeat, which can be faster than the loader.
		return
	}
	f.probeExpected, f.sentCommit = false, message.GetCommit()
	reads := s.log.locatePlaceholders(message.Entries)
	if len(reads) == 0 && f.loadCount == 0 {
		s.sendMessage(message)
		return
	}
	f.loadCount, f.loadIndex = f.loadCount+1, message.GetIndex()
	s.node.loads.push(messageLoad{shardMessage{s, message}, f, reads})
}

// loadMessages runs on the loader goroutine.
func (n *Node) loadMessages(loads []messageLoad) {
	for _, load := range loads {
		err := n.disk.loadEntries(load.reads)
		if err != nil && !errors.Is(err, pebble.ErrNotFound) {
			n.reportFailure(classifyReadError(err))
		}
		if n.ctx.Err() != nil {
			return
		}
		n.postFunction(func() {
			load.follower.loadCount--
			if err == nil {
				load.shard.sendMessage(load.message)
			}
		})
	}
}

func (s *shard) sendCommitNotices() {
	if s.leadership == nil {
		return
	}
	for id, f := range s.leadership.followers {
		if f.sentCommit < min(f.noticeIndex, s.log.commit) {
			f.sentCommit = s.log.commit
			s.sendMessage(&raftpb.Message{Type: messageCommitNotice.Enum(), To: new(id), Term: &s.leadership.term, Commit: new(s.log.commit)})
		}
	}
}

func (s *shard) getProgress(id uint64) tracker.Progress {
	var result tracker.Progress
	s.raft.WithProgress(func(visitedID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if visitedID == id {
			result = progress
		}
	})
	return result
}

// isCaughtUp reports whether a follower has synced what was committed at the
// previous heartbeat.
func (s *shard) isCaughtUp(id uint64) bool {
	progress := s.getProgress(id)
	return s.node.peers[id].isReachable() && progress.State == tracker.StateReplicate && progress.Match >= s.leadership.heartbeatCommit
}

// resetProgress makes the leader forget what a follower has acknowledged. Raft
// never lowers a match index, so the follower is removed and added again, in
// memory only. A voter that acknowledges nothing keeps the quorum from
// shrinking in between.
func (s *shard) resetProgress(id uint64) {
	member := findMember(s.membership, s.node.peers[id].name)
	if member == nil {
		return
	}
	s.changeConfiguration(raftpb.ConfChangeAddNode, reservedRaftID)
	s.changeConfiguration(raftpb.ConfChangeRemoveNode, id)
	s.changeConfiguration(getChangeType(member), id)
	s.changeConfiguration(raftpb.ConfChangeRemoveNode, reservedRaftID)
	s.cancelSnapshotTransfer(id)
}
