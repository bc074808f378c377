package api

import (
	"net/http"
	"runtime"
	"sync"

	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// stream sends one request's events to one client.
type stream struct {
	*call
	cursor   *eventstream.Cursor
	activity activity
	// renderedByteCount is the size of the output that the cursor has passed.
	renderedByteCount int
	// mutex is held by the stream's goroutine, except while it waits for an update.
	mutex sync.Mutex
}

type rendererBuilder func(request.ID, *request.Spec) (eventstream.Renderer, error)

// streamAccepted answers a streaming POST. Unless it resumes, the headers and
// the first events do not wait for the local replica to apply the request.
func (call *call) streamAccepted(accepted acceptance) error {
	if accepted.resumeAfter != eventstream.FromStart {
		return call.streamStored(accepted.resumeAfter, newRenderer)
	}
	renderer, err := newRenderer(call.observation.ID, accepted.spec)
	if err != nil {
		return err
	}
	stream := &stream{call: call, cursor: eventstream.NewCursor(renderer, eventstream.FromStart)}
	if err := stream.writeView(request.View{}); err != nil {
		return err
	}
	subscription, err := call.openSubscription()
	if err != nil {
		return err
	}
	defer subscription.Close()
	return stream.followSubscription(subscription)
}

// streamRetrieved answers a streaming GET. The linearizable read keeps a lagging replica from sending a deleted result.
func (call *call) streamRetrieved(resumeAfter int, buildRenderer rendererBuilder) error {
	if _, err := call.getView(); err != nil {
		return err
	}
	return call.streamStored(resumeAfter, buildRenderer)
}

// streamStored sends the events of an existing request whose numbers exceed resumeAfter.
func (call *call) streamStored(resumeAfter int, buildRenderer rendererBuilder) error {
	call.observation.Stream, call.observation.Resumed = true, resumeAfter != eventstream.FromStart
	subscription, err := call.openSubscription()
	if err != nil {
		return err
	}
	defer subscription.Close()
	view, err := subscription.Read()
	if err != nil {
		return err
	}
	renderer, err := buildRenderer(call.observation.ID, view.GetSpec())
	if err != nil {
		return err
	}
	stream := &stream{call: call, cursor: eventstream.NewCursor(renderer, resumeAfter)}
	if err := stream.writeFirstBatch(view, resumeAfter); err != nil || call.request.Method == http.MethodHead {
		return err
	}
	return stream.followSubscription(subscription)
}

// writeFirstBatch checks that event resumeAfter exists. If the local view lacks
// it, a linearizable read tells a lagging replica from an invalid number.
func (stream *stream) writeFirstBatch(view request.View, resumeAfter int) error {
	stream.recordView(view)
	batch, _ := stream.cursor.Advance(make([]byte, chunkHeaderBytes), view)
	if stream.cursor.GetLastNumber() < resumeAfter && !stream.cursor.HasEnded() {
		latest, err := stream.getView()
		if err != nil {
			return err
		}
		batch, _ = stream.cursor.Advance(batch, latest)
	}
	if lastNumber := stream.cursor.GetLastNumber(); lastNumber < resumeAfter {
		return openai.NewInvalidRequestError(lastEventIDHeader, "invalid_event_id",
			"Cannot resume after event %d: the stream's latest event is %d.", resumeAfter, lastNumber)
	}
	return stream.writeBatch(batch)
}

// followSubscription sends events until the stream ends. It makes no allocation, timer or deadline call for an update.
func (stream *stream) followSubscription(subscription request.Subscription) error {
	stream.server.streamCount.Add(1)
	defer stream.server.streamCount.Add(-1)
	stream.server.idleScanner.add(&stream.activity)
	defer stream.server.idleScanner.remove(&stream.activity)

	stream.mutex.Lock() // It stays locked after the return, which ends inline writes.
	stream.connection.socket.StartDeferring()
	subscription.SetInlineReader(func() bool { return stream.tryWriteUpdate(subscription) })
	err := stream.writeUpdate(subscription)
	for err == nil && !stream.cursor.HasEnded() {
		err = stream.handleNextSignal(subscription)
	}
	stream.observation.ErrorCode = stream.observation.Summary.GetResult().GetFailure().GetCode()
	if err != nil {
		return err
	}
	stream.extendWriteDeadline()
	return stream.connection.socket.StopDeferring()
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
	if ctx.Err() != nil {
		return errAborted
	}
	// A keep-alive claims that this replica can still continue the stream, so it follows a read too.
	if err := stream.writeUpdate(subscription); err != nil || !isIdle || stream.activity.hasWritten.Load() {
		return err
	}
	if err := stream.writeBatch(append(make([]byte, chunkHeaderBytes, 32), eventstream.KeepAlive...)); err != nil {
		return err
	}
	return stream.flushBacklog()
}

// flushBacklog blocks until a slow client has taken what was written, for Limits.WriteTimeout at most.
func (stream *stream) flushBacklog() error {
	if !stream.connection.socket.HasBacklog() {
		return nil
	}
	stream.extendWriteDeadline()
	return stream.connection.socket.Flush()
}

func (stream *stream) writeUpdate(subscription request.Subscription) error {
	view, err := subscription.Read()
	if err != nil {
		return err
	}
	stream.recordView(view)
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
	stream.renderedByteCount = len(view.Output)
	batch := stream.server.batchBuffers.Get().(*[]byte)
	for hasMore := true; hasMore && err == nil; {
		*batch, hasMore = stream.cursor.Advance((*batch)[:chunkHeaderBytes], view)
		if err = stream.writeBatch(*batch); err == nil {
			err = flush(hasMore)
		}
	}
	if cap(*batch) <= 2*eventstream.MaxBatchBytes {
		stream.server.batchBuffers.Put(batch)
	}
	return err
}
