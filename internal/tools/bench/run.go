package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

// preparationTime is how long before its send time a request builds its body and obtains a connection.
const preparationTime = 200 * time.Millisecond

var errDrainTimeout = errors.New("drain timeout expired")

type runner struct {
	options   Options
	cost      simserver.CostModel
	generator *workload.Generator
	targets   []*target
	// startTime has a monotonic reading, so a step of the wall clock does not move the schedule.
	startTime time.Time
	progress  progressTracker

	recorderMutex sync.Mutex
}

// Run sends the workload and returns once every client has ended. If ctx ends
// first, it returns the history so far together with the context's error.
func Run(ctx context.Context, options Options) (*history.History, error) {
	runner, err := newRunner(options.applyDefaults())
	if err != nil {
		return nil, err
	}
	result := &history.History{Header: runner.buildHeader()}
	if len(options.Recorders) == 0 {
		runner.options.Recorders = []history.Recorder{result}
	}
	for _, recorder := range runner.options.Recorders {
		if err := recorder.RecordHeader(result.Header); err != nil {
			return nil, fmt.Errorf("record history: %w", err)
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var reporter sync.WaitGroup
	defer reporter.Wait()
	defer cancel(nil)
	reporter.Go(func() { runner.reportProgress(ctx) })
	runner.sendArrivals(ctx, cancel)
	for _, target := range runner.targets {
		target.closeIdleConnections(0)
	}
	return result, context.Cause(ctx)
}

func newRunner(options Options) (*runner, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	generator, err := workload.NewGenerator(options.Workload)
	if err != nil {
		return nil, err
	}
	result := &runner{options: options, generator: generator, cost: options.Cost.ApplyTimeScale(generator.GetOptions().TimeScale)}
	for _, baseURL := range options.URLs {
		target, err := newTarget(baseURL, options)
		if err != nil {
			return nil, err
		}
		result.targets = append(result.targets, target)
	}
	now, delay := time.Now(), preparationTime
	if !options.StartTime.IsZero() {
		if delay = options.StartTime.Sub(now); delay < 0 && !options.AllowLateStart {
			return nil, fmt.Errorf("start time %s passed %s ago", options.StartTime.Format(time.RFC3339), -delay.Round(time.Millisecond))
		}
	}
	result.startTime = now.Add(delay)
	return result, nil
}

func (runner *runner) buildHeader() *history.Header {
	options, arrivals := runner.options, runner.generator.GetOptions()
	return &history.Header{
		Workload: arrivals.Name, Seed: arrivals.Seed, Scale: arrivals.Scale, LoadFactor: arrivals.LoadFactor, TimeScale: arrivals.TimeScale,
		StartUnixNanos: runner.startTime.UnixNano(),
		WarmUpEndTime:  int64(runner.generator.GetPhaseEnd(workload.PhaseWarmUp)),
		ArrivalEndTime: int64(runner.generator.GetDuration()),
		PartitionIndex: int32(options.PartitionIndex), PartitionCount: int32(options.PartitionCount),
		Label: options.Label, Urls: options.URLs, Plain: options.Plain,
	}
}

// getTime returns the current time as a history records it.
func (runner *runner) getTime() int64 { return int64(time.Since(runner.startTime)) }

func (runner *runner) sendArrivals(ctx context.Context, abort context.CancelCauseFunc) {
	drainDeadline := runner.startTime.Add(runner.generator.GetDuration() + runner.options.DrainTimeout)
	ctx, cancel := context.WithDeadlineCause(ctx, drainDeadline, errDrainTimeout)
	defer cancel()
	var requests sync.WaitGroup
	defer requests.Wait()
	abortOnError := func(err error) {
		if err != nil {
			abort(fmt.Errorf("record history: %w", err))
		}
	}
	for index, session := range runner.generator.NewSessions() {
		if index%runner.options.PartitionCount == runner.options.PartitionIndex {
			requests.Go(func() { abortOnError(runner.runSession(ctx, session)) })
		}
	}
	for arrival, ok := runner.generator.Next(); ok; arrival, ok = runner.generator.Next() {
		if arrival.Index%runner.options.PartitionCount != runner.options.PartitionIndex {
			continue
		}
		if !timing.SleepUntil(ctx, runner.startTime.Add(arrival.Offset-preparationTime)) {
			return
		}
		if skips := runner.options.SkipsArrival; skips != nil && skips() {
			continue
		}
		runner.progress.countArrival()
		requests.Go(func() {
			request := runner.planRequest(arrival, conversation{turns: runner.generator.GetHistory(arrival)})
			abortOnError(runner.recordRequest(request.execute(ctx)))
		})
	}
}

func (runner *runner) recordRequest(request *history.Request) error {
	runner.progress.countResult(request)
	runner.recorderMutex.Lock()
	defer runner.recorderMutex.Unlock()
	for _, recorder := range runner.options.Recorders {
		if err := recorder.RecordRequest(request); err != nil {
			return err
		}
	}
	return nil
}

// waitForSendTime sleeps until sendTime, precisely unless the clock may be virtual.
func (runner *runner) waitForSendTime(ctx context.Context, sendTime time.Time) {
	const preciseInterval = 5 * time.Millisecond
	if runner.options.Dial == nil && timing.SleepUntil(ctx, sendTime.Add(-preciseInterval)) {
		sleepPrecisely(sendTime)
	}
	timing.SleepUntil(ctx, sendTime)
}
