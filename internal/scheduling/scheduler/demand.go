package scheduler

import (
	"math"
	"time"
)

const (
	// loadWindowQuantumCount is the time constant of the offered load, in durations of a quantum.
	loadWindowQuantumCount = 2
	// sampleWindow is the approximate number of recent jobs that a learned probability or mean covers.
	sampleWindow = 1000
)

// demand is one job's claim on the slots, or the sum over all jobs. A turn is a use of a slot that an arrival cannot preempt.
type demand struct {
	// turnCount counts the preemptible jobs that are in a turn, or get one before an arrival does.
	// turnTokenCount sums their protected output tokens.
	turnCount, turnTokenCount int
	// prefillCount counts those of them whose prefill has not ended, and prefillTokenCount sums their input tokens.
	prefillCount, prefillTokenCount int
	// unprovenCount counts those of them that have no token, and so have not shown that they stay continuable.
	unprovenCount int
	// blockingCount counts the jobs that cannot be preempted, or may pin in their turn. blockedSlotCount
	// weights each by the fraction of max_wait for which it can hold its slot at worst.
	blockingCount    int
	blockedSlotCount float64
	// pinnedCount counts the jobs that cannot be preempted, and yieldingCount the others that have low priority.
	pinnedCount, yieldingCount int
	// resumedCount counts the running jobs within the quantum that follows stateDue.
	resumedCount int
	// longCount and pinnedLongCount are the expected numbers of preemptible and of pinned jobs that outlast their first quantum.
	longCount, pinnedLongCount float64
	// longTokenCount is the expected number of tokens that remain after the first quantum.
	longTokenCount float64
	// longOutputCount and longAcceptTime sum the tokens and the acceptance times, in seconds, with the weights of longCount.
	longOutputCount, longAcceptTime float64
}

func (total *demand) addScaled(term *demand, factor int) {
	total.turnCount += factor * term.turnCount
	total.turnTokenCount += factor * term.turnTokenCount
	total.prefillCount += factor * term.prefillCount
	total.prefillTokenCount += factor * term.prefillTokenCount
	total.unprovenCount += factor * term.unprovenCount
	total.blockingCount += factor * term.blockingCount
	total.blockedSlotCount += float64(factor) * term.blockedSlotCount
	total.pinnedCount += factor * term.pinnedCount
	total.yieldingCount += factor * term.yieldingCount
	total.resumedCount += factor * term.resumedCount
	total.longCount += float64(factor) * term.longCount
	total.pinnedLongCount += float64(factor) * term.pinnedLongCount
	total.longTokenCount += float64(factor) * term.longTokenCount
	total.longOutputCount += float64(factor) * term.longOutputCount
	total.longAcceptTime += float64(factor) * term.longAcceptTime
}

func (scheduler *Scheduler) setDemand(job *jobRecord, current demand) {
	scheduler.demand.addScaled(&job.demand, -1)
	job.demand = current
	scheduler.demand.addScaled(&job.demand, 1)
}

func (scheduler *Scheduler) computeDemand(job *jobRecord) demand {
	result := demand{longTokenCount: job.forecast.longTokenCount}
	switch {
	case !job.isPreemptible():
		result.pinnedCount, result.pinnedLongCount = 1, job.forecast.longProbability
	case job.LowPriority:
		result = demand{yieldingCount: 1}
	default:
		result.longCount = job.forecast.longProbability
		result.longOutputCount, result.longAcceptTime = result.longCount*float64(job.tokenCount), result.longCount*job.acceptTime.Seconds()
	}
	hasTurn := job.state <= stateInterrupted || job.state == stateReserved || job.isProtected()
	remainingCount := job.getTokenLimit() - job.tokenCount
	switch {
	case result.pinnedCount > 0, hasTurn && job.MayPin:
		duration := scaleDuration(scheduler.latency.EstimateTokenInterval(nil).Upper, float64(remainingCount))
		if !job.attempt.hasProgressed {
			duration += scheduler.latency.EstimatePrefill(job.getInputTokenCount()).Mean
		}
		horizon := max(1, scheduler.options.MaxWait-scheduler.computeMargin(scheduler.options.MaxWait))
		// Rounding to a binary fraction keeps the sum exact, so that full slots never appear partly free.
		const resolution = 1 << 20
		result.blockingCount = 1
		result.blockedSlotCount = math.Ceil(min(1, safetyFactor*float64(duration)/float64(horizon))*resolution) / resolution
	case hasTurn:
		result.turnCount = 1
		result.turnTokenCount = min(remainingCount, max(1, scheduler.options.QuantumTokenCount-job.tokenCount))
		if !job.attempt.hasProgressed {
			result.prefillCount, result.prefillTokenCount = 1, job.getInputTokenCount()
		}
		if !job.hasStarted {
			result.unprovenCount = 1
		}
	}
	if job.state != statePreempting && job.tokenCount < job.attempt.quantumEnd {
		result.resumedCount = 1
	}
	return result
}

// offeredLoad holds exponentially weighted rates of arrivals, refused ones included.
type offeredLoad struct {
	// arrivalRate is per second.
	arrivalRate float64
	// shortSlotCount is the mean number of slots needed by the jobs that end within their first quantum.
	// continuableSlotCount is the part of that for preemptible jobs.
	shortSlotCount, continuableSlotCount float64
	// longCount is the expected number of arrivals in one time constant that outlast their first quantum.
	// longSlotCount is the mean number of slots that they need.
	longCount, longSlotCount float64
}

func (load *offeredLoad) decay(elapsed, window time.Duration) {
	factor := math.Exp(-float64(elapsed) / float64(window))
	load.arrivalRate *= factor
	load.shortSlotCount *= factor
	load.longCount *= factor
	load.longSlotCount *= factor
	load.continuableSlotCount *= factor
}

func (scheduler *Scheduler) getLoadWindowTokenCount() int {
	return loadWindowQuantumCount * scheduler.options.QuantumTokenCount
}

func (scheduler *Scheduler) computeLoadWindow() time.Duration {
	return max(reportLatency, scheduler.computeDecodingTime(float64(scheduler.getLoadWindowTokenCount())))
}

// recordLongDemand is all that is recorded of a job that max_slowdown refuses. Such a job is offered to a second
// cell, and counting its short demand twice would shrink the long jobs' slots and so cause more refusals.
func (scheduler *Scheduler) recordLongDemand(job *jobRecord) {
	scheduler.load.longCount += job.forecast.longProbability
	scheduler.load.longSlotCount += job.forecast.longTokenCount / float64(scheduler.getLoadWindowTokenCount())
}

func (scheduler *Scheduler) recordArrival(job *jobRecord) {
	footprint := float64(scheduler.computeFootprint(job, nil))
	sampleCount := min(sampleWindow, 1+scheduler.admissionCount+scheduler.refusalCount)
	scheduler.typicalFootprint += (footprint - scheduler.typicalFootprint) / float64(sampleCount)
	if job.LowPriority {
		return
	}
	scheduler.recordLongDemand(job)
	window, load := scheduler.computeLoadWindow(), &scheduler.load
	prefill := scaleDuration(scheduler.latency.EstimatePrefill(job.PromptTokenCount).Mean, 1-job.forecast.longProbability)
	slotCount := float64(prefill+scheduler.computeDecodingTime(job.forecast.shortTokenCount)) / float64(window)
	load.arrivalRate += 1 / window.Seconds()
	load.shortSlotCount += slotCount
	if job.isPreemptible() {
		load.continuableSlotCount += slotCount
	}
}

// queueEvidence holds what has been observed since the last arrival that found a slot at once. A queue is forecast
// from that alone, because the jobs that form a queue often differ from the ones before them.
type queueEvidence struct {
	startTime           time.Duration
	isFirstTokenPending bool
	// isArrivalDeferred tells that the job of the last ShouldDefer call has waited. Such jobs are part of the queue.
	isArrivalDeferred bool
	// slotTime, in nanoseconds, was spent in turns, of which endCount have ended. Both decay exponentially.
	slotTime, endCount float64
}

func (evidence *queueEvidence) addSlotTime(elapsed time.Duration, turnCount int, window time.Duration) {
	factor := math.Exp(-float64(elapsed) / float64(window))
	evidence.slotTime = evidence.slotTime*factor + float64(turnCount)*float64(window)*(1-factor)
	evidence.endCount *= factor
}

// estimateTurn returns the mean duration of a turn by Little's law, which accounts for the turns that have not ended yet.
func (evidence *queueEvidence) estimateTurn() time.Duration {
	if evidence.endCount == 0 {
		return scaleDuration(never, 1)
	}
	return scaleDuration(1, evidence.slotTime/evidence.endCount)
}

func (scheduler *Scheduler) recordTurnEnd() {
	scheduler.evidence.endCount++
	scheduler.pinProbability -= scheduler.pinProbability / sampleWindow
}
