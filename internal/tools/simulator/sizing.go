package simulator

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"lengthwise/internal/scheduling/scheduler"
)

// maxDoublingCount bounds the search for a sufficient pool, because some targets fail even on idle servers.
const maxDoublingCount = 8

// minSizingDuration is the time for which a short trace is repeated. A backlog of paused replies
// takes several of their lifetimes to build up, so a few minutes from an empty pool hide it.
const minSizingDuration = 30 * time.Minute

// FindServerCount searches for the smallest pool, to within 1%, that refuses nothing, keeps the short p99
// added wait within shortWaitTarget, and keeps the report p99 slowdown within max_slowdown. With a scheduler
// every guard must hold. The pool must also have the slots for the load with which the workload ends: a smaller one only defers work until arrivals stop.
// It starts at options.Servers.Count, passes every trial to observeTrial, and returns the result for that pool.
func FindServerCount(
	ctx context.Context, options Options, shortWaitTarget time.Duration, observeTrial func(trial *Result, isSufficient bool),
) (*Result, error) {
	var sufficient *Result
	insufficientCount, hasScheduler := 0, strings.EqualFold(cmp.Or(options.Routing, RoutingCells), RoutingCells)
	options.Workload.MinReplayDuration = minSizingDuration
	for trialIndex := 0; ; trialIndex++ {
		trial, err := RunSimulation(ctx, options)
		if err != nil {
			return nil, err
		}
		refusedCount, failedCount := trial.countUnserved()
		isSufficient := refusedCount+failedCount == 0 && trial.SustainedLoad <= 1 &&
			(!hasScheduler || trial.MeetsGuards() || trial.Short.RequestCount == 0) &&
			float64(trial.Short.AddedWait.P99) <= shortWaitTarget.Seconds() &&
			float64(trial.ReportReplies.Slowdown.P99) <=
				cmp.Or(options.Scheduler.MaxSlowdown, scheduler.DefaultMaxSlowdown)
		observeTrial(trial, isSufficient)
		if isSufficient {
			sufficient = trial
		} else {
			insufficientCount = trial.ServerCount
		}
		switch {
		case sufficient == nil && trialIndex == maxDoublingCount:
			return nil, fmt.Errorf("no pool of up to %d servers meets a short p99 added wait of %s and max_slowdown; guards: %s",
				insufficientCount, shortWaitTarget, trial.describeGuards())
		case sufficient == nil:
			options.Servers.Count = 2 * insufficientCount
		case sufficient.ServerCount-insufficientCount <= max(1, sufficient.ServerCount/100):
			return sufficient, nil
		default:
			options.Servers.Count = (insufficientCount + sufficient.ServerCount) / 2
		}
	}
}
