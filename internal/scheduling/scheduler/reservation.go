package scheduler

import (
	"slices"
	"time"

	"lengthwise/internal/request"
)

// PreemptOn makes the next Schedule step preempt the least protected job on a server, for an attempt that the server has queued.
func (scheduler *Scheduler) PreemptOn(name string, now time.Time) {
	scheduler.advanceClock(now)
	if server := scheduler.servers[name]; server != nil {
		server.requestedPreemptionCount++
		scheduler.indexServer(server)
	}
}

// relieveServers makes room on the overcommitted servers, and returns the next time at which a reserved job loses its slack.
func (scheduler *Scheduler) relieveServers() time.Duration {
	wakeTime := never
	for _, server := range scheduler.overcommittedServers.listItems() {
		for ; server.requestedPreemptionCount > 0; server.requestedPreemptionCount-- {
			scheduler.preemptOnServer(server, tierProtected)
		}
		// Contexts have outgrown the budget. Without a preemption the engine would suspend a stream of its own choice.
		scheduler.makeRoom(server, nil, tierResumed)
		scheduler.indexServer(server)
		for _, job := range slices.Clone(server.jobs) {
			if job.state == stateReserved {
				wakeTime = min(wakeTime, scheduler.advanceReservation(job))
			}
		}
	}
	return wakeTime
}

// advanceReservation grants a reserved job its slot if the server has room, and otherwise preempts for it or gives up
// the reservation. At the deadline a lack of tokens is left to the engine. The result is the time of the next step, or never.
func (scheduler *Scheduler) advanceReservation(job *jobRecord) time.Duration {
	server := job.attempt.server
	if job.isExcluded(server) {
		return scheduler.cancelReservation(job)
	}
	// Healthy servers can be full for a moment, as after a failover, and immediate retries would use up the job's attempts.
	if job.attempt.isDistrusted && scheduler.now < job.backoffEndTime {
		if scheduler.now < job.retryTime {
			return job.retryTime
		}
		if _, fitness := scheduler.selectServer(job); fitness < fitnessDistrusted {
			return scheduler.cancelReservation(job)
		}
		return job.backoffEndTime
	}
	maxTier, wakeTime := tierResumed, job.deadline-scheduler.computeMargin(scheduler.options.MaxWait)
	if !job.isAccepted {
		wakeTime = never // At its deadline it is refused.
	} else if wakeTime <= scheduler.now {
		maxTier, wakeTime = tierRefilling, job.deadline-safetyFactor*reportLatency
	}
	isLate := wakeTime <= scheduler.now
	job.attempt.avoidsUnproven = job.attempt.avoidsUnproven && maxTier == tierResumed
	current, final := scheduler.makeRoom(server, job, maxTier)
	switch {
	case server.canHold(current), isLate && current.slotCount <= server.slotCount:
		server.reservedCount--
		job.attempt.progressTime = scheduler.now
		scheduler.setState(job, stateRunning)
		scheduler.indexServer(server)
		scheduler.grantSlot(job)
		return never
	case server.canHold(final) && (job.refusalCount == 0 || !scheduler.hasRoomFor(job)):
		return never // A confirmation or a release causes the next step.
	case isLate, scheduler.hasRoomFor(job):
		return scheduler.cancelReservation(job)
	default:
		return wakeTime
	}
}

// cancelReservation makes a reserved job wait again, and returns the time of the next step.
func (scheduler *Scheduler) cancelReservation(job *jobRecord) time.Duration {
	scheduler.vacateSlot(job, request.StopReason_NOT_STOPPED)
	scheduler.setState(job, scheduler.selectWaitingState(job, true))
	return scheduler.now + reportLatency
}

func (scheduler *Scheduler) hasRoomFor(job *jobRecord) bool {
	if scheduler.freeCount == 0 {
		return false
	}
	_, fitness := scheduler.selectServer(job)
	return fitness <= fitnessRisky
}

// makeRoom preempts jobs up to maxTier until the server can hold its other jobs and reserved. If that is nil, only tokens
// count. It returns their occupancy now, and after the outstanding preemptions and releases.
func (scheduler *Scheduler) makeRoom(server *serverRecord, reserved *jobRecord, maxTier tier) (current, final occupancy) {
	current = occupancy{slotCount: server.getUsedCount(), tokenCount: server.tokenCount}
	if reserved != nil && reserved.attempt.avoidsUnproven {
		current.slotCount += server.UnprovenSlotCount
		final.slotCount += server.UnprovenSlotCount
	}
	for _, job := range server.jobs {
		switch {
		case job.state == stateReserved && job != reserved:
			current.addJob(job, -1)
		case job.state != statePreempting:
			final.addJob(job, 1)
		}
	}
	for !server.canHoldTokens(final.tokenCount) || reserved != nil && !server.canHold(final) {
		victim := scheduler.preemptOnServer(server, maxTier)
		if victim == nil {
			break
		}
		final.addJob(victim, -1)
	}
	return current, final
}

// preemptOnServer preempts and returns the server's first victim up to maxTier, or returns nil.
func (scheduler *Scheduler) preemptOnServer(server *serverRecord, maxTier tier) (victim *jobRecord) {
	for _, job := range server.jobs {
		if tier := job.attempt.tier; job.state == stateRunning && tier <= maxTier &&
			(victim == nil || tier < victim.attempt.tier || tier == victim.attempt.tier && job.rankNode.key < victim.rankNode.key) {
			victim = job
		}
	}
	if victim != nil {
		scheduler.preemptJob(victim)
	}
	return victim
}
