package latency

import (
	"math/bits"
	"time"
)

// prefillPeak is the longest prefill of a size class, with its prompt size. size is 0 without a sample.
type prefillPeak struct {
	duration time.Duration
	size     int
}

func selectLongerPeak(left, right prefillPeak) prefillPeak {
	if left.size == 0 || right.duration > left.duration {
		return right
	}
	return left
}

// prefillEstimator fits the mean by linear regression on the prompt size. With a prefix cache the distribution is
// bimodal, and a multiple of the mean is no bound. The upper bound is therefore a maximum over a sliding window.
type prefillEstimator struct {
	size, duration, sizeSquared, product movingAverage
	// currentPeaks covers the last currentSampleCount samples, and previousPeaks the poolSampleWindow samples before those.
	currentPeaks, previousPeaks [bits.UintSize]prefillPeak
	currentSampleCount          int
}

// getSizeClass returns one class per power of two.
func getSizeClass(promptTokenCount int) int { return bits.Len(uint(promptTokenCount)) - 1 }

func (estimator *prefillEstimator) addSample(promptTokenCount int, elapsed time.Duration) {
	size := float64(promptTokenCount)
	estimator.size.addSample(size, poolSampleWindow)
	estimator.duration.addSample(float64(elapsed), poolSampleWindow)
	estimator.sizeSquared.addSample(size*size, poolSampleWindow)
	estimator.product.addSample(size*float64(elapsed), poolSampleWindow)

	if estimator.currentSampleCount == poolSampleWindow {
		estimator.previousPeaks, estimator.currentSampleCount = estimator.currentPeaks, 0
		clear(estimator.currentPeaks[:])
	}
	estimator.currentSampleCount++
	peak := &estimator.currentPeaks[getSizeClass(promptTokenCount)]
	*peak = selectLongerPeak(*peak, prefillPeak{elapsed, promptTokenCount})
}

func (estimator *prefillEstimator) computeEstimate(promptTokenCount int) Estimate {
	sampleCount := float64(estimator.duration.sampleCount)
	if sampleCount == 0 {
		return Estimate{Mean: priorTokenInterval, Upper: priorTokenInterval}
	}
	size, meanSize, meanDuration := float64(promptTokenCount), estimator.size.value, estimator.duration.value
	// The ridge term keeps the slope near 0 while all prompts have about the same size.
	variance := estimator.sizeSquared.value - meanSize*meanSize + meanSize*meanSize/sampleCount
	slope := max(0, (estimator.product.value-meanSize*meanDuration)/variance)
	mean := meanDuration + slope*(size-meanSize)

	measured, extrapolated := estimator.computePeak(promptTokenCount)
	upper := max(float64(measured), extrapolated) * estimator.getPeakFactor()
	upper = min(max(1, upper), float64(24*time.Hour)) // The conversion and callers' multiples must not overflow.
	return Estimate{Mean: time.Duration(min(max(1, mean), upper)), Upper: time.Duration(upper)}
}

// getPeakFactor returns the margin on a peak, which shrinks with the number of samples.
func (estimator *prefillEstimator) getPeakFactor() float64 {
	return 1 + deviationCount/float64(estimator.duration.sampleCount)
}

// computePeak returns the longest prefill of the size classes up to that of promptTokenCount, or of the next larger class
// if those are empty, and the nearest class's extrapolation in proportion to the size, in nanoseconds. It needs a sample.
func (estimator *prefillEstimator) computePeak(promptTokenCount int) (longest time.Duration, extrapolated float64) {
	var nearest prefillPeak
	lastClass := getSizeClass(promptTokenCount)
	for class := 0; class <= lastClass || nearest.size == 0; class++ {
		if peak := selectLongerPeak(estimator.currentPeaks[class], estimator.previousPeaks[class]); peak.size > 0 {
			nearest, longest = peak, max(longest, peak.duration)
		}
	}
	return longest, float64(nearest.duration) * float64(promptTokenCount) / float64(nearest.size)
}
