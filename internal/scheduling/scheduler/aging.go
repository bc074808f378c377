package scheduler

import (
	"math"
	"time"
)

// journal/scheduling-policy.md has the measurements of these constants.
const (
	// pauseTargetFraction is the part of max_pause after which a paused job is due.
	pauseTargetFraction = 0.65
	// slowdownTargetFraction is the part of the wait under max_slowdown that is planned for. Repeated prefill takes the rest.
	slowdownTargetFraction = 0.9
	// A job that has used the fraction u of that wait has its rank divided by e^(agingCredit * u^agingExponent).
	agingCredit, agingExponent = 20, 4
)

func (scheduler *Scheduler) computeTargetSlowdown() float64 {
	return 1 + slowdownTargetFraction*(scheduler.options.MaxSlowdown-1)
}

// computeWaitedTime returns the part of a job's age in which it did not decode.
func (scheduler *Scheduler) computeWaitedTime(job *jobRecord) time.Duration {
	return max(0, scheduler.now-job.acceptTime-scheduler.computeDecodingTime(float64(job.tokenCount)))
}

// computeAllowedWait returns the total wait that keeps a job of tokenCount tokens within the target slowdown.
func (scheduler *Scheduler) computeAllowedWait(tokenCount float64) time.Duration {
	return scheduler.computeDecodingTime((scheduler.computeTargetSlowdown() - 1) * tokenCount)
}

// computeDueTime returns the end of a paused job's slack. The total wait is proportional to the length that the
// job is nearly certain to reach, and with any prediction to at most max_slowdown times its tokens so far.
func (scheduler *Scheduler) computeDueTime(job *jobRecord) time.Duration {
	tokenCount := min(job.forecast.earlyTokenCount, scheduler.options.MaxSlowdown*float64(job.tokenCount))
	slack := scheduler.computeAllowedWait(tokenCount) - scheduler.computeWaitedTime(job)
	maxPause := scheduler.options.MaxPause
	return min(scheduler.now+slack, job.waitStartTime+scaleDuration(maxPause-scheduler.computeMargin(maxPause), pauseTargetFraction))
}

// computeRank returns the logarithm of a job's Gittins rank less its aging credit. Lower ranks run first.
// The credit is negligible until the job nears max_slowdown, so it shortens the tail at little cost to the mean.
func (scheduler *Scheduler) computeRank(job *jobRecord) float64 {
	usedFraction := float64(scheduler.computeWaitedTime(job)) / float64(max(1, scheduler.computeAllowedWait(job.forecast.earlyTokenCount)))
	return math.Log(job.forecast.rank) - agingCredit*math.Pow(usedFraction, agingExponent)
}
