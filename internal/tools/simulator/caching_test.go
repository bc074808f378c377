package simulator

import (
	"testing"
	"time"

	"lengthwise/internal/tools/workload"
)

func TestCacheAwareBaselineOutservesLeastLoaded(t *testing.T) {
	for _, name := range []string{workload.Agents, workload.SharedPrefix} {
		options := buildOptions(name, 0.01)
		options.Routing = RoutingCacheAware
		aware := runOrFail(t, options)
		options.Routing = RoutingLeastLoaded
		unaware := runOrFail(t, options)
		if aware.Throughput.CachedInputShare < 0.95 || *aware.Throughput.RepeatedPrefillShare > 0.03 ||
			*unaware.Throughput.RepeatedPrefillShare < 0.2 || aware.Throughput.TokenRate < 1.5*unaware.Throughput.TokenRate {
			t.Errorf("workload=%s: expected 95%% cached input and 1.5 times the tokens only from the first row, actual:\n%s",
				name, formatResults(t, aware, unaware))
		}
	}
}

func TestPauseIncludesRepeatedPrefill(t *testing.T) {
	// One slot: the long reply is paused for the short one.
	options := Options{Workload: workload.Options{Name: workload.Replay}, Servers: ServerOptions{Count: 1, SlotCount: 1}}
	options.Workload.Trace = []workload.TraceRow{{InputTokenCount: 100, OutputTokenCount: 4000}}
	options.Workload.Trace = append(options.Workload.Trace,
		workload.TraceRow{Offset: 30 * time.Second, OutputTokenCount: 100})
	options.ExtraInputTokenCount = 40_000
	result := runOrFail(t, options)
	// The short reply has a prefill of 2 s and 3 s of tokens, and the long one then repeats its own prefill.
	const minPauseSeconds = 2 + 3 + 2
	if pause := float64(result.ReportReplies.LongestPause.Max); pause < minPauseSeconds {
		t.Errorf("expected a pause of at least %ds, actual:\n%s", minPauseSeconds, formatResults(t, result))
	}
}

func TestFindServerCountCoversMeanLoadOfShortTrace(t *testing.T) {
	// Every second for six minutes, a report arrives that holds a slot for 180 s, so the mean load is 180 slots.
	options := Options{Workload: workload.Options{Name: workload.Replay}, Servers: ServerOptions{Count: 8, SlotCount: 16}}
	for index := range 720 {
		row := workload.TraceRow{Offset: time.Duration(index) * 500 * time.Millisecond, OutputTokenCount: 1 + index%2*5999}
		options.Workload.Trace = append(options.Workload.Trace, row)
	}
	result, err := FindServerCount(t.Context(), options, time.Second, func(*Result, bool) {})
	if err != nil || result.ServerCount != 12 {
		t.Errorf("expected 12 servers, actual %+v with error %v", result, err)
	}
}

func TestGrowingConversationsDoNotEvictEachOther(t *testing.T) {
	t.Parallel()
	if result := runOrFail(t, buildOptions(workload.Production, 0.1)); !result.MeetsGuards() || result.LargePromptWait.P99 > 0.1 {
		t.Errorf("expected every guard to hold and a p99 wait of at most 0.1s for large prompts, actual:\n%s", formatResults(t, result))
	}
}
