package api

import (
	"sync/atomic"
	"time"

	"lengthwise/internal/request"
)

// maxInlineBytes bounds the output that is rendered on the goroutine that applies the log.
const maxInlineBytes = 1024

// newInlineReader returns the function that writes an update, at once or through the server's writeQueue.
func (stream *stream) newInlineReader(subscription request.Subscription) func() bool {
	var isQueued atomic.Bool
	var lastUpdateTime time.Time // stream.mutex guards it.
	writeQueued := func() {
		isQueued.Store(false)
		if !stream.tryWriteUpdate(subscription, func() bool { return true }) {
			stream.activity.signalIdle()
		}
	}
	mayWriteNow := func() bool {
		previousTime := lastUpdateTime
		if lastUpdateTime = time.Now(); lastUpdateTime.Sub(previousTime) >= maxWriteDelay {
			return true
		}
		if isQueued.Swap(true) || !stream.server.writeQueue.admitOrEnqueue(writeQueued) {
			return false
		}
		isQueued.Store(false)
		return true
	}
	return func() bool { return stream.tryWriteUpdate(subscription, mayWriteNow) }
}

// tryWriteUpdate is the per-token path. It runs on the goroutine that applied
// the tokens, which saves a wake-up, and never blocks. It returns false to leave
// the update to the stream's goroutine: an ending, an error, a large batch or a slow client.
func (stream *stream) tryWriteUpdate(subscription request.Subscription, mayWriteNow func() bool) bool {
	if !stream.mutex.TryLock() {
		return false
	}
	defer stream.mutex.Unlock()
	socket := stream.connection.socket
	view, err := subscription.Read()
	if err != nil || view.IsFinished() || len(view.Output)-stream.renderedByteCount > maxInlineBytes || socket.HasBacklog() {
		return false
	}
	if len(view.Output) == 0 && stream.holdTimer != nil {
		return false
	}
	if stream.renderedByteCount > 0 && !mayWriteNow() {
		return true
	}
	stream.recordView(view)
	return stream.renderView(view, func(bool) error { return nil }) == nil && !socket.HasBacklog()
}
