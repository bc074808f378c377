package engine

import (
	"cmp"
	"math/bits"
	"time"
)

const (
	// minTimeout is the lower bound of the adaptive timeouts.
	minTimeout = 2 * time.Second
	// maxFirstTokenTimeout bounds the extrapolation to a prompt far larger than any observed.
	maxFirstTokenTimeout = 10 * time.Minute
	// stallTokenCount is the silence, in token intervals, that counts as a stall.
	stallTokenCount = 20
	// prefillMargin multiplies the expected time to the first token.
	prefillMargin = 4
	// minPrefillPerToken allows for a prefix cache miss after many hits.
	minPrefillPerToken = 250 * time.Microsecond
	// initialTimeout and initialPrefillPerToken apply until the pool has produced a token.
	initialTimeout         = 10 * time.Second
	initialPrefillPerToken = 20 * time.Millisecond
	// minPrefillSampleCount is the number of samples over which the first token timeout descends from initialTimeout.
	minPrefillSampleCount = 32

	// tokenSampleDecay, applied once per watchdog tick, gives a half-life of 7 s.
	// It stops at minTokenSampleCount, so an idle pool keeps its estimate.
	tokenSampleDecay    = 0.99
	minTokenSampleCount = 200

	sizeClassCount = 24
)

// speedEstimator learns a pool's token and prefill speed and derives the timeouts from them.
type speedEstimator struct {
	// tokenTime, in nanoseconds, and tokenCount are exponentially decayed sums.
	tokenTime, tokenCount float64
	// prefillBySize holds the smoothed time to the first token by size class, or 0 without a sample.
	prefillBySize [sizeClassCount]time.Duration
	// typicalPrefill is the same over all prompts.
	typicalPrefill     time.Duration
	prefillSampleCount int
}

// getSizeClass groups prompts by powers of two. Prompts under 256 tokens share a class, since a fixed cost dominates.
func getSizeClass(promptTokenCount int) int {
	return min(bits.Len(uint(promptTokenCount)/256), sizeClassCount-1)
}

func (speed *speedEstimator) addTokenSample(elapsed time.Duration, tokenCount int64) {
	if tokenCount > 0 {
		speed.tokenTime += float64(elapsed)
		speed.tokenCount += float64(tokenCount)
	}
}

func (speed *speedEstimator) decayTokenSamples() {
	if speed.tokenCount > minTokenSampleCount {
		speed.tokenTime *= tokenSampleDecay
		speed.tokenCount *= tokenSampleDecay
	}
}

// getTokenInterval returns 0 before the first sample.
func (speed *speedEstimator) getTokenInterval() time.Duration {
	return time.Duration(speed.tokenTime / max(1, speed.tokenCount))
}

func (speed *speedEstimator) addPrefillSample(promptTokenCount int, elapsed time.Duration) {
	class := getSizeClass(promptTokenCount)
	speed.prefillBySize[class] = smoothDuration(speed.prefillBySize[class], elapsed)
	speed.prefillSampleCount = min(speed.prefillSampleCount+1, minPrefillSampleCount)
	speed.typicalPrefill = smoothDuration(speed.typicalPrefill, elapsed)
}

// smoothDuration rises four times as fast as it falls, because too short a timeout costs more than too long a one.
func smoothDuration(estimate, sample time.Duration) time.Duration {
	switch {
	case estimate == 0:
		return sample
	case sample > estimate:
		return estimate + (sample-estimate)/4
	default:
		return estimate + (sample-estimate)/16
	}
}

// computeStallTimeout allows for another request's prefill, which can suspend decoding.
// Until a second token has been seen, the time to the first one bounds the token interval.
func (speed *speedEstimator) computeStallTimeout() time.Duration {
	return max(minTimeout, stallTokenCount*cmp.Or(speed.getTokenInterval(), speed.typicalPrefill), 2*speed.typicalPrefill)
}

func (speed *speedEstimator) computeFirstTokenTimeout(promptTokenCount int) time.Duration {
	size := time.Duration(promptTokenCount)
	if speed.typicalPrefill == 0 {
		return computeInitialTimeout(promptTokenCount)
	}
	expected := speed.estimatePrefill(getSizeClass(promptTokenCount))
	uncertainty := initialTimeout * time.Duration(minPrefillSampleCount-speed.prefillSampleCount) / minPrefillSampleCount
	return min(max(minTimeout, uncertainty, prefillMargin*expected, size*minPrefillPerToken), maxFirstTokenTimeout)
}

func computeInitialTimeout(promptTokenCount int) time.Duration {
	return min(initialTimeout+time.Duration(promptTokenCount)*initialPrefillPerToken, maxFirstTokenTimeout)
}

// estimatePrefill extrapolates linearly from the nearest sampled class at or below
// class, and otherwise returns the estimate of the nearest one above it.
func (speed *speedEstimator) estimatePrefill(class int) time.Duration {
	for lower := class; lower >= 0; lower-- {
		if estimate := speed.prefillBySize[lower]; estimate > 0 {
			return min(min(estimate, maxFirstTokenTimeout)<<(class-lower), maxFirstTokenTimeout)
		}
	}
	return cmp.Or(speed.prefillBySize[class:]...)
}
