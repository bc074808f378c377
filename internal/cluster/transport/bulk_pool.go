package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// bulkPool holds the additional connections to a peer, each of which carries one call at a time. It ends with the main
// connection, unless that is replaced for a new secret.
type bulkPool struct {
	callTable
	peer   *peer
	ctx    context.Context
	cancel context.CancelFunc
	slots  chan struct{}
	idle   chan *bulkStream
	// generation counts the renewals. A stream of an earlier one starts no further call.
	generation atomic.Uint64
}

func newBulkPool(p *peer) *bulkPool {
	pool := &bulkPool{peer: p, slots: make(chan struct{}, maxBulkCalls), idle: make(chan *bulkStream, maxIdleBulkStreams)}
	pool.outboundCalls = map[uint32]outboundCall{}
	pool.ctx, pool.cancel = context.WithCancel(p.ctx)
	return pool
}

func (pool *bulkPool) exchangeFrames(
	ctx context.Context, call frame, idleTimeout time.Duration,
) (reply frame, err error) {
	select {
	case pool.slots <- struct{}{}:
	case <-ctx.Done():
		return frame{}, ctx.Err()
	}
	releaseSlot := sync.OnceFunc(func() { <-pool.slots })
	defer releaseSlot()
	stream, err := pool.acquireStream(ctx)
	if err != nil {
		return frame{}, err
	}
	stream.socket.Timeout = idleTimeout
	keepOpen := context.AfterFunc(ctx, stream.abort)
	if err = stream.sendFrame(call); err == nil {
		reply, err = readFrame(stream.Reader)
	}
	for ; err == nil && reply.frameType == frameDeferral; reply, err = readFrame(stream.Reader) {
		releaseSlot()
		pool.deliverDeferral(reply)
	}
	if keepOpen() && err == nil {
		pool.releaseStream(stream)
	} else {
		stream.abort()
	}
	return reply, err
}

func (pool *bulkPool) acquireStream(ctx context.Context) (*bulkStream, error) {
	if stream := pool.takeIdleStream(); stream != nil {
		return stream, nil
	}
	return pool.openStream(ctx)
}

// takeIdleStream closes the outdated streams that it meets, and returns nil if there is no other.
func (pool *bulkPool) takeIdleStream() *bulkStream {
	for {
		select {
		case stream := <-pool.idle:
			if stream.generation == pool.generation.Load() {
				return stream
			}
			stream.abort()
		default:
			return nil
		}
	}
}

func (pool *bulkPool) openStream(ctx context.Context) (*bulkStream, error) {
	generation := pool.generation.Load()
	socket, err := pool.peer.transport.OpenStream(ctx, pool.peer.name, kindBulk)
	if err != nil {
		return nil, err
	}
	streamContext, abort := context.WithCancel(pool.ctx)
	context.AfterFunc(streamContext, func() { abortSocket(socket) })
	stream := newBulkStream(socket, abort)
	stream.generation = generation
	return stream, nil
}

func (pool *bulkPool) releaseStream(stream *bulkStream) {
	if stream.generation == pool.generation.Load() {
		select {
		case pool.idle <- stream:
			return
		default:
		}
	}
	stream.abort()
}

// renewStreams opens replacements before it retires the current streams, so that no call waits for a handshake.
func (pool *bulkPool) renewStreams() {
	replacements := make([]*bulkStream, min(len(pool.slots)+len(pool.idle), maxIdleBulkStreams))
	var dials sync.WaitGroup
	for index := range replacements {
		dials.Go(func() { replacements[index], _ = pool.openStream(pool.ctx) }) // After a failure, a call dials again.
	}
	dials.Wait()
	generation := pool.generation.Add(1)
	for _, stream := range append(replacements, pool.takeIdleStream()) {
		if stream != nil {
			stream.generation = generation
			pool.releaseStream(stream)
		}
	}
}
