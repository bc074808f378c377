package simulator

import (
	"math/rand/v2"
	"testing"
	"time"

	"lengthwise/internal/scheduling/predictor"
	"lengthwise/internal/tools/workload"
)

func TestShortRepliesAtTwiceCapacityAreRefusedAndNeverPaused(t *testing.T) {
	for _, slotCount := range []int{1, 4, 64} {
		// A reply holds a slot for about one second.
		options := Options{Workload: workload.Options{Name: workload.Replay}, Servers: ServerOptions{Count: 1, SlotCount: slotCount}}
		for offset := time.Duration(0); offset < 35*time.Second; offset += time.Second / time.Duration(2*slotCount) {
			options.Workload.Trace = append(options.Workload.Trace, workload.TraceRow{Offset: offset, InputTokenCount: 100, OutputTokenCount: 30})
		}
		result := runOrFail(t, options)
		if short := result.Short; short.PreemptedCount+short.FailedCount > 0 || short.RefusedCount == 0 || short.CompletedCount < 34*slotCount {
			t.Errorf("slotCount=%d: expected full throughput, refusals, and no pause or late start, actual:\n%s", slotCount, formatResults(t, result))
		}
	}
}

func TestMediumRepliesAreNotPausedInBurst(t *testing.T) {
	options := buildOptions(workload.Burst, 0.05)
	options.Workload.MediumShare = 0.1
	if result := runOrFail(t, options); !result.MeetsGuards() || result.Medium.CompletedCount == 0 || result.Medium.Slowdown.P99 > 1.1 {
		t.Errorf("expected every guard to hold and a medium p99 slowdown of at most 1.1, actual:\n%s", formatResults(t, result))
	}
}

func TestPinnedOverloadRefusesLongRepliesOnlyWithPrediction(t *testing.T) {
	for name, testCase := range map[string]struct {
		editOptions        func(*Options)
		minShare, maxShare float64
	}{
		"pinned at admission":   {func(options *Options) { options.NonContinuableFraction = 1 }, 0, 0.02},
		"pinned at first token": {func(options *Options) { options.Workload.Kinds.Reasoning, options.PinsReasoning = 1, true }, 0, 0.02},
		"constant predictor": {func(options *Options) {
			options.NonContinuableFraction, options.Predictor.Variant = 1, predictor.VariantConstant
		}, 0.1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := buildOptions(workload.Steady, 0.03)
			options.Workload.LoadFactor = 1.8 // 145% of the capacity
			testCase.editOptions(&options)
			short := runOrFail(t, options).Short
			if share := float64(short.RefusedCount) / float64(short.RequestCount); share < testCase.minShare || share > testCase.maxShare {
				t.Errorf("share of short replies refused: expected %g to %g, actual %g", testCase.minShare, testCase.maxShare, share)
			}
		})
	}
}

func TestTokenBudgetKeepsContextsWithinCache(t *testing.T) {
	options := buildOptions(workload.Burst, 0.02)
	options.Servers.TokenCapacity = 50_000
	result := runOrFail(t, options)
	if result.PeakCacheShare < 0.9 || result.PeakCacheShare > 1 || result.Short.RefusedCount > 0 || result.Short.AddedWait.P99 > 0.2 {
		t.Errorf("expected a peak cache share from 0.9 to 1 and a short p99 wait of at most 0.2s, actual:\n%s", formatResults(t, result))
	}
}

// buildShortTrace returns Poisson arrivals of replies with 20 to 200 tokens, of which a slot serves one in 3.4 s.
func buildShortTrace(rate float64, duration time.Duration) (rows []workload.TraceRow) {
	random := rand.New(rand.NewPCG(1, 1))
	for offset := time.Duration(0); offset < duration; offset += time.Duration(random.ExpFloat64() / rate * float64(time.Second)) {
		rows = append(rows, workload.TraceRow{Offset: offset, InputTokenCount: 100, OutputTokenCount: 20 + random.IntN(181)})
	}
	return rows
}

func TestLastingOverloadKeepsNoStandingQueue(t *testing.T) {
	const duration = 5 * time.Minute
	for serverCount, rate := range map[int]float64{1: 9, 8: 56} {
		result := runOrFail(t, Options{
			Workload: workload.Options{Name: workload.Replay, WarmUp: 10 * time.Second, Trace: buildShortTrace(rate, duration)},
			Servers:  ServerOptions{Count: serverCount},
		})
		points, busyShare := result.Pool.Series[2:duration/usageSamplePeriod], 0.0
		for _, point := range points {
			busyShare += point.BusyShare / float64(len(points))
		}
		if result.ServedWaitP99Seconds > 1 || result.RefusalDelayP99Seconds > 0.25 || busyShare < 0.97 {
			t.Errorf("serverCount=%d: expected a p99 of 1s for waits and of 0.25s for refusals, and a busy share of 0.97; actual %g, %g and %g",
				serverCount, result.ServedWaitP99Seconds, result.RefusalDelayP99Seconds, busyShare)
		}
	}
}

// Their cold caches overload the pool at first. Refusals would sustain themselves if a retry counted as new demand.
func TestFixedNumberOfClientsIsNoLastingOverload(t *testing.T) {
	options := buildOptions(workload.Agents, 0.01)
	options.Workload.LoadFactor = 1.5
	if result := runOrFail(t, options); result.Short.RefusedCount > 0 {
		t.Errorf("expected no refusal, actual:\n%s", formatResults(t, result))
	}
}
