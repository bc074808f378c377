package transport

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/base/nonblocking"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/base/wakeup"
)

// Silence is counted in ticks that the local process has executed, not in elapsed
// time, so a process that resumes after a pause does not declare its peers Silent. Nor does a tick
// count while the peer's data is in the socket, and its reader is waiting for a processor.
const (
	tickInterval = 100 * time.Millisecond
	// starvedTickCount is the silence after which pings tell the peer that its data does not arrive.
	starvedTickCount = 2
	silentTickCount  = 7
	// maxLateTickCount bounds the ticks that do not count because the reader is late, in case it is blocked for good.
	maxLateTickCount = 30
	// redialTickCount is the silence after which a replacement connection is
	// dialed, because TCP's retransmission backoff outlasts a partition.
	redialTickCount = 15
)

// PeerState is the local replica's view of a peer.
type PeerState uint8

const (
	// Silent means that no data has passed in at least one direction for about
	// 700 ms, or that the peer has not been reached yet. Its process may be running.
	Silent PeerState = iota
	// Connected means that data passes in both directions.
	Connected
	// Down means that the peer's port refuses connections: its process is gone.
	// A closed connection is redialed at once, so a crash is detected in a round trip.
	Down
)

func (state PeerState) String() string { return [...]string{"silent", "connected", "down"}[state] }

// PeerStatus holds the state and cumulative counters of one peer.
type PeerStatus struct {
	Name                            string
	State                           PeerState
	SentByteCount                   uint64
	WriteCount, DroppedMessageCount uint64
}

// GetPeerState returns the state of a peer: Connected for the local name, Silent for an unknown one.
func (t *Transport) GetPeerState(name string) PeerState {
	if name == t.name {
		return Connected
	}
	if p := t.getPeer(name); p != nil {
		return p.getState()
	}
	return Silent
}

// IsPeerRejecting reports whether the peer's address accepts connections but fails the handshake.
func (t *Transport) IsPeerRejecting(name string) bool {
	p := t.getPeer(name)
	return p != nil && p.isRejecting.Load()
}

// GetStatus returns the status of every peer, sorted by name.
func (t *Transport) GetStatus() []PeerStatus {
	var statuses []PeerStatus
	for name, p := range *t.peers.Load() {
		statuses = append(statuses, PeerStatus{
			Name: name, State: p.getState(),
			SentByteCount: p.sentByteCount.Load(),
			WriteCount:    p.writeCount.Load(), DroppedMessageCount: p.droppedMessageCount.Load(),
		})
	}
	slices.SortFunc(statuses, func(left, right PeerStatus) int { return cmp.Compare(left.Name, right.Name) })
	return statuses
}

// WatchPeers registers a watcher for every later state change and reconnection.
// Watchers run in order on one goroutine. They may use the Transport but must not block.
func (t *Transport) WatchPeers(watcher func(peer string, state PeerState)) {
	t.notifier.mutex.Lock()
	defer t.notifier.mutex.Unlock()
	t.notifier.watchers = append(t.notifier.watchers, watcher)
}

// liveness counts the consecutive ticks without data in each direction of a connection.
type liveness struct {
	inboundTickCount, outboundTickCount int
	// lateTickCount counts the consecutive ticks during which data has waited for the local reader.
	lateTickCount int
	lastPingType  frameType
}

func (l liveness) getSilentTickCount() int { return max(l.inboundTickCount, l.outboundTickCount) }

func (t *Transport) monitorPeers() {
	timing.RunPeriodically(t.ctx, tickInterval, func() {
		for _, p := range *t.peers.Load() {
			p.checkLiveness()
		}
	})
}

func (p *peer) checkLiveness() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c := p.connection.Load()
	if c == nil {
		p.disconnectedTickCount++
		if p.disconnectedTickCount >= silentTickCount-starvedTickCount && p.getState() == Connected {
			p.changeStateLocked(Silent)
		}
		return
	}
	c.countSilence()
	c.sendPing()
	if c.liveness.getSilentTickCount() >= silentTickCount+p.transport.countAllowedTicks() {
		p.changeStateLocked(Silent)
		wakeup.Send(p.redial)
	} else {
		p.changeStateLocked(Connected)
	}
}

// countAllowedTicks assumes that the peers of a saturated replica are as late as it is.
func (t *Transport) countAllowedTicks() int {
	const allowanceDivisor = 3 // A ping waits for a processor a third as often as a call and its answer.
	if t.getAllowance == nil {
		return 0
	}
	return int(t.getAllowance() / allowanceDivisor / tickInterval)
}

func (c *connection) countSilence() {
	isReaderLate := !c.received.Load() && nonblocking.HasUnreadData(c.output.socket.NetConn())
	hasReceived := c.received.Swap(false)
	if c.liveness.lateTickCount++; hasReceived || !isReaderLate {
		c.liveness.lateTickCount = 0
	} else if c.liveness.lateTickCount <= maxLateTickCount {
		return
	}
	c.liveness.inboundTickCount++
	if hasReceived {
		c.liveness.inboundTickCount = 0
	}
	c.liveness.outboundTickCount = max(c.liveness.outboundTickCount, starvedTickCount) + 1
	if !c.peerStarved.Load() {
		c.liveness.outboundTickCount = 0
	}
}

// sendPing pings unless a message sent during this tick carries the same information.
func (c *connection) sendPing() {
	pingType := framePing
	if c.liveness.inboundTickCount >= starvedTickCount {
		pingType = frameStarvedPing
	}
	if c.sent.Swap(false) && pingType == c.liveness.lastPingType {
		return
	}
	if c.sendFrame(frame{frameType: pingType}, maxQueueSize) {
		c.liveness.lastPingType = pingType
	}
}

type stateChange struct {
	peer  string
	state PeerState
}

// notifier runs watchers outside all locks, in the order of publication.
type notifier struct {
	ready chan struct{}

	mutex    sync.Mutex
	watchers []func(string, PeerState)
	changes  []stateChange
}

func (n *notifier) publish(peer string, state PeerState) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.changes = append(n.changes, stateChange{peer, state})
	wakeup.Send(n.ready)
}

func (n *notifier) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.ready:
		}
		n.mutex.Lock()
		changes, watchers := n.changes, n.watchers
		n.changes = nil
		n.mutex.Unlock()
		for _, change := range changes {
			for _, watcher := range watchers {
				watcher(change.peer, change.state)
			}
		}
	}
}
