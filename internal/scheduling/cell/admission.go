package cell

import (
	"cmp"
	"slices"

	"lengthwise/internal/scheduling/scheduler"
)

// submitArrivals passes the new jobs to the scheduler in arrival order, or refuses them. A job that would be refused
// waits briefly if slots may be about to become available for it, and delays no other.
func (cell *Cell) submitArrivals() {
	cell.deferredJobs = slices.DeleteFunc(cell.deferredJobs, func(job *job) bool {
		maxDeferral := scheduler.ComputeMaxDeferral(min(cell.maxWait, cmp.Or(job.MaxWait, cell.maxWait)))
		switch cell.currentJobID = job.ID; {
		case cell.jobs[job.ID] != job:
		case job.needsSpareSlot && !cell.hasSpareSlots(job):
			cell.addDecision(Decision{Job: job.ID, Action: ActionDecline})
			delete(cell.jobs, job.ID)
		case cell.now.Sub(job.acceptTime) < maxDeferral && cell.shouldAwaitSlots(job):
			return false
		default:
			cell.submitJob(job)
		}
		return true
	})
	cell.currentJobID = 0
}

// announceDeferrals follows the decisions of the first step that has seen a job.
func (cell *Cell) announceDeferrals() {
	for _, job := range cell.newJobs {
		if cell.jobs[job.ID] == job && !job.isAccepted {
			cell.addDecision(Decision{Job: job.ID, Action: ActionDefer})
		}
	}
	clear(cell.newJobs)
	cell.newJobs = cell.newJobs[:0]
}

// shouldAwaitSlots reports whether job would be refused although slots may be about to become available, as when all
// servers are replaced at once. That test runs again only when usableSlotCount changes, so that a step does not repeat
// it for every job.
func (cell *Cell) shouldAwaitSlots(job *job) bool {
	switch {
	case cell.overflows.isFull(job), !job.needsSpareSlot && cell.scheduler.ShouldAwaitPinnedSlots(job.Job, cell.now):
		return true
	case !cell.expectsServers:
		return false
	case job.refusedSlotCount == cell.usableSlotCount:
		return true
	case cell.usableSlotCount > 0 && cell.scheduler.CanAdmit(job.Job, cell.now):
		return false
	}
	job.refusedSlotCount = cell.usableSlotCount
	return true
}

// hasSpareSlots is false if every server has just failed an attempt, because such servers look idle.
func (cell *Cell) hasSpareSlots(job *job) bool {
	return cell.scheduler.CountSpareSlots() >= max(1, job.ChoiceCount) && !cell.isInDoubt() &&
		slices.ContainsFunc(cell.servers, func(server *server) bool {
			return server.limit > 0 && cell.now.Sub(server.failureTime) >= CheckInterval
		})
}

func (cell *Cell) submitJob(job *job) {
	refusal := cell.findGenerationRefusal()
	if refusal == nil && cell.lastResortSlotCount > 0 {
		refusal = scheduler.NewRefusal(scheduler.ReasonNoCapacity, CheckInterval)
	}
	if refusal == nil && (cell.overflows.isFull(job) || cell.overflows.expectsRejection(job, cell.now)) {
		refusal = scheduler.NewRefusal(scheduler.ReasonNoSuitableServer, CheckInterval)
	}
	if refusal == nil {
		refusal = cell.scheduler.Submit(job.Job, cell.now.Sub(job.acceptTime), cell.now)
	}
	if refusal != nil {
		cell.refuseJob(job, refusal)
	} else {
		cell.overflows.addJob(job)
	}
}

func (cell *Cell) acceptJob(job *job) {
	job.acceptTime, job.isAccepted = cell.now, true
	cell.addDecision(Decision{Job: job.ID, Action: ActionAdmit})
}

func (cell *Cell) refuseJob(job *job, refusal *scheduler.Refusal) {
	cell.addDecision(Decision{Job: job.ID, Action: ActionRefuse, Refusal: refusal})
	cell.overflows.removeJob(job)
	delete(cell.jobs, job.ID)
	// Other jobs use no leases, and have admission tests of their own.
	if job.Continuable && !job.Yields && job.overflowSlotCount == 0 {
		cell.refusalTime = cell.now
	}
}
