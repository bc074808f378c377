package replication

import (
	"context"
	"time"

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

// runEventLoop drives all shards. It never waits for the disk, the network or a
// state machine.
func (n *Node) runEventLoop() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	tick := event{run: n.handleTick}
	for {
		select {
		case <-n.events.signal:
		case <-ticker.C:
			n.events.pushWithoutSignal(tick)
		case <-n.ctx.Done():
			return
		}
		n.events.drain(n.handleEvents)
	}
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
	for _, s := range n.pendingShards {
		s.processReady()
	}
	n.pendingShards = n.pendingShards[:0]
	n.flushWrite()
	n.flushBatches()
}

func (n *Node) handleTick() {
	n.tickCount++
	isHeartbeatTick := n.tickCount%heartbeatTicks == 0
	for _, s := range n.shards {
		if s.raft != nil {
			s.handleTick(isHeartbeatTick)
		}
	}
	if flags := n.computeFlags(); flags != n.flags || isHeartbeatTick {
		n.flags = flags
		for _, p := range n.peers {
			n.scheduleBatch(p)
		}
	}
	if isHeartbeatTick {
		n.advanceRecovery()
		if !n.isRecovering() {
			n.raiseClusterVersionIfSupported()
		}
		for _, p := range n.peers {
			n.pollPeer(p)
		}
		n.truncateLog()
		n.counters.logBytes.Store(n.retention.byteCount)
	}
	if n.tickCount%recoveryWarningTicks == 0 {
		n.warnIfRecoveryIsBlocked()
	}
}
