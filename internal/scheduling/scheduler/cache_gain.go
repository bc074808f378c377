package scheduler

import (
	"math"
	"time"

	"lengthwise/internal/scheduling/latency"
)

const (
	// gainSampleWindow is the approximate number of recent hits that cacheGain covers.
	// It assumes a cache until at least minGainSampleCount decide,
	// because in a full pool only waiting for a server yields hits.
	gainSampleWindow, minGainSampleCount = 256, 4
	// minGainFraction is the smallest saving, relative to a miss, that is taken for a cache and not for a bias.
	minGainFraction = 0.1
)

// cacheGain measures the time to the first token that one cached token saves.
// It is 0 on engines without a prefix cache.
// Misses have an estimate of their own, so that it survives a period in which nearly every attempt is a hit.
type cacheGain struct {
	miss latency.Model
	// These are means over the hits, in nanoseconds and tokens.
	saving, savingSquared, missTime, cachedTokenCount float64
	hitCount, missCount                               int
	perToken                                          time.Duration
	// isAssumed is set while perToken is the time of a miss, for lack of hits.
	isAssumed bool
	// isRestored tells that an earlier scheduler has supplied perToken.
	isRestored bool
}

// isHit reports whether most of an input is cached.
func isHit(inputTokenCount, cachedTokenCount int) bool { return 2*cachedTokenCount > inputTokenCount }

// addSample takes an attempt that waited for no other prefill.
func (gain *cacheGain) addSample(inputTokenCount, cachedTokenCount int, elapsed time.Duration) {
	missTime := gain.miss.EstimatePrefill(inputTokenCount).Mean
	switch {
	case !isHit(inputTokenCount, cachedTokenCount):
		uncachedCount := inputTokenCount - cachedTokenCount
		if gain.perToken == 0 {
			uncachedCount = inputTokenCount
		}
		// One stall must not make the following hits look fast.
		if gain.missCount++; gain.missCount > minGainSampleCount {
			elapsed = min(elapsed, safetyFactor*gain.miss.EstimateScaledPrefill(uncachedCount))
		}
		gain.miss.AddPrefillSample(nil, uncachedCount, elapsed, 1)
	case gain.missCount > 0:
		gain.hitCount = min(gain.hitCount+1, gainSampleWindow)
		saving, weight := float64(max(-missTime, missTime-elapsed)), 1/float64(gain.hitCount)
		gain.saving += weight * (saving - gain.saving)
		gain.savingSquared += weight * (saving*saving - gain.savingSquared)
		gain.missTime += weight * (float64(missTime) - gain.missTime)
		gain.cachedTokenCount += weight * (float64(cachedTokenCount) - gain.cachedTokenCount)
	default:
		return
	}
	standardError := math.Sqrt(max(0, gain.savingSquared-gain.saving*gain.saving) / float64(max(1, gain.hitCount)))
	uncertainty, hasSamples := deviationCount*standardError, gain.hitCount >= minGainSampleCount
	gain.isAssumed = false
	switch {
	case hasSamples && gain.saving > max(uncertainty, minGainFraction*gain.missTime):
		gain.perToken = time.Duration(gain.saving / gain.cachedTokenCount)
	case hasSamples && gain.saving+uncertainty < gain.missTime/2:
		// Hits then come only by chance, so a few slow ones must not be enough for this.
		gain.perToken = 0
	case !gain.isRestored:
		gain.perToken = gain.miss.EstimateTypicalPrefill().Mean / time.Duration(gain.miss.GetTypicalPromptSize())
		gain.isAssumed = true
	}
	gain.isRestored = gain.isRestored && gain.perToken > 0
}

// isRefuted reports whether hits have been seen to save no time.
func (gain *cacheGain) isRefuted() bool {
	return gain.hitCount >= minGainSampleCount && gain.perToken == 0
}

// getCacheGain returns the time to the first token that one cached token saves.
func (scheduler *Scheduler) getCacheGain() time.Duration {
	if scheduler.options.DisableAffinity {
		return 0
	}
	return scheduler.gain.perToken
}

// EstimatePlacementGain returns the time per prompt token by which
// an arrival's first token comes later on an arbitrary server.
func (scheduler *Scheduler) EstimatePlacementGain() time.Duration {
	return scheduler.scaleCacheGain(scheduler.typicalCachedFraction)
}

// EstimateShortPromptGain is EstimatePlacementGain for the prompts below prefix.LongPromptTokenCount.
func (scheduler *Scheduler) EstimateShortPromptGain() time.Duration {
	return scheduler.scaleCacheGain(scheduler.shortCachedFraction)
}

func (scheduler *Scheduler) scaleCacheGain(fraction sampleMean) time.Duration {
	if fraction.sampleCount > 0 {
		return scaleDuration(scheduler.getCacheGain(), fraction.value)
	}
	return scheduler.getCacheGain()
}

// EstimateMissCost adds to EstimatePlacementGain the delay of the other jobs on a server of mean load.
func (scheduler *Scheduler) EstimateMissCost() time.Duration {
	otherCount := float64(scheduler.occupiedCount) / float64(max(1, len(scheduler.serverList)))
	return scaleDuration(scheduler.EstimatePlacementGain(), 1+otherCount)
}

// GetMeasuredCacheGain returns getCacheGain, or 0 while that is an assumption.
func (scheduler *Scheduler) GetMeasuredCacheGain() time.Duration {
	if scheduler.gain.isAssumed {
		return 0
	}
	return scheduler.getCacheGain()
}

// RestoreCacheGain uses an earlier scheduler's GetMeasuredCacheGain until this one has measured its own.
func (scheduler *Scheduler) RestoreCacheGain(perToken time.Duration) {
	if gain := &scheduler.gain; perToken > 0 && gain.hitCount < minGainSampleCount {
		gain.perToken, gain.isAssumed, gain.isRestored = perToken, false, true
	}
}

// countPrefillTokens returns the number of job's input tokens that take time if cachedTokenCount of them are cached.
// Deadlines depend on the result, so it does not count on a cache that no hit has confirmed.
func (scheduler *Scheduler) countPrefillTokens(job *jobRecord, cachedTokenCount int) int {
	if scheduler.GetMeasuredCacheGain() == 0 {
		return job.getInputTokenCount()
	}
	return max(0, job.getInputTokenCount()-cachedTokenCount)
}
