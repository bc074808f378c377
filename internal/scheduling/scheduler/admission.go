package scheduler

import (
	"math"
	"time"
)

// The tuned constants of this file are measured in journal/admission.md.
const (
	// slowdownSpread is the ratio of the p99 to the mean waiting share of long jobs.
	slowdownSpread = 1.43
	// refusalRampFraction is the excess of long jobs, relative to their limit, that divides the admitted long probability by e.
	refusalRampFraction = 0.07
	// retryPreference multiplies that probability for a client that returns after its Retry-After.
	retryPreference = 1.5
	// burstAllowance is the discounted fraction of a burst's long jobs.
	burstAllowance = 0.45
	// capacitySlack is the fraction of the slots that admission counts on; the rest allows for a failure.
	capacitySlack = 0.9
	// queueSlack replaces capacitySlack for a queue of several rounds. That queue must still start in time
	// if a quarter of the servers fail and a replica's failover takes a third of max_wait.
	queueSlack = 0.5
	// minRoundCount is the least number of resumptions per slot and max_pause that admission counts on:
	// a short max_pause shortens the quantum instead of ruling out preemption.
	minRoundCount = 2
	// minQueueLength is the queue that a small cell admits, if max_wait allows, even at the cost of shorter quanta.
	minQueueLength = 12
	// minLongShare is the fraction of the slots for which long jobs are admitted under any load of short ones.
	minLongShare = 0.2
	// minRefusalRamp is the lower bound, in jobs, of the ramp. It keeps a small pool open to short jobs.
	minRefusalRamp = 4
	// unpinnedReserveFraction is the fraction of the slots that likely-long non-continuable jobs may not take.
	unpinnedReserveFraction = 0.04

	// The discount of a burst is full up to an offered load of recoveredLoad and falls to minRecovery towards sustainedOverload.
	minRecovery                      = 0.22
	recoveredLoad, sustainedOverload = 1.3, 1.7

	minRetryAfter seconds = 1
	maxRetryAfter seconds = 60
)

// Reasons of a Refusal.
const (
	ReasonNoCapacity  = "no generation server is available"
	ReasonMaxWait     = "a start within max_wait cannot be guaranteed"
	ReasonMaxPause    = "resumptions within max_pause cannot be guaranteed"
	ReasonMaxSlowdown = "the forecast slowdown of long replies exceeds max_slowdown"
	ReasonPinnedSlots = "too many slots are held by replies that cannot be paused"
)

// Refusal tells why a job was not admitted and when a retry is likely to succeed.
type Refusal struct {
	Reason     string
	RetryAfter time.Duration
}

// Admit queues job and returns nil, or refuses it and keeps no record of it.
// Admitting a live ID again has no effect.
func (scheduler *Scheduler) Admit(job Job, now time.Time) *Refusal {
	scheduler.advanceClock(now)
	if scheduler.jobs[job.ID] != nil {
		return nil
	}
	record := scheduler.newJobRecord(&job)
	scheduler.offeredSlotCount.addEvent(record.forecast.remainingMean, scheduler.tokenClock)
	scheduler.arrivalRate.addEvent(1, scheduler.now)
	if reason := scheduler.findRefusalReason(record); reason != "" {
		scheduler.refusalCount++
		return &Refusal{Reason: reason, RetryAfter: scheduler.computeRetryAfter(reason, record)}
	}
	if scheduler.countPrecedingJobs() == 0 {
		scheduler.queueFinishCount = 0
	}
	scheduler.admissionCount++
	scheduler.jobs[job.ID] = record
	scheduler.setState(record, stateQueued)
	return nil
}

func (scheduler *Scheduler) findRefusalReason(job *jobRecord) string {
	added := scheduler.computeDemand(job)
	switch {
	case scheduler.getCapacity() == 0:
		return ReasonNoCapacity
	case added.pinnedCount > 0 && job.isLikelyLong() && scheduler.isUnpinnedReserveExhausted():
		return ReasonPinnedSlots
	case scheduler.freeCount > len(scheduler.jobs)-scheduler.runningCount:
		return ""
	case !scheduler.canMeetMaxWait(job, &added):
		return ReasonMaxWait
	case !scheduler.canMeetMaxPause(&added):
		return ReasonMaxPause
	case scheduler.options.Policy.isPreemptive() && added.longCount > scheduler.computeMaxLongProbability(job) && !scheduler.isSustainable(job):
		return ReasonMaxSlowdown
	default:
		return ""
	}
}

// isSustainable reports whether the cell would keep up if every arrival were like job. Refusing
// such jobs would hardly shrink a backlog, such as the one that a loss of servers leaves.
func (scheduler *Scheduler) isSustainable(job *jobRecord) bool {
	slotCount := scheduler.arrivalRate.getValue(scheduler.now) * job.forecast.remainingMean * scheduler.getTokenInterval()
	return !job.isLikelyLong() && slotCount < float64(scheduler.getCapacity())
}

func (scheduler *Scheduler) isUnpinnedReserveExhausted() bool {
	capacity := scheduler.getCapacity()
	reservedCount := int(unpinnedReserveFraction * float64(capacity))
	return scheduler.options.Policy.isPreemptive() && reservedCount > 0 && capacity-scheduler.demand.pinnedCount <= reservedCount
}

// computeStartBound returns the time within which every queued job, and one more, starts in any order. It is the
// list scheduling bound: while a job waits, every slot performs committed work. It is valid below the wait horizon.
func (scheduler *Scheduler) computeStartBound() seconds {
	resumptionCount := scheduler.subtractMargin(scheduler.options.MaxWait) / scheduler.getPauseHorizon()
	work := scheduler.demand.committedWork + resumptionCount*scheduler.demand.pausedWork
	return work / (capacitySlack * float64(max(1, scheduler.getCapacity())))
}

// getQuantumDuration returns the slot time of a typical quantum, with its prefill and release.
func (scheduler *Scheduler) getQuantumDuration() seconds {
	interval := scheduler.getTokenInterval()
	return scheduler.prefill.duration.value + float64(scheduler.options.QuantumTokenCount)*interval + scheduler.getReleaseDelay()
}

// canMeetMaxWait tests two sufficient conditions: the list scheduling bound, and that each
// preemptible slot starts one job per round. The second is tighter for simultaneous arrivals.
func (scheduler *Scheduler) canMeetMaxWait(job *jobRecord, added *demand) bool {
	horizon := scheduler.subtractMargin(scheduler.options.MaxWait)
	precedingCount := scheduler.countPrecedingJobs()
	if !scheduler.hasProvenSlot() && (scheduler.hasOverduePrefill() || scheduler.needsTestedRelease()) {
		return false
	}
	if scheduler.freeCount > precedingCount || max(minHorizon, scheduler.computeStartBound()) < horizon {
		return true
	}
	prefill := scheduler.estimateStartPrefill(job)
	if prefill+scheduler.getTokenInterval()+progressLatency >= horizon {
		return false
	}
	if scheduler.canPreemptAtOnce(job) {
		return true
	}
	// A max_wait below one round shortens quanta instead of refusing every job.
	roundCount := max(1, math.Floor(horizon/scheduler.getRoundDuration()))
	preemptibleCount := float64(scheduler.getPreemptibleSlotCount() - added.pinnedCount - added.pinnableCount)
	// The prefill of job exceeds the mean on a cold cell, when prompts grow and when servers slow down.
	maxRoundCount := math.Floor(horizon / (scheduler.getMinRoundDuration() + max(0, prefill-scheduler.prefill.duration.value)))
	forecastLimit := capacitySlack * max(preemptibleCount*roundCount, min(minQueueLength, preemptibleCount*maxRoundCount))
	failureLimit := preemptibleCount * max(capacitySlack, queueSlack*maxRoundCount)
	return float64(precedingCount) < min(forecastLimit, failureLimit)
}

// canPreemptAtOnce reports whether the next Schedule step frees a slot for job, which leaves its victim no time to pin.
func (scheduler *Scheduler) canPreemptAtOnce(job *jobRecord) bool {
	supply := scheduler.countAvailableSlots() + scheduler.victims.Len() + scheduler.yieldingJobs.Len()
	if scheduler.canCutQuantum(job) {
		supply++
	}
	return scheduler.options.Policy.isSpeculative() && !scheduler.HasStandingQueue() && supply > scheduler.countPrecedingJobs()
}

// countPrecedingJobs returns the number of waiting jobs that may get a slot before an arrival.
func (scheduler *Scheduler) countPrecedingJobs() int {
	return len(scheduler.jobs) - scheduler.runningCount - scheduler.pausedByRank.Len()
}

func (scheduler *Scheduler) getPreemptibleSlotCount() int {
	return scheduler.getCapacity() - scheduler.demand.pinnedCount - scheduler.demand.pinnableCount
}

// getRoundDuration returns the slot time that admission allots to a start or resumption. It is less than
// a quantum if recent replies were much shorter. If the admitted ones are not, deadlines cut their quanta short.
func (scheduler *Scheduler) getRoundDuration() seconds {
	duration := scheduler.getQuantumDuration()
	if observed := &scheduler.firstQuantumDuration; observed.sampleCount > 0 {
		duration = min(duration, durationSafetyFactor*observed.value+scheduler.getReleaseDelay())
	}
	return max(duration, scheduler.getMinRoundDuration())
}

// getMinRoundDuration returns the time in which a slot can start a job, report its first token and be freed again.
func (scheduler *Scheduler) getMinRoundDuration() seconds {
	return max(durationSafetyFactor*(scheduler.prefill.duration.value+scheduler.getTokenInterval()+progressLatency), scheduler.prefill.duration.value+scheduler.getReleaseDelay()+progressLatency) + scheduler.getReleaseDelay()
}

// canMeetMaxPause reports whether the preemptible slots can give every job a quantum per pause if no job ever ends.
func (scheduler *Scheduler) canMeetMaxPause(added *demand) bool {
	jobCount := len(scheduler.jobs) + 1
	excessCount := jobCount - scheduler.getCapacity()
	if excessCount <= 0 || scheduler.demand.pinnedCount+added.pinnedCount == jobCount {
		return true
	}
	rotatingCount := scheduler.getCapacity() - scheduler.demand.pinnedCount - added.pinnedCount
	// Starts precede resumptions, so a standing queue of starts must drain while resumptions are due.
	if scheduler.dueJobs.Len()+scheduler.criticalResumptions.Len() > 0 && scheduler.demand.unstartedCount > rotatingCount {
		return false
	}
	horizon := scheduler.getPauseHorizon()
	// Rounds below the minimum would spend most of their slot time on prefill.
	roundCount := min(horizon/scheduler.getMinRoundDuration(), max(minRoundCount, horizon/scheduler.getQuantumDuration()))
	return float64(excessCount) <= capacitySlack*float64(rotatingCount)*roundCount
}

// getLongSlotCount returns the number of slots that short jobs leave to long ones.
func (scheduler *Scheduler) getLongSlotCount() float64 {
	capacity := float64(scheduler.getCapacity())
	return max(minLongShare*capacity, capacity-scheduler.meanShortCount-float64(scheduler.computeHeadroom()))
}

// computeMaxLongProbability returns the highest probability of being long with which a job is admitted. By
// Little's law, long jobs per slot equal their mean slowdown. The probability falls continuously with the
// excess of long jobs, so admission has no on-off cycle.
func (scheduler *Scheduler) computeMaxLongProbability(job *jobRecord) float64 {
	slotCount := scheduler.getLongSlotCount()
	limit := slotCount + max(0, slotCount-scheduler.demand.pinnedLongCount)*(scheduler.options.MaxSlowdown-1)/slowdownSpread
	probability := math.Exp((limit - scheduler.forecastLongCount()) / max(minRefusalRamp, refusalRampFraction*limit))
	if retryTime := scheduler.retryTimes.findValue(job.getRetryKey()); retryTime > 0 && retryTime <= scheduler.now {
		return retryPreference * probability
	}
	return probability
}

// getRetryKey returns a key that is equal for a refused job and its retry, or 0 if the job has no affinity key.
func (job *jobRecord) getRetryKey() uint64 { return job.affinityKey * uint64(2*job.promptTokenCount+1) }

func (scheduler *Scheduler) getOfferedLoad() float64 {
	return scheduler.offeredSlotCount.getValue(scheduler.tokenClock) / float64(scheduler.getCapacity())
}

// forecastLongCount returns the number of long jobs that a new one will share the slots with. The excess
// over the long-term mean is discounted once the offered load fits the pool again, because that burst will drain.
func (scheduler *Scheduler) forecastLongCount() float64 {
	recovery := min(1, max(minRecovery, (sustainedOverload-scheduler.getOfferedLoad())/(sustainedOverload-recoveredLoad)))
	return scheduler.demand.longCount - burstAllowance*recovery*max(0, scheduler.demand.longCount-scheduler.meanLongCount)
}

// computeRetryAfter forecasts when the cell has room for job. Refused jobs form a virtual
// queue that drains at the forecast completion rate, so that their retries do not collide.
func (scheduler *Scheduler) computeRetryAfter(reason string, job *jobRecord) time.Duration {
	retryTime := &scheduler.startRetryTime
	spacing := scheduler.getQuantumDuration() / float64(max(1, scheduler.getCapacity()))
	switch reason {
	case ReasonNoCapacity:
		spacing = 0
	case ReasonMaxSlowdown, ReasonPinnedSlots:
		meanDuration := scheduler.demand.longTokens / max(1, scheduler.demand.longCount) * scheduler.getTokenInterval()
		retryTime, spacing = &scheduler.longRetryTime, job.forecast.longProbability*meanDuration/scheduler.getLongSlotCount()
		// While arrivals exceed the capacity, there is no room until a part of the backlog has finished.
		*retryTime = max(*retryTime, scheduler.now+meanDuration*min(1, scheduler.getOfferedLoad()-1))
	}
	delay := min(maxRetryAfter, max(0, *retryTime-scheduler.now)+spacing)
	*retryTime = scheduler.now + delay
	const jitterFactor = 1.5
	delay = min(maxRetryAfter/jitterFactor, max(minRetryAfter, delay))
	scheduler.retryTimes.storeValue(job.getRetryKey(), scheduler.now+delay, scheduler.slotCount)
	return convertToDuration(delay * (1 + (jitterFactor-1)*scheduler.random.Float64()))
}
