package stall

import (
	"context"
	"time"
)

// tokenCounter follows a server's own count of generated tokens, which includes those that it buffers. Unlike a probe,
// it tells a buffered call from a lost stream on an otherwise idle server. Times are values of Detector.now.
type tokenCounter struct {
	isReading bool
	// isKnown is set if the last read, which began at readTime, gave value. changeTime is the first read that gave it.
	isKnown              bool
	value                int64
	readTime, changeTime time.Duration
}

// isCurrent reports whether value is known and belongs to no earlier silence.
func (counter *tokenCounter) isCurrent(now time.Duration) bool {
	return counter.isKnown && now-counter.readTime <= minTimeout
}

// readDueCounter reads the counter of a server on which no stream progresses, and counts its growth as progress.
func (detector *Detector) readDueCounter(ctx context.Context, stream *Stream) {
	server, counter := stream.server, &stream.server.counter
	if !stream.usesCounter() || server.isProgressing() || counter.isReading || detector.now-counter.readTime < evidenceDelay {
		return
	}
	readTime := detector.now
	counter.isReading = true
	detector.checks.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, minTimeout)
		defer cancel()
		value, isKnown := detector.options.FetchTokenCount(ctx, stream.attempt.Server)
		detector.mutex.Lock()
		defer detector.mutex.Unlock()
		isComparable := isKnown && counter.isCurrent(readTime)
		if isComparable && value != counter.value {
			server.idleDuration, server.hasStalledStream = 0, false
		}
		if !isComparable || value != counter.value {
			counter.changeTime = readTime
		}
		counter.isReading, counter.isKnown, counter.value, counter.readTime = false, isKnown, value, readTime
	})
}

// usesCounter reports whether the engine should be generating for the stream, and its counter could change the timeout.
func (stream *Stream) usesCounter() bool {
	attempt := &stream.attempt
	return attempt.HasTokenCounter && (!stream.isPrefilling() || stream.hasOpeningEvent.Load()) &&
		(attempt.MayBuffer || stream.isIrreversible())
}

// isCounterStopped reports whether the server has generated nothing, for any client, between two reads at least expectedSilence apart.
func (stream *Stream) isCounterStopped(expectedSilence time.Duration) bool {
	counter := &stream.server.counter
	return stream.usesCounter() && counter.isCurrent(stream.detector.now) && !stream.server.isProgressing() &&
		counter.readTime-counter.changeTime >= expectedSilence
}
