package scheduler

import "slices"

// isExcludedEverywhere reports whether no server could run job now.
func (scheduler *Scheduler) isExcludedEverywhere(job *jobRecord) bool {
	return !slices.ContainsFunc(scheduler.serverList, func(server *serverRecord) bool {
		return !job.isExcluded(server)
	})
}

// LacksSuitableServer reports whether servers are in service, but none of them can run the job.
func (scheduler *Scheduler) LacksSuitableServer(id JobID) bool {
	job := scheduler.jobs[id]
	return job != nil && scheduler.capacity > 0 && scheduler.isExcludedEverywhere(job)
}

// isRestricted reports whether a server in service excludes job.
func (scheduler *Scheduler) isRestricted(job *jobRecord) bool {
	return job.ChoiceCount > 1 && slices.ContainsFunc(scheduler.serverList, func(server *serverRecord) bool {
		return server.slotCount > 0 && job.isExcluded(server)
	})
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
