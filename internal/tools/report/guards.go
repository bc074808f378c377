package report

import "lengthwise/internal/tools/workload"

// Unit says how a value is printed.
type Unit string

// The units.
const (
	UnitCount   Unit = "count"
	UnitRatio   Unit = "ratio"
	UnitShare   Unit = "share"
	UnitSeconds Unit = "seconds"
)

// Comparison relates a guard's actual value to its limit.
type Comparison string

// The comparisons.
const (
	AtMost  Comparison = "at most"
	Under   Comparison = "under"
	AtLeast Comparison = "at least"
)

// Guard is a condition without which a run's short wait does not count, because
// refusing or starving other requests would lower that wait too.
type Guard struct {
	Name       string     `json:"name"`
	Actual     Figure     `json:"actual"`
	Comparison Comparison `json:"comparison"`
	Limit      Figure     `json:"limit"`
	Unit       Unit       `json:"unit"`
	Passed     bool       `json:"passed"`
}

type guardList []Guard

func (guards *guardList) add(name string, actual Figure, comparison Comparison, limit Figure, unit Unit) {
	// Samples are stored as float32, so the limit is compared at that precision.
	passed := float32(actual) <= float32(limit)
	switch comparison {
	case Under:
		passed = actual < limit
	case AtLeast:
		passed = actual >= limit
	}
	*guards = append(*guards, Guard{name, actual, comparison, limit, unit, passed})
}

func evaluateGuards(report *Report, options *Options, evidence Evidence) []Guard {
	var guards guardList
	if evidence.BrokenPromiseCount != nil {
		guards.add("broken promises", Figure(*evidence.BrokenPromiseCount), AtMost, 0, UnitCount)
	}
	if report.Short.AddedWait.Count == 0 {
		guards.add("short replies measured", 0, AtLeast, 1, UnitCount)
	}
	var refusedCount, failedCount, abandonedCount int
	var longestPause Figure
	for class := range classCount {
		figures := report.GetClass(class)
		refusedCount += figures.RefusedCount
		failedCount += figures.FailedCount
		abandonedCount += figures.AbandonedCount
		longestPause = max(longestPause, figures.LongestPause.Max)
	}
	guards.add("failed requests", Figure(failedCount), AtMost, 0, UnitCount)
	if abandonedCount > 0 {
		guards.add("abandoned requests, missing from the figures", Figure(abandonedCount), AtMost, 0, UnitCount)
		guards.add("abandoned short replies", Figure(report.Short.AbandonedCount), AtMost, 0, UnitCount)
	}
	switch short := &report.Short; options.Workload {
	case workload.Faults:
		return guards
	case workload.Steady, workload.Burst, workload.Herd, workload.Mispredict, workload.Production,
		workload.Agents, workload.SharedPrefix, workload.AgentsBurst:
		guards.add("refused requests", Figure(refusedCount), AtMost, 0, UnitCount)
	case workload.Mixed:
		refusedCount -= report.Long.SchemaRefusedCount + report.ReportReplies.SchemaRefusedCount
		guards.add("refused requests, except long schema replies", Figure(refusedCount), AtMost, 0, UnitCount)
	case workload.Overload, workload.OverloadAll:
		guards.add("short replies refused", computeShare(short.RefusedCount, short.RequestCount), AtMost, 0.02, UnitShare)
		guards.add("short-looking short replies refused", computeShare(short.ShortLookingRefusedCount, short.ShortLookingCount), Under, 0.001, UnitShare)
	}
	guards.addSlowdownGuards(report, options)
	guards.add("longest pause", longestPause, AtMost, Figure(options.MaxPause.Seconds()), UnitSeconds)
	if evidence.OvertakenCount != nil {
		guards.add("replies overtaken in their first quantum", Figure(*evidence.OvertakenCount), AtMost, 0, UnitCount)
	}
	if report.Pool != nil {
		guards.addGapGuards(report, options)
		guards.addPoolGuards(report)
	}
	return guards
}

// addSlowdownGuards leaves out the classes without a measurement, which would pass with a slowdown of 0.
func (guards *guardList) addSlowdownGuards(report *Report, options *Options) {
	addGuard := func(name string, class *ClassFigures, actual, limit Figure) {
		if class.Slowdown.Count > 0 {
			guards.add(name, actual, AtMost, limit, UnitRatio)
		}
	}
	short, medium, reports := &report.Short, &report.Medium, &report.ReportReplies
	// A busy caching server slows every stream, whatever the gateway does.
	if !workload.IsClosedLoop(options.Workload) && !options.HasVariableSpeed {
		addGuard("short p99 slowdown", short, short.Slowdown.P99, 1.05)
	}
	isBurst := options.Workload == workload.Burst || options.Workload == workload.Mixed
	if isBurst {
		addGuard("medium p99 slowdown", medium, medium.Slowdown.P99, 1.5)
	} else if options.Workload == workload.Trace || options.Workload == workload.Production {
		addGuard("medium p99 slowdown", medium, medium.Slowdown.P99, 1.1)
	}
	limit := Figure(options.MaxSlowdown)
	// Medium replies add load, as a load factor does.
	if isBurst && options.LoadFactor <= 1 && medium.RequestCount == 0 {
		addGuard("report mean slowdown", reports, reports.Slowdown.Mean, 1.5)
		limit = 2.1
	}
	addGuard("report p99 slowdown", reports, reports.Slowdown.P99, limit)
}

// addGapGuards needs the servers' logs, which tell the replies that were paused. A fault delays
// chunks too, and so does a prefill on a caching server.
func (guards *guardList) addGapGuards(report *Report, options *Options) {
	if options.FaultsInjected || workload.IsClosedLoop(options.Workload) {
		return
	}
	if report.HeadGaps.Count > 0 {
		guards.add("p99 time between chunks, first 256 tokens", report.HeadGaps.P99, AtMost, 0.15, UnitSeconds)
	}
	if report.LaterGaps.Count > 0 {
		guards.add("p99 time between chunks, later", report.LaterGaps.P99, AtMost, 0.25, UnitSeconds)
	}
}

func (guards *guardList) addPoolGuards(report *Report) {
	pool := report.Pool
	guards.add("short replies preempted", Figure(report.Short.PreemptedCount), AtMost, 0, UnitCount)
	guards.add("requests sent to a full server", Figure(pool.SlotOverflowCount), AtMost, 0, UnitCount)
	if workload.IsClosedLoop(report.Workload) {
		// Waiting for the server that has a prefix can be right while other slots are free.
		// In shared-prefix, the first use of a system prompt on each server is not avoidable.
		if share := report.Throughput.RepeatedPrefillShare; share != nil && report.Workload != workload.SharedPrefix {
			guards.add("server time in repeated prefill", Figure(*share), Under, 0.03, UnitShare)
		}
		return
	}
	if pool.WaitingSeconds > 0 {
		guards.add("slots busy while work waits", Figure(pool.BusyShareWhileWaiting), AtLeast, 0.97, UnitShare)
	}
	guards.add("slot time lost to repeated prefill", Figure(pool.RepeatedPrefillShare), AtMost, 0.02, UnitShare)
}

func computeShare(count, totalCount int) Figure { return Figure(count) / Figure(max(1, totalCount)) }
