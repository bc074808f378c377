package scheduler

import (
	"cmp"
	"math"
	"time"
)

// Submit refuses job and keeps no record of it, or queues it and returns nil. A later Schedule step then accepts or
// refuses it. waited is the time that the job has already spent without a decision. Submitting a live ID has no effect.
func (scheduler *Scheduler) Submit(job Job, waited time.Duration, now time.Time) *Refusal {
	if scheduler.findJob(job.ID, now) != nil {
		return nil
	}
	record := scheduler.newJobRecord(&job)
	record.acceptTime, record.waitStartTime = scheduler.now-waited, scheduler.now-waited
	record.waitReduction = scheduler.options.MaxWait - record.maxWait
	record.cachedTokenCount = scheduler.findLongestMatch(record)
	reason := scheduler.findRefusalReason(record)
	if reason == ReasonMaxSlowdown {
		scheduler.recordLongDemand(record)
	} else {
		scheduler.recordArrival(record)
	}
	if reason == "" {
		reason = scheduler.queueArrival(record)
	}
	if reason != "" {
		return scheduler.refuseJob(record, reason)
	}
	return nil
}

// CanAdmit reports whether Submit would queue job now. It counts neither an arrival nor a refusal.
func (scheduler *Scheduler) CanAdmit(job Job, now time.Time) bool {
	scheduler.advanceClock(now)
	record := scheduler.newJobRecord(&job)
	record.cachedTokenCount = scheduler.findLongestMatch(record)
	return scheduler.findRefusalReason(record) == "" &&
		(job.Yields || scheduler.findReasonToLeave(record, scheduler.countTurnsAheadOf(record)) == "")
}

// ComputeMaxDeferral returns the longest time for which a job waits before Submit. maxWait is 0 for the default.
func ComputeMaxDeferral(maxWait time.Duration) time.Duration {
	return min(maxSilence, cmp.Or(maxWait, DefaultMaxWait)/2)
}

// ShouldAwaitPinnedSlots reports whether Submit would refuse job although the end of another pinned job may admit it:
// it has several choices, or only past jobs claim the slots that pinned ones must leave.
func (scheduler *Scheduler) ShouldAwaitPinnedSlots(job Job, now time.Time) bool {
	scheduler.advanceClock(now)
	demand := &scheduler.demand
	return (job.ChoiceCount > 1 || !job.Continuable && demand.pinnedCount == demand.slotCount) &&
		demand.pinnedCount > 0 && !job.Yields && !scheduler.overload.isLasting &&
		!scheduler.canPinSlots(max(1, job.ChoiceCount), job.HighPriority)
}

// findRefusalReason applies the tests that do not depend on the wait for a first slot.
func (scheduler *Scheduler) findRefusalReason(job *jobRecord) string {
	switch {
	case scheduler.capacity == 0:
		return ReasonNoCapacity
	case scheduler.isExcludedEverywhere(job):
		return ReasonNoSuitableServer
	case !scheduler.canFitTokens(job):
		return ReasonTokenBudget
	case job.Yields:
		return scheduler.findLowPriorityRefusalReason(job)
	case !job.isPreemptible() && !scheduler.canPinSlots(job.ChoiceCount, job.HighPriority):
		return ReasonPinnedSlots
	case !scheduler.canMeetMaxPause(job):
		return ReasonMaxPause
	case !scheduler.canMeetMaxSlowdown(job):
		return ReasonMaxSlowdown
	default:
		return ""
	}
}

// canMeetMaxPause is the demand-bound test for the preemptible jobs, each of which needs a turn in every max_pause.
func (scheduler *Scheduler) canMeetMaxPause(job *jobRecord) bool {
	demand, added := &scheduler.demand, scheduler.computeDemand(job)
	jobCount := demand.slotCount + added.slotCount - demand.pinnedCount - added.pinnedCount -
		demand.yieldingCount - added.yieldingCount
	slotCount := scheduler.capacity + demand.surplusCount - demand.pinnedCount - added.pinnedCount
	if job.isPreemptible() {
		slotCount = max(1, slotCount) // It is accepted only with a slot, or with a victim.
	}
	if jobCount <= max(0, slotCount) {
		return true
	}
	horizon := scheduler.options.MaxPause - scheduler.computeMargin(scheduler.options.MaxPause)
	minTurn := scheduler.computeMinTurn(scheduler.latency.EstimateTypicalPrefill().Mean)
	// A max_pause of few quanta shortens them instead of ruling out preemption.
	turn := min(minTurn+scheduler.computeDecodingTime(float64(scheduler.options.QuantumTokenCount)), horizon/(safetyFactor+1))
	turn = max(turn, safetyFactor*minTurn)
	return slotCount > 0 && scaleDuration(turn, math.Floor(float64(jobCount-1)/float64(slotCount))) <= horizon
}
