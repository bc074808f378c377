package scheduler

import "math"

const (
	// longTierOffset ranks every job that is known to be long after every job that may not be.
	longTierOffset = 1e6
	// certainLongProbability is the probability from which a job is known to be long.
	certainLongProbability = 0.99
	// fullSlowdownCredit is the credit, in logarithmic rank at DefaultAgingRate, of a job that has reached max_slowdown.
	fullSlowdownCredit = 20
	// exchangeMargin is the lead in logarithmic rank with which a paused job preempts a running one.
	exchangeMargin = 4
	// agingStepTokenCount is the number of token intervals after which a paused job is ranked again.
	agingStepTokenCount = 128
	// minAgingStep bounds the rate of those updates on very fast servers.
	minAgingStep seconds = 0.1
	// readerTokenRate is the reading speed, in tokens per second, that VictimFurthestAhead assumes.
	readerTokenRate = 6
)

// getWaitedTokens returns the job's total time without a slot, in token intervals.
func (scheduler *Scheduler) getWaitedTokens(job *jobRecord) float64 {
	if job.server != nil {
		return job.waitedTokens
	}
	return job.waitedTokens + scheduler.tokenClock - job.waitStartClock
}

// computeRank returns the policy's aged rank. Lower ranks run first. discountTokens is
// subtracted from the predicted remainder.
func (scheduler *Scheduler) computeRank(job *jobRecord, discountTokens float64) float64 {
	linearCredit := discountTokens + scheduler.options.AgingRate*scheduler.getWaitedTokens(job)
	switch scheduler.options.Policy {
	case PolicyFCFS:
		return job.acceptTime
	case PolicyShortest, PolicyShortestPreemptive:
		return job.forecast.remainingMean - linearCredit
	case PolicyFeedback:
		return float64(job.tokenCount) - linearCredit
	}
	rank := math.Log(max(1, job.forecast.gittinsRank-discountTokens))
	if job.forecast.longProbability < certainLongProbability {
		return rank
	}
	return longTierOffset + rank - scheduler.computeSlowdownCredit(job)
}

// computeSlowdownCredit returns a long job's aging credit. It grows with the fourth power of the used fraction of
// the wait that max_slowdown allows, so the Gittins order prevails until a job nears that bound.
func (scheduler *Scheduler) computeSlowdownCredit(job *jobRecord) float64 {
	used := scheduler.getWaitedTokens(job) / max(1, job.forecast.earlyTokenCount*(scheduler.options.MaxSlowdown-1))
	growth := used * used * used * used
	if growth > 1 {
		growth = 1 + math.Log(growth) // A steeper credit would exchange jobs constantly after a loss of capacity.
	}
	return fullSlowdownCredit * scheduler.options.AgingRate / DefaultAgingRate * growth
}

// outranksVictim reports whether a paused job ranks enough ahead of the next victim to pay for an exchange.
func (scheduler *Scheduler) outranksVictim(job *jobRecord) bool {
	// Each exchange protects a slot for a quantum, so exchanges stop when half of the long jobs' slots are protected.
	return scheduler.options.Policy == PolicyGittins && float64(scheduler.victims.Len()) > scheduler.getLongSlotCount()/2 &&
		scheduler.computeRank(job, 0)+exchangeMargin < scheduler.computeRank(scheduler.victims.getFirst(), 0)
}

// computeWaitingKey returns the job's key among waiting jobs. Linear aging lowers all of their ranks at the
// same rate, so adding the clock makes keys of different times comparable. The slowdown credit is refreshed instead.
func (scheduler *Scheduler) computeWaitingKey(job *jobRecord) float64 {
	if policy := scheduler.options.Policy; policy == PolicyGittins || policy == PolicyFCFS {
		return scheduler.computeRank(job, 0)
	}
	return scheduler.computeRank(job, 0) + scheduler.options.AgingRate*scheduler.tokenClock
}

func (scheduler *Scheduler) computeNextAgingTime() seconds {
	return scheduler.now + max(minAgingStep, agingStepTokenCount*scheduler.getTokenInterval())
}

// computeVictimScore returns a score that is highest for the job to preempt first.
func (scheduler *Scheduler) computeVictimScore(job *jobRecord) float64 {
	switch scheduler.options.Victim {
	case VictimMostRemaining:
		return job.forecast.remainingMean
	case VictimCheapest:
		return -float64(job.getInputTokenCount())
	case VictimFurthestAhead:
		return float64(job.tokenCount) + readerTokenRate*job.acceptTime
	default:
		return scheduler.computeRank(job, scheduler.prefill.estimateDuration(job.getInputTokenCount())/scheduler.getTokenInterval())
	}
}
