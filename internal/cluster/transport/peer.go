package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/base/wakeup"
)

const (
	minRedialDelay = 5 * time.Millisecond
	maxRedialDelay = 200 * time.Millisecond
	// secondaryDialDelay postpones the first dial of the replica with the higher name, to avoid simultaneous dials.
	secondaryDialDelay   = 100 * time.Millisecond
	rejectionLogInterval = 10 * time.Second
)

// peer holds the connection to one other replica.
type peer struct {
	// isRejecting is set while the handshakes with the peer are rejected.
	isRejecting atomic.Bool
	// cancelReplacement ends the dial of the latest replaceConnection.
	cancelReplacement atomic.Pointer[context.CancelFunc]

	transport    *Transport
	name         string
	ctx          context.Context
	cancel       context.CancelFunc
	redial       chan struct{}
	rejectionLog rate.Sometimes

	sentByteCount, writeCount, droppedMessageCount atomic.Uint64

	mutex      sync.Mutex // Guards the following fields. The atomic ones may be read without it.
	connection atomic.Pointer[connection]
	state      atomic.Uint32
	address    string
	// disconnectedTickCount counts the monitor ticks since the connection was lost.
	disconnectedTickCount int
	// lastReaderDone is closed when the most recent connection has delivered its last frame.
	lastReaderDone chan struct{}
}

func newPeer(t *Transport, name string) *peer {
	p := &peer{transport: t, name: name, redial: make(chan struct{}, 1), rejectionLog: rate.Sometimes{Interval: rejectionLogInterval}}
	p.ctx, p.cancel = context.WithCancel(t.ctx)
	return p
}

func (p *peer) getState() PeerState { return PeerState(p.state.Load()) }

func (p *peer) getAddress() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.address
}

func (p *peer) setAddress(address string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.address = address
	wakeup.Send(p.redial)
}

func (p *peer) send(message frame) bool {
	maxSize := maxQueueSize
	if p.getState() != Connected {
		maxSize = maxSilentQueueSize
	}
	c := p.connection.Load()
	if c == nil || !c.sendFrame(message, maxSize) {
		p.droppedMessageCount.Add(1)
		return false
	}
	c.sent.Store(true)
	return true
}

// maintainConnection dials whenever the peer has no usable connection.
func (p *peer) maintainConnection() {
	if p.transport.name > p.name {
		timing.Sleep(p.ctx, secondaryDialDelay)
	}
	for p.ctx.Err() == nil {
		for delays := timing.NewBackoff(minRedialDelay, maxRedialDelay); p.needsConnection(); {
			p.dialConnection()
			if p.needsConnection() {
				p.waitForRedial(time.After(delays.NextBackOff()))
			} else {
				timing.Sleep(p.ctx, minRedialDelay)
			}
		}
		p.waitForRedial(nil)
	}
}

func (p *peer) waitForRedial(timeout <-chan time.Time) {
	select {
	case <-p.redial:
	case <-timeout:
	case <-p.ctx.Done():
	}
}

func (p *peer) needsConnection() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c := p.connection.Load()
	return p.ctx.Err() == nil && p.address != "" && (c == nil || c.liveness.getSilentTickCount() >= redialTickCount)
}

func (p *peer) dialConnection() {
	address := p.getAddress()
	socket, err := p.transport.dialPeer(p.ctx, address, hello{from: p.transport.name, to: p.name})
	p.setRejecting(errors.Is(err, errRejected))
	switch {
	case err == nil:
		p.installConnection(socket, p.transport.name < p.name)
	case errors.Is(err, syscall.ECONNREFUSED):
		p.markDown()
	case errors.Is(err, errRejected):
		p.rejectionLog.Do(func() {
			p.transport.logger.Error("cannot connect to peer", "peer", p.name, "address", address, "error", err)
		})
	}
}

// setRejecting records whether the last handshake was rejected. A rejection shows that the port is open again.
func (p *peer) setRejecting(isRejecting bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isRejecting.Store(isRejecting); isRejecting && p.getState() == Down {
		p.changeStateLocked(Silent)
	}
}

func (p *peer) markDown() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c := p.connection.Load(); c != nil {
		if p.getState() == Connected {
			return // The peer connected while the dial was in flight.
		}
		c.cancel()
		p.connection.Store(nil)
	}
	p.changeStateLocked(Down)
}

// installConnection replaces the current connection, unless that one wins a simultaneous dial.
func (p *peer) installConnection(socket net.Conn, preferred bool) {
	c := newConnection(p, socket, preferred)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := p.connection.Load()
	if current != nil && current.preferred && !preferred && time.Since(current.createTime) < dialTimeout {
		c.cancel()
		return
	}
	if c.attachBulkPool(current); current != nil && !current.isRetiring.Load() {
		current.cancel()
	}
	previousReaderDone := p.lastReaderDone
	p.lastReaderDone, p.disconnectedTickCount = c.readerDone, 0
	p.connection.Store(c)
	p.isRejecting.Store(false)
	p.publishStateLocked(Connected)
	p.transport.goroutines.Go(c.writeFrames)
	p.transport.goroutines.Go(func() {
		defer close(c.readerDone)
		if previousReaderDone != nil {
			<-previousReaderDone // Keeps messages in order across connections.
		}
		p.removeConnection(c, c.readFrames())
		if p.transport.network != PeerNetwork {
			p.transport.forgetPeer(p)
		}
	})
}

func (p *peer) removeConnection(c *connection, cause error) {
	p.transport.logger.Debug("peer connection closed", "peer", p.name, "error", cause)
	c.cancel()
	c.failOutboundCalls()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connection.CompareAndSwap(c, nil) {
		wakeup.Send(p.redial)
	}
}

func (p *peer) changeStateLocked(state PeerState) {
	if state != p.getState() {
		p.publishStateLocked(state)
	}
}

func (p *peer) publishStateLocked(state PeerState) {
	p.state.Store(uint32(state))
	if c := p.connection.Load(); c != nil && state != Connected {
		c.failOutboundCalls()
		c.bulk.failOutboundCalls()
		if p.transport.network != PeerNetwork {
			c.cancel() // See Link.
		}
	}
	p.transport.logger.Info("peer state changed", "peer", p.name, "state", state.String())
	p.transport.notifier.publish(p.name, state)
}
