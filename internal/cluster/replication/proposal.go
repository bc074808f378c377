package replication

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// UntilFlush is the maxDelay of proposals that start no round.
const UntilFlush = never

// ProposalSource collects the proposals of one shard in one term until a round can take them, so
// that everything that has accumulated becomes one entry.
type ProposalSource interface {
	// TakeEntries removes the waiting entries, and returns them in order with the replicas that must learn of
	// their commit at once. It runs on the event loop, and must not block or wait for the Node.
	TakeEntries() (entries [][]byte, readers []string)
}

// proposalQueue holds the proposals that Raft has not yet accepted.
type proposalQueue struct {
	// source is nil unless it has entries.
	source    ProposalSource
	entries   []*raftpb.Entry
	byteCount int
	// isUrgent makes any round take the proposals, and one start at dueTime.
	isUrgent bool
	dueTime  time.Duration
	readers  []string
	// isRefused suspends attempts until the next tick, because Raft copies entries before it refuses them.
	isRefused bool
}

func (q *proposalQueue) markUrgent(dueTime time.Duration) {
	if !q.isUrgent || dueTime < q.dueTime {
		q.isUrgent, q.dueTime = true, dueTime
	}
}

// RequestReplication makes the next round take the entries of source, if this replica leads the shard in term, and
// starts one after maxDelay. With UntilFlush, they may wait for a flush. A term has one source. It never blocks, but
// may run the round on the caller's goroutine, so the caller must hold no lock that TakeEntries needs.
//
// The committed entries of a term are a prefix of those taken. An entry over MaxProposalBytes therefore ends the term.
func (n *Node) RequestReplication(shard int, term uint64, source ProposalSource, maxDelay time.Duration) {
	s := n.shards[shard]
	request := event{run: func() {
		if l := s.leadership; l != nil && l.term == term {
			if l.queued.source = source; maxDelay != UntilFlush {
				l.queued.markUrgent(n.now + maxDelay)
			}
			s.markPending()
		}
	}}
	if maxDelay != UntilFlush {
		n.runInline(request)
	} else {
		n.postBeforeFlush(request)
	}
}

// takeEntries moves the source's entries to the queue, or ends the term if they are too large.
func (s *shard) takeEntries() {
	q := &s.leadership.queued
	entries, readers := q.source.TakeEntries()
	q.source, q.readers = nil, append(q.readers, readers...)
	for _, data := range entries {
		q.entries, q.byteCount = append(q.entries, &raftpb.Entry{Data: data}), q.byteCount+len(data)
		if len(data) > MaxProposalBytes || q.byteCount > maxUncommittedBytes {
			s.logger.Error("ending term: a proposal or the proposals that await a commit are too large",
				"size", len(data), "size_limit", MaxProposalBytes,
				"queued_bytes", q.byteCount, "queued_bytes_limit", maxUncommittedBytes)
			s.endTerm()
			return
		}
	}
}

func (s *shard) hasWaitingProposals() bool {
	l := s.leadership
	return l != nil && (l.queued.source != nil || len(l.queued.entries) > 0 && !l.queued.isRefused)
}

// requestRoundIfNeeded also covers the entries that Raft appends by itself, such as the first of a term.
func (s *shard) requestRoundIfNeeded() {
	l := s.leadership
	if l == nil {
		return
	}
	switch {
	case s.log.getLastIndex() > l.watch.lastIndex:
		l.queued.markUrgent(s.node.now)
		s.node.round.request(s.node.now)
	case l.queued.isUrgent && s.hasWaitingProposals():
		s.node.round.request(l.queued.dueTime)
	case s.hasWaitingProposals():
		s.node.requestFlush()
	}
}

// submitProposals appends the waiting proposals with one message per follower. Raft refuses them
// during a transfer and above maxUncommittedBytes. They then stay queued, so that no gap arises.
func (s *shard) submitProposals() {
	l := s.leadership
	q := &l.queued
	if q.source != nil {
		s.takeEntries()
	}
	if q.isRefused {
		return
	}
	if s.leadership == l && len(q.entries) > 0 {
		q.isRefused = s.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), Entries: q.entries}) != nil
		if q.isRefused {
			return
		}
		s.drainReady()
	}
	if q.isUrgent || len(q.readers) > 0 {
		s.awaitedIndex = s.log.getLastIndex()
		for _, name := range q.readers {
			l.requestNotice(computeRaftID(name), s.awaitedIndex)
		}
		s.expediteDeferredTasks(s.awaitedIndex)
		s.markPending()
	}
	clear(q.entries)
	*q = proposalQueue{entries: q.entries[:0], readers: q.readers[:0]}
}
