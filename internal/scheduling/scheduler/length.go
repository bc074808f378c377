package scheduler

import (
	"math"
	"slices"

	"lengthwise/internal/scheduling/predictor"
)

const (
	// earlySurvival selects the quantile of length at which a job's slowdown is evaluated.
	earlySurvival = 0.95
	// weightExponent weights a completion by this negative power of its length. A small chance of
	// ending soon then outranks a long reply's certain progress, so that medium replies are paused last.
	weightExponent = 2
)

// hazards holds, for each bucket of predictor.Thresholds, the probability that a reply that reaches it ends in it.
type hazards [predictor.ThresholdCount]float64

// lengthForecast describes the remainder of a reply, given its tokens so far.
type lengthForecast struct {
	// rank is the Gittins rank: the minimum, over all token budgets, of the expected tokens spent per weighted completion.
	rank float64
	// longProbability is the probability that the reply outlasts its first quantum.
	longProbability float64
	// shortTokenCount and longTokenCount are the contributions of the two outcomes to the expected remaining tokens.
	shortTokenCount, longTokenCount float64
	// earlyTokenCount is the total length that the reply exceeds with probability earlySurvival.
	earlyTokenCount float64
}

// findBucket returns the index of the bucket in which a reply of tokenCount tokens ends.
func findBucket(tokenCount int) int {
	index, _ := slices.BinarySearch(predictor.Thresholds[:], tokenCount)
	return index
}

func getBucketBounds(index int) (lower, upper int) {
	if index > 0 {
		lower = predictor.Thresholds[index-1]
	}
	return lower, predictor.Thresholds[index]
}

// computeForecast conditions the distribution on tokenCount and truncates it at tokenLimit.
// Lengths are uniform within a bucket.
func (hazards *hazards) computeForecast(tokenCount, quantumTokenCount, tokenLimit int) lengthForecast {
	forecast := lengthForecast{rank: math.Inf(1), longProbability: 1, earlyTokenCount: float64(tokenLimit)}
	position, survival, remainingMean, weight := tokenCount, 1.0, 0.0, 0.0
	for index := findBucket(tokenCount + 1); position < tokenLimit; {
		end, endSurvival := tokenLimit, survival
		if position < quantumTokenCount {
			end = min(end, quantumTokenCount)
		}
		if index < len(hazards) {
			lower, upper := getBucketBounds(index)
			density := hazards[index] / float64(upper-lower)
			if end = min(end, upper); end == upper {
				index++
			}
			endSurvival *= (1 - density*float64(end-lower)) / (1 - density*float64(position-lower))
		}
		remainingMean += (survival + endSurvival) / 2 * float64(end-position)
		if survival > earlySurvival && endSurvival <= earlySurvival {
			forecast.earlyTokenCount = float64(position) + float64(end-position)*(survival-earlySurvival)/(survival-endSurvival)
		}
		weight += (survival - endSurvival) * computeWeight(float64(position+end)/2)
		if end == tokenLimit {
			weight, endSurvival = weight+endSurvival*computeWeight(float64(end)), 0
		}
		forecast.rank = min(forecast.rank, remainingMean/weight)
		if end <= quantumTokenCount {
			forecast.longProbability = endSurvival
			forecast.shortTokenCount = remainingMean - endSurvival*float64(end-tokenCount)
		}
		position, survival = end, endSurvival
	}
	forecast.longTokenCount = remainingMean - forecast.shortTokenCount
	return forecast
}

// computeWeight returns the value of completing a reply of tokenCount tokens.
func computeWeight(tokenCount float64) float64 {
	weight := 1.0
	for range weightExponent {
		weight /= tokenCount
	}
	return weight
}
