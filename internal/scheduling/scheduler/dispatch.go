package scheduler

import (
	"math"
	"time"
)

// The headroom constants are measured in journal/preemption.md.
const (
	// headroomDeviationCount is the headroom in standard deviations of the net arrivals during one preemption.
	headroomDeviationCount = 3.0
	// maxHeadroomFraction and maxHysteresisFraction bound the idle slots while paused jobs wait.
	maxHeadroomFraction   = 0.02
	maxHysteresisFraction = 0.01
	// releasingFractionPerSecond raises the headroom bound with the preemption latency,
	// because slots that are being released count as headroom but are not idle.
	releasingFractionPerSecond = 0.007
)

// preemptionTimeout is the time after which an unconfirmed preemption is replaced by another.
const preemptionTimeout seconds = 0.5

// minQuantumDuration trades the start of short jobs in a small pool against their pauses. See journal/preemption.md.
const minQuantumDuration seconds = 0.5

// Grant assigns a slot of Server to Job.
type Grant struct {
	Job    JobID
	Server string
}

// Decisions is the result of one Schedule step. Its slices are valid until the next step.
type Decisions struct {
	Grants []Grant
	// Preemptions lists jobs to stop. Each keeps its slot until Requeue or Finish; Pin cancels the preemption.
	Preemptions []JobID
	// WakeTime is the latest time of the next Schedule call, or zero if no timer is pending.
	WakeTime time.Time
}

// Schedule grants free slots and selects jobs to preempt. Call it after every
// batch of other calls, and at Decisions.WakeTime.
func (scheduler *Scheduler) Schedule(now time.Time) Decisions {
	scheduler.advanceClock(now)
	scheduler.expireJobTimers()
	decisions := Decisions{Grants: scheduler.decisions.Grants[:0], Preemptions: scheduler.decisions.Preemptions[:0]}
	headroom := scheduler.computeHeadroom()
	for scheduler.freeCount > 0 {
		job := scheduler.selectWaitingJob(headroom)
		if job == nil {
			break
		}
		server := scheduler.selectServer(job)
		job.waitedTokens += scheduler.tokenClock - job.waitStartClock
		scheduler.occupySlot(job, server)
		decisions.Grants = append(decisions.Grants, Grant{Job: job.id, Server: server.name})
	}
	for victim := scheduler.selectVictim(headroom); victim != nil; victim = scheduler.selectVictim(headroom) {
		scheduler.setState(victim, statePreempting)
		decisions.Preemptions = append(decisions.Preemptions, victim.id)
	}
	if wakeTime := scheduler.computeWakeTime(); wakeTime < infinity {
		// The extra microsecond keeps rounding from waking the caller before the timer has expired.
		decisions.WakeTime = scheduler.epoch.Add(convertToDuration(max(wakeTime, scheduler.now)) + time.Microsecond)
	}
	scheduler.decisions = decisions
	return decisions
}

func (scheduler *Scheduler) expireJobTimers() {
	expire := func(queue *priorityQueue[jobRecord], lead seconds, nextState jobState) {
		for queue.getFirstKey()-lead <= scheduler.now {
			scheduler.setState(queue.getFirst(), nextState)
		}
	}
	for scheduler.pausedByDeadline.getFirstKey() <= scheduler.now {
		job, state := scheduler.pausedByDeadline.getFirst(), statePaused
		if job.waitStartTime+scheduler.getPauseTarget() <= scheduler.now || scheduler.outranksVictim(job) {
			state = stateDue
		}
		scheduler.setState(job, state)
	}
	expire(&scheduler.preemptingJobs, 0, stateUnresponsive)
	expire(&scheduler.dueJobs, scheduler.computeCriticalLead(scheduler.dueJobs.Len()+scheduler.criticalResumptions.Len()), stateCritical)
	expire(&scheduler.queuedByDeadline, scheduler.computeCriticalLead(scheduler.demand.unstartedCount), stateCritical)
}

// computeCriticalLead returns how much earlier jobCount waiting jobs become critical when they outnumber the slots and must take them in rounds.
func (scheduler *Scheduler) computeCriticalLead(jobCount int) seconds {
	slotCount := scheduler.getPreemptibleSlotCount()
	if slotCount <= 0 || jobCount <= slotCount {
		return 0
	}
	return float64((jobCount-1)/slotCount) * (scheduler.getMinRoundDuration() + scheduler.prefillExcess)
}

func (scheduler *Scheduler) computeWakeTime() seconds {
	wakeTime := min(scheduler.releases.getFirstKey(), scheduler.suspendedServers.getFirstKey(),
		scheduler.pausedByDeadline.getFirstKey(),
		scheduler.dueJobs.getFirstKey()-scheduler.computeCriticalLead(scheduler.dueJobs.Len()+scheduler.criticalResumptions.Len()),
		scheduler.queuedByDeadline.getFirstKey()-scheduler.computeCriticalLead(scheduler.demand.unstartedCount),
		scheduler.preemptingJobs.getFirstKey())
	if orderTime := scheduler.computeDeadlineOrderTime(); orderTime > scheduler.now {
		return min(wakeTime, orderTime)
	}
	return wakeTime
}

// computeDeadlineOrderTime returns the time from which overtaking the oldest queued job could make it miss its deadline.
func (scheduler *Scheduler) computeDeadlineOrderTime() seconds {
	if scheduler.queuedByDeadline.Len() == 0 {
		return infinity
	}
	return scheduler.queuedByDeadline.getFirstKey() - scheduler.computeStartBound()
}

// computeHeadroom returns the number of slots to keep free. While a preemption is in progress,
// arrivals less completions have a variance of twice the arrival rate times its latency.
func (scheduler *Scheduler) computeHeadroom() int {
	capacity := float64(scheduler.getCapacity())
	switch fraction := scheduler.options.HeadroomFraction; {
	case fraction < 0 || !scheduler.options.Policy.isSpeculative():
		return 0
	case fraction > 0:
		return int(min(fraction, 0.5) * capacity)
	}
	latency := scheduler.confirmationLatency.value + scheduler.getReleaseDelay()
	deviation := math.Sqrt(2 * scheduler.arrivalRate.getValue(scheduler.now) * latency)
	return int(min(math.Ceil(headroomDeviationCount*deviation), (maxHeadroomFraction+releasingFractionPerSecond*min(latency, maxLearnedReleaseDelay))*capacity))
}

// selectWaitingJob returns the job that gets the next free slot, or nil to keep the slot free.
func (scheduler *Scheduler) selectWaitingJob(headroom int) *jobRecord {
	hysteresis := min(headroom, int(maxHysteresisFraction*float64(scheduler.getCapacity())))
	switch {
	case scheduler.criticalStarts.Len() > 0:
		return scheduler.criticalStarts.getFirst()
	case scheduler.criticalResumptions.Len() > 0:
		return scheduler.criticalResumptions.getFirst()
	case scheduler.computeDeadlineOrderTime() <= scheduler.now:
		return scheduler.queuedByDeadline.getFirst()
	case scheduler.demand.preemptorCount > 0:
		return scheduler.queuedByRank.getFirst()
	case scheduler.dueJobs.Len() > 0 && (scheduler.freeCount > headroom || scheduler.victims.Len() == 0):
		return scheduler.dueJobs.getFirst()
	case scheduler.queuedByRank.getFirstKey() < scheduler.pausedByRank.getFirstKey():
		return scheduler.queuedByRank.getFirst()
	case scheduler.freeCount > headroom+hysteresis:
		return scheduler.pausedByRank.getFirst()
	default:
		return nil
	}
}

// HasStandingQueue reports whether arrivals alone keep the slots busy. Long jobs then keep their whole quanta, so that they progress.
func (scheduler *Scheduler) HasStandingQueue() bool {
	// An arrival may wait this long for a job that has just started.
	standingWait := scheduler.prefill.duration.value + scheduler.getMinQuantumDuration() + 2*progressLatency
	oldest := scheduler.queuedByDeadline.getFirst()
	return scheduler.criticalStarts.Len() > 0 || oldest != nil && scheduler.now-oldest.waitStartTime > standingWait
}

// countAvailableSlots returns the number of slots that are free or about to be.
func (scheduler *Scheduler) countAvailableSlots() int {
	return scheduler.freeCount + scheduler.preemptingJobs.Len() + scheduler.releases.Len()
}

// selectVictim returns the next job to preempt, or nil if enough slots are free or about to be.
func (scheduler *Scheduler) selectVictim(headroom int) *jobRecord {
	supply := scheduler.countAvailableSlots()
	criticalCount := scheduler.criticalStarts.Len() + scheduler.criticalResumptions.Len()
	queuedCount := scheduler.demand.preemptorCount
	if scheduler.computeDeadlineOrderTime() <= scheduler.now {
		queuedCount = scheduler.queuedByRank.Len()
	}
	switch {
	case scheduler.victims.Len() > 0 && supply < criticalCount+queuedCount+scheduler.dueJobs.Len()+headroom:
		return scheduler.victims.getFirst()
	case scheduler.yieldingJobs.Len() > 0 && (supply < criticalCount || supply < criticalCount+queuedCount && !scheduler.HasStandingQueue()):
		return scheduler.yieldingJobs.getFirst()
	// A resumption spares attempts that are still in prefill, whose key is 0, or no job might ever progress.
	case supply < scheduler.criticalStarts.Len(), supply < criticalCount && scheduler.protectedJobs.getFirstKey() < 0:
		return scheduler.selectProtectedVictim()
	case supply < criticalCount+scheduler.demand.preemptorCount && scheduler.queuedByRank.Len() > 0 && scheduler.canCutQuantum(scheduler.queuedByRank.getFirst()):
		return scheduler.protectedJobs.getFirst()
	default:
		return nil
	}
}

// canCutQuantum reports whether arrival may preempt the protected job with the most tokens. The limit on paused
// jobs keeps an overload of short jobs in the queue, where max_wait applies and admission refuses the excess.
func (scheduler *Scheduler) canCutQuantum(arrival *jobRecord) bool {
	job := scheduler.protectedJobs.getFirst()
	return job != nil && !arrival.isLikelyLong() && !scheduler.HasStandingQueue() && scheduler.demand.earlyPauseCount < scheduler.getCapacity() &&
		job.hasProgressed() && float64(job.tokenCount)*scheduler.getTokenInterval() >= scheduler.getMinQuantumDuration()
}

// getMinQuantumDuration returns the decoding time before which only a deadline preempts a probably-short job.
func (scheduler *Scheduler) getMinQuantumDuration() seconds {
	return max(minQuantumDuration, durationSafetyFactor*(scheduler.prefill.duration.value+scheduler.getReleaseDelay()))
}

// selectProtectedVictim spares a job that has generated for less than the release delay, because
// it probably frees its slot sooner by finishing. See journal/cluster-simulation.md.
func (scheduler *Scheduler) selectProtectedVictim() *jobRecord {
	// An engine that frees slots promptly needs up to this many token intervals.
	const normalReleaseTokenCount = 2
	job := scheduler.protectedJobs.getFirst()
	if job == nil || float64(job.tokenCount+normalReleaseTokenCount)*scheduler.getTokenInterval() < scheduler.getReleaseDelay() {
		return nil
	}
	return job
}
