//go:build faults

package mutation

import (
	"context"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/devclustertest"
	"lengthwise/internal/tools/bench"
	"lengthwise/internal/tools/checker"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

const (
	serverTimeScale = 10
	arrivalDuration = 4 * time.Second
)

// scenario is a load and a fault that expose one kind of defect.
type scenario struct {
	arrivalRate int
	// tokenCounts is the repeating sequence of reply lengths.
	tokenCounts []int
	// slotCount is what the gateways may use of the one server.
	slotCount     int
	continuation  string
	maxWait       time.Duration
	clients       bench.Options
	losesMajority bool
}

var (
	uncommittedLoss = scenario{arrivalRate: 100, tokenCounts: []int{50, 150}, slotCount: 512, losesMajority: true, clients: bench.Options{KeylessShare: 0.5}}
	retryStorm      = scenario{arrivalRate: 10, tokenCounts: []int{50}, slotCount: 16, clients: bench.Options{DuplicateShare: 1}}
	preemption      = scenario{arrivalRate: 6, tokenCounts: []int{1200, 50, 50}, slotCount: 4}
	pinnedOverload  = scenario{arrivalRate: 6, tokenCounts: []int{400}, slotCount: 4, continuation: "none", maxWait: time.Second}
)

// TestCheckerDetectsMutants also runs each scenario on a correct gateway, which must pass.
func TestCheckerDetectsMutants(t *testing.T) {
	const noPromise = 0
	testCases := []struct {
		name                  string
		scenario              scenario
		patches               []patch
		expectedBrokenPromise int
	}{
		{"control with uncommitted loss", uncommittedLoss, nil, noPromise},
		{"ID before commit", uncommittedLoss, idBeforeCommit, 1},
		{"token before commit", uncommittedLoss, tokenBeforeCommit, 2},
		{"control with fenced stale attempts", preemption, staleAttempts, noPromise},
		{"no fencing", preemption, noFencing, 2},
		{"control with retry storm", retryStorm, nil, noPromise},
		{"no deduplication", retryStorm, noDeduplication, 3},
		{"control with overload", pinnedOverload, nil, noPromise},
		{"no admission control", pinnedOverload, noAdmissionControl, 4},
		{"no deadline", pinnedOverload, noDeadline, 5},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			// Every build ends before the first cluster starts, so that no build competes with a run for CPU.
			binary := buildMutant(t, testCase.patches)
			t.Parallel()
			result := testCase.scenario.runCluster(t, binary)
			t.Logf("\n%s", result)
			if testCase.expectedBrokenPromise == noPromise {
				if err := result.Err(); err != nil {
					t.Errorf("expected the check to pass, actual: %v", err)
				}
			} else if result.Verdicts[testCase.expectedBrokenPromise-1].ViolationCount == 0 {
				t.Errorf("expected a violation of promise %d, actual none", testCase.expectedBrokenPromise)
			}
		})
	}
}

// buildMutant builds lengthwise from patched copies of its sources and returns the binary's path.
func buildMutant(t *testing.T, patches []patch) string {
	t.Helper()
	binary := filepath.Join(t.TempDir(), "lengthwise")
	command := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-ldflags=-s -w",
		"-overlay", writeOverlay(t, patches), "-o", binary, "./cmd/lengthwise")
	command.Dir = moduleDirectory
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("build mutant: %v\n%s", err, output)
	}
	return binary
}

func (scenario scenario) runCluster(t *testing.T, binary string) *checker.Result {
	cluster := devclustertest.StartCluster(t, devcluster.Options{
		Binary: binary, ServerCount: 1, SlotCount: 1024, TimeScale: serverTimeScale,
		EditConfig: func(edited *config.Config) {
			edited.Pools[0].Slots, edited.Scheduler.MaxWait = scenario.slotCount, scenario.maxWait
			if scenario.continuation != "" {
				edited.Pools[0].Continuation = scenario.continuation
			}
		},
	})
	checkOptions := checker.Options{MaxWait: scenario.maxWait, FaultsInjected: scenario.losesMajority}
	var injector sync.WaitGroup
	if scenario.losesMajority {
		injector.Go(func() {
			time.Sleep(arrivalDuration / 2)
			checkOptions.Outages = []checker.Interval{loseUncommittedEntries(t, cluster)}
		})
	}
	recorded, err := bench.Run(t.Context(), scenario.buildBenchOptions(cluster.GetURLs()))
	injector.Wait()
	if err != nil {
		t.Fatal(err)
	}
	attempts, err := cluster.ReadAttempts()
	if err != nil {
		t.Fatal(err)
	}
	return checker.Check(recorded, attempts, checkOptions)
}

func (scenario scenario) buildBenchOptions(urls []string) bench.Options {
	options := scenario.clients
	options.URLs, options.StatusReadShare, options.DrainTimeout = urls, 1, 2*time.Minute
	options.Cost = simserver.GetDefaultCostModel().ApplyTimeScale(serverTimeScale)
	options.Workload.Name = workload.Replay
	gap := time.Second / time.Duration(scenario.arrivalRate)
	for index := range int(arrivalDuration / gap) {
		row := workload.TraceRow{Offset: time.Duration(index) * gap, OutputTokenCount: scenario.tokenCounts[index%len(scenario.tokenCounts)]}
		options.Workload.Trace = append(options.Workload.Trace, row)
	}
	return options
}

// loseUncommittedEntries lets one replica propose without a majority, wipes its disk, and restarts the cluster.
func loseUncommittedEntries(t *testing.T, cluster *devcluster.Cluster) checker.Interval {
	startTime, proposer, peers := time.Now(), cluster.Gateways[0], cluster.Gateways[1:]
	for _, peer := range peers {
		peer.Pause()
	}
	time.Sleep(time.Second)
	if err := proposer.WipeData(); err != nil {
		t.Error(err)
	}
	// A peer that resumed would find the proposals in its socket buffer.
	for _, peer := range peers {
		peer.Kill()
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := cluster.StartGateways(ctx); err != nil {
		t.Error(err)
	}
	return checker.Interval{Start: startTime, End: time.Now()}
}
