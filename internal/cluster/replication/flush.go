package replication

import (
	"sync/atomic"
	"time"
)

// Whatever nobody waits for is deferred to a flush: one log sync, then one packet per peer, which
// includes the acknowledgements of that sync. Deferred work also leaves with any earlier urgent
// sync or packet. An idle replica flushes at once. See journal/replication-batching.md.
const (
	// flushInterval exceeds the executor's batch interval, so that under load its proposals start the flushes.
	flushInterval = 25 * time.Millisecond
	// proposalFlushInterval is the least time between a flush and one that a proposal starts.
	proposalFlushInterval = 10 * time.Millisecond
	// gatherDelay lets the proposals of all of a replica's shards share a flush.
	gatherDelay = time.Millisecond
	// maxAwaitedSyncDuration is the sync latency above which packets do not wait for the sync.
	maxAwaitedSyncDuration = 10 * time.Millisecond
)

type flushState struct {
	lastTime, dueTime time.Duration
	// isSyncing is true from the start of a flush until its packets are sent.
	isSyncing bool

	// Any goroutine may use these.
	gatherTimer *time.Timer
	isGathering atomic.Bool
}

// requestFlush ensures a flush at most interval after the previous one.
func (n *Node) requestFlush(interval time.Duration) {
	if n.isAnyLeaderPacing() {
		interval = pacedFlushInterval
	}
	n.flush.dueTime = min(n.flush.dueTime, n.flush.lastTime+interval)
}

// gatherProposal queues a deferred proposal without waking a goroutine.
func (n *Node) gatherProposal(proposal event) {
	n.events.pushWithoutSignal(proposal)
	if !n.flush.isGathering.Swap(true) {
		n.flush.gatherTimer.Reset(gatherDelay)
	}
}

func (n *Node) finishGathering() {
	n.flush.isGathering.Store(false)
	n.runInline(event{run: func() { n.requestFlush(proposalFlushInterval) }})
}

func (n *Node) flushIfDue() {
	f := &n.flush
	if n.now < f.dueTime {
		return
	}
	f.dueTime = never
	needsSync := !n.pendingWrite.isEmpty()
	if n.isAnyLeaderPacing() { // Clients wait for these packets, so they do not wait for the sync.
		n.pendingWrite.isUrgent = n.pendingWrite.isUrgent || needsSync
		n.sendDeferredBatches()
		f.lastTime = n.now
		return
	}
	if !needsSync || f.isSyncing || n.diskMonitor.getLastDuration() > maxAwaitedSyncDuration {
		n.sendDeferredBatches()
	}
	if needsSync {
		f.lastTime, f.isSyncing = n.now, true
		n.pendingWrite.isUrgent, n.pendingWrite.endsFlush = true, true
		n.requestFlush(flushInterval) // sends the packets if the disk stalls
	}
}

func (n *Node) sendDeferredBatches() {
	for _, p := range n.peers {
		if p.hasDeferredMessages || n.isCommitNoticeDue(p) {
			n.scheduleBatch(p)
			if !n.flush.isSyncing {
				n.flush.lastTime = n.now
			}
		}
	}
}

// deferBatch sends p a batch, even an empty one, at the latest with the next flush.
func (n *Node) deferBatch(p *peer) {
	p.hasDeferredMessages = true
	n.requestFlush(flushInterval)
}
