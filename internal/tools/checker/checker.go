// Package checker judges a client history and the simulated servers' attempt
// logs against the gateway's five promises. It uses only what was visible outside
// the gateway. It indexes the attempts in memory and reads each request once, so
// its cost is linear in the size of the run.
package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/report"
	"lengthwise/internal/tools/simserver"
)

const (
	maxExampleCount          = 5
	defaultQuantumTokenCount = 256
	defaultMaxWait           = 10 * time.Second
)

// Options states the gateway's configuration and the run's faults. Zero values mean the defaults.
type Options struct {
	// MaxWait and MaxPause are the gateway's bounds, which a time scale does not divide. The defaults are 10 s and 60 s.
	MaxWait, MaxPause time.Duration
	MaxSlowdown       float64
	// Tolerance allows for network delay and clock offset between clients and servers. The default is 250 ms.
	Tolerance time.Duration
	// SlotCount is the number of slots of each server. The default is 16.
	SlotCount int
	// QuantumTokenCount is the number of first tokens within which a reply outranks every arrival. The default is 256.
	QuantumTokenCount int
	// FaultsInjected permits server_lost after a token, and attempts that are late or missing from the logs.
	FaultsInjected bool
	// Outages lists the periods without a majority or without enough servers, including the recovery.
	// They do not count toward MaxWait. With FaultsInjected, they permit the errors for a lack of servers.
	Outages []Interval
	// MeasureFrom and MeasureUntil are the offsets that bound the report's figures. The
	// default is everything after the warm-up. The promises always cover the whole run.
	MeasureFrom, MeasureUntil time.Duration
}

// Interval is a period of wall-clock time.
type Interval struct{ Start, End time.Time }

// Overlaps reports whether the interval intersects the period from startTime to endTime.
func (interval Interval) Overlaps(startTime, endTime time.Time) bool {
	return startTime.Before(interval.End) && endTime.After(interval.Start)
}

// MergeIntervals returns the union of intervals as disjoint intervals in ascending order.
func MergeIntervals(intervals []Interval) (merged []Interval) {
	compareStarts := func(left, right Interval) int { return left.Start.Compare(right.Start) }
	for _, interval := range slices.SortedFunc(slices.Values(intervals), compareStarts) {
		if last := len(merged) - 1; last < 0 || interval.Start.After(merged[last].End) {
			merged = append(merged, interval)
		} else if interval.End.After(merged[last].End) {
			merged[last].End = interval.End
		}
	}
	return merged
}

// Checker is a history.Recorder that checks each request as it arrives.
type Checker struct {
	options    Options
	attempts   *AttemptIndex
	header     *history.Header
	collector  *report.Collector
	usage      *usageTracker
	overtaking overtakingTracker
	result     Result
}

// New returns a checker. If attempts is empty, only the clients' observations are checked.
func New(attempts *AttemptIndex, options Options) *Checker {
	options.MaxWait = cmp.Or(options.MaxWait, defaultMaxWait)
	options.MaxPause = cmp.Or(options.MaxPause, time.Minute)
	options.Tolerance = cmp.Or(options.Tolerance, 250*time.Millisecond)
	options.SlotCount = cmp.Or(options.SlotCount, simserver.DefaultSlotCount)
	options.QuantumTokenCount = cmp.Or(options.QuantumTokenCount, defaultQuantumTokenCount)
	options.Outages = MergeIntervals(options.Outages)
	checker := &Checker{options: options, attempts: attempts}
	checker.result = Result{ExplicitErrorCounts: map[string]int{}, HasServerLogs: len(attempts.byNonce) > 0, FaultsInjected: options.FaultsInjected}
	for index, promise := range promises {
		checker.result.Verdicts[index] = Verdict{Number: index + 1, Promise: promise.summary}
	}
	return checker
}

// Check judges a history and attempt records that are in memory.
func Check(recorded *history.History, records []simserver.AttemptRecord, options Options) *Result {
	var attempts AttemptIndex
	for _, record := range records {
		attempts.AddRecord(record)
	}
	checker := New(&attempts, options)
	checker.startRun(recorded.Header)
	for _, request := range recorded.Requests {
		checker.checkRequest(request)
	}
	return checker.BuildResult()
}

// CheckFiles judges a run from its files: one history per partition and any number of attempt logs, in any order.
func CheckFiles(paths []string, options Options) (*Result, error) {
	var attempts AttemptIndex
	var historyPaths []string
	for _, path := range paths {
		isHistory, err := history.IsHistoryFile(path)
		if isHistory {
			historyPaths = append(historyPaths, path)
		} else if err == nil {
			err = attempts.ReadFile(path)
		}
		if err != nil {
			return nil, err
		}
	}
	checker := New(&attempts, options)
	if err := history.ReadFiles(historyPaths, checker); err != nil {
		return nil, err
	}
	return checker.BuildResult(), nil
}

// RecordHeader implements history.Recorder.
func (checker *Checker) RecordHeader(header *history.Header) error {
	checker.startRun(header)
	return nil
}

// RecordRequest implements history.Recorder.
func (checker *Checker) RecordRequest(request *history.Request) error {
	checker.checkRequest(request)
	return nil
}

func (checker *Checker) startRun(header *history.Header) {
	options := header.BuildReportOptions()
	options.MaxPause, options.MaxSlowdown = checker.options.MaxPause, checker.options.MaxSlowdown
	options.FaultsInjected = checker.options.FaultsInjected
	options.WarmUp, options.End = cmp.Or(checker.options.MeasureFrom, options.WarmUp), checker.options.MeasureUntil
	checker.header, checker.collector, checker.usage = header, report.NewCollector(options), newUsageTracker(checker.options.SlotCount)
}

func (checker *Checker) checkRequest(request *history.Request) {
	subject := &observedRequest{
		Request: request, header: checker.header, options: &checker.options,
		acceptance: request.FindAcceptance(),
		attempts:   checker.attempts.findAttempts(request.Nonce, checker.header.StartUnixNanos),
	}
	for index, promise := range promises {
		if err := promise.check(subject); err != nil {
			checker.result.Verdicts[index].addViolation(subject, err)
		}
	}
	checker.result.countRequest(subject)
	checker.usage.addRequest(subject)
	if !checker.options.FaultsInjected {
		checker.overtaking.addRequest(subject)
	}
	if sample, ok := request.BuildSample(); ok {
		if len(subject.attempts) > 0 {
			subject.addServerEvidence(&sample)
		}
		stall, stallEndTime := subject.measureStall(request.Clients[0])
		sample.Stall, sample.StallEndOffset = time.Duration(stall), time.Duration(stallEndTime)
		checker.collector.Add(sample)
	}
}

// BuildResult returns the verdicts and figures of the requests recorded so far. The header must have been recorded.
func (checker *Checker) BuildResult() *Result {
	result := checker.result
	var evidence report.Evidence
	if result.HasServerLogs {
		evidence.Pool = checker.usage.computeUsage()
	}
	if !checker.options.FaultsInjected {
		evidence.OvertakenCount = new(0)
		*evidence.OvertakenCount, result.OvertakenExamples = checker.overtaking.findOvertakenRequests()
	}
	evidence.BrokenPromiseCount = new(result.CountViolations())
	result.Report = checker.collector.BuildReport(evidence)
	return &result
}

func (verdict *Verdict) addViolation(subject *observedRequest, violation error) {
	verdict.ViolationCount++
	if len(verdict.Examples) < maxExampleCount {
		verdict.Examples = append(verdict.Examples, fmt.Sprintf("%s: %v", subject.describeIdentity(), violation))
	}
}
