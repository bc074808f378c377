package scheduler

// demand is one job's claim on the slots, or the sum over all jobs.
type demand struct {
	// committedWork is the worst-case slot time that precedes a new start. Each job counts for at most the wait horizon.
	committedWork seconds
	// pausedWork is the slot time of the next quantum of paused jobs.
	pausedWork seconds
	// longCount is the expected number of long jobs, and longTokens their expected remaining tokens.
	longCount, longTokens float64
	// pinnedCount counts jobs that cannot be preempted.
	pinnedCount int
	// pinnableCount counts jobs that may become pinned before they can be preempted.
	pinnableCount int
	// pinnedLongCount is the part of longCount that cannot be preempted and therefore never waits.
	pinnedLongCount float64
	// preemptorCount counts jobs in stateQueued that preempt others without waiting for their deadline.
	preemptorCount int
	// unstartedCount counts jobs that wait for their first start.
	unstartedCount int
	// earlyPauseCount counts jobs that are stopped, or being stopped, within their first quantum.
	earlyPauseCount int
}

func (total *demand) addScaled(term *demand, factor int) {
	total.committedWork += float64(factor) * term.committedWork
	total.pausedWork += float64(factor) * term.pausedWork
	total.longCount += float64(factor) * term.longCount
	total.longTokens += float64(factor) * term.longTokens
	total.pinnedLongCount += float64(factor) * term.pinnedLongCount
	total.pinnableCount += factor * term.pinnableCount
	total.pinnedCount += factor * term.pinnedCount
	total.preemptorCount += factor * term.preemptorCount
	total.earlyPauseCount += factor * term.earlyPauseCount
	total.unstartedCount += factor * term.unstartedCount
}

func (scheduler *Scheduler) setDemand(job *jobRecord, current demand) {
	scheduler.demand.addScaled(&job.demand, -1)
	job.demand = current
	scheduler.demand.addScaled(&job.demand, 1)
}

func (scheduler *Scheduler) computeDemand(job *jobRecord) demand {
	probability := job.forecast.longProbability
	result := demand{longCount: probability, longTokens: probability * job.forecast.remainingMean}
	horizon := scheduler.subtractMargin(scheduler.options.MaxWait)
	work := scheduler.computeProtectedDuration(job)
	if !job.isPreemptible() {
		result.pinnedCount, result.pinnedLongCount = 1, probability
	} else if (job.mayPin || scheduler.now < scheduler.pinExpiryTime) && job.state != statePaused && scheduler.getQuantumRemainder(job) > 1 {
		result.pinnableCount, work = 1, horizon
	}
	if job.state == statePaused {
		result.pausedWork = min(work, horizon, scheduler.getPauseHorizon()/minRoundCount)
	} else {
		if job.server == nil {
			// A low token limit must not admit a queue that leaves no slack for a failure.
			work = max(work, min(work+progressLatency, scheduler.getMinRoundDuration())*capacitySlack/queueSlack)
		}
		result.committedWork = min(work, horizon)
	}
	policy := scheduler.options.Policy
	if job.state == stateQueued && policy.isPreemptive() && (policy.isSpeculative() || job.hasStarted || !job.isLikelyLong()) {
		result.preemptorCount = 1
	}
	if job.server == nil && !job.hasStarted {
		result.unstartedCount = 1
	}
	if (job.server == nil || job.state == statePreempting) && job.tokenCount > 0 && job.tokenCount < scheduler.options.QuantumTokenCount && !job.isLikelyLong() {
		result.earlyPauseCount = 1
	}
	return result
}

func (job *jobRecord) isLikelyLong() bool { return job.forecast.longProbability > 0.5 }

// computeProtectedDuration returns the longest time for which job can hold a slot against a waiting job. It uses no prediction.
func (scheduler *Scheduler) computeProtectedDuration(job *jobRecord) seconds {
	tokenCount, factor := max(1, job.getTokenLimit()-job.tokenCount), float64(durationSafetyFactor)
	if job.isPreemptible() {
		tokenCount, factor = min(tokenCount, scheduler.getQuantumRemainder(job)), 1
	}
	interval := scheduler.getTokenInterval()
	if job.server != nil {
		interval = job.server.speed.getInterval(interval)
	}
	duration := float64(tokenCount) * interval
	if job.server == nil || !job.hasProgressed() {
		duration += scheduler.estimateStartPrefill(job)
	}
	if job.server == nil && job.isPreemptible() {
		duration += scheduler.getReleaseDelay() // The horizon allows only for the releases of running jobs.
	}
	return factor * duration
}
