package scheduler

import (
	"math"
	"slices"

	"lengthwise/internal/scheduling/predictor"
)

const (
	// earlySurvival selects the quantile of length at which a job's slowdown is evaluated.
	earlySurvival = 0.95
	// maxHazard keeps a tail beyond every bucket, so that a job that outlives its prediction still has a rank.
	maxHazard = 1 - 1.0/sampleWindow
	// unknownHazard applies to buckets that the prediction considers unreachable.
	unknownHazard = 0.25
	// priorWeight is the number of observations that weigh as much as a job's own prediction.
	priorWeight = 8
)

// hazards holds, for each bucket of predictor.Thresholds, the probability that a reply that reaches it ends in it.
type hazards [predictor.ThresholdCount]float32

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
			lower, upper := 0, predictor.Thresholds[index]
			if index > 0 {
				lower = predictor.Thresholds[index-1]
			}
			density := float64(hazards[index]) / float64(upper-lower)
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

// computeWeight returns the value of completing a reply of tokenCount tokens. With the inverse square, a small
// chance of ending soon outranks a long reply's certain progress, so that medium replies are paused last.
func computeWeight(tokenCount float64) float64 { return 1 / (tokenCount * tokenCount) }

// predictionClass groups similar predictions.
type predictionClass struct{ medianOctave, meanBucket int }

func classifyPrediction(distribution *predictor.Distribution) predictionClass {
	return predictionClass{findBucket(int(distribution.ComputeMedian())) / 2, findBucket(int(distribution.ComputeMean()))}
}

// lifeTable records the observed lengths of one predictionClass. Running jobs contribute
// the buckets that they have passed, so long replies count before they finish.
type lifeTable struct {
	reachedCounts, endedCounts [predictor.ThresholdCount]float32
}

// calibratePrediction returns the observed hazards of the class, with distribution as the prior.
func (table *lifeTable) calibratePrediction(distribution *predictor.Distribution) hazards {
	var calibrated hazards
	previousSurvival := float32(1)
	for index, survival := range distribution {
		prior := float32(unknownHazard)
		if previousSurvival > 0 && survival >= 0 && survival <= min(1, previousSurvival) {
			prior = 1 - survival/previousSurvival
		}
		calibrated[index] = min(maxHazard, (table.endedCounts[index]+priorWeight*prior)/(table.reachedCounts[index]+priorWeight))
		previousSurvival = survival
	}
	return calibrated
}

func (table *lifeTable) recordProgress(fromTokenCount, toTokenCount int) {
	for index := findBucket(fromTokenCount); index < predictor.ThresholdCount && predictor.Thresholds[index] < toTokenCount; index++ {
		table.recordBucket(index, 0)
	}
}

func (table *lifeTable) recordEnd(tokenCount int) {
	if index := findBucket(tokenCount); index < predictor.ThresholdCount {
		table.recordBucket(index, 1)
	}
}

func (table *lifeTable) recordBucket(index int, endedCount float32) {
	const retention = 1 - 1.0/sampleWindow
	table.reachedCounts[index] = table.reachedCounts[index]*retention + 1
	table.endedCounts[index] = table.endedCounts[index]*retention + endedCount
}
