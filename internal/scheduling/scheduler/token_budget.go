package scheduler

import (
	"slices"
	"time"

	"lengthwise/internal/request"
)

// computeFootprint returns the KV cache tokens to set aside for job on server, which may be nil: its context and
// its next quantum, or its expected remainder if it cannot be preempted to make room later.
func (scheduler *Scheduler) computeFootprint(job *jobRecord, server *serverRecord) int {
	growth := scheduler.options.QuantumTokenCount
	if !job.isPreemptible() {
		growth = max(growth, int(job.forecast.shortTokenCount+job.forecast.longTokenCount))
	}
	footprint := job.getInputTokenCount() + min(growth, job.getTokenLimit()-job.tokenCount)
	switch {
	case server == nil:
		return footprint
	case job.PromptTokenCount > server.TokenBudget:
		return 0 // There is no budget, or the engine rejects the prompt and emptying the server would gain nothing.
	default:
		return min(footprint, server.TokenBudget)
	}
}

func (server *serverRecord) canHoldTokens(tokenCount int) bool {
	return server.TokenBudget == 0 || tokenCount <= server.TokenBudget
}

// setFootprint sets the tier and the footprint of a job that holds a slot.
func (scheduler *Scheduler) setFootprint(job *jobRecord, tier tier, footprint int) {
	attempt, server := &job.attempt, job.attempt.server
	growth := footprint - attempt.footprint
	server.tierTokenCounts[attempt.tier] -= attempt.footprint
	server.tierTokenCounts[tier] += footprint
	server.tokenCount += growth
	attempt.tier, attempt.footprint = tier, footprint
	if growth != 0 {
		scheduler.indexServer(server)
	}
}

// canFitTokens reports whether some server has room for job beside its pinned jobs.
func (scheduler *Scheduler) canFitTokens(job *jobRecord) bool {
	return slices.ContainsFunc(scheduler.serverList, func(server *serverRecord) bool {
		return server.usableCount > 0 && server.canHoldTokens(server.tierTokenCounts[tierPinned]+scheduler.computeFootprint(job, server))
	})
}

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

// advanceReservation grants a reserved job its slot if the server has room, and otherwise preempts for it.
// At its deadline the job is granted regardless. The result is the time of the next step, or never.
func (scheduler *Scheduler) advanceReservation(job *jobRecord) time.Duration {
	server := job.attempt.server
	if server.usableCount == 0 {
		scheduler.vacateSlot(job, request.StopReason_NOT_STOPPED)
		scheduler.setState(job, scheduler.selectWaitingState(job, true))
		return scheduler.now + reportLatency
	}
	maxTier, wakeTime := tierWithholding, job.deadline-scheduler.computeMargin(scheduler.options.MaxWait)
	if wakeTime <= scheduler.now {
		maxTier, wakeTime = tierRefilling, job.deadline-safetyFactor*reportLatency
	}
	if !scheduler.makeRoom(server, job, maxTier) && scheduler.now < wakeTime {
		return wakeTime
	}
	server.reservedCount--
	job.attempt.progressTime = scheduler.now
	scheduler.setState(job, stateRunning)
	scheduler.indexServer(server)
	scheduler.decisions.Grants = append(scheduler.decisions.Grants, Grant{Job: job.ID, Server: server.name})
	return never
}

// makeRoom preempts jobs up to maxTier until the server's other jobs and reserved, which may be nil, will fit it.
// It reports whether they fit already.
func (scheduler *Scheduler) makeRoom(server *serverRecord, reserved *jobRecord, maxTier tier) bool {
	slotCount, tokenCount := server.getUsedCount(), server.tokenCount
	stayingSlotCount, stayingTokenCount := 0, 0
	for _, job := range server.jobs {
		switch {
		case job.state == stateReserved && job != reserved:
			slotCount, tokenCount = slotCount-1, tokenCount-job.attempt.footprint
		case job.state != statePreempting:
			stayingSlotCount, stayingTokenCount = stayingSlotCount+1, stayingTokenCount+job.attempt.footprint
		}
	}
	canHold := func(slotCount, tokenCount int) bool {
		return server.canHoldTokens(tokenCount) && (reserved == nil || slotCount <= server.getOfferedCount())
	}
	for !canHold(stayingSlotCount, stayingTokenCount) {
		victim := scheduler.preemptOnServer(server, maxTier)
		if victim == nil {
			break
		}
		stayingSlotCount, stayingTokenCount = stayingSlotCount-1, stayingTokenCount-victim.attempt.footprint
	}
	return canHold(slotCount, tokenCount)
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
