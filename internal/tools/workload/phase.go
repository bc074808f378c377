package workload

import (
	"cmp"
	"math"
	"time"
)

// Phase is a period of a workload with a constant mix.
type Phase uint8

// The phases, in order. Figures cover every phase except PhaseWarmUp.
const (
	PhaseWarmUp Phase = iota
	PhasePeak
	PhaseRecovery
	phaseCount
)

const (
	usualReportShare    = 0.05
	burstReportShare    = 0.25
	overloadReportShare = 0.15
	mispredictShare     = 0.05
)

// phaseMix describes one phase in time that is not yet divided by TimeScale.
type phaseMix struct {
	duration    time.Duration
	arrivalRate float64
	reportShare float64
	// overrunShare is the share of short-looking requests that run to overrunTokenCount.
	overrunShare float64
}

func buildPhases(options Options) [phaseCount]phaseMix {
	if options.Name == Replay {
		return buildReplayPhases(options)
	}
	usual := phaseMix{duration: 240 * time.Second, arrivalRate: ReferenceArrivalRate, reportShare: usualReportShare}
	if options.Name == Trace {
		usual.arrivalRate = computeTraceArrivalRate(options.Trace)
	}
	if options.Name == Agents || options.Name == SharedPrefix {
		usual.reportShare = 0
	}
	if options.Name == Production {
		usual.reportShare = productionReportShare
	}
	if IsClosedLoop(options.Name) {
		usual.arrivalRate = 0
	}
	usual.arrivalRate *= options.Scale * options.LoadFactor
	warmUp, peak, recovery := usual, usual, usual
	recovery.duration = 0
	switch options.Name {
	case Burst, Mixed, Herd, Faults, Trace, AgentsBurst:
		peak.duration, peak.reportShare, recovery.duration = time.Minute, burstReportShare, 3*time.Minute
	case Production:
		peak.duration, peak.reportShare, recovery.duration = time.Minute, productionBurstReportShare, 3*time.Minute
	case Mispredict:
		peak.overrunShare = mispredictShare
	case Overload:
		peak.duration, peak.reportShare = 25*time.Minute, overloadReportShare
	case OverloadAll:
		peak.duration, peak.arrivalRate = 25*time.Minute, 3*usual.arrivalRate
	}
	warmUp.duration = max(0, cmp.Or(options.WarmUp, warmUp.duration))
	peak.duration = max(0, cmp.Or(options.Peak, peak.duration))
	recovery.duration = max(0, cmp.Or(options.Recovery, recovery.duration))
	return [phaseCount]phaseMix{warmUp, peak, recovery}
}

// buildReplayPhases covers the trace once, or MinReplayDuration. It has no warm-up unless the options ask for one.
func buildReplayPhases(options Options) [phaseCount]phaseMix {
	arrivalRate := options.LoadFactor / computeMeanGap(options.Trace)
	rowCount := float64(len(options.Trace))
	rowCount *= max(1, math.Ceil(options.MinReplayDuration.Seconds()*arrivalRate/rowCount))
	total := time.Duration((rowCount - 0.5) / arrivalRate * float64(time.Second))
	warmUp := min(max(0, options.WarmUp), total)
	peak := min(max(0, cmp.Or(options.Peak, total)), total-warmUp)
	return [phaseCount]phaseMix{{duration: warmUp, arrivalRate: arrivalRate}, {duration: peak, arrivalRate: arrivalRate}}
}
