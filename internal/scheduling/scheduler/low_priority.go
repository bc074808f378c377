package scheduler

// A job with Job.Yields uses only slots that no other job needs, and gives them up at any time. If its output cannot be
// continued, that discards it. Background ones wait in a backlog that costs no work for each job.
// journal/low-priority.md has the figures.

const (
	// The backlog holds backlogJobsPerSlot for each slot, and at least minBacklogCount.
	backlogJobsPerSlot, minBacklogCount = 8, 1024
	// One job for each slotsPerYieldedJob slots, and at least minYieldedCount, may look for its server at once.
	slotsPerYieldedJob, minYieldedCount = 8, 4
)

// findLowPriorityRefusalReason is the whole admission test of a job with Yields, once a server could run it.
func (scheduler *Scheduler) findLowPriorityRefusalReason(job *jobRecord) string {
	headroom, hysteresis := scheduler.computeHeadroom()
	waitingCount := scheduler.demand.slotCount - scheduler.occupiedCount
	switch {
	case job.Client != ClientAwaitsID && scheduler.freeCount < waitingCount+headroom+hysteresis+job.ChoiceCount:
		return ReasonNoSpareSlot
	case job.Client == ClientAwaitsID && scheduler.backlog.Len() >= max(minBacklogCount, backlogJobsPerSlot*scheduler.capacity):
		return ReasonBacklogFull
	default:
		return ""
	}
}

// advanceBacklog moves the oldest jobs to stateYielded.
func (scheduler *Scheduler) advanceBacklog() {
	limit := max(minYieldedCount, scheduler.capacity/slotsPerYieldedJob) + scheduler.freeCount
	for scheduler.backlog.Len() > 0 && scheduler.demand.yieldedCount < limit {
		scheduler.setState(scheduler.backlog.getFirst(), stateYielded)
	}
}

// keepsOutput reports whether a preemption would discard nothing.
func (job *jobRecord) keepsOutput() bool {
	return job.Continuable && job.attempt.withheldTokenCount == 0
}

// computeYieldKey orders the jobs of tierLowPriority. Those that keep their output yield first, and otherwise the
// youngest, so that the oldest completes as long as any slot is spare.
func (job *jobRecord) computeYieldKey() float64 {
	if job.keepsOutput() {
		return -job.acceptTime.Seconds()
	}
	return never.Seconds() - job.attempt.grantTime.Seconds()
}

// countYieldedJobs returns the number of low-priority jobs without a slot.
func (scheduler *Scheduler) countYieldedJobs() int {
	return scheduler.demand.yieldedCount + scheduler.backlog.Len()
}
