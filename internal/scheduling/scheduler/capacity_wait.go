package scheduler

import "time"

// ComputeDeferralEnd returns the time by which a job that arrived at arrivalTime must be admitted or refused.
func (scheduler *Scheduler) ComputeDeferralEnd(arrivalTime time.Time) time.Time {
	return arrivalTime.Add(scheduler.computeMaxDeferral())
}

func (scheduler *Scheduler) computeMaxDeferral() time.Duration {
	return min(maxDeferral, scaleDuration(scheduler.options.MaxWait, maxDeferralFraction))
}

// CanAdmit reports whether Admit would accept job now. It counts neither an arrival nor a refusal.
func (scheduler *Scheduler) CanAdmit(job Job, now time.Time) bool {
	scheduler.advanceClock(now)
	record := scheduler.newJobRecord(&job)
	record.cachedTokenCount = scheduler.findLongestMatch(record)
	return scheduler.findRefusalReason(record) == ""
}
