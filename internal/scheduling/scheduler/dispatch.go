package scheduler

import (
	"math"
	"time"
)

// minLongShare is the fraction of the slots that jobs past their first quantum keep under any load of arrivals.
const minLongShare = 0.2

// Grant assigns a slot of Server to Job.
type Grant struct {
	Job    JobID
	Server string
}

// Decisions is the result of one Schedule step. Its slices are valid until the next step.
type Decisions struct {
	// Acceptances and Refusals decide on submitted jobs. A job's acceptance precedes its first Grant, or comes with it.
	Acceptances []JobID
	Refusals    []*Refusal
	Grants      []Grant
	// Preemptions lists jobs to stop. Each keeps its slot until Requeue or Finish; Pin cancels the preemption.
	Preemptions []JobID
	// CriticalStartCount counts the queued jobs without slack, and SlotShortage those for which no slot is being freed.
	CriticalStartCount, SlotShortage int
	// WakeTime is the latest time of the next Schedule call, or zero if no timer is pending.
	WakeTime time.Time
}

// urgency counts the waiting jobs that have no slack left.
type urgency struct {
	startCount, continuationCount, resumptionCount int
	// nextTime is the next time at which a count rises.
	nextTime time.Duration
}

// Schedule grants free slots and selects jobs to preempt. Call it after every
// batch of other calls, and at Decisions.WakeTime.
func (scheduler *Scheduler) Schedule(now time.Time) Decisions {
	scheduler.advanceClock(now)
	decisions := &scheduler.decisions
	*decisions = Decisions{
		Acceptances: decisions.Acceptances[:0], Refusals: decisions.Refusals[:0],
		Grants: decisions.Grants[:0], Preemptions: decisions.Preemptions[:0],
	}
	scheduler.expireJobTimers()
	scheduler.advanceBacklog()
	scheduler.updateSegregation()
	scheduler.relieveServers()
	scheduler.selectAwaitedServers()
	scheduler.offerFreeSlots()
	headroom, hysteresis := scheduler.computeHeadroom()
	for scheduler.freeCount > 0 {
		job, isCritical := scheduler.selectWaitingJob(headroom, hysteresis)
		if job == nil {
			break
		}
		scheduler.placingJobID = job.ID
		isPlaced := scheduler.placeJob(job, isCritical)
		if scheduler.placingJobID = 0; !isPlaced {
			break
		}
	}
	serverWakeTime := scheduler.relieveServers()
	scheduler.selectAwaitedServers()
	reviewTime := scheduler.reviewArrivals()
	critical := scheduler.computeUrgency()
	scheduler.preemptVictims(critical, headroom, hysteresis)
	decisions.CriticalStartCount = critical.startCount
	decisions.SlotShortage = max(0, critical.startCount-scheduler.vacantCount-scheduler.preemptionTimers.Len())
	wakeTime := min(serverWakeTime, reviewTime, critical.nextTime, getFirstTime(&scheduler.releases),
		getFirstTime(&scheduler.dueTimers), getFirstTime(&scheduler.preemptionTimers),
		getFirstTime(&scheduler.choiceTimers))
	if scheduler.now < scheduler.startRetryEndTime {
		wakeTime = min(wakeTime, scheduler.startRetryEndTime)
	}
	if wakeTime < never {
		decisions.WakeTime = scheduler.epoch.Add(wakeTime)
	}
	return *decisions
}

// DelayResumptions keeps the paused jobs that are not due from resuming in any Schedule step before startTime.
func (scheduler *Scheduler) DelayResumptions(startTime time.Time) {
	scheduler.resumeStartTime = startTime.Sub(scheduler.epoch)
}

// GetPlacingJobID returns the job whose placement a panic in Schedule has interrupted, or 0.
func (scheduler *Scheduler) GetPlacingJobID() JobID { return scheduler.placingJobID }

// getFirstTime returns the lowest key of a queue of timers, or never.
func getFirstTime[Item any](timers *priorityQueue[Item]) time.Duration {
	if timers.Len() == 0 {
		return never
	}
	return time.Duration(timers.getFirstKey())
}

func (scheduler *Scheduler) expireJobTimers() {
	for getFirstTime(&scheduler.dueTimers) <= scheduler.now {
		switch job := scheduler.dueTimers.getFirst(); {
		case job.state == stateExcluded && !scheduler.isExcludedEverywhere(job):
			scheduler.setState(job, job.stateBeforeExclusion)
		case job.state == statePaused && scheduler.computeDueTime(job) <= scheduler.now+reportLatency:
			job.isLate = scheduler.computeSlowdownDueTime(job) < scheduler.computeResumptionDeadline(job)
			scheduler.setState(job, stateDue)
		default:
			scheduler.updateJob(job)
		}
	}
	for getFirstTime(&scheduler.preemptionTimers) <= scheduler.now {
		job := scheduler.preemptionTimers.getFirst()
		job.attempt.isUnresponsive = true
		scheduler.setState(job, stateRunning)
	}
}

func (scheduler *Scheduler) computeUrgency() (critical urgency) {
	if scheduler.starts.Len()+scheduler.continuations.Len()+scheduler.resumptions.Len() == 0 || !scheduler.canRotate() {
		return urgency{nextTime: never}
	}
	now, slotCount := scheduler.now, max(1, scheduler.capacity-scheduler.runningJobs[tierPinned].Len())
	turn := safetyFactor * scheduler.computeMinTurn(scheduler.latency.EstimateTypicalPrefill().Mean)
	// A critical start takes the slot first, so a paused job allows for one more turn.
	maxPause := scheduler.options.MaxPause
	pauseMargin := min(scheduler.computeMargin(maxPause)+turn, scaleDuration(maxPause, maxLeadFraction))
	var startTime, continuationTime, resumptionTime time.Duration
	critical.startCount, startTime = scheduler.starts.countCritical(now, scheduler.computeStartMargin(), turn, slotCount)
	critical.continuationCount, continuationTime = scheduler.continuations.countCritical(now, pauseMargin, turn, slotCount)
	critical.resumptionCount, resumptionTime = scheduler.resumptions.countCritical(now, pauseMargin, turn, slotCount)
	critical.nextTime = min(startTime, continuationTime, resumptionTime)
	return critical
}

// canRotate reports whether any job can be preempted. Otherwise the queue has one order, and slack changes nothing.
func (scheduler *Scheduler) canRotate() bool {
	return scheduler.demand.pinnedCount < scheduler.demand.slotCount
}

// computeLongShare returns the number of slots in which due jobs complete their quanta whatever arrives.
func (scheduler *Scheduler) computeLongShare() int {
	// The queue of a brief overload drains within max_wait, and only late jobs cannot wait for that.
	if scheduler.HasStandingQueue() && scheduler.isOverloadBrief(scheduler.options.MaxWait) {
		return min(scheduler.computeFullShare(), scheduler.demand.lateDueCount+scheduler.demand.lateQuantumCount)
	}
	return scheduler.computeFullShare()
}

// computeFullShare returns computeLongShare outside a brief overload.
func (scheduler *Scheduler) computeFullShare() int {
	return int(math.Ceil(minLongShare * float64(scheduler.capacity-scheduler.runningJobs[tierPinned].Len())))
}

// isShareUnused reports whether due jobs hold fewer slots than computeLongShare.
func (scheduler *Scheduler) isShareUnused() bool {
	return scheduler.demand.resumedCount < scheduler.computeLongShare()
}

// selectWaitingJob returns the job that gets the next free slot, or nil to keep the slot free.
// A job without slack takes any slot, even if it awaits another server.
func (scheduler *Scheduler) selectWaitingJob(headroom, hysteresis int) (job *jobRecord, isCritical bool) {
	switch critical := scheduler.computeUrgency(); {
	case critical.startCount > 0:
		return scheduler.starts.jobs[0], true
	case critical.resumptionCount > 0 && scheduler.resumptions.getFirstDeadline() < scheduler.continuations.getFirstDeadline():
		return scheduler.resumptions.jobs[0], true
	case critical.continuationCount+critical.resumptionCount > 0:
		return scheduler.continuations.jobs[0], true
	case scheduler.now < scheduler.startRetryEndTime:
		return scheduler.starts.readyJobs.getFirst(), false
	default:
		return scheduler.selectReadyJob(headroom, hysteresis), false
	}
}

func (scheduler *Scheduler) selectReadyJob(headroom, hysteresis int) *jobRecord {
	start, continuations := scheduler.selectFirstStart(), &scheduler.continuations.readyJobs
	resumptions := &scheduler.resumptions.readyJobs
	hasStart, hasResumption := start != nil, resumptions.Len() > 0
	isShareUnused := hasResumption && scheduler.isShareUnused()
	// Arrivals can take every slot without forming a standing queue, as those of a fixed number of clients do.
	isLateJobBlocked := scheduler.demand.lateDueCount > 0 && scheduler.runningJobs[tierRanked].Len() == 0
	switch {
	case continuations.Len() > 0:
		return continuations.getFirst()
	case hasStart && (!isShareUnused || !scheduler.HasStandingQueue() && !isLateJobBlocked):
		return start
	case hasStart, hasResumption && scheduler.freeCount > headroom, isShareUnused && scheduler.runningJobs[tierRanked].Len() == 0:
		return resumptions.getFirst()
	case scheduler.freeCount <= headroom+hysteresis, scheduler.now < scheduler.resumeStartTime:
		return nil
	case scheduler.pausedJobs.Len() > 0:
		return scheduler.pausedJobs.getFirst()
	case scheduler.arrivals.isSuspended:
		return nil
	default:
		return scheduler.yieldedJobs.getFirst()
	}
}

// preemptVictims preempts jobs, lowest tier first, until the slots that are free or about to be cover the claims on each tier.
func (scheduler *Scheduler) preemptVictims(critical urgency, headroom, hysteresis int) {
	criticalCount := critical.startCount + critical.continuationCount + critical.resumptionCount
	readyCount := scheduler.starts.readyJobs.Len() + scheduler.continuations.readyJobs.Len()
	if arrivalCount := scheduler.arrivals.countReadyJobs(); arrivalCount > 0 && scheduler.canArrivalsPreempt() {
		readyCount += arrivalCount
	}
	claimedCount := scheduler.preemptForWaitingJobs()
	urgentCount := max(criticalCount, claimedCount+readyCount+critical.resumptionCount)
	dueCount := max(criticalCount, claimedCount+readyCount+scheduler.resumptions.readyJobs.Len()) + headroom
	for tier := tierLowPriority; tier < tierStarting; tier++ {
		for victims := &scheduler.runningJobs[tier]; victims.Len() > 0; scheduler.preemptJob(victims.getFirst()) {
			var claimCount int
			switch {
			case tier == tierLowPriority && scheduler.pausedJobs.Len() > 0:
				claimCount = dueCount + hysteresis + scheduler.pausedJobs.Len()
			case tier <= tierRanked:
				claimCount = dueCount
			case tier == tierResumed && scheduler.demand.resumedCount > scheduler.computeLongShare():
				claimCount = urgentCount + headroom
			case tier == tierResumed && !scheduler.HasStandingQueue():
				claimCount = urgentCount
			case tier <= tierProtected:
				claimCount = criticalCount
			default:
				claimCount = critical.startCount
			}
			if scheduler.vacantCount+scheduler.preemptionTimers.Len() >= claimCount {
				break
			}
		}
	}
}

func (scheduler *Scheduler) preemptJob(job *jobRecord) {
	scheduler.setState(job, statePreempting)
	scheduler.decisions.Preemptions = append(scheduler.decisions.Preemptions, job.ID)
}
