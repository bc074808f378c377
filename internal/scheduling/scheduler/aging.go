package scheduler

import (
	"math"
	"time"
)

// journal/scheduling-model.md has the measurements of these constants.
const (
	// pauseTargetFraction is the part of max_pause after which a paused job is due.
	pauseTargetFraction = 0.7
	// A job that has used the fraction u of the wait that max_slowdown allows has its rank divided by e^(agingCredit * u^agingExponent).
	agingCredit, agingExponent = 30, 4
)

// computeWaitedTime returns the part of a job's age in which it did not decode.
func (scheduler *Scheduler) computeWaitedTime(job *jobRecord) time.Duration {
	return max(0, scheduler.now-job.acceptTime-scheduler.computeDecodingTime(float64(job.tokenCount)))
}

// computeAllowedWait returns the total wait that keeps a job of tokenCount tokens within max_slowdown.
func (scheduler *Scheduler) computeAllowedWait(tokenCount float64) time.Duration {
	return scheduler.computeDecodingTime((scheduler.options.MaxSlowdown - 1) * tokenCount)
}

// computeDueTime returns the end of a paused job's slack. The total wait is proportional to the length that the
// job is nearly certain to reach, and with any prediction to at most max_slowdown times its tokens so far.
func (scheduler *Scheduler) computeDueTime(job *jobRecord) time.Duration {
	maxPause := scheduler.options.MaxPause
	pauseEndTime := job.waitStartTime + scaleDuration(maxPause-scheduler.computeMargin(maxPause), pauseTargetFraction)
	if !scheduler.latency.HasTokenSample() {
		return pauseEndTime // On slow servers, the prior would make every job that a new cell adopts due at once.
	}
	tokenCount := min(job.forecast.earlyTokenCount, scheduler.options.MaxSlowdown*float64(job.tokenCount))
	slack := scheduler.computeAllowedWait(tokenCount) - scheduler.computeWaitedTime(job)
	slack -= scheduler.computeDecodingTime(float64(scheduler.options.QuantumTokenCount)) // A due job may wait for a quantum to end.
	return min(scheduler.now+slack, pauseEndTime)
}

// computeNextAgingTime returns the time at which a paused job is ranked again. The rounding lets jobs share a wake-up.
func (scheduler *Scheduler) computeNextAgingTime() time.Duration {
	halfQuantum := scheduler.computeDecodingTime(float64(scheduler.options.QuantumTokenCount) / 2)
	return (scheduler.now + halfQuantum).Truncate(reportLatency) + reportLatency
}

// computeRank returns the logarithm of a job's Gittins rank less its aging credit. Lower ranks run first.
// The credit is negligible until the job nears max_slowdown, so it shortens the tail at little cost to the mean.
func (scheduler *Scheduler) computeRank(job *jobRecord) float64 {
	allowedWait := max(1, scheduler.computeAllowedWait(job.forecast.earlyTokenCount))
	usedFraction := float64(scheduler.computeWaitedTime(job)) / float64(allowedWait)
	return math.Log(job.forecast.rank) - agingCredit*math.Pow(usedFraction, agingExponent)
}

// computePreemptionCost returns the logarithm of the prefill time that a preemption repeats, divided by the job's aged rank.
func (scheduler *Scheduler) computePreemptionCost(job *jobRecord) float64 {
	return math.Log(float64(scheduler.latency.EstimatePrefill(job.getInputTokenCount()).Mean)) - scheduler.computeRank(job)
}
