package scheduler

import (
	"math"
	"time"
)

// journal/scheduling-model.md has the measurements of these constants.
const (
	// A job that has used the fraction u of the wait that max_slowdown allows has its rank divided by e^((agingScale*u)^agingExponent).
	agingScale, agingExponent = 3, 2
	// maxLeadFraction bounds the part of max_pause by which a paused job is resumed early.
	maxLeadFraction = 0.5
	// rankStepFraction is the part of a quantum after which a job past its first is ranked again. It
	// saves CPU time, and must be below 1, because a job's footprint covers one quantum of growth.
	rankStepFraction = 0.5
	// highPriorityCredit exceeds the range of the logarithms of ranks and of preemption costs.
	highPriorityCredit = 64
)

// computeWaitedTime returns the part of a job's age in which it did not decode.
func (scheduler *Scheduler) computeWaitedTime(job *jobRecord) time.Duration {
	return max(0, scheduler.now-job.acceptTime-scheduler.computeDecodingTime(float64(job.tokenCount)))
}

// computeAllowedWait returns the total wait that keeps a job of tokenCount tokens within max_slowdown.
func (scheduler *Scheduler) computeAllowedWait(tokenCount float64) time.Duration {
	return scheduler.computeDecodingTime((scheduler.options.MaxSlowdown - 1) * tokenCount)
}

// computeResumptionDeadline returns the time by which a job needs a slot
// for its client to get a token within max_pause.
// It allows for a whole prefill, because the job's context may have been evicted.
func (scheduler *Scheduler) computeResumptionDeadline(job *jobRecord) time.Duration {
	maxPause := scheduler.options.MaxPause
	prefill := scheduler.EstimatePrefill(job.getInputTokenCount())
	return job.waitStartTime + maxPause - min(prefill, scaleDuration(maxPause, maxMarginFraction))
}

// computeDueTime returns the end of a paused job's slack.
func (scheduler *Scheduler) computeDueTime(job *jobRecord) time.Duration {
	// A due job may wait for a quantum to end, or for the release of a slot if that takes longer.
	quantum := max(scheduler.computeDecodingTime(float64(scheduler.options.QuantumTokenCount)),
		scheduler.computePoolReleaseDelay())
	horizon := scheduler.computeResumptionDeadline(job) - job.waitStartTime -
		scheduler.computeMargin(scheduler.options.MaxPause)
	pauseEndTime := job.waitStartTime + horizon - min(safetyFactor*quantum, scaleDuration(horizon, maxLeadFraction))
	return min(scheduler.computeSlowdownDueTime(job), pauseEndTime)
}

// computeSlowdownDueTime returns the time at which one quantum is left of the wait that max_slowdown allows. That wait
// is proportional to the length that the job is nearly certain to reach, and with any prediction to at most
// max_slowdown times its tokens so far.
func (scheduler *Scheduler) computeSlowdownDueTime(job *jobRecord) time.Duration {
	if !scheduler.latency.HasTokenSample() {
		return never // On slow servers, the prior would make every job that a new cell adopts due at once.
	}
	tokenCount := min(job.forecast.earlyTokenCount, scheduler.options.MaxSlowdown*float64(job.tokenCount))
	slack := scheduler.computeAllowedWait(tokenCount) - scheduler.computeWaitedTime(job)
	return scheduler.now + slack - scheduler.computeDecodingTime(float64(scheduler.options.QuantumTokenCount))
}

// getRankStepTokenCount returns the progress, or the equivalent pause, after which a job is ranked again.
func (scheduler *Scheduler) getRankStepTokenCount() int {
	return int(rankStepFraction * float64(scheduler.options.QuantumTokenCount))
}

// computeNextAgingTime returns the time at which a paused job is ranked again. The rounding lets jobs share a wake-up.
func (scheduler *Scheduler) computeNextAgingTime() time.Duration {
	step := scheduler.computeDecodingTime(float64(scheduler.getRankStepTokenCount()))
	return (scheduler.now + step).Truncate(reportLatency) + reportLatency
}

// computeRank returns the logarithm of a job's Gittins rank less its aging credit. Lower ranks run first.
// The credit is convex in the wait, so it shortens the tail at little cost to the mean.
func (scheduler *Scheduler) computeRank(job *jobRecord) float64 {
	allowedWait := max(1, scheduler.computeAllowedWait(job.forecast.earlyTokenCount))
	usedFraction := float64(scheduler.computeWaitedTime(job)) / float64(allowedWait)
	credit := math.Pow(agingScale*usedFraction, agingExponent)
	if job.HighPriority {
		credit += highPriorityCredit
	}
	return math.Log(job.forecast.rank) - credit
}

// computePreemptionCost returns the logarithm of the prefill time that a preemption repeats, divided by the job's aged rank.
// A job normally resumes on its server, so with a prefix cache its size does not matter.
func (scheduler *Scheduler) computePreemptionCost(job *jobRecord) float64 {
	prefill := scheduler.latency.EstimatePrefill(scheduler.countPrefillTokens(job, job.getInputTokenCount()))
	return math.Log(float64(prefill.Mean)) - scheduler.computeRank(job) - scheduler.computeHomeCredit(job)
}
