package replication

import (
	"slices"
	"time"
)

// Whatever nobody waits for is deferred to a flush. It is a round with all proposals and all unsynced records. Once
// that is committed and synced, each peer gets one packet with the entries, commit indexes, acknowledgements and
// heartbeats that it lacks. An idle replica flushes at once.
const (
	// flushInterval is the longest time that deferred work waits for the start of a flush.
	flushInterval = 40 * time.Millisecond
	// earlyFlushInterval is the time after a flush from which a round that starts anyway becomes the next one.
	earlyFlushInterval = flushInterval * 3 / 4
)

type flushState struct {
	isRequested bool
	// dueTime is flushInterval after the start of the previous flush.
	dueTime time.Duration
	// isOpen is true from the start of a flush until its packets are sent, and isSyncing until its sync has ended.
	isOpen, isSyncing bool
}

// requestFlush ensures a flush within flushInterval.
func (n *Node) requestFlush() { n.flush.isRequested = true }

// deferBatch sends p a batch, even an empty one, at the latest with the next flush.
func (n *Node) deferBatch(p *peer) {
	p.hasDeferredMessages = true
	n.requestFlush()
}

// replicateIfDue starts and finishes rounds and flushes.
func (n *Node) replicateIfDue() {
	f := &n.flush
	n.finishFlushIfDue()
	isRoundDue := n.isRoundDue()
	isFlushDue := f.isRequested && !f.isOpen &&
		(n.now >= f.dueTime || isRoundDue && n.now >= f.dueTime-flushInterval+earlyFlushInterval)
	if isRoundDue || isFlushDue {
		n.startRound(isFlushDue)
		n.processPendingShards()
	}
	if isFlushDue {
		n.startFlush()
		n.finishFlushIfDue()
	}
}

func (n *Node) startFlush() {
	n.flush = flushState{dueTime: n.now + flushInterval, isOpen: true, isSyncing: !n.pendingWrite.isEmpty()}
	if n.flush.isSyncing {
		n.pendingWrite.isUrgent, n.pendingWrite.endsFlush = true, true
	}
	for _, s := range n.shards {
		if l := s.leadership; l != nil {
			l.flushIndex = l.watch.lastIndex
		}
	}
}

func (s *shard) hasOpenFlush() bool {
	return s.leadership != nil && s.leadership.flushIndex > s.log.commit
}

// finishFlushIfDue waits at most flushInterval, so that a stalled disk or a lost quorum does not stop the heartbeats.
func (n *Node) finishFlushIfDue() {
	f := &n.flush
	if !f.isOpen || n.now < f.dueTime && (f.isSyncing || slices.ContainsFunc(n.shards, (*shard).hasOpenFlush)) {
		return
	}
	for _, p := range n.peers {
		if p.hasDeferredMessages || n.isCommitNoticeDue(p) {
			n.scheduleBatch(p)
		}
	}
	f.isOpen = false
	f.isRequested = !n.pendingWrite.isEmpty() || slices.ContainsFunc(n.shards, (*shard).hasWaitingProposals)
}
