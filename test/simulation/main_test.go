// Package simulation runs whole clusters in virtual time, on an in-memory
// network and in-memory disks, under random fault schedules. See docs/simulation-testing.md.
package simulation

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"testing"
	"testing/synctest"
	"time"
)

var (
	singleSeed    = flag.Uint64("seed", 0, "run only this seed, in this process")
	firstSeed     = flag.Uint64("first-seed", 1, "first seed of the range")
	seedCount     = flag.Uint64("seeds", 4, "number of seeds")
	logsCells     = flag.Bool("log-cells", false, "with -seed: log the slots and queues of every cell twice a second")
	focusedFaults = flag.String("focus", "", "comma-separated fault kinds that make up three quarters of the faults")
	frontendCount = flag.Int("frontends", 0, "number of front ends, which take most calls and one fault in each round")
	// A seed needs up to a minute of CPU time, and the CI gives it as little as a sixth of a core.
	seedTimeout = flag.Duration("seed-timeout", 15*time.Minute, "real time after which a seed counts as deadlocked")
)

var summaryPattern = regexp.MustCompile(`summary: .*`)

func TestFaultSchedules(t *testing.T) {
	if *singleSeed != 0 {
		runSeed(t, *singleSeed)
		return
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runSeedInChildProcess(t, seed)
		})
	}
}

// runSeedInChildProcess confines a panic or a deadlock to the seed that caused it.
func runSeedInChildProcess(t *testing.T, seed uint64) {
	if seed == 0 {
		t.Fatal("first-seed=0, expected at least 1")
	}
	// One thread is fastest. Every eighth seed uses two, for interleavings inside critical sections.
	threadSetting := "GOMAXPROCS=1"
	if seed%8 == 0 {
		threadSetting = "GOMAXPROCS=2"
	}
	child := exec.CommandContext(t.Context(), os.Args[0],
		"-test.v", "-test.run=^TestFaultSchedules$", "-test.timeout="+seedTimeout.String(), fmt.Sprint("-seed=", seed),
		"-focus="+*focusedFaults, fmt.Sprint("-frontends=", *frontendCount))
	child.Env = append(os.Environ(), threadSetting, "GOGC=300")
	output, err := child.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s\nrerun: %s go test ./test/simulation -count 1 -v -run TestFaultSchedules -seed %d -focus=%s -frontends %d",
			err, output, threadSetting, seed, *focusedFaults, *frontendCount)
	}
	t.Logf("%s", summaryPattern.Find(output))
}

// firstBatchingSeed starts the seeds whose tokens travel in batches, which these small loads would not cause.
const firstBatchingSeed = 500_000

// runSeed also fails if a goroutine outlives the cluster, which synctest reports as a deadlock.
func runSeed(t *testing.T, seed uint64) {
	scenario := generateScenario(seed)
	if seed >= firstPartitionedSeed {
		scenario = generatePartitionedScenario(seed)
	}
	scenario.AlwaysBatches = seed%firstPartitionedSeed >= firstBatchingSeed
	t.Log(scenario)
	var operations operationLog
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, scenario.settings, &operations)
		defer c.stopAll()
		c.startAll()
		c.startFrontends(*frontendCount)
		if *logsCells {
			c.processes.Go(c.logCells)
		}
		if c.ExpiresResults {
			c.storeExpiringResults()
		}
		for _, round := range scenario.rounds {
			c.runRound(round)
		}
		c.checkAfterRepair()
		records := c.readAttempts()
		c.checkNoError(c.checkNoOverflowBeforeFaults(records))
		c.checkNoError(checkOnePartitionPerServer(records))
		c.checkNoError(c.checkOneIDPerKey(records))
		c.checkNoError(c.checkLateAttempts(records))
	})
	operations.checkLinearizable(t)
}
