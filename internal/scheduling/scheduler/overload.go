package scheduler

import (
	"math"
	"time"
)

// A queue absorbs a brief overload, and only lengthens every wait of a lasting one. So a queue may at first use the
// whole of max_wait. Once arrivals have kept exceeding the starts, it is only as long as keeps the slots busy.
// journal/standing-queue.md has the figures.

const (
	// An excess of arrivals is a surge from surgeDeviationCount standard deviations of their number on, until it
	// falls to endDeviationCount. Its further growth counts from growthDeviationCount.
	surgeDeviationCount, endDeviationCount, growthDeviationCount = 1.5, 0.5, 0.75
	// A surge is a lasting overload if it still grows between these two fractions of the window after its start.
	spikeFraction, lastingFraction = 0.1, 0.4
	// targetWait is the wait up to which a queue is harmless.
	targetWait = time.Second
	// shedTimeout is the time for which a job waits for a slot in a lasting overload.
	shedTimeout = 180 * time.Millisecond
	// minShedTurnCount is the position in the queue up to which a job may wait for shedTimeout in a cell of any size.
	minShedTurnCount = 4
	// maxStarvedFraction is the share of the slots that may be idle for lack of a queue in a lasting overload.
	maxStarvedFraction = 0.025
	// briefOverloadFraction is the part of max_pause for which replies past their quantum give way to a queue.
	// They are not yet near max_pause when it has drained.
	briefOverloadFraction = 0.5
)

// arrivalBalance compares arrivals with starts. Both counts decay exponentially.
type arrivalBalance struct{ arrivalCount, excessCount float64 }

// isExcessAbove reports whether the excess is more than deviationCount standard deviations of a Poisson count.
func (balance *arrivalBalance) isExcessAbove(deviationCount float64) bool {
	return balance.excessCount > deviationCount*math.Sqrt(balance.arrivalCount)
}

// overloadDetector tells a lasting overload from a burst, from chance, and from a fixed number of clients.
type overloadDetector struct {
	// total covers the whole window, and growth the time since the first moments of the surge.
	total, growth        arrivalBalance
	isSurging, isLasting bool
	surgeStartTime       time.Duration
	// keptCount is the number of jobs that may outwait shedTimeout. It rises while slots are idle, which in a
	// small cell or a slight overload happens between two arrivals.
	keptCount float64
}

// computeOverloadWindow returns the time constant of the overloadDetector. A long max_wait asks for a long queue.
func (scheduler *Scheduler) computeOverloadWindow() time.Duration {
	return max(DefaultMaxWait, scheduler.options.MaxWait)
}

// advanceOverload takes the time since the last change of the scheduler's state.
func (scheduler *Scheduler) advanceOverload(elapsed time.Duration) {
	detector, window := &scheduler.overload, scheduler.computeOverloadWindow()
	factor := math.Exp(-float64(elapsed) / float64(window))
	for _, balance := range [...]*arrivalBalance{&detector.total, &detector.growth} {
		balance.arrivalCount, balance.excessCount = factor*balance.arrivalCount, factor*balance.excessCount
	}
	if !detector.total.isExcessAbove(endDeviationCount) && !scheduler.hasDeepQueue() {
		*detector = overloadDetector{total: detector.total}
	} else if detector.isLasting {
		starvedCount := float64(max(0, scheduler.capacity-scheduler.demand.slotCount+scheduler.demand.yieldingCount))
		turnCount := elapsed.Seconds() / scheduler.estimateTurn()
		detector.keptCount = max(0, detector.keptCount+(starvedCount-maxStarvedFraction*float64(scheduler.capacity))*turnCount)
	}
}

// hasDeepQueue reports whether more jobs wait for a first slot than the cell has slots.
func (scheduler *Scheduler) hasDeepQueue() bool {
	return scheduler.arrivals.Len()+scheduler.starts.Len() > scheduler.capacity
}

// detectOverload counts an arrival that has passed the other admission tests.
// A retry is no new demand. If it were, the refusals of a fixed number of clients would sustain themselves.
func (scheduler *Scheduler) detectOverload(job *jobRecord) {
	detector, window := &scheduler.overload, scheduler.computeOverloadWindow()
	if detector.isSurging && scheduler.retries.recordArrival(job, scheduler.capacity) {
		return
	}
	for _, balance := range [...]*arrivalBalance{&detector.total, &detector.growth} {
		balance.arrivalCount, balance.excessCount = balance.arrivalCount+1, balance.excessCount+1
	}
	switch duration := scheduler.now - detector.surgeStartTime; {
	case !detector.isSurging:
		detector.isSurging = detector.total.isExcessAbove(surgeDeviationCount) || scheduler.hasDeepQueue()
		detector.surgeStartTime, detector.growth = scheduler.now, arrivalBalance{}
	case duration < scaleDuration(window, spikeFraction):
		detector.growth = arrivalBalance{}
	case duration >= scaleDuration(window, lastingFraction) && detector.growth.isExcessAbove(growthDeviationCount) &&
		scheduler.EstimateWait() > targetWait:
		detector.isLasting = true
	}
}

func (detector *overloadDetector) recordStart() {
	detector.total.excessCount = max(0, detector.total.excessCount-1)
	detector.growth.excessCount--
}

// shouldShed reports whether a lasting overload refuses a job that starts after the end of turnCount turns.
// It refuses at once if that is unlikely within shedTimeout.
func (detector *overloadDetector) shouldShed(turnCount int, waited, window time.Duration) bool {
	startRate := (detector.total.arrivalCount - detector.total.excessCount) / window.Seconds()
	excessCount := float64(turnCount) - detector.keptCount
	return detector.isLasting && excessCount > 0 &&
		(waited >= shedTimeout || excessCount > minShedTurnCount+startRate*shedTimeout.Seconds()/2)
}

// isOverloadBrief reports whether the cell had no waiting job within the brief period and extension.
func (scheduler *Scheduler) isOverloadBrief(extension time.Duration) bool {
	duration := scheduler.now - scheduler.overloadStartTime
	return duration < scaleDuration(scheduler.options.MaxPause, briefOverloadFraction)+extension
}

// HasStandingQueue reports whether arrivals alone keep the slots busy: they overload the cell,
// or the oldest has waited for longer than a preemption takes.
func (scheduler *Scheduler) HasStandingQueue() bool {
	startTime := never
	for _, queue := range [...]*deadlineQueue{&scheduler.starts, &scheduler.arrivals.deadlineQueue} {
		for _, job := range queue.jobs {
			if startTime = min(startTime, job.waitStartTime-job.acceptanceDelay); job.waitReduction == 0 {
				break // Every later deadline is that of a younger job.
			}
		}
	}
	return scheduler.overload.isLasting || startTime < never &&
		scheduler.now-startTime > safetyFactor*scheduler.computeMinTurn(scheduler.latency.EstimateTypicalPrefill().Mean)
}

// countSharedSlots returns the number of slots that due jobs keep from a standing queue.
func (scheduler *Scheduler) countSharedSlots() int {
	if !scheduler.HasStandingQueue() {
		return 0
	}
	dueCount := scheduler.demand.resumedCount + scheduler.resumptions.Len()
	return max(scheduler.demand.lateQuantumCount, min(scheduler.computeLongShare(), dueCount))
}
