package replication

import (
	"context"
	"time"

	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/cluster/transport"
)

// event is a function to run on the event loop or, if run is nil, a peer's message.
type event struct {
	run     func()
	from    string
	kind    transport.Kind
	payload []byte
}

func (n *Node) readClock() time.Duration { return time.Since(n.openTime) }

func (n *Node) postEvent(e event) {
	if n.ctx.Err() == nil {
		n.events.push(e)
	}
}

func (n *Node) postFunction(run func()) { n.postEvent(event{run: run}) }

// callOnLoop runs function on the event loop and returns its error.
func (n *Node) callOnLoop(function func() error) error {
	var result error
	done := make(chan struct{})
	n.postFunction(func() {
		result = function()
		close(done)
	})
	if err := n.waitUntilClosed(context.Background(), done); err != nil {
		return err
	}
	return result
}

func (n *Node) waitUntilClosed(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-n.ctx.Done():
		return ErrClosed
	}
}

// The event loop is whichever goroutine holds loopMutex. It drives all shards, and never waits
// for the disk, the network or a state machine. A wake-up costs more than an iteration, so
// peer readers, urgent proposals, the log writer and timers run it themselves.

// runPostedEvents serves the producers that may hold locks, and therefore cannot use runInline.
func (n *Node) runPostedEvents() {
	for n.ctx.Err() == nil {
		select {
		case <-n.events.signal:
			n.runInline()
		case <-n.ctx.Done():
		}
	}
}

// runInline queues events, and handles them unless another goroutine is running the loop.
func (n *Node) runInline(events ...event) {
	const maxIterationCount = 2 // The caller has other work.
	if n.ctx.Err() != nil {
		return
	}
	n.events.pushWithoutSignal(events...)
	for range maxIterationCount {
		if !n.loopMutex.TryLock() {
			return // The holder checks the queue after it unlocks.
		}
		if n.ctx.Err() == nil {
			n.events.drain(n.handleEvents)
		}
		if n.loopMutex.Unlock(); n.events.isEmpty() {
			return
		}
	}
	wakeup.Send(n.events.signal)
}

// handleEvents is one iteration. It produces at most one log write and,
// size permitting, one transport message per peer.
func (n *Node) handleEvents(events []event) {
	n.now = n.readClock()
	n.expireAcknowledgements()
	for _, e := range events {
		if e.run != nil {
			e.run()
		} else {
			n.handlePeerMessage(n.getPeer(e.from), e.kind, e.payload)
		}
	}
	if n.now >= n.tickTime {
		n.handleTick()
	}
	n.processPendingShards()
	n.replicateIfDue()
	n.wakeDeferredAppliersIfDue()
	n.scheduleTimer()
	n.sendScheduledBatches()
	n.submitWrite()
}

func (n *Node) processPendingShards() {
	for _, s := range n.pendingShards {
		s.processReady()
	}
	n.pendingShards = n.pendingShards[:0]
}

// scheduleTimer checks the open rounds and sets the timer to the earliest deadline.
func (n *Node) scheduleTimer() {
	deadline := min(n.tickTime, n.round.getDeadline(n.now))
	n.isFlushScheduled.Store(n.flush.isOpen || n.flush.isRequested)
	if n.flush.isOpen {
		deadline = min(deadline, n.flush.sendTime)
	} else if n.flush.isRequested {
		deadline = min(deadline, n.flush.dueTime)
	}
	if n.deferredAppliers.isRequested {
		deadline = min(deadline, n.deferredAppliers.dueTime)
	}
	for _, s := range n.shards {
		if s.leadership != nil {
			s.checkOpenRound()
			deadline = min(deadline, s.leadership.watch.fallbackTime)
		}
	}
	if deadline != n.timerDeadline {
		n.timerDeadline = deadline
		n.timer.Reset(deadline - n.now)
	}
}

func (n *Node) handleTimer() { n.runInline(event{run: func() { n.timerDeadline = never }}) }

// requestTick ensures a tick within tickInterval. Without one, ticks happen only at heartbeats.
func (n *Node) requestTick() { n.tickTime = min(n.tickTime, n.now+tickInterval) }

func (n *Node) handleTick() {
	isHeartbeatTick := n.now >= n.heartbeatTime
	n.recordCPUShortages()
	n.updatePlacement(isHeartbeatTick)
	if isHeartbeatTick {
		n.heartbeatTime = n.computeHeartbeatTime()
	}
	n.tickTime = n.heartbeatTime
	for _, s := range n.shards {
		if s.raft != nil {
			s.handleTick(isHeartbeatTick)
		}
	}
	if flags := n.computeFlags(); flags != n.flags {
		n.flags = flags
		for _, p := range n.peers {
			n.scheduleBatch(p)
		}
	}
	if isHeartbeatTick {
		n.handleHeartbeatTick()
	}
}

// computeHeartbeatTime selects the grid of timing.RunPeriodically, so that an idle process wakes once for all its timers.
func (n *Node) computeHeartbeatTime() time.Duration {
	offset := n.openTime.Sub(n.openTime.Truncate(heartbeatInterval))
	return (n.now + offset).Truncate(heartbeatInterval) + heartbeatInterval - offset
}

func (n *Node) handleHeartbeatTick() {
	n.advanceRecovery()
	for _, p := range n.peers {
		n.deferBatch(p)
		n.pollIfRecovering(p)
		n.announceLineage(p)
		p.acknowledgementLatency -= p.acknowledgementLatency / latencyDecayDivisor
	}
	n.truncateLog()
	n.counters.logBytes.Store(n.retention.byteCount)
	n.logWaitIfDue()
}
