package runtimetuning

import (
	"fmt"
	"testing"

	"lengthwise/internal/testing/testutil"
)

func TestProcessorCountRisesAtOnceAndFallsAfterAWindow(t *testing.T) {
	controller := processorController{limit: 8, count: 8}
	for _, step := range []struct {
		name                       string
		usage                      float64
		sampleCount, expectedCount int
	}{
		{"light load for part of a window", 0.3, windowSampleCount - 1, 8},
		{"light load for a whole window", 0.3, 1, minProcessorCount},
		{"one busy sample", 1.5, 1, 8},
		{"moderate load", 2, windowSampleCount, 4},
		{"the same load stays", 2, 3 * windowSampleCount, 4},
		{"saturation", 8, 3 * windowSampleCount, 8},
	} {
		for range step.sampleCount {
			controller.addSample(step.usage)
		}
		testutil.ExpectEqual(t, step.name, step.expectedCount, controller.count)
	}
}

func TestSingleProcessorStaysSingle(t *testing.T) {
	controller := processorController{limit: 1, count: 1}
	for range 2 * windowSampleCount {
		testutil.ExpectEqual(t, "count has changed", false, controller.addSample(0))
	}
}

func TestOnlySmallHeapsGrowFurther(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 800, 24 << 20: 400, 64 << 20: 100, 2 << 30: 100} {
		testutil.ExpectEqual(t, fmt.Sprint("percent for live bytes ", liveBytes), expected, computeGCPercent(liveBytes))
	}
}
