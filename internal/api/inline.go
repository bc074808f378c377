package api

import "lengthwise/internal/request"

// maxInlineBytes bounds the output that is rendered on the goroutine that applies the log.
const maxInlineBytes = 1024

// tryWriteUpdate is the per-token path. It runs on the goroutine that applied
// the tokens, which saves a wake-up, and never blocks. It returns false to leave
// the update to the stream's goroutine: an ending, an error, a large batch or a slow client.
func (stream *stream) tryWriteUpdate(subscription request.Subscription) bool {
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
	stream.recordView(view)
	return stream.renderView(view, func(bool) error { return nil }) == nil && !socket.HasBacklog()
}
