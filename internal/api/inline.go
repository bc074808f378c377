package api

import (
	"lengthwise/internal/base/panics"
	"lengthwise/internal/request"
)

const (
	// maxInlineBytes bounds the new output that is rendered on the goroutine that applies the log.
	maxInlineBytes = 1024
	// maxInlineViewBytes bounds the parameters and the whole output, which one new token can make a renderer repeat.
	maxInlineViewBytes = 128 << 10
)

// tryWriteUpdate is the per-token path. It runs on the goroutine that applied
// the tokens, which saves a wake-up, and never blocks. It returns false to leave
// the update to the stream's goroutine: an ending, an error, a large batch or a slow client.
func (stream *stream) tryWriteUpdate(subscription request.Subscription) (isWritten bool) {
	if !stream.mutex.TryLock() {
		return false
	}
	defer stream.mutex.Unlock()
	if stream.inlinePanic == nil {
		stream.inlinePanic = panics.Catch(func() { isWritten = stream.tryWriteUpdateLocked(subscription) })
	}
	return isWritten
}

func (stream *stream) tryWriteUpdateLocked(subscription request.Subscription) bool {
	output := stream.output
	view, err := subscription.Read()
	if err != nil || view.IsFinished() || len(view.Output)-stream.renderedByteCount > maxInlineBytes || output.HasBacklog() {
		return false
	}
	if measureView(view) > maxInlineViewBytes || len(view.Output) == 0 && stream.holdTimer != nil {
		return false
	}
	stream.recordView(view)
	return stream.renderView(view, func(bool) error { return nil }) == nil && !output.HasBacklog()
}
