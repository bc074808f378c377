package simulator

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/scheduling/predictor"
	"lengthwise/internal/scheduling/scheduler"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

var seedCount = flag.Uint64("seeds", 150, "number of random overload configurations")

func buildOptions(name string, scale float64) Options {
	return Options{Workload: workload.Options{Name: name, Scale: scale, Seed: 1}}
}

func runOrFail(t *testing.T, options Options) *Result {
	t.Helper()
	result, err := RunSimulation(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func formatResults(t *testing.T, results ...*Result) string {
	var text strings.Builder
	if err := WriteTable(&text, results...); err != nil {
		t.Fatal(err)
	}
	return text.String()
}

func TestDefaultPolicyMeetsGuardsWithoutShortWait(t *testing.T) {
	for name, editOptions := range map[string]func(*Options){
		"burst":              func(*Options) {},
		"burst at 1.25":      func(options *Options) { options.Workload.LoadFactor = 1.25 },
		"constant predictor": func(options *Options) { options.Predictor.Variant = predictor.VariantConstant },
		"mispredict":         func(options *Options) { options.Workload.Name = workload.Mispredict },
		"mixed":              func(options *Options) { options.Workload.Name = workload.Mixed },
		"herd":               func(options *Options) { options.Workload.Name, options.CellCount = workload.Herd, 2 },
		"overload": func(options *Options) {
			options.Workload.Name, options.Workload.Peak = workload.Overload, 8*time.Minute
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := buildOptions(workload.Burst, 0.1)
			editOptions(&options)
			if result := runOrFail(t, options); !result.MeetsGuards() || result.Short.AddedWait.P99 != 0 {
				t.Errorf("expected every guard to hold and a short p99 wait of 0, actual:\n%s", formatResults(t, result))
			}
		})
	}
}

func drawChoice[Value any](random *rand.Rand, choices ...Value) Value {
	return choices[random.IntN(len(choices))]
}

func drawOverloadedOptions(seed uint64) Options {
	random := rand.New(rand.NewPCG(seed, 0))
	cost := simserver.GetDefaultCostModel()
	cost.PerOutputToken = drawChoice[time.Duration](random, 3, 30, 100) * time.Millisecond
	releaseDelay := drawChoice(random, 0, 0, 2*time.Second)
	options := Options{
		Workload: workload.Options{Name: workload.Overload, Seed: seed, Scale: drawChoice(random, 0.001, 0.01), WarmUp: -1, Peak: 5 * time.Minute},
		Scheduler: scheduler.Options{
			Policy:       drawChoice(random, append(scheduler.ListPolicies(), scheduler.PolicyGittins, scheduler.PolicyGittins, PolicyOracle)...),
			MaxWait:      drawChoice(random, time.Second, 10*time.Second, 5*time.Minute),
			MaxPause:     drawChoice(random, 10*time.Second, time.Minute),
			MaxSlowdown:  drawChoice(random, 3.0, 1000),
			ReleaseDelay: releaseDelay,
		},
		Predictor:              predictor.Options{Variant: drawChoice(random, predictor.ListVariants()...)},
		Servers:                ServerOptions{Count: drawChoice(random, 1, 4), SlotCount: drawChoice(random, 1, 4, 16), Cost: cost, ReleaseDelay: releaseDelay},
		NonContinuableFraction: drawChoice(random, 0, 0.3, 1),
		ExtraInputTokenCount:   drawChoice(random, 0, 12000),
	}
	options.Servers.PrefixCacheTokenCount = drawChoice(random, 0, 0, 30_000, 1_000_000)
	return options
}

func TestLoadNeverBreaksWaitOrPauseBounds(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			options := drawOverloadedOptions(seed)
			result := runOrFail(t, options)
			longestPause := float64(max(result.Short.LongestPause.Max, result.Medium.LongestPause.Max,
				result.ReportReplies.LongestPause.Max))
			_, lateStartCount := result.countUnserved()
			if lateStartCount > 0 || longestPause > options.Scheduler.MaxPause.Seconds() ||
				result.Pool.SlotOverflowCount > 0 || result.TokenCount == 0 {
				t.Errorf("expected progress within the bounds and no overflow; actual %d late starts, pause %.2fs, %d overflows with %+v",
					lateStartCount, longestPause, result.Pool.SlotOverflowCount, options)
			}
		})
	}
}

func TestFCFSQueuesUnderLargeMaxWait(t *testing.T) {
	options := buildOptions(workload.Burst, 0.02)
	options.Scheduler = scheduler.Options{Policy: scheduler.PolicyFCFS, MaxWait: 24 * time.Hour}
	result := runOrFail(t, options)
	if refusedCount, _ := result.countUnserved(); refusedCount > 0 || result.Short.AddedWait.P99 < 60 ||
		result.ReportReplies.PreemptionCount > 0 {
		t.Errorf("expected a short p99 wait above 60s without refusals or preemptions, actual:\n%s", formatResults(t, result))
	}
}

func TestEqualOptionsGiveEqualResultsAndFiles(t *testing.T) {
	options := buildOptions(workload.Burst, 0.01)
	options.CellCount, options.MaxRetryCount = 2, 1
	results := []*Result{runOrFail(t, options), runOrFail(t, options)}
	path := filepath.Join(t.TempDir(), "results.json")
	if err := WriteFiles(path, path+".html", results); err != nil {
		t.Fatal(err)
	}
	content, readErr := os.ReadFile(path)
	var decoded []*Result
	if err := errors.Join(readErr, json.Unmarshal(content, &decoded)); err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(results[0], results[1]) || formatResults(t, decoded...) != formatResults(t, results...) {
		t.Errorf("expected four equal rows, actual:\n%s", formatResults(t, append(results, decoded...)...))
	}
}

func TestStaleLoadViewOverfillsServersButCellsDoNot(t *testing.T) {
	for routing, isOverflowExpected := range map[string]bool{RoutingLeastLoaded: true, RoutingTwoChoices: true, RoutingCells: false} {
		options := buildOptions(workload.Steady, 0.03)
		options.Workload.LoadFactor = 1.2
		options.Routing, options.LoadViewDelay = routing, herdLoadViewDelay
		if actual := runOrFail(t, options).Pool.SlotOverflowCount; (actual > 0) != isOverflowExpected {
			t.Errorf("routing=%s: expected overflows %t, actual count %d", routing, isOverflowExpected, actual)
		}
	}
}

func TestAffinityRaisesPrefixCacheHits(t *testing.T) {
	options := buildOptions(workload.Agents, 0.02)
	options.Workload.LoadFactor = 0.5
	withAffinity := runOrFail(t, options).PrefixCacheHitShare
	options.Scheduler.DisableAffinity = true
	if withoutAffinity := runOrFail(t, options).PrefixCacheHitShare; withAffinity <= withoutAffinity {
		t.Errorf("expected a hit share above %g, actual %g", withoutAffinity, withAffinity)
	}
}

func TestFindServerCountReturnsSmallestSufficientPool(t *testing.T) {
	// A request arrives every 100 ms and holds a slot for about 3.15 s, so 32 slots are busy.
	options := Options{Workload: workload.Options{Name: workload.Replay}, Servers: ServerOptions{Count: 1, SlotCount: 5}}
	for index := range 1000 {
		row := workload.TraceRow{Offset: time.Duration(index) * 100 * time.Millisecond, InputTokenCount: 500, OutputTokenCount: 100}
		options.Workload.Trace = append(options.Workload.Trace, row)
	}
	result, err := FindServerCount(t.Context(), options, 0, func(*Result, bool) {})
	if err != nil || result.ServerCount != 7 {
		t.Errorf("expected 7 servers, actual %+v with error %v", result, err)
	}
}

func TestInvalidOptionsNameTheParameter(t *testing.T) {
	for expected, options := range map[string]Options{
		"unknown policy":           {Scheduler: scheduler.Options{Policy: "lifo"}},
		"unknown routing":          {Routing: "random"},
		"server count is -1":       {Servers: ServerOptions{Count: -1}},
		"cell count is 3":          {Servers: ServerOptions{Count: 2}, CellCount: 3},
		"non-continuable fraction": {NonContinuableFraction: math.NaN()},
	} {
		if _, err := RunSimulation(t.Context(), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, err)
		}
	}
}

func TestCancelledContextStopsSimulation(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := RunSimulation(ctx, Options{}); !errors.Is(err, context.Canceled) {
		t.Errorf("expected context.Canceled, actual %v", err)
	}
}

func BenchmarkBurstAtScaleOne(b *testing.B) {
	for b.Loop() {
		if _, err := RunSimulation(b.Context(), buildOptions(workload.Burst, 1)); err != nil {
			b.Fatal(err)
		}
	}
}
