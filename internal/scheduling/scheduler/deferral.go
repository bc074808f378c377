package scheduler

import "time"

const (
	// maxDeferral bounds the wait for an admission decision.
	maxDeferral seconds = 2
	// coldDeferralFraction is the part of that wait in which a cold cell expects its first replies to end.
	coldDeferralFraction = 0.25
	// overdueWaitFraction is the part of max_wait before which no first token is overdue.
	overdueWaitFraction = 0.1
	// untestedRoundDuration is the slot time of a start on an engine that frees slots two seconds late.
	untestedRoundDuration seconds = 4
)

// ShouldDefer reports whether the call of Admit for job should wait for more evidence. It is true
// while job would queue behind replies that have not shown their prefill time, nor that they can be paused.
// Ask again after every other call. It is false at most two seconds after arrivalTime.
func (scheduler *Scheduler) ShouldDefer(job Job, arrivalTime, now time.Time) bool {
	scheduler.advanceClock(now)
	arrival := arrivalTime.Sub(scheduler.epoch).Seconds()
	waited, timeout := scheduler.now-arrival, scheduler.getDeferralTimeout()
	if scheduler.hasProvenSlot() || waited >= timeout || !scheduler.options.Policy.isPreemptive() {
		return false
	}
	canRotate := scheduler.getPreemptibleSlotCount() > 0
	switch scheduler.findRefusalReason(scheduler.newJobRecord(&job)) {
	case "":
		return scheduler.prefillingJobs.getFirstKey() <= arrival || canRotate && scheduler.firstTokenTime <= max(0, arrival)
	case ReasonMaxWait:
		isCold := canRotate && scheduler.firstQuantumDuration.sampleCount == 0
		return isCold && waited < coldDeferralFraction*timeout || scheduler.needsTestedRelease() && !scheduler.hasOverduePrefill()
	default:
		return false
	}
}

func (scheduler *Scheduler) getDeferralTimeout() seconds {
	return min(maxDeferral, scheduler.options.MaxWait.Seconds()/2)
}

// hasProvenSlot reports whether an arrival can count on a slot that is free or whose job has produced continuable output.
func (scheduler *Scheduler) hasProvenSlot() bool {
	provenCount := scheduler.victims.Len() + scheduler.yieldingJobs.Len() + scheduler.protectedJobs.Len()
	return scheduler.countAvailableSlots()+provenCount > scheduler.countPrecedingJobs()
}

// hasOverduePrefill reports whether a missing first token contradicts the estimates, so that no queue can be forecast.
func (scheduler *Scheduler) hasOverduePrefill() bool {
	job := scheduler.prefillingJobs.getFirst()
	if job == nil {
		return false
	}
	expected := durationSafetyFactor*(scheduler.estimateStartPrefill(job)+scheduler.getTokenInterval()) + progressLatency
	return scheduler.now-job.grantTime > max(expected, scheduler.getDeferralTimeout()/2, overdueWaitFraction*scheduler.options.MaxWait.Seconds())
}

// needsTestedRelease reports whether a longer queue would count on preemptions although none has been seen
// to free a slot. Each reply that has ended since the queue formed permits one more queued job.
func (scheduler *Scheduler) needsTestedRelease() bool {
	slotCount := scheduler.getPreemptibleSlotCount()
	roundCount := max(1, int(scheduler.subtractMargin(scheduler.options.MaxWait)/untestedRoundDuration))
	return !scheduler.hasTestedRelease && slotCount > 0 && scheduler.countPrecedingJobs() >= slotCount*roundCount+scheduler.queueFinishCount
}
