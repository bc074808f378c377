package api

import (
	"net/http"

	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// stream sends one request's events to one client.
type stream struct {
	*call
	cursor *eventstream.Cursor
	// isActive records a write since the last keep-alive tick.
	isActive bool
}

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

// streamStored sends the events of an existing request whose numbers exceed resumeAfter.
func (call *call) streamStored(resumeAfter int, buildRenderer func(request.ID, *request.Spec) (eventstream.Renderer, error)) error {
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

// followSubscription is the per-token path. It makes no allocation, timer or deadline call for an update.
func (stream *stream) followSubscription(subscription request.Subscription) error {
	stream.server.streamCount.Add(1)
	defer stream.server.streamCount.Add(-1)
	interrupts := stream.startInterrupts()
	defer interrupts.stop()

	err := stream.writeUpdate(subscription)
	for err == nil && !stream.cursor.HasEnded() {
		select {
		case <-subscription.Updates():
			err = stream.writeUpdate(subscription)
		case <-interrupts.signals:
			if !interrupts.scheduleTick() {
				return errAborted
			}
			err = stream.handleTick(subscription)
		}
	}
	stream.observation.ErrorCode = stream.observation.Summary.GetResult().GetFailure().GetCode()
	return err
}

func (stream *stream) handleTick(subscription request.Subscription) error {
	stream.extendWriteDeadline()
	if stream.isActive {
		stream.isActive = false
		return nil
	}
	// A keep-alive claims that this replica can still continue the stream.
	if err := stream.writeUpdate(subscription); err != nil || stream.isActive {
		return err
	}
	return stream.writeBatch(append(make([]byte, chunkHeaderBytes, 32), eventstream.KeepAlive...))
}

func (stream *stream) writeUpdate(subscription request.Subscription) error {
	view, err := subscription.Read()
	if err != nil {
		return err
	}
	stream.recordView(view)
	return stream.writeView(view)
}

func (stream *stream) writeView(view request.View) (err error) {
	batch := stream.server.batchBuffers.Get().(*[]byte)
	for hasMore := true; hasMore && err == nil; {
		*batch, hasMore = stream.cursor.Advance((*batch)[:chunkHeaderBytes], view)
		if hasMore {
			stream.extendWriteDeadline() // A long replay handles no ticks.
		}
		err = stream.writeBatch(*batch)
	}
	if cap(*batch) <= 2*eventstream.MaxBatchBytes {
		stream.server.batchBuffers.Put(batch)
	}
	return err
}
