package replication

import (
	"time"

	"lengthwise/internal/base/wakeup"
)

// Waking a goroutine costs more than applying a typical entry. Entries that nobody awaits
// are therefore collected across shards, and one goroutine applies them in a row.
const (
	// deferredApplyInterval is the least time between two wake-ups.
	deferredApplyInterval = flushInterval / 8
	// maxSerialApplyDuration is the time after which a goroutine wakes another for the remaining shards.
	maxSerialApplyDuration = time.Millisecond
)

type deferredAppliers struct {
	queue  chan *applier
	signal chan struct{}
	// A wake-up happens at dueTime if isRequested. Both belong to the event loop.
	isRequested bool
	dueTime     time.Duration
}

func (n *Node) deferTask(a *applier, task applyTask) {
	a.tasks.pushWithoutSignal(task)
	if !a.isDeferred.Swap(true) {
		n.deferredAppliers.queue <- a // It has room for every shard.
		n.deferredAppliers.isRequested = true
	}
}

// expediteDeferredTasks applies at once the entries up to index that were committed before anybody waited for them.
func (s *shard) expediteDeferredTasks(index uint64) {
	if s.applier.isDeferred.Load() && s.applier.appliedIndex.Load() < index {
		wakeup.Send(s.applier.tasks.signal)
	}
}

func (n *Node) wakeDeferredAppliersIfDue() {
	if d := &n.deferredAppliers; d.isRequested && n.now >= d.dueTime {
		d.isRequested, d.dueTime = false, n.now+deferredApplyInterval
		wakeup.Send(d.signal)
	}
}

// runDeferredAppliers runs on one goroutine per shard, so that one is free however many shards block.
func (n *Node) runDeferredAppliers() {
	for d := &n.deferredAppliers; ; {
		select {
		case <-d.signal:
			d.drainQueue()
		case <-n.ctx.Done():
			return
		}
	}
}

func (d *deferredAppliers) drainQueue() {
	for startTime := time.Now(); ; {
		select {
		case a := <-d.queue:
			if len(d.queue) > 0 && time.Since(startTime) > maxSerialApplyDuration {
				startTime = time.Now()
				wakeup.Send(d.signal)
			}
			a.isDeferred.Store(false)
			a.runQueuedTasks()
		default:
			return
		}
	}
}
