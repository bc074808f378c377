package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/report"
	"lengthwise/internal/tools/workload"
)

// Progress is a snapshot of a running benchmark.
type Progress struct {
	// Phase is the phase in which the interval since the previous snapshot ended, or "drain" after the last arrival.
	Phase                                                string
	Elapsed, ArrivalDuration                             time.Duration
	OpenCount, CompletedCount, RefusedCount, FailedCount int
	// TokenRate and ShortAddedWait cover the tokens that arrived since the previous snapshot.
	TokenRate      float64
	ShortAddedWait report.Distribution
	// LastFailure describes the last request that failed since the previous snapshot.
	LastFailure string
}

func (progress Progress) String() string {
	wait := "-"
	if progress.ShortAddedWait.Count > 0 {
		wait = report.UnitSeconds.Format(progress.ShortAddedWait.P99)
	}
	line := fmt.Sprintf("%4.0f/%.0f s  %-8s  open %d  completed %d  refused %d  failed %d  tokens/s %.0f  short p99 wait %s",
		progress.Elapsed.Seconds(), progress.ArrivalDuration.Seconds(), progress.Phase, progress.OpenCount,
		progress.CompletedCount, progress.RefusedCount, progress.FailedCount, progress.TokenRate, wait)
	if progress.LastFailure != "" {
		line += "  last failure: " + progress.LastFailure
	}
	return line
}

type progressTracker struct {
	tokenCount atomic.Int64

	mutex      sync.Mutex
	current    Progress
	shortWaits []float32
}

func (tracker *progressTracker) countArrival() {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.current.OpenCount++
}

func (tracker *progressTracker) addShortWait(wait time.Duration) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.shortWaits = append(tracker.shortWaits, float32(wait.Seconds()))
}

func (tracker *progressTracker) countResult(request *history.Request) {
	sample, _ := request.BuildSample()
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.current.OpenCount--
	switch sample.Outcome {
	case report.Completed:
		tracker.current.CompletedCount++
	case report.Refused:
		tracker.current.RefusedCount++
	case report.Failed:
		tracker.current.FailedCount++
		tracker.current.LastFailure = request.Clients[0].DescribeEnding()
	}
}

func (tracker *progressTracker) takeSnapshot(interval time.Duration) Progress {
	tracker.mutex.Lock()
	snapshot, shortWaits := tracker.current, tracker.shortWaits
	tracker.current.LastFailure, tracker.shortWaits = "", nil
	tracker.mutex.Unlock()
	snapshot.TokenRate = float64(tracker.tokenCount.Swap(0)) / interval.Seconds()
	snapshot.ShortAddedWait = report.SummarizeValues(shortWaits)
	return snapshot
}

func (runner *runner) findPhaseName(elapsed time.Duration) string {
	for phase, name := range []string{workload.PhaseWarmUp: "warm-up", workload.PhasePeak: "peak", workload.PhaseRecovery: "recovery"} {
		if elapsed <= runner.generator.GetPhaseEnd(workload.Phase(phase)) {
			return name
		}
	}
	return "drain"
}

func (runner *runner) reportProgress(ctx context.Context) {
	interval := runner.options.ProgressInterval
	for elapsed := interval; timing.SleepUntil(ctx, runner.startTime.Add(elapsed)); elapsed += interval {
		snapshot := runner.progress.takeSnapshot(interval)
		snapshot.Elapsed, snapshot.ArrivalDuration = elapsed, runner.generator.GetDuration()
		snapshot.Phase = runner.findPhaseName(elapsed)
		if runner.options.OnProgress != nil {
			runner.options.OnProgress(snapshot)
		}
	}
}
