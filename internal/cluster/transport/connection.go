package transport

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const bufferSize = 128 << 10

// connection is an established, authenticated connection to a peer.
type connection struct {
	peer       *peer
	socket     net.Conn
	output     output
	bulk       *bulkPool
	ctx        context.Context
	cancel     context.CancelFunc
	readerDone chan struct{}
	createTime time.Time
	// detachBulk keeps bulk open beyond this connection. It returns false if that has already ended.
	detachBulk func() bool
	// preferred is set if the replica with the lower name dialed. It decides between simultaneous dials.
	preferred bool
	// isRetiring keeps the connection readable beside its successor, until the peer has changed to that too.
	isRetiring atomic.Bool

	// Liveness evidence. The monitor resets received and sent at each tick.
	received, sent, peerStarved atomic.Bool
	liveness                    liveness // Guarded by peer.mutex.

	callTable
	mutex        sync.Mutex
	inboundCalls map[uint32]context.CancelFunc
}

func newConnection(p *peer, socket net.Conn, preferred bool) *connection {
	c := &connection{
		peer:         p,
		socket:       socket,
		readerDone:   make(chan struct{}),
		createTime:   time.Now(),
		preferred:    preferred,
		callTable:    callTable{outboundCalls: map[uint32]outboundCall{}},
		inboundCalls: map[uint32]context.CancelFunc{},
	}
	c.initializeOutput()
	c.ctx, c.cancel = context.WithCancel(context.WithValue(p.ctx, connectionKey{}, c))
	context.AfterFunc(c.ctx, func() { abortSocket(socket) })
	return c
}

// attachBulkPool takes over the pool of previous, which may be nil, if c replaces it for a new secret.
func (c *connection) attachBulkPool(previous *connection) {
	isRotation := previous != nil && c.peer.getState() == Connected &&
		(previous.isRetiring.Load() || !bytes.Equal(getPeerCertificate(previous.socket), getPeerCertificate(c.socket)))
	if isRotation && previous.detachBulk() {
		c.bulk = previous.bulk
		c.peer.transport.goroutines.Go(c.bulk.renewStreams)
	} else {
		c.bulk = newBulkPool(c.peer)
	}
	c.detachBulk = context.AfterFunc(c.ctx, c.bulk.cancel)
}

// Read implements io.Reader. Any byte counts as liveness evidence, so a large frame on a slow link is not silence.
func (c *connection) Read(buffer []byte) (int, error) {
	size, err := c.socket.Read(buffer)
	if size > 0 {
		c.received.Store(true)
		if current := c.peer.connection.Load(); current != nil && c.isRetiring.Load() {
			current.received.Store(true)
		}
	}
	return size, err
}

// readFrames dispatches frames until the connection fails.
func (c *connection) readFrames() error {
	reader, linkHandlers := bufio.NewReaderSize(c, bufferSize), c.openLink()
	for {
		f, err := readFrame(reader)
		if err != nil {
			return err
		}
		switch f.frameType {
		case frameMessage:
			if handle := linkHandlers[f.kind]; handle != nil {
				handle(f.payload)
			} else {
				c.peer.transport.deliverMessage(c.peer.name, f)
			}
		case frameCall:
			c.startInboundCall(f)
		case frameReply, frameError:
			c.finishOutboundCall(f.callID, decodeReply(f))
		case frameDeferral:
			c.deliverDeferral(f)
		case frameCancel:
			c.cancelInboundCall(f.callID)
		case framePing, frameStarvedPing:
			c.peerStarved.Store(f.frameType == frameStarvedPing)
		}
	}
}
