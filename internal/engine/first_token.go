package engine

import (
	"errors"
	"fmt"
	"time"
)

const (
	// minSilenceLimit, silenceLimitFactor and coldSilenceLimit bound a prefill, apart from the
	// prompt's own cost. The factor allows for waiting behind a prompt far larger than the typical one.
	minSilenceLimit    = 20 * time.Second
	silenceLimitFactor = 200
	coldSilenceLimit   = 2 * time.Minute
	// coldRelocationPerToken is the prefill time that a relocation allows for before the pool has produced a token.
	coldRelocationPerToken = time.Millisecond
	minRelocationTimeout   = 500 * time.Millisecond
	maxRelocationCount     = 2
)

var (
	// ErrRelocated ends a silent attempt early, so that another server can start the
	// request within max_wait. The server may be healthy, so it is not the request's failure.
	ErrRelocated = errors.New("the start deadline is near")
	// ErrUnresponsive means that no prefill explains the silence and that the request has tried enough servers.
	ErrUnresponsive = errors.New("the pool is unresponsive")
)

// detectFirstTokenStall judges a stream without a token. Engines send nothing while
// they prefill, so a hang differs from a long prefill only in its duration.
func (watchdog *watchdog) detectFirstTokenStall(stream *streamProgress) error {
	limit := watchdog.speed.computeSilenceLimit(stream.promptTokenCount)
	switch {
	case stream.silence <= watchdog.computeFirstTokenTimeout(stream, limit):
		if watchdog.shouldRelocate(stream) {
			return fmt.Errorf("%w: no token for %s, and %w", ErrStalled, stream.silence, ErrRelocated)
		}
		return nil
	case watchdog.firstTokenTimeout == 0 && stream.silence > limit && stream.recentFailureCount >= stream.alternativeCount:
		return fmt.Errorf("%w: no token for %s, so %w", ErrStalled, stream.silence, ErrUnresponsive)
	default:
		return fmt.Errorf("%w: no first token for %s", ErrStalled, stream.silence)
	}
}

// computeFirstTokenTimeout reaches limit by the third consecutive failure, so that a long prefill is repeated at most twice.
func (watchdog *watchdog) computeFirstTokenTimeout(stream *streamProgress, limit time.Duration) time.Duration {
	adaptive := watchdog.speed.computeFirstTokenTimeout(stream.promptTokenCount)
	switch {
	case watchdog.firstTokenTimeout > 0:
		return watchdog.firstTokenTimeout
	case stream.isLastAttempt:
		return limit
	case stream.alternativeCount > 0 && stream.recentFailureCount < 2:
		return adaptive << stream.recentFailureCount
	case stream.recentFailureCount == 0 && watchdog.speed.typicalPrefill > 0: // A retry on the only server helps only if this connection hangs.
		return max(adaptive, computeInitialTimeout(stream.promptTokenCount))
	default:
		return limit
	}
}

// shouldRelocate reports whether two thirds of the time to the start deadline, and the
// expected prefill, have passed without any event. After the deadline a relocation gains nothing.
func (watchdog *watchdog) shouldRelocate(stream *streamProgress) bool {
	if watchdog.firstTokenTimeout > 0 || stream.silence >= stream.remainingWait || stream.hasEvent.Load() {
		return false
	}
	size := time.Duration(stream.promptTokenCount)
	prefill := size * coldRelocationPerToken
	if watchdog.speed.typicalPrefill > 0 {
		prefill = max(size*minPrefillPerToken, 2*watchdog.speed.estimatePrefill(getSizeClass(stream.promptTokenCount)))
	}
	return stream.silence >= max(stream.remainingWait*2/3, minRelocationTimeout, prefill)
}

// computeSilenceLimit returns the time to a first token that only a hung server exceeds.
func (speed *speedEstimator) computeSilenceLimit(promptTokenCount int) time.Duration {
	limit := coldSilenceLimit
	if speed.typicalPrefill > 0 {
		limit = max(minSilenceLimit, silenceLimitFactor*(speed.typicalPrefill-watchdogInterval)) // Samples include a partial tick.
	}
	limit = min(limit+time.Duration(promptTokenCount)*initialPrefillPerToken, maxFirstTokenTimeout)
	return max(limit, 2*speed.computeFirstTokenTimeout(promptTokenCount))
}
