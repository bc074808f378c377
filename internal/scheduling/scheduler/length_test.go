package scheduler

import (
	"math"
	"testing"

	"lengthwise/internal/scheduling/predictor"
)

func TestGittinsRankRisesWhenShortModeIsPassed(t *testing.T) {
	var bimodal hazards
	bimodal[findBucket(100)], bimodal[findBucket(6000)] = 0.5, 1
	for _, testCase := range []struct {
		tokenCount, tokenLimit                int
		expectedRank, expectedLongProbability float64
	}{
		{0, assumedTokenLimit, (96 + 32*0.75) / 0.5, 0.5},
		{256, assumedTokenLimit, 5120 - 256, 1},
		{256, 300, 44, 0},
		{400, 300, 0, 0},
		{40000, 80000, 40000, 1},
	} {
		actual := bimodal.computeForecast(testCase.tokenCount, testCase.tokenLimit)
		if actual.gittinsRank != testCase.expectedRank || actual.longProbability != testCase.expectedLongProbability {
			t.Errorf("expected %+v, actual %+v", testCase, actual)
		}
	}
}

func TestCalibrationOverridesWrongPredictionBeforeAnyReplyEnds(t *testing.T) {
	var table lifeTable
	for range 200 {
		table.recordProgress(0, 2000)
	}
	job := buildJob(1, 100)
	calibrated := table.calibratePrediction(&job.Distribution)
	if actual := calibrated.computeForecast(0, assumedTokenLimit).longProbability; actual < 0.85 {
		t.Errorf("expected a long probability of at least 0.85, actual %g", actual)
	}
}

func TestMalformedDistributionHasFiniteRank(t *testing.T) {
	distribution := predictor.Distribution{float32(math.NaN()), 2, -1, float32(math.Inf(1)), float32(math.Inf(1)), 0.2, 0.9}
	calibrated := (&lifeTable{}).calibratePrediction(&distribution)
	if rank := calibrated.computeForecast(0, assumedTokenLimit).gittinsRank; math.IsNaN(rank) || rank <= 0 || rank > assumedTokenLimit {
		t.Errorf("expected a rank from 0 to %d, actual %g", assumedTokenLimit, rank)
	}
}
