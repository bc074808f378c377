package replication

import (
	"time"

	"lengthwise/internal/base/wakeup"
)

// Waking a goroutine costs more than applying a typical entry. Entries that nobody awaits
// are therefore collected across shards, and one goroutine applies them in a row.
const (
	// deferredApplyInterval is the least time between two wake-ups. No timer enforces it:
	// entries wait for the next iteration after it, or for the next flush.
	deferredApplyInterval = 4 * time.Millisecond
	// maxSerialApplyDuration is the time after which a goroutine wakes another for the remaining shards.
	maxSerialApplyDuration = time.Millisecond
)

type deferredAppliers struct {
	queue    chan *applier
	signal   chan struct{}
	wakeTime time.Duration // belongs to the event loop
}

func (n *Node) deferTask(a *applier, task applyTask) {
	a.tasks.pushWithoutSignal(task)
	if !a.isDeferred.Swap(true) {
		n.deferredAppliers.queue <- a // It has room for every shard.
	}
}

func (n *Node) wakeDeferredAppliers() {
	switch d := &n.deferredAppliers; {
	case len(d.queue) == 0:
	case n.now >= min(d.wakeTime+deferredApplyInterval, n.flush.dueTime):
		d.wakeTime = n.now
		wakeup.Send(d.signal)
	default:
		n.requestFlush(flushInterval)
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
