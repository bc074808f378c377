package report

import (
	"cmp"
	"math"
	"time"

	"lengthwise/internal/tools/workload"
)

// Options describes a run. Zero values mean the defaults.
type Options struct {
	// Workload is one of workload.Names. It selects the guards.
	Workload string
	Label    string
	// LoadFactor above 1 relaxes the report slowdown guards of the burst workload to MaxSlowdown.
	LoadFactor float64
	// TimeScale is the factor by which the run divided all times. It divides the default durations below.
	TimeScale float64
	// WarmUp is the offset at which the measured period starts.
	WarmUp time.Duration
	// End is the offset at which the measured period ends. The default is the end of the run.
	End time.Duration
	// ArrivalEnd is the offset at which arrivals end. Without it, Report.Throughput is empty.
	ArrivalEnd time.Duration
	// FaultsInjected adds Report.Minutes. The faults workload implies it.
	FaultsInjected bool
	// HasVariableSpeed is set if a stream's speed depends on its server's load.
	HasVariableSpeed bool
	// MaxPause and MaxSlowdown are the gateway's configured bounds. The defaults are 60 s and 3.
	MaxPause    time.Duration
	MaxSlowdown float64
}

// Evidence holds what client samples cannot show. A guard whose evidence is nil is left out.
type Evidence struct {
	// Pool also declares that Sample.PreemptionCount is known.
	Pool               *PoolUsage
	BrokenPromiseCount *int
	// OvertakenCount counts the replies that stopped within their first quantum while a later arrival started.
	OvertakenCount *int
}

// Collector accumulates samples in any order, at about 20 bytes each. It is not safe for concurrent use.
type Collector struct {
	options                            Options
	classes                            [classCount]classValues
	intervals                          []intervalValues
	minutes                            []minuteValues
	sendLags, serverLatenesses         []float32
	smallPromptWaits, largePromptWaits []float32
	tokenCount                         int
	throughput                         throughputMeter
	headGaps, laterGaps                gapTotals
}

type classValues struct {
	counts                        ClassFigures
	addedWaits, slowdowns, pauses []float32
}

type intervalValues struct {
	outcomeCounts                    [Abandoned + 1]int
	reportCount                      int
	shortAddedWaits, reportSlowdowns []float32
}

// NewCollector returns an empty collector.
func NewCollector(options Options) *Collector {
	options.TimeScale = cmp.Or(options.TimeScale, 1)
	options.MaxPause = cmp.Or(options.MaxPause, time.Duration(float64(time.Minute)/options.TimeScale))
	options.MaxSlowdown = cmp.Or(options.MaxSlowdown, 3)
	options.FaultsInjected = options.FaultsInjected || options.Workload == workload.Faults
	return &Collector{options: options, throughput: newThroughputMeter(&options)}
}

// getSeriesInterval returns the width of one Point.
func (options *Options) getSeriesInterval() time.Duration {
	return time.Duration(float64(5*time.Second) / options.TimeScale)
}

func (options *Options) isMeasured(offset time.Duration) bool {
	return offset >= options.WarmUp && (options.End == 0 || offset < options.End)
}

// permitsRefusal reports whether the workload expects such requests to be refused, so that a refusal is no infinite wait.
func (options *Options) permitsRefusal(class Class, kind workload.Kind) bool {
	if options.Workload == workload.Mixed {
		return kind == workload.KindSchema && class >= ClassLong
	}
	return options.Workload == workload.Overload || options.Workload == workload.OverloadAll
}

// Add records one request.
func (collector *Collector) Add(sample Sample) {
	class := ClassifyLength(sample.OutputTokenCount)
	addedWait, slowdown := float32(math.Inf(1)), float32(math.Inf(1))
	if sample.Outcome == Completed {
		collector.tokenCount += sample.OutputTokenCount
		addedWait = float32((sample.FirstToken - sample.IdleFirstToken).Seconds())
		slowdown = float32(float64(sample.Completion) / float64(max(1, sample.IdleCompletion)))
	}
	hasLatency := sample.Outcome != Abandoned && (sample.Outcome != Refused || !collector.options.permitsRefusal(class, sample.Kind))

	hasWait := hasLatency && (sample.Outcome != Completed || !sample.IsCallOnly)

	interval := collector.getInterval(sample.Offset)
	interval.outcomeCounts[sample.Outcome]++
	if class == ClassReport {
		interval.reportCount++
	}
	if hasWait && class == ClassShort {
		interval.shortAddedWaits = append(interval.shortAddedWaits, addedWait)
	} else if hasLatency && class == ClassReport {
		interval.reportSlowdowns = append(interval.reportSlowdowns, slowdown)
	}

	collector.addStall(sample, class)
	collector.throughput.addSample(&sample)
	if !collector.options.isMeasured(sample.Offset) {
		return
	}
	if minute := collector.getMinute(sample.Offset); minute != nil && hasWait && class == ClassShort {
		minute.shortAddedWaits = append(minute.shortAddedWaits, addedWait)
	}
	if sample.SendLag > 0 {
		collector.sendLags = append(collector.sendLags, float32(sample.SendLag.Seconds()))
	}
	collector.headGaps.addHistogram(sample.HeadGaps)
	collector.laterGaps.addHistogram(sample.LaterGaps)
	if sample.ServerLateness > 0 {
		collector.serverLatenesses = append(collector.serverLatenesses, float32(sample.ServerLateness.Seconds()))
	}
	values := &collector.classes[class]
	values.counts.countSample(sample)
	if hasWait {
		values.addedWaits = append(values.addedWaits, addedWait)
	}
	if hasWait && class == ClassShort {
		waits := &collector.smallPromptWaits
		if sample.PromptTokenCount > LargePromptTokenCount {
			waits = &collector.largePromptWaits
		}
		*waits = append(*waits, addedWait)
	}
	if hasLatency {
		values.slowdowns = append(values.slowdowns, slowdown)
	}
	if sample.Outcome == Completed {
		values.pauses = append(values.pauses, float32(sample.LongestPause.Seconds()))
	}
}

func (collector *Collector) getInterval(offset time.Duration) *intervalValues {
	index := int(max(0, offset) / collector.options.getSeriesInterval())
	for len(collector.intervals) <= index {
		collector.intervals = append(collector.intervals, intervalValues{})
	}
	return &collector.intervals[index]
}

func (figures *ClassFigures) countSample(sample Sample) {
	figures.RequestCount++
	switch sample.Outcome {
	case Completed:
		figures.CompletedCount++
	case Refused:
		figures.RefusedCount++
		if sample.Kind == workload.KindSchema {
			figures.SchemaRefusedCount++
		}
	case Failed:
		figures.FailedCount++
	case Abandoned:
		figures.AbandonedCount++
	}
	if !sample.LooksLong {
		figures.ShortLookingCount++
		if sample.Outcome == Refused {
			figures.ShortLookingRefusedCount++
		}
	}
	figures.PreemptedCount += min(sample.PreemptionCount, 1)
	figures.PreemptionCount += sample.PreemptionCount
}

// BuildReport computes the figures and guards of the samples added so far.
func (collector *Collector) BuildReport(evidence Evidence) *Report {
	options := &collector.options
	report := &Report{
		Workload: options.Workload, Label: options.Label, TimeScale: options.TimeScale,
		WarmUpSeconds: options.WarmUp.Seconds(), Pool: evidence.Pool,
		Throughput: collector.throughput.buildThroughput(evidence.Pool),
		HeadGaps:   collector.headGaps.buildFigures(), LaterGaps: collector.laterGaps.buildFigures(),
		ServerLateness: SummarizeValues(collector.serverLatenesses),
		TokenCount:     collector.tokenCount, SendLag: SummarizeValues(collector.sendLags), Minutes: collector.buildMinutes(),
	}
	for class := range classCount {
		values, figures := &collector.classes[class], report.GetClass(class)
		*figures = values.counts
		figures.AddedWait = SummarizeValues(values.addedWaits)
		figures.Slowdown = SummarizeValues(values.slowdowns)
		figures.LongestPause = SummarizeValues(values.pauses)
	}
	if len(collector.smallPromptWaits) > 0 && len(collector.largePromptWaits) > 0 {
		report.SmallPromptWait = SummarizeValues(collector.smallPromptWaits)
		report.LargePromptWait = SummarizeValues(collector.largePromptWaits)
	}
	seconds := options.getSeriesInterval().Seconds()
	for index, interval := range collector.intervals {
		counts := interval.outcomeCounts
		report.Series = append(report.Series, Point{
			OffsetSeconds:     float64(index) * seconds,
			ArrivalRate:       float64(counts[Completed]+counts[Refused]+counts[Failed]+counts[Abandoned]) / seconds,
			ReportArrivalRate: float64(interval.reportCount) / seconds,
			RefusalRate:       float64(counts[Refused]) / seconds,
			FailureRate:       float64(counts[Failed]) / seconds,
			ShortAddedWait:    SummarizeValues(interval.shortAddedWaits),
			ReportSlowdown:    SummarizeValues(interval.reportSlowdowns),
		})
	}
	report.Guards = evaluateGuards(report, options, evidence)
	return report
}
