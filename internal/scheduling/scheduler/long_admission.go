package scheduler

import "math"

// likelyProbability is the probability from which a job is treated as long, or as one that will pin.
const likelyProbability = 0.5

// computeReserve returns the number of slots that short jobs with the given mean demand need. It covers one standard
// deviation, and up to deviationCount as pinnedFraction, the part of the other slots that cannot be preempted, rises to 1.
func (scheduler *Scheduler) computeReserve(meanCount, pinnedFraction float64) float64 {
	capacity := float64(scheduler.capacity)
	meanCount = min(meanCount, (1-minLongShare)*capacity)
	return meanCount + min((1+pinnedFraction*(deviationCount-1))*math.Sqrt(meanCount), (capacity-meanCount)/2)
}

// canPinSlot reports whether one more pinned job, of any predicted length, leaves the continuable short jobs their slots.
func (scheduler *Scheduler) canPinSlot() bool {
	reservedCount := int(scheduler.computeReserve(scheduler.load.continuableSlotCount, 1))
	return reservedCount == 0 || scheduler.demand.pinnedCount+reservedCount < scheduler.capacity
}

// canMeetMaxSlowdown is the demand-bound test over the lifetime of a long job. Short jobs need their mean demand, and the
// long ones share the other slots. Above that bound the admitted work falls continuously, so the longest predictions go first.
func (scheduler *Scheduler) canMeetMaxSlowdown(job *jobRecord) bool {
	waitingCount := len(scheduler.jobs) - scheduler.runningCount - scheduler.yieldedJobs.Len()
	canYield := job.isPreemptible() && scheduler.pinProbability < likelyProbability
	if !job.wasPolicyPreemptive || canYield && scheduler.freeCount > waitingCount {
		return true
	}
	neededCount := scheduler.computeLongDemand()
	headroom, _ := scheduler.computeHeadroom()
	reserve := scheduler.computeReserve(scheduler.load.shortSlotCount, scheduler.demand.pinnedLongCount/max(1, neededCount))
	slotCount := float64(scheduler.capacity-headroom) - reserve
	// Refusing a job does not help a backlog that would drain even if every arrival were like it.
	sustainedCount := scheduler.load.arrivalRate * scheduler.computeDecodingTime(job.forecast.longTokenCount).Seconds()
	if neededCount <= slotCount || job.forecast.longProbability < likelyProbability && sustainedCount < slotCount {
		return true
	}
	// The excess is measured in standard deviations of a Poisson count.
	excess := (neededCount - slotCount) / math.Sqrt(safetyFactor*max(1, slotCount))
	if scheduler.retries.isDueRetry(job, scheduler.now) {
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

// forecastLongGrowth returns the number of long jobs that an overload adds in the near future. Without it, the
// start of an overload would spend all slack on one cohort, which would miss max_slowdown minutes later.
func (scheduler *Scheduler) forecastLongGrowth() float64 {
	load, capacity := &scheduler.load, float64(scheduler.capacity)
	excessFraction := max(0, 1-(capacity-load.shortSlotCount)/max(1, load.longSlotCount))
	// Only arrivals beyond one standard deviation are a trend, and they accumulate only for as long as they live.
	recentCount := max(0, load.longCount-math.Sqrt(load.longCount))
	windowCount := min(safetyFactor, scheduler.computeMeanLongTokenCount()/float64(scheduler.getLoadWindowTokenCount()))
	growth := recentCount * windowCount * min(1, safetyFactor*excessFraction)
	return min(growth, capacity/scheduler.options.MaxSlowdown) // A single batch must still fill most of the bound.
}

// computeMeanLongTokenCount returns the expected remainder of a job that outlasts its first quantum.
func (scheduler *Scheduler) computeMeanLongTokenCount() float64 {
	return max(1, scheduler.demand.longTokenCount/max(1, scheduler.demand.longCount+scheduler.demand.pinnedLongCount))
}
