package replication

import (
	"slices"
	"time"

	"lengthwise/internal/base/wakeup"
)

// Whatever nobody waits for is deferred to a flush. It is a round with all proposals and all unsynced records. Once
// that is committed and synced, each peer gets the entries, commit indexes, acknowledgements and heartbeats
// that it lacks, in one packet. An idle replica flushes at once.
const (
	// flushInterval is the longest time that deferred work waits for the start of a flush.
	flushInterval = 40 * time.Millisecond
	// earlyFlushInterval is the time after a flush from which a round that starts anyway becomes the next one.
	earlyFlushInterval = flushInterval / 2
	// piggybackDelay is the time for which the committed entries of a flush wait for a packet that leaves anyway.
	// In a busy cluster nearly every peer gets one, with a round or an acknowledgement.
	piggybackDelay = flushInterval / 4
)

type flushState struct {
	isRequested bool
	// dueTime is flushInterval after the start of the previous flush.
	dueTime time.Duration
	// isOpen is true from the start of a flush until its packets are sent, and isSyncing until its sync has ended.
	isOpen, isSyncing bool
	hasEntries        bool
	// commitTime is when the flush was committed and synced, or never. Its packets leave at sendTime.
	commitTime, sendTime time.Duration
}

// requestFlush ensures a flush within flushInterval.
func (n *Node) requestFlush() { n.flush.isRequested = true }

// postBeforeFlush queues an event that only the next flush needs. It wakes nobody if the timer is already set for one.
func (n *Node) postBeforeFlush(e event) {
	if n.ctx.Err() != nil {
		return
	}
	// An iteration that clears isFlushScheduled checks the queue afterwards.
	if n.events.pushWithoutSignal(e); !n.isFlushScheduled.Load() {
		wakeup.Send(n.events.signal)
	}
}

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
	n.flush = flushState{
		isOpen: true, isSyncing: !n.pendingWrite.isEmpty(),
		dueTime: n.now + flushInterval, commitTime: never, sendTime: n.now + flushInterval,
	}
	if n.flush.isSyncing {
		n.pendingWrite.isUrgent, n.pendingWrite.endsFlush = true, true
	}
	for _, s := range n.shards {
		if l := s.leadership; l != nil {
			l.flushIndex = l.watch.lastIndex
			n.flush.hasEntries = n.flush.hasEntries || l.flushIndex > s.log.commit
		}
	}
}

func (s *shard) hasOpenFlush() bool {
	return s.leadership != nil && s.leadership.flushIndex > s.log.commit
}

// finishFlushIfDue waits at most flushInterval, so that a stalled disk or a lost quorum does not stop the heartbeats.
func (n *Node) finishFlushIfDue() {
	f := &n.flush
	if !f.isOpen {
		return
	}
	if f.commitTime == never && !f.isSyncing && !slices.ContainsFunc(n.shards, (*shard).hasOpenFlush) {
		f.commitTime, f.sendTime = n.now, n.now
		if f.hasEntries {
			f.sendTime = min(n.now+piggybackDelay, f.dueTime)
		}
	}
	if n.now < f.sendTime {
		return
	}
	f.isOpen = false
	f.isRequested = !n.pendingWrite.isEmpty() || slices.ContainsFunc(n.shards, (*shard).hasWaitingProposals)
	for _, p := range n.peers {
		switch {
		case !p.hasDeferredMessages && !n.isCommitNoticeDue(p):
		case p.batchTime >= f.commitTime && f.commitTime < n.now: // The peer lacks only what followed this flush.
			f.isRequested = true
		default:
			n.scheduleBatch(p)
		}
	}
}
