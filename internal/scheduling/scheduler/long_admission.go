package scheduler

import (
	"math"
	"slices"
)

// growthFraction is the part of a long job's decoding time for which an overload is assumed to last.
const growthFraction = 1.0 / 3

// computeReserve returns the number of slots that short jobs with the given mean demand need. It covers one standard
// deviation, and up to deviationCount as pinnedFraction, the part of the other slots that cannot be preempted, rises to 1.
func (scheduler *Scheduler) computeReserve(meanCount, pinnedFraction float64) float64 {
	return min(meanCount+(1+pinnedFraction*(deviationCount-1))*math.Sqrt(meanCount), (1-minLongShare)*float64(scheduler.capacity))
}

// canPinSlots reports whether one more pinned job of slotCount slots, of any predicted
// length, leaves the continuable short jobs their slots, and finds its own on one server.
func (scheduler *Scheduler) canPinSlots(slotCount int, isHighPriority bool) bool {
	reservedCount := int(scheduler.computeReserve(scheduler.load.continuableSlotCount, 1))
	if isHighPriority {
		reservedCount = int(scheduler.computeReserve(scheduler.load.continuableSlotCount, 0))
	}
	pinnedCount := scheduler.demand.pinnedCount - scheduler.demand.surplusCount
	isIdle := scheduler.demand.slotCount == scheduler.demand.yieldingCount // Otherwise some jobs could never run.
	return (reservedCount == 0 || isIdle || pinnedCount+slotCount+reservedCount <= scheduler.capacity) &&
		(slotCount == 1 || scheduler.countSlotGroups(slotCount) > 0)
}

// countSlotGroups returns how many jobs of slotCount slots fit beside the pinned jobs, wherever the queued ones start.
// The demand-bound tests cannot tell, because they treat the slots of all servers as interchangeable.
func (scheduler *Scheduler) countSlotGroups(slotCount int) (groupCount int) {
	for _, server := range scheduler.serverList {
		groupCount += max(0, server.slotCount-server.tierOccupancies[tierPinned].slotCount) / slotCount
	}
	for _, job := range slices.Concat(scheduler.starts.jobs, scheduler.arrivals.jobs) {
		if !job.isPreemptible() {
			groupCount -= (job.ChoiceCount + slotCount - 1) / slotCount
		}
	}
	return groupCount
}

// canMeetMaxSlowdown is the demand-bound test over the lifetime of a long job. Short jobs need their mean demand, and the
// long ones share the other slots. Above that bound the admitted work falls continuously, so the longest predictions go first.
func (scheduler *Scheduler) canMeetMaxSlowdown(job *jobRecord) bool {
	waitingCount := scheduler.demand.slotCount - scheduler.occupiedCount - scheduler.demand.yieldedSlotCount
	// A job that takes a free slot and yields it later delays no other.
	yieldingCount := int(math.Round((1 - scheduler.pinProbability) * float64(scheduler.freeCount)))
	if !job.wasPolicyPreemptive || job.isPreemptible() && yieldingCount > waitingCount {
		return true
	}
	// The backlog of a brief overload drains after it, so only a job that is probably long adds to a lasting one.
	if job.forecast.longProbability < 0.5 && (scheduler.HasStandingQueue() || !scheduler.hasOpenSlot()) &&
		scheduler.isOverloadBrief(0) {
		return true
	}
	neededCount := scheduler.computeLongDemand()
	headroom, _ := scheduler.computeHeadroom()
	reserve := scheduler.computeReserve(scheduler.load.shortSlotCount, scheduler.demand.pinnedLongCount/max(1, neededCount))
	slotCount := float64(scheduler.capacity-headroom) - reserve
	// Refusing a job that is probably short does not help a backlog that would drain if only jobs with no more work were admitted.
	sustainedCount := scheduler.load.sumLongSlots(int(job.forecast.longTokenCount)) + scheduler.computeLongLoad(job)
	if neededCount <= slotCount || sustainedCount < (1-job.forecast.longProbability)*slotCount {
		return true
	}
	// The admitted work falls by a factor of e over the random range of a Poisson count.
	excess := (neededCount - slotCount) / (deviationCount * math.Sqrt(max(1, slotCount)))
	if scheduler.retries.isDueRetry(job, scheduler.now) {
		excess--
	}
	if job.HighPriority {
		excess--
	}
	return job.forecast.longTokenCount <= scheduler.computeMeanLongTokenCount()*math.Exp(-excess)
}

// computeLongDemand returns the number of slots that the jobs past their first quantum need. A pinned one needs a slot.
// Any other needs 1/max_slowdown of one, less the slack that it has earned or plus its debt, over its remaining lifetime.
func (scheduler *Scheduler) computeLongDemand() float64 {
	demand, slowdown := &scheduler.demand, scheduler.options.MaxSlowdown
	ageTokenCount := (demand.longCount*scheduler.now.Seconds() - demand.longAcceptTime) / scheduler.computeDecodingTime(1).Seconds()
	slackCount := (demand.longOutputCount - ageTokenCount/slowdown) / scheduler.computeMeanLongTokenCount()
	return demand.pinnedLongCount + (demand.longCount+scheduler.forecastLongGrowth()-slackCount)/slowdown
}

// forecastLongGrowth returns the number of long jobs that an overload adds in the near future.
// Without it, the start of an overload would spend all slack on one cohort, which would miss max_slowdown minutes later.
func (scheduler *Scheduler) forecastLongGrowth() float64 {
	load, capacity := &scheduler.load, float64(scheduler.capacity)
	excessCount := load.shortSlotCount + load.sumLongSlots(math.MaxInt) - capacity
	return growthFraction * min(max(0, excessCount), capacity) // A single batch must still fill most of the bound.
}

// computeMeanLongTokenCount returns the expected remainder of a job that outlasts its first quantum.
func (scheduler *Scheduler) computeMeanLongTokenCount() float64 {
	return max(1, scheduler.demand.longTokenCount/max(1, scheduler.demand.longCount+scheduler.demand.pinnedLongCount))
}
