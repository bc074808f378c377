package workload

import (
	"math"
	"slices"
	"testing"
	"time"
)

func expectWithin(t *testing.T, name string, expected, relativeTolerance, actual float64) {
	t.Helper()
	if !(math.Abs(actual-expected) <= relativeTolerance*expected) {
		t.Errorf("%s: expected %g within %g%%, actual %g", name, expected, 100*relativeTolerance, actual)
	}
}

func findQuantile(values []int, share float64) float64 {
	slices.Sort(values)
	return float64(values[int(share*float64(len(values)-1))])
}

func TestProductionFollowsPublishedFigures(t *testing.T) {
	_, arrivals := generateArrivals(t, Options{Name: Production, Scale: 0.1, Recovery: time.Hour})
	var reasoningCounts, agentInputCounts, agentOutputCounts []int
	var requestCount, inputCount, outputCount, agentInputCount, reusableCount, burstCount, burstReportCount float64
	for _, arrival := range arrivals {
		if arrival.Phase == PhasePeak {
			burstCount++
			if arrival.Kind == KindText && arrival.conversation == nil && arrival.OutputTokenCount >= minReportTokenCount {
				burstReportCount++
			}
			continue
		}
		requestCount++
		inputCount += float64(arrival.InputTokenCount)
		outputCount += float64(arrival.OutputTokenCount)
		if arrival.Kind == KindReasoning {
			reasoningCounts = append(reasoningCounts, arrival.OutputTokenCount)
		} else if arrival.conversation != nil {
			agentInputCounts = append(agentInputCounts, arrival.InputTokenCount)
			agentOutputCounts = append(agentOutputCounts, arrival.OutputTokenCount)
			agentInputCount += float64(arrival.InputTokenCount)
			reusableCount += float64(arrival.ReusableTokenCount)
		}
	}
	expectWithin(t, "report share of the burst", 0.22, 0.1, burstReportCount/burstCount)
	expectWithin(t, "reasoning share", 0.10, 0.03, float64(len(reasoningCounts))/requestCount)
	expectWithin(t, "median reasoning reply", 792, 0.03, findQuantile(reasoningCounts, 0.5))
	expectWithin(t, "p99 reasoning reply", 12_600, 0.1, findQuantile(reasoningCounts, 0.99))
	expectWithin(t, "longest reasoning reply", 32_768, 0, findQuantile(reasoningCounts, 1))
	expectWithin(t, "agent share", 0.08, 0.03, float64(len(agentInputCounts))/requestCount)
	expectWithin(t, "median agent prompt", 57_000, 0.05, findQuantile(agentInputCounts, 0.5))
	expectWithin(t, "longest agent prompt", 195_000, 0.025, findQuantile(agentInputCounts, 1))
	expectWithin(t, "repeated share of agent prompts", 0.85, 0.02, reusableCount/agentInputCount)
	expectWithin(t, "median agent reply", 175, 0.05, findQuantile(agentOutputCounts, 0.5))
	expectWithin(t, "mean input tokens", 6200, 0.07, inputCount/requestCount)
	expectWithin(t, "mean output tokens", 403, 0.04, outputCount/requestCount)
}

func TestProductionRejectsAnotherMix(t *testing.T) {
	for _, options := range []Options{{MediumShare: 0.1}, {MeanPromptByteCount: 1000}, {Kinds: KindShares{Schema: 0.1}}} {
		options.Name = Production
		if _, err := NewGenerator(options); err == nil {
			t.Errorf("options %+v: expected an error", options)
		}
	}
}
