package scheduler

import (
	"fmt"
	"math"
	"testing"

	"lengthwise/internal/scheduling/predictor"
)

const testTokenLimit = 32768

func TestForecastIsConditionedOnTokensSoFar(t *testing.T) {
	var bimodal hazards
	bimodal[findBucket(100)], bimodal[findBucket(6000)] = 0.5, 1
	for _, testCase := range []struct {
		tokenCount, tokenLimit int
		expected               lengthForecast
	}{
		{0, testTokenLimit, lengthForecast{(96 + 32*0.75) / 0.5 * 112 * 112, 0.5, 112 / 2, 5120 / 2, 96 + 32*0.1}},
		{256, testTokenLimit, lengthForecast{(5120 - 256) * 5120 * 5120, 1, 0, 5120 - 256, 4096 + 2048*0.05}},
		{256, 300, lengthForecast{44 * 300 * 300, 1, 0, 44, 300}},
		{0, 50, lengthForecast{50 * 50 * 50, 0, 50, 0, 50}},
		{40000, 80000, lengthForecast{40000 * 80000 * 80000, 1, 0, 40000, 80000}},
	} {
		actual := bimodal.computeForecast(testCase.tokenCount, DefaultQuantumTokenCount, testCase.tokenLimit)
		if fmt.Sprintf("%.6g", actual) != fmt.Sprintf("%.6g", testCase.expected) {
			t.Errorf("expected %+v, actual %+v", testCase, actual)
		}
	}
}

func TestCalibrationOverridesWrongPredictionBeforeAnyReplyEnds(t *testing.T) {
	scheduler, job := New(Options{}, testEpoch), Job{Distribution: buildDistribution(100, 0)}
	for range 200 {
		scheduler.newJobRecord(&job).lifeTable.recordProgress(0, 2000)
	}
	if actual := scheduler.newJobRecord(&job).forecast.longProbability; actual < 0.85 {
		t.Errorf("expected a long probability of at least 0.85, actual %g", actual)
	}
}

func TestMalformedDistributionHasFiniteRank(t *testing.T) {
	distribution := predictor.Distribution{float32(math.NaN()), 2, -1, float32(math.Inf(1)), float32(math.Inf(1)), 0.2, 0.9}
	job := New(Options{}, testEpoch).newJobRecord(&Job{Distribution: distribution})
	if rank := job.forecast.rank; math.IsNaN(rank) || rank <= 0 || math.IsInf(rank, 0) {
		t.Errorf("expected a finite positive rank, actual %g", rank)
	}
}
