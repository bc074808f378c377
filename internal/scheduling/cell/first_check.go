package cell

import "lengthwise/internal/scheduling/capacity"

// causeUnchecked is the cause of an added server until its first health check ends.
const causeUnchecked = "added and not checked yet"

// countUncheckedServers returns the number of servers whose slots the result of a first check may add.
func (cell *Cell) countUncheckedServers() (count int) {
	if len(cell.undecidedJobs) == 0 || cell.usableSlotCount == cell.configuredSlotCount {
		return 0
	}
	for _, server := range cell.servers {
		if server.state == capacity.StateDown && server.cause == causeUnchecked && server.isActive() {
			count++
		}
	}
	return count
}

// shouldAwaitChecks reports whether job would be refused although added servers may be about to serve it, as when
// all servers are replaced at once. Admitting it on their credit would break max_wait if their checks failed.
// The admission test runs again only when uncheckedCount changes, so that a step does not repeat it for every job.
func (cell *Cell) shouldAwaitChecks(job *job, uncheckedCount int) bool {
	if uncheckedCount == 0 || !cell.now.Before(cell.scheduler.ComputeDeferralEnd(job.acceptTime)) {
		return false
	}
	if job.awaitedCheckCount != uncheckedCount && cell.scheduler.CanAdmit(job.Job, cell.now) {
		return false
	}
	job.awaitedCheckCount = uncheckedCount
	return true
}
