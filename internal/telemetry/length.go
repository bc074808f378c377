package telemetry

import (
	"math"
	"slices"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/predictor"
)

const lengthClassCount = 3

var (
	// LengthClasses names the classes of true reply length.
	LengthClasses = [lengthClassCount]string{"short", "medium", "long"}
	// lengthClassBounds holds the greatest token count of each class but the last.
	lengthClassBounds = [lengthClassCount - 1]int{200, 1000}
	// PredictionBounds holds the greatest token count of each row and column of a PredictionMatrix but the last.
	PredictionBounds = [...]int{32, 64, 128, 256, 512, 1024, 2048, 4096}
)

// PredictionMatrix counts completed requests by predicted median length (row) and actual length (column).
type PredictionMatrix [len(PredictionBounds) + 1][len(PredictionBounds) + 1]uint64

func findBucket(upperBounds []int, tokenCount int) int {
	index, _ := slices.BinarySearch(upperBounds, tokenCount)
	return index
}

func findLengthClass(tokenCount int) int { return findBucket(lengthClassBounds[:], tokenCount) }

// ComputePredictedLength returns a quantile of the reply length that was predicted at acceptance, or 0 without a prediction.
func ComputePredictedLength(spec *request.Spec, probability float64) int {
	if len(spec.GetSurvival()) != predictor.ThresholdCount {
		return 0
	}
	return int(math.Round(predictor.Distribution(spec.Survival).ComputeQuantile(probability)))
}

// measureInterval returns the time between two Unix microsecond times of a Summary. They may come
// from the wall clocks of different leaders, so a negative difference counts as zero.
func measureInterval(start, end int64) time.Duration {
	return time.Duration(max(0, end-start)) * time.Microsecond
}

// limitLength applies the request's own output limit to a predicted length.
func limitLength[Number int | float64](spec *request.Spec, tokenCount Number) Number {
	if spec.MaxTokenCount > 0 {
		return min(tokenCount, Number(spec.MaxTokenCount))
	}
	return tokenCount
}

// computeMeanLength returns the predicted mean number of output tokens of all choices, or 0 without a prediction.
func computeMeanLength(spec *request.Spec) float64 { return computeMeanLengthBeyond(spec, 0) }

// computeMeanLengthBeyond is computeMeanLength for a request whose choices have tokenCount tokens together.
func computeMeanLengthBeyond(spec *request.Spec, tokenCount int) float64 {
	if len(spec.Survival) != predictor.ThresholdCount {
		return 0
	}
	choiceCount := max(1, int(spec.ChoiceCount))
	return limitLength(spec, predictor.Distribution(spec.Survival).ComputeMeanBeyond(tokenCount/choiceCount)) * float64(choiceCount)
}
