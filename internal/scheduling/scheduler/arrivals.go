package scheduler

import (
	"math"
	"slices"
	"time"

	"lengthwise/internal/request"
)

// An arrival waits in the queue before its acceptance, and is accepted with its slot. A forecast only makes a refusal
// earlier, so its errors break no promise. A client that cannot wait in silence is accepted sooner if a preemption
// assures its start. journal/waiting-before-acceptance.md has the figures.

const (
	// reviewInterval is the resolution of the times in this file.
	reviewInterval = 40 * time.Millisecond
	// maxSilence is the wait after which a stream leaves a queue that does not move. It is below an idle limit of 2 s.
	maxSilence = 1500 * time.Millisecond
	// forecastMargin is the part of max_wait in which no accepted job depends on the speed of a server.
	// It is all of the default. A longer max_wait asks for a durable queue, which only a forecast can bound.
	forecastMargin = DefaultMaxWait
	// roundingError exceeds that of a sum in demand.
	roundingError = 1e-6
)

// Client tells what a job's client waits for, and so whether the job can wait in silence.
type Client uint8

// The values are part of the peer format.
const (
	// ClientAwaitsResult gets nothing before the end of the reply, so a late acceptance costs it nothing.
	ClientAwaitsResult Client = iota
	// ClientAwaitsStream needs the acceptance for its headers and keep-alives.
	ClientAwaitsStream
	// ClientAwaitsID returns for the result later.
	ClientAwaitsID
)

// MaxAcceptanceWait bounds the wait for an acceptance or a refusal. `lengthwise proxy` gives up a call after 35 s.
const MaxAcceptanceWait = 30 * time.Second

// clientLimits has the wait after which a job may be accepted without a slot, and the one after which it is refused.
// The shipped load balancers end a stream after 10 s of silence.
var clientLimits = [...]struct{ acceptanceDelay, timeout time.Duration }{
	ClientAwaitsResult: {20 * time.Second, MaxAcceptanceWait},
	ClientAwaitsStream: {time.Second, 9 * time.Second},
	ClientAwaitsID:     {0, 9 * time.Second},
}

// arrivalQueue holds the jobs that are not accepted yet.
type arrivalQueue struct {
	// deadlineQueue holds those of stateQueued.
	deadlineQueue
	// undecidedJobs holds all of them in arrival order, and the decided ones until the next review.
	undecidedJobs []*jobRecord
	// isSuspended is set by SuspendArrivals.
	isSuspended bool
	// reviewTime is the time of the next review, and refusalTime that of the last refusal for lack of a slot.
	reviewTime, refusalTime time.Duration
	progress                queueProgress
}

// queueProgress holds what has been observed since the last arrival that found a slot at once. A queue is forecast
// from that alone, because the jobs that form a queue often differ from the ones before them.
type queueProgress struct {
	// endCount turns have ended in duration, which is in seconds. Both decay exponentially.
	duration, endCount float64
	lastEndTime        time.Duration
}

func (progress *queueProgress) advanceTime(elapsed, window time.Duration) {
	factor := math.Exp(-float64(elapsed) / float64(window))
	progress.duration = progress.duration*factor + window.Seconds()*(1-factor)
	progress.endCount *= factor
}

// recordTurnEnd follows the end of a job's use of a slot that arrivals had to wait for.
func (scheduler *Scheduler) recordTurnEnd(job *jobRecord) {
	if job.isPreemptible() || job.tokenCount < scheduler.options.QuantumTokenCount {
		scheduler.typicalTurn.addSample((scheduler.now - job.attempt.grantTime).Seconds())
	}
	if job.isPreemptible() {
		scheduler.pinProbability -= scheduler.pinProbability / sampleWindow
	}
	scheduler.arrivals.progress.endCount++
	scheduler.arrivals.progress.lastEndTime = scheduler.now
}

// SuspendArrivals keeps the jobs that are not accepted, or have low priority, from getting a slot, or ends that.
func (scheduler *Scheduler) SuspendArrivals(isSuspended bool) {
	scheduler.arrivals.isSuspended = isSuspended
}

// CountArrivals returns the number of waiting jobs to which SuspendArrivals applies.
func (scheduler *Scheduler) CountArrivals() int {
	return scheduler.arrivals.Len() + scheduler.countYieldedJobs()
}

// countReadyJobs returns the number of arrivals that would take any free slot.
func (arrivals *arrivalQueue) countReadyJobs() int {
	if arrivals.isSuspended {
		return 0
	}
	return arrivals.readyJobs.Len()
}

// canArrivalsPreempt is false if they would be refused before the slot is free.
func (scheduler *Scheduler) canArrivalsPreempt() bool {
	return scheduler.computePoolReleaseDelay() < scheduler.options.MaxWait
}

// countOpenSlots returns the number of slots that are free or that an arrival can preempt at once,
// less the accepted jobs that precede it.
func (scheduler *Scheduler) countOpenSlots() int {
	count := scheduler.capacity - scheduler.demand.heldCount - scheduler.countSharedSlots()
	if !scheduler.canArrivalsPreempt() {
		count = scheduler.vacantCount
	}
	return count - scheduler.starts.Len() - scheduler.continuations.Len()
}

// countTurnsAhead returns the number of turns that must end before a new job starts.
func (scheduler *Scheduler) countTurnsAhead() int {
	return scheduler.arrivals.Len() + 1 - scheduler.countOpenSlots()
}

// countTurnsAheadOf is countTurnsAhead for a job of any priority.
func (scheduler *Scheduler) countTurnsAheadOf(job *jobRecord) int {
	if job.HighPriority {
		return scheduler.arrivals.highPriorityCount + 1 - scheduler.countOpenSlots()
	}
	return scheduler.countTurnsAhead()
}

func (scheduler *Scheduler) hasOpenSlot() bool { return scheduler.countTurnsAhead() <= 0 }

// queueArrival returns the reason for which job cannot wait for a slot, or queues it and returns "".
func (scheduler *Scheduler) queueArrival(job *jobRecord) string {
	arrivals := &scheduler.arrivals
	if job.Yields {
		scheduler.addUndecidedJob(job)
		return ""
	}
	scheduler.detectOverload(job)
	job.isInLastingOverload = scheduler.overload.isLasting
	turnCount := scheduler.countTurnsAheadOf(job)
	if job.isFarBack = turnCount > scheduler.capacity; scheduler.hasOpenSlot() {
		arrivals.progress = queueProgress{}
	} else if reason := scheduler.findReasonToLeave(job, turnCount); reason != "" {
		return reason
	}
	scheduler.addUndecidedJob(job)
	return ""
}

func (scheduler *Scheduler) addUndecidedJob(job *jobRecord) {
	arrivals := &scheduler.arrivals
	if job.Client == ClientAwaitsID {
		arrivals.reviewTime = scheduler.now
	}
	scheduler.jobs[job.ID], arrivals.undecidedJobs = job, append(arrivals.undecidedJobs, job)
	scheduler.setState(job, scheduler.selectWaitingState(job, false))
}

// reviewArrivals refuses or accepts the jobs that have got no slot, and returns the time of the next review.
func (scheduler *Scheduler) reviewArrivals() time.Duration {
	arrivals := &scheduler.arrivals
	if arrivals.Len() > 0 && scheduler.now < arrivals.reviewTime {
		return arrivals.reviewTime
	}
	// The accepted jobs are usually the oldest, so they count as ahead of all others.
	highTurnCount, blockedCount, aheadCount := -scheduler.countOpenSlots(), scheduler.demand.blockedCount, scheduler.starts.Len()
	normalTurnCount := highTurnCount + arrivals.highPriorityCount
	arrivals.undecidedJobs = slices.DeleteFunc(arrivals.undecidedJobs, func(job *jobRecord) bool {
		if job.isAccepted || scheduler.jobs[job.ID] != job {
			return true
		}
		turnCount := &normalTurnCount
		if job.HighPriority {
			turnCount = &highTurnCount
		}
		if job.Yields && job.Client == ClientAwaitsID {
			scheduler.acceptJob(job)
			scheduler.setState(job, stateBacklogged)
		} else if job.state == stateQueued && scheduler.shouldAcceptWithoutSlot(job, aheadCount, blockedCount) {
			scheduler.acceptJob(job)
		} else if reason := scheduler.findReasonToLeave(job, *turnCount+1); reason != "" {
			scheduler.decisions.Refusals = append(scheduler.decisions.Refusals, scheduler.refuseJob(job, reason))
			scheduler.removeJob(job, request.StopReason_NOT_STOPPED)
			return true
		}
		if job.state == stateQueued {
			*turnCount, aheadCount, blockedCount = *turnCount+1, aheadCount+1, blockedCount+scheduler.countBlockedSlots(job)
		}
		return job.isAccepted
	})
	if len(arrivals.undecidedJobs) == 0 {
		return never
	}
	arrivals.reviewTime = scheduler.now + reviewInterval
	return arrivals.reviewTime
}

// findReasonToLeave returns the reason for refusing a job that starts after the end of turnCount turns, or "".
func (scheduler *Scheduler) findReasonToLeave(job *jobRecord, turnCount int) string {
	waited, timeout := scheduler.now-job.waitStartTime, job.maxWait
	// With a long max_wait, the job may still be accepted on a forecast.
	if limits := clientLimits[job.Client]; waited > limits.acceptanceDelay || timeout <= forecastMargin {
		timeout = min(timeout, limits.timeout)
	}
	shedWait := waited
	if job.HighPriority {
		shedWait = 0 // Only its position counts.
	}
	isStalled := scheduler.demand.victimCount == 0 && scheduler.arrivals.progress.lastEndTime <= job.waitStartTime
	switch {
	case scheduler.capacity == 0 && waited >= maxSilence, scheduler.arrivals.isSuspended && waited >= timeout:
		return ReasonNoCapacity
	case job.Yields && waited >= min(timeout, maxSilence):
		return ReasonNoSpareSlot
	case job.Yields:
		return ""
	case waited >= timeout:
		return ReasonMaxWait
	case turnCount <= 0, scheduler.capacity == 0:
		return ""
	case job.isInLastingOverload && scheduler.overload.shouldShed(turnCount, shedWait, scheduler.computeOverloadWindow()):
		return ReasonLastingOverload
	case job.Client == ClientAwaitsStream && waited >= maxSilence && isStalled,
		scheduler.estimateMinWait(turnCount, scheduler.jobs[job.ID] == nil) > timeout-waited:
		return ReasonMaxWait
	default:
		return ""
	}
}

// estimateMinWait returns the time in which turnCount turns end. It is optimistic, because a job that waits in vain
// loses only time: the younger the queue, the more of the current turns are taken to be about to end.
// The estimate of an old queue has a margin for a new job, so that its noise causes few late refusals.
func (scheduler *Scheduler) estimateMinWait(turnCount int, isNewJob bool) time.Duration {
	slotCount := float64(scheduler.capacity) - scheduler.demand.stuckCount
	switch {
	case slotCount < 0.5:
		return never
	case float64(turnCount) <= math.Ceil(slotCount):
		return 0
	}
	progress := &scheduler.arrivals.progress
	duration := max(progress.duration, scheduler.latency.EstimatePrefill(0).Mean.Seconds())
	youth := max(0, 1-duration/scheduler.options.MaxWait.Seconds())
	if isNewJob {
		duration *= 1 + (1-youth)/2
	}
	return scaleDuration(time.Second, duration*float64(turnCount)/(progress.endCount+max(1, youth*youth*slotCount)))
}

// shouldAcceptWithoutSlot reports whether the client of job needs its acceptance now, and job is certain to start in
// time. blockedCount sums countBlockedSlots over the aheadCount queued jobs ahead and the running ones.
func (scheduler *Scheduler) shouldAcceptWithoutSlot(job *jobRecord, aheadCount int, blockedCount float64) bool {
	waited, isStream := scheduler.now-job.waitStartTime, job.Client == ClientAwaitsStream
	switch {
	case waited < clientLimits[job.Client].acceptanceDelay, job.ChoiceCount > 1, scheduler.arrivals.isSuspended,
		job.maxWait < scheduler.options.MaxWait, waited > job.maxWait/2, scheduler.computeStartMargin() >= job.maxWait:
		return false
	case job.maxWait > forecastMargin && blockedCount+roundingError < float64(scheduler.capacity-scheduler.countSharedSlots()):
		// A first token shows whether the replies ahead pin, so a background job awaits one for as long as a stream does.
		return scheduler.demand.victimCount+scheduler.demand.pinnedCount > 0 ||
			waited >= clientLimits[ClientAwaitsStream].acceptanceDelay
	case isStream && (scheduler.arrivals.refusalTime > job.waitStartTime || job.isInLastingOverload):
		return false // An overloaded cell has nothing to spare for a failure.
	default:
		return aheadCount < scheduler.countAssuredSlots()
	}
}

// countAssuredSlots returns the number of slots that jobs without slack would get by one preemption each at most.
// While releases may be late, it keeps some back: a start that is preempted in its turn then blocks its slot for too long.
func (scheduler *Scheduler) countAssuredSlots() int {
	const victimsPerSpareSlot = 8
	victimCount := scheduler.demand.victimCount
	if !scheduler.isReleaseTrusted() {
		victimCount -= victimCount / victimsPerSpareSlot
	}
	return scheduler.vacantCount + victimCount
}

// countBlockedSlots returns the slots of job, times the part of max_wait for which it can keep them from an arrival.
// An arrival starts in time if the sum over the jobs ahead is below the number of slots.
func (scheduler *Scheduler) countBlockedSlots(job *jobRecord) float64 {
	horizon := scheduler.options.MaxWait - scheduler.computeMargin(scheduler.options.MaxWait) - forecastMargin
	if horizon <= 0 {
		return float64(job.ChoiceCount)
	}
	tokenCount := job.getTokenLimit() - job.tokenCount
	if job.isPreemptible() && !job.MayPin && scheduler.pinProbability < 0.5 {
		tokenCount = min(tokenCount, max(1, scheduler.options.QuantumTokenCount-job.tokenCount))
	}
	duration := scaleDuration(scheduler.latency.EstimateTokenInterval(nil).Upper, float64(tokenCount))
	if !job.attempt.hasProgressed {
		prefill := scheduler.latency.EstimatePrefill(scheduler.countPrefillTokens(job, job.cachedTokenCount))
		duration += scheduler.computeMinTurn(prefill.Upper)
	}
	return float64(job.ChoiceCount) * min(1, safetyFactor*float64(duration)/float64(horizon))
}

// acceptJob starts the job's max_wait anew. Without a slot, the job keeps its position in the queue.
func (scheduler *Scheduler) acceptJob(job *jobRecord) {
	job.isAccepted, job.acceptanceDelay, job.waitStartTime = true, scheduler.now-job.waitStartTime, scheduler.now
	job.waitReduction = 0
	scheduler.admissionCount++
	scheduler.decisions.Acceptances = append(scheduler.decisions.Acceptances, job.ID)
	if job.state == stateQueued {
		job.deadlineQueue.removeJob(job)
	}
	scheduler.updateJob(job)
}

// grantSlot announces the slot that job has just occupied.
func (scheduler *Scheduler) grantSlot(job *jobRecord) {
	if !job.isAccepted {
		job.maxWait = scheduler.options.MaxWait
		scheduler.acceptJob(job)
	}
	if job.acceptanceDelay = 0; !job.wasGranted && !job.Yields {
		job.wasGranted = true
		scheduler.overload.recordStart()
	}
	scheduler.decisions.Grants = append(scheduler.decisions.Grants, Grant{Job: job.ID, Server: job.attempt.server.name})
}

// selectFirstStart returns the ready job without a token that is first in order, or nil.
func (scheduler *Scheduler) selectFirstStart() *jobRecord {
	accepted, arrival := scheduler.starts.readyJobs.getFirst(), scheduler.arrivals.readyJobs.getFirst()
	switch {
	case scheduler.arrivals.countReadyJobs() == 0:
		return accepted
	case accepted == nil:
		return arrival
	case accepted.getOrderTime() <= arrival.getOrderTime(),
		// The arrival would take a slot on which an acceptance has counted.
		scheduler.starts.Len() >= scheduler.countAssuredSlots() && accepted.deadline <= scheduler.now+forecastMargin:
		return accepted
	default:
		return arrival
	}
}
