package scheduler

import "slices"

// isExcludedEverywhere reports whether no server could run job now.
func (scheduler *Scheduler) isExcludedEverywhere(job *jobRecord) bool {
	return !slices.ContainsFunc(scheduler.serverList, func(server *serverRecord) bool {
		return !scheduler.isExcluded(job, server)
	})
}

// LacksSuitableServer reports whether servers are in service, but none of them can run the job.
// It is false while the job waits for their context lengths.
func (scheduler *Scheduler) LacksSuitableServer(id JobID) bool {
	job := scheduler.jobs[id]
	return job != nil && scheduler.capacity > 0 && (!job.NeedsLongestContext || !scheduler.hasPendingContextLength) &&
		scheduler.isExcludedEverywhere(job)
}

// isRestricted reports whether a server in service excludes job.
func (scheduler *Scheduler) isRestricted(job *jobRecord) bool {
	return slices.ContainsFunc(scheduler.serverList, func(server *serverRecord) bool {
		return server.slotCount > 0 && scheduler.isExcluded(job, server)
	})
}

// buildSubsetView returns a read-only copy of the scheduler with the capacity of the servers that can run job. Its
// demand is that of their jobs, of the waiting jobs that the largest other server excludes too, and of the jobs that
// the other servers may still reject.
func (scheduler *Scheduler) buildSubsetView(job *jobRecord) *Scheduler {
	view := *scheduler
	view.demand, view.capacity, view.freeCount = demand{}, 0, 0
	var largest serverRecord
	for _, server := range scheduler.serverList {
		switch {
		case server.slotCount == 0:
		case scheduler.isExcluded(job, server):
			largest.slotCount = max(largest.slotCount, server.slotCount)
			largest.ContextLength = max(largest.ContextLength, server.ContextLength)
			for _, running := range server.jobs {
				if scheduler.mayRejectPrompt(running, server) {
					view.demand.addScaled(&running.demand, 1)
				}
			}
		default:
			view.capacity, view.freeCount = view.capacity+server.usableCount, view.freeCount+server.freeCount
			for _, running := range server.jobs {
				view.demand.addScaled(&running.demand, 1)
			}
		}
	}
	for _, waiting := range scheduler.jobs {
		if waiting.attempt.server == nil &&
			(scheduler.isExcluded(waiting, &largest) || scheduler.mayRejectPrompt(waiting, &largest)) {
			view.demand.addScaled(&waiting.demand, 1)
		}
	}
	return &view
}

// isSurplus reports whether earlier pinned jobs hold all slots that job's server still offers, as after a drain.
// The job's slot is then not part of the capacity.
func (job *jobRecord) isSurplus() bool {
	server := job.attempt.server
	if server == nil || server.occupiedCount <= server.slotCount {
		return false
	}
	pinnedCount := 0
	for _, earlier := range server.jobs[:slices.Index(server.jobs, job)] {
		if !earlier.isPreemptible() {
			pinnedCount += earlier.ChoiceCount
		}
	}
	return pinnedCount >= server.slotCount
}

// refreshSurplus follows a change of the server's slots or jobs.
func (scheduler *Scheduler) refreshSurplus(server *serverRecord) {
	for _, job := range server.jobs {
		if job.demand.pinnedCount > 0 && job.isSurplus() != (job.demand.surplusCount > 0) {
			scheduler.setDemand(job, scheduler.computeDemand(job))
		}
	}
}

// excludeJob takes a waiting job that cannot use the free slots out of the others' way, until its timer expires.
func (scheduler *Scheduler) excludeJob(job *jobRecord) {
	job.stateBeforeExclusion = job.state
	scheduler.setState(job, stateExcluded)
}
