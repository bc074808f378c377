package api

import (
	"errors"
	"runtime"
	"sync"
	"time"

	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/base/nonblocking"
	"lengthwise/internal/base/panics"
	"lengthwise/internal/request"
)

// stream sends one request's events to one client.
type stream struct {
	*call
	cursor   eventstream.Cursor
	activity *activity
	// renderedByteCount is the size of the output that the cursor has passed.
	renderedByteCount int
	// isChunked is set over HTTP/1.1. It saves an update the cache miss on the request.
	isChunked bool
	// holdTimer is set while the headers wait for the server's answer.
	holdTimer *time.Timer
	// keepAliveBuffer saves an allocation, which during a collection costs a goroutine about 0.5 ms of marking.
	keepAliveBuffer [32]byte
	// inlinePanic continues on the stream's goroutine, where it ends only this call.
	inlinePanic error
	// output is the socket over HTTP/1, and http2Output over HTTP/2.
	output      *nonblocking.DeferringWriter
	http2Output nonblocking.DeferringWriter
	// mutex is held by the stream's goroutine, except while it waits for an update.
	mutex sync.Mutex
}

// newStream returns the call's stream, whose activity the caller must close.
func (call *call) newStream(cursor *eventstream.Cursor) *stream {
	stream := &stream{
		call: call, cursor: *cursor, activity: call.server.idleScanner.addActivity(),
		isChunked: !call.isMultiplexed() && call.request.ProtoAtLeast(1, 1),
	}
	if stream.output = &call.connection.socket.DeferringWriter; call.isMultiplexed() {
		stream.output = &stream.http2Output
		stream.output.SetDestination(call.multiplexed, call.multiplexed)
	}
	return stream
}

// followSubscription sends events until the stream ends. It makes no allocation, timer or deadline call for an update.
func (stream *stream) followSubscription(subscription request.Subscription) error {
	stream.server.streamCount.Add(1)
	defer stream.server.streamCount.Add(-1)

	stream.mutex.Lock() // It stays locked after the return, which ends inline writes.
	if stream.observation.Status == 0 {
		stream.beginHeaderHold()
		defer stream.endHeaderHold()
	}
	stream.output.StartDeferring()
	subscription.SetInlineReader(func() bool { return stream.tryWriteUpdate(subscription) })
	err := stream.writeUntilEnd(subscription)
	if err != nil && stream.observation.Status != 0 { // Otherwise an error response follows.
		return err
	}
	if flushError := stream.flushBacklog(); flushError != nil {
		return errors.Join(err, flushError)
	}
	stream.extendWriteDeadline()
	return errors.Join(err, stream.output.StopDeferring())
}

func (stream *stream) writeUntilEnd(subscription request.Subscription) error {
	err := stream.writeUpdate(subscription)
	for err == nil && !stream.cursor.HasEnded() {
		err = stream.handleNextSignal(subscription)
	}
	stream.observation.ErrorCode = stream.observation.Summary.GetResult().GetFailure().GetCode()
	return err
}

// handleNextSignal waits for an update that was not written inline, or for the need of a keep-alive.
func (stream *stream) handleNextSignal(subscription request.Subscription) error {
	ctx, isIdle := stream.request.Context(), false
	stream.mutex.Unlock()
	select {
	case <-subscription.Updates():
	case <-stream.activity.idleSignals:
		isIdle = true
	case <-ctx.Done():
	}
	stream.mutex.Lock()
	panics.Rethrow(stream.inlinePanic)
	if ctx.Err() != nil {
		return errAborted
	}
	if isIdle {
		stream.endHeaderHold()
	}
	// A keep-alive claims that this replica can still continue the stream, so it follows a read too.
	if err := stream.writeUpdate(subscription); err != nil || !isIdle || stream.activity.countRemainingScans() > 0 {
		return err
	}
	batch, interval := stream.keepAliveBuffer[:chunkHeaderBytes], stream.server.options.KeepAliveInterval
	if err := stream.writeBatch(stream.cursor.AppendKeepAlive(batch, interval), false); err != nil {
		return err
	}
	return stream.flushBacklog()
}

// flushBacklog blocks until a slow client has taken what was written, or has stalled for Limits.WriteTimeout.
func (stream *stream) flushBacklog() error {
	return stream.output.Flush(stream.extendWriteDeadline)
}

func (stream *stream) writeUpdate(subscription request.Subscription) error {
	view, err := subscription.Read()
	if err != nil {
		return err
	}
	stream.recordView(view)
	if isHeld, err := stream.checkHeaderHold(view); isHeld || err != nil {
		return err
	}
	return stream.writeView(view)
}

func (stream *stream) writeView(view request.View) error {
	return stream.renderView(view, func(hasMore bool) error {
		if hasMore {
			// Hundreds of replays that each use a whole time slice would delay the
			// heartbeats until the peers declare this replica silent. See journal/promise-check.md.
			runtime.Gosched()
		}
		return stream.flushBacklog()
	})
}

// renderView writes the events that view adds, and calls flush after each batch.
func (stream *stream) renderView(view request.View, flush func(hasMore bool) error) (err error) {
	isUrgent := stream.renderedByteCount == 0
	if view = hideRestartableOutput(view); len(view.Output) > stream.renderedByteCount {
		stream.renderedByteCount = len(view.Output)
	}
	if err := stream.growStream(view); err != nil {
		return err
	}
	batch := stream.server.batchBuffers.Get().(*[]byte)
	for hasMore := true; hasMore && err == nil; {
		*batch, hasMore = stream.cursor.Advance((*batch)[:chunkHeaderBytes], view)
		if len(*batch) >= eventstream.MaxBatchBytes { // A blocked client keeps it, and a copy in the socket's backlog.
			stream.countBatch(cap(*batch) + len(*batch))
		}
		if err = stream.writeBatch(*batch, isUrgent); err == nil {
			err = flush(hasMore)
		}
	}
	if !stream.output.HasBacklog() {
		stream.countBatch(0)
	}
	if cap(*batch) <= 2*eventstream.MaxBatchBytes {
		stream.server.batchBuffers.Put(batch)
	}
	return err
}
