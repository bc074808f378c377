package replication

import (
	"bytes"
	"context"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"lengthwise/internal/cluster/recovery"
)

// readRound is one ReadIndex request, shared by the calls that preceded it.
type readRound struct {
	done    chan struct{}
	context []byte
	// commit is the read index, with the term in which it was confirmed.
	commit recovery.Position
}

type readState struct {
	mutex sync.Mutex
	next  *readRound // not yet requested; guarded by mutex

	requested  *readRound
	retryTime  time.Duration
	roundCount uint64
	confirmed  []*readRound // waiting for their index to be committed locally
}

// ReadBarrier returns once this replica has applied every entry of the shard
// that was committed before the call. It retries across leader changes until
// ctx ends.
func (n *Node) ReadBarrier(ctx context.Context, shard int) error {
	return n.waitUntilClosed(ctx, n.shards[shard].joinReadRound().done)
}

func (s *shard) joinReadRound() *readRound {
	s.reads.mutex.Lock()
	defer s.reads.mutex.Unlock()
	if s.reads.next == nil {
		s.reads.next = &readRound{done: make(chan struct{})}
		s.node.postFunction(s.requestReadIndex)
	}
	return s.reads.next
}

// canServeReads is false for a sole voter that has committed nothing in its
// term. Raft would answer with the stored commit index, which may be stale.
func (s *shard) canServeReads() bool {
	return s.leadership != nil && (s.leadership.announced || len(s.voters) > 1)
}

// requestReadIndex starts the next round or repeats an unanswered one.
func (s *shard) requestReadIndex() {
	r := &s.reads
	if s.leaderID == raft.None || s.leadership != nil && !s.canServeReads() {
		return
	}
	if r.requested == nil {
		r.mutex.Lock()
		r.requested, r.next = r.next, nil
		r.mutex.Unlock()
		if r.requested == nil {
			return
		}
		r.roundCount++
		r.requested.context = appendIntegers(nil, s.node.incarnation, r.roundCount)
	} else if s.node.now < r.retryTime {
		return
	}
	r.retryTime = s.node.now + readRetryInterval
	s.stepMessage(&raftpb.Message{Type: raftpb.MsgReadIndex.Enum(), Entries: []*raftpb.Entry{{Data: r.requested.context}}})
}

// confirmReads records the leader's answers and queues the completion of rounds
// behind the entries that they wait for.
func (s *shard) confirmReads(answers []raft.ReadState) {
	r := &s.reads
	for _, answer := range answers {
		if r.requested != nil && bytes.Equal(answer.RequestCtx, r.requested.context) {
			r.requested.commit = recovery.Position{Term: s.log.term, Index: answer.Index}
			r.confirmed, r.requested = append(r.confirmed, r.requested), nil
			s.requestReadIndex()
		}
	}
	for len(r.confirmed) > 0 && s.log.coversCommit(s.dispatchedIndex, r.confirmed[0].commit) {
		round := r.confirmed[0]
		r.confirmed = r.confirmed[1:]
		if round == s.freshness.catchUpRound {
			s.applier.queueFunction(s.finishCatchUp)
		}
		s.applier.queueFunction(func() { close(round.done) })
	}
}
