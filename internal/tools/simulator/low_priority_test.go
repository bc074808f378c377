package simulator

import (
	"testing"
	"time"

	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

func TestBatchWorkFillsIdleTimeWithoutDelay(t *testing.T) {
	t.Parallel()
	options := buildOptions(workload.Steady, 0.03)
	options.Batch.IsEnabled = true
	result := runOrFail(t, options)
	if batch := result.Batch; !result.MeetsGuards() || result.Short.AddedWait.P99 > 0.005 || batch.FilledShare < 0.8 || batch.WastedShare > 0.05 {
		t.Errorf("expected every guard to hold, a short p99 wait of at most 5ms, 80%% filled and at most 5%% wasted, actual:\n%s",
			formatResults(t, result))
	}
}

func TestBatchWorkSlowsShortRepliesOnCachingServersByAtMostATenth(t *testing.T) {
	t.Parallel()
	// One server is shared. Among four, the batch gets its own.
	for _, scale := range []float64{0.00125, 0.005} {
		options := buildOptions(workload.Steady, scale)
		options.Workload.LoadFactor, options.Servers.Cost = 0.2, simserver.GetWorkloadCostModel(workload.Agents)
		alone := runOrFail(t, options).Short.Slowdown.Mean
		options.Batch.IsEnabled = true
		if result := runOrFail(t, options); result.Short.Slowdown.Mean > 1.1*alone || result.Batch.FilledShare < 0.1 {
			t.Errorf("scale=%g: expected a mean short slowdown of at most 1.1 times %.3f, and a tenth filled, actual:\n%s",
				scale, alone, formatResults(t, result))
		}
	}
}

func TestRecommendedPoolMeetsEveryGuard(t *testing.T) {
	t.Parallel()
	comparison, err := CompareWithBaseline(t.Context(), buildOptions(workload.Burst, 0.01), time.Second, func(*Result, bool) {})
	if err != nil || !comparison.Scheduled.MeetsGuards() || comparison.WithBatch.Batch.TokenRate == 0 {
		t.Errorf("expected a pool that meets every guard and yields batch tokens, actual %v and error %v", comparison.ListConclusions(), err)
	}
}
