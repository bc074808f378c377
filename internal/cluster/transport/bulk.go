package transport

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"sync"
	"time"
)

const (
	// MaxSharedCallBytes is the size of the largest submission that should use Call instead of CallBulk. The tokens and
	// heartbeats behind it wait for it: at most 0.5 ms at 1 Gbit/s, and two round trips from TCP's initial window.
	MaxSharedCallBytes = 64 << 10
	// maxBulkCalls bounds the concurrent bulk calls to one peer, and maxIdleBulkStreams the connections kept for later ones.
	maxBulkCalls       = 16
	maxIdleBulkStreams = 8
)

type bulkStream struct {
	*bufio.ReadWriter
	socket *IdleTimeoutConn
	abort  context.CancelFunc
	// generation is that of the pool at the time of the dial.
	generation uint64
}

func newBulkStream(rawSocket net.Conn, abort context.CancelFunc) *bulkStream {
	socket := &IdleTimeoutConn{Conn: rawSocket}
	buffers := bufio.NewReadWriter(bufio.NewReader(socket), bufio.NewWriter(socket))
	return &bulkStream{ReadWriter: buffers, socket: socket, abort: abort}
}

func (stream *bulkStream) sendFrame(f frame) error {
	writeFrame(stream.Writer, f)
	return stream.Flush()
}

// CallBulk is Call for a large payload or reply. It uses a separate connection, so it delays no message
// and is not ordered with any. It waits while 16 bulk calls to the peer are running, not counting
// those whose answer is deferred.
func (t *Transport) CallBulk(ctx context.Context, to string, kind Kind, payload []byte) ([]byte, error) {
	return t.CallBulkWithIdleTimeout(ctx, to, kind, payload, 0)
}

// CallBulkWithIdleTimeout is CallBulk, but fails if its open connection transfers nothing for idleTimeout.
func (t *Transport) CallBulkWithIdleTimeout(
	ctx context.Context, to string, kind Kind, payload []byte, idleTimeout time.Duration,
) ([]byte, error) {
	lane := func(c *connection, ctx context.Context, call frame) callResult {
		return c.callPeerInBulk(ctx, call, idleTimeout)
	}
	return t.callOnLane(ctx, to, frame{frameType: frameCall, kind: kind, payload: payload}, lane)
}

func (c *connection) callPeerInBulk(ctx context.Context, call frame, idleTimeout time.Duration) callResult {
	pool := c.bulk
	callID, results := pool.registerCall(pool.ctx, ctx, c.peer)
	if len(results) > 0 {
		return <-results
	}
	call.callID = callID
	exchangeContext, cancel := context.WithCancel(pool.ctx)
	defer cancel()
	go func() {
		reply, err := pool.exchangeFrames(exchangeContext, call, idleTimeout)
		result := decodeReply(reply)
		if err != nil {
			result = callResult{err: fmt.Errorf("%w: %w", ErrUnreachable, err)}
		}
		pool.finishOutboundCall(callID, result)
	}()
	defer context.AfterFunc(ctx, func() { pool.finishOutboundCall(callID, callResult{err: ctx.Err()}) })()
	return <-results
}

// serveBulkCalls keeps reading during a call, so that the handler's context ends when the caller closes the stream.
func (t *Transport) serveBulkCalls(from string, socket net.Conn) {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	stream, calls := newBulkStream(socket, cancel), make(chan frame)
	defer close(calls)
	t.goroutines.Go(func() {
		var mutex sync.Mutex
		send := func(f frame) {
			mutex.Lock()
			defer mutex.Unlock()
			_ = stream.sendFrame(f) // The next read reports a failure.
		}
		for call := range calls {
			send(encodeReply(call, t.runCallHandler(forwardDeferral(ctx, call, send), from, call)))
		}
	})
	for {
		call, err := readFrame(stream.Reader)
		if err != nil {
			return
		}
		calls <- call
	}
}
