package engine

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// ErrStalled is wrapped by Outcome.Err when a server produced no token in time, or far too few.
var ErrStalled = errors.New("generation stalled")

const (
	// watchdogInterval is the watchdog's unit of time. It counts ticks instead of reading
	// the clock, so a pause of this process counts as one tick against each stream.
	watchdogInterval = 100 * time.Millisecond
	// slowdownFactor is the multiple of the pool's token interval past which a stream accumulates lag.
	slowdownFactor = 6
	// minCrawlInterval is the token interval below which a stream accumulates no lag, however fast the pool is.
	minCrawlInterval = 250 * time.Millisecond
	// extendedTimeoutFactor applies where an abort costs much or gains little.
	extendedTimeoutFactor = 5
	// maxBackoffExponent bounds the doubling of timeouts after failed attempts.
	maxBackoffExponent = 5
)

// streamProgress is the watchdog's view of one attempt.
type streamProgress struct {
	abort            context.CancelCauseFunc
	promptTokenCount int
	failureCount     int
	isLastAttempt    bool
	// recentFailureCount excludes failures that output followed, since they do not suggest a long prefill.
	recentFailureCount int
	// alternativeCount is the number of the pool's other servers.
	alternativeCount int
	// remainingWait is the time from the attempt's start to the start deadline, or 0 if the stream cannot be relocated.
	remainingWait time.Duration

	// hasEvent is set by any chunk, which shows that the server has given the request a slot.
	hasEvent   atomic.Bool
	tokenCount atomic.Int64
	// extendedTimeout is set if an abort would fail the request, or if the engine may buffer a tool call.
	extendedTimeout atomic.Bool

	// The watchdog's mutex guards the remaining fields.
	observedTokenCount int64
	// silence is the time since the last token, or since the start.
	silence time.Duration
	// lag is the time by which the stream trails one that is slowdownFactor times slower than the pool.
	lag time.Duration
}

// isMovable reports whether lag may abort the stream. That happens once per request, so it never exhausts the attempts.
func (stream *streamProgress) isMovable() bool {
	return stream.failureCount == 0 && stream.alternativeCount > 0 && !stream.extendedTimeout.Load()
}

// watchdog aborts stalled streams. One periodic scan replaces a timer reset per token.
type watchdog struct {
	firstTokenTimeout, stallTimeout time.Duration

	mutex      sync.Mutex
	streams    map[*streamProgress]struct{}
	speed      speedEstimator
	stallCount uint64
}

func newWatchdog(options Options) *watchdog {
	return &watchdog{
		firstTokenTimeout: options.FirstTokenTimeout, stallTimeout: options.StallTimeout,
		streams: make(map[*streamProgress]struct{}),
	}
}

func (watchdog *watchdog) addStream(stream *streamProgress) {
	watchdog.mutex.Lock()
	defer watchdog.mutex.Unlock()
	watchdog.streams[stream] = struct{}{}
}

func (watchdog *watchdog) removeStream(stream *streamProgress) {
	watchdog.mutex.Lock()
	defer watchdog.mutex.Unlock()
	if stream.observedTokenCount == 0 { // It may have ended within one tick.
		watchdog.observeProgress(stream, 0)
	}
	delete(watchdog.streams, stream)
}

// checkStreams advances the watchdog by one tick.
func (watchdog *watchdog) checkStreams() {
	watchdog.mutex.Lock()
	defer watchdog.mutex.Unlock()
	tokenInterval := watchdog.speed.getTokenInterval()
	for stream := range watchdog.streams {
		watchdog.observeProgress(stream, tokenInterval)
		if err := watchdog.detectStall(stream); err != nil {
			watchdog.stallCount++
			delete(watchdog.streams, stream)
			stream.abort(err)
		}
	}
	watchdog.speed.decayTokenSamples()
}

func (watchdog *watchdog) observeProgress(stream *streamProgress, tokenInterval time.Duration) {
	stream.silence += watchdogInterval
	newCount := stream.tokenCount.Load() - stream.observedTokenCount
	if stream.observedTokenCount > 0 && tokenInterval > 0 {
		stream.lag = max(0, stream.lag+watchdogInterval-time.Duration(newCount)*max(slowdownFactor*tokenInterval, minCrawlInterval))
	}
	switch {
	case newCount == 0:
		return
	case stream.lag > 0 && stream.isMovable(): // It must not lower the speed that it is compared with.
	case stream.observedTokenCount > 0:
		watchdog.speed.addTokenSample(stream.silence, newCount)
	default:
		watchdog.speed.addPrefillSample(stream.promptTokenCount, stream.silence)
		watchdog.speed.addTokenSample(watchdogInterval, newCount-1)
	}
	stream.observedTokenCount += newCount
	stream.silence = 0
}

func (watchdog *watchdog) detectStall(stream *streamProgress) error {
	if stream.observedTokenCount == 0 {
		return watchdog.detectFirstTokenStall(stream)
	}
	timeout := watchdog.computeStallTimeout(stream)
	if stream.silence > timeout {
		return fmt.Errorf("%w: no token for %s after %d tokens", ErrStalled, stream.silence, stream.observedTokenCount)
	}
	if stream.lag > timeout && stream.isMovable() {
		return fmt.Errorf("%w: over %d times slower than the pool's %s per token", ErrStalled, slowdownFactor, watchdog.speed.getTokenInterval())
	}
	return nil
}

func (watchdog *watchdog) computeStallTimeout(stream *streamProgress) time.Duration {
	backoffExponent := min(stream.failureCount, maxBackoffExponent)
	switch {
	case watchdog.stallTimeout > 0:
		return watchdog.stallTimeout
	case stream.extendedTimeout.Load():
		return extendedTimeoutFactor * watchdog.speed.computeStallTimeout() << backoffExponent
	default:
		// One earlier failure is usually a crash and says nothing about this request's speed.
		return watchdog.speed.computeStallTimeout() << max(0, 2*(backoffExponent-1))
	}
}

func (watchdog *watchdog) getSmallPrefill() time.Duration {
	watchdog.mutex.Lock()
	defer watchdog.mutex.Unlock()
	return watchdog.speed.prefillBySize[0]
}

func (watchdog *watchdog) seedSmallPrefill(prefill time.Duration) {
	watchdog.mutex.Lock()
	defer watchdog.mutex.Unlock()
	if prefill > 0 {
		watchdog.speed.addPrefillSample(0, prefill)
	}
}

func (watchdog *watchdog) fillStatus(status *Status) {
	watchdog.mutex.Lock()
	defer watchdog.mutex.Unlock()
	status.StreamCount, status.StallCount, status.TokenInterval = len(watchdog.streams), watchdog.stallCount, watchdog.speed.getTokenInterval()
}
