package scheduler

// demand is one job's claim on the slots, or the sum over all jobs. A turn is a use of a slot that an arrival cannot preempt.
type demand struct {
	// slotCount counts a slot for each choice of each job. The other counts of pinned jobs are in slots too.
	slotCount int
	// heldCount counts the slots that are in a turn or pinned. stuckCount is the part of that for pinned jobs which
	// are not expected to end within max_wait.
	heldCount  int
	stuckCount float64
	// victimCount counts the running jobs that a job without slack can count on preempting.
	victimCount int
	// blockedCount sums countBlockedSlots over the accepted jobs that hold a slot against an arrival, or will.
	blockedCount float64
	// pinnedCount counts the jobs that cannot be preempted, and yieldingCount the others that have low priority.
	pinnedCount, yieldingCount int
	// surplusCount is the part of pinnedCount for which isSurplus holds. Those jobs block no slot of the capacity.
	surplusCount int
	// yieldedCount counts the jobs of stateYielded, and yieldedSlotCount their slots.
	yieldedCount, yieldedSlotCount int
	// resumedCount counts the running jobs within the quantum that follows stateDue.
	resumedCount int
	// lateQuantumCount counts those of them with attempt.hasLateQuantum.
	lateQuantumCount int
	// lateDueCount counts the late jobs of stateDue.
	lateDueCount int
	// longCount and pinnedLongCount are the expected numbers of preemptible and of pinned jobs that outlast their first quantum.
	longCount, pinnedLongCount float64
	// longTokenCount is the expected number of tokens that remain after the first quantum.
	longTokenCount float64
	// longPromptCount, longOutputCount and longAcceptTime sum the tokens and the acceptance times, in seconds, with the weights of longCount.
	longPromptCount, longOutputCount, longAcceptTime float64
}

func (total *demand) addScaled(term *demand, factor int) {
	total.slotCount += factor * term.slotCount
	total.heldCount += factor * term.heldCount
	total.stuckCount += float64(factor) * term.stuckCount
	total.victimCount += factor * term.victimCount
	total.blockedCount += float64(factor) * term.blockedCount
	total.pinnedCount += factor * term.pinnedCount
	total.yieldingCount += factor * term.yieldingCount
	total.surplusCount += factor * term.surplusCount
	total.yieldedCount += factor * term.yieldedCount
	total.yieldedSlotCount += factor * term.yieldedSlotCount
	total.resumedCount += factor * term.resumedCount
	total.lateQuantumCount += factor * term.lateQuantumCount
	total.lateDueCount += factor * term.lateDueCount
	total.longCount += float64(factor) * term.longCount
	total.pinnedLongCount += float64(factor) * term.pinnedLongCount
	total.longTokenCount += float64(factor) * term.longTokenCount
	total.longPromptCount += float64(factor) * term.longPromptCount
	total.longOutputCount += float64(factor) * term.longOutputCount
	total.longAcceptTime += float64(factor) * term.longAcceptTime
}

func (scheduler *Scheduler) setDemand(job *jobRecord, current demand) {
	scheduler.demand.addScaled(&job.demand, -1)
	job.demand = current
	scheduler.demand.addScaled(&job.demand, 1)
}

func (scheduler *Scheduler) computeDemand(job *jobRecord) demand {
	result := demand{slotCount: job.ChoiceCount, longTokenCount: float64(job.ChoiceCount) * job.forecast.longTokenCount}
	switch {
	case job.isFarBack && !job.isAccepted && job.attempt.server == nil:
		return demand{} // It starts in time only if the jobs ahead turn out to be short.
	case job.state == stateBacklogged:
		return demand{}
	case job.state == stateYielded, job.Yields && job.state == stateExcluded:
		return demand{slotCount: job.ChoiceCount, yieldingCount: job.ChoiceCount, yieldedCount: 1, yieldedSlotCount: job.ChoiceCount}
	case !job.isPreemptible() && job.isSurplus():
		return demand{slotCount: job.ChoiceCount, pinnedCount: job.ChoiceCount, surplusCount: job.ChoiceCount}
	case !job.isPreemptible():
		result.pinnedCount = job.ChoiceCount
		result.pinnedLongCount = float64(job.ChoiceCount) * job.forecast.longProbability
	case job.LowPriority:
		result = demand{slotCount: job.ChoiceCount, yieldingCount: job.ChoiceCount}
	default:
		result.longCount = job.forecast.longProbability
		result.longPromptCount = result.longCount * float64(job.PromptTokenCount)
		result.longOutputCount, result.longAcceptTime = result.longCount*float64(job.tokenCount), result.longCount*job.acceptTime.Seconds()
	}
	server := job.attempt.server
	if server != nil && (result.pinnedCount > 0 || job.state == stateReserved || job.isProtected()) {
		result.heldCount = job.ChoiceCount
	}
	if result.heldCount > 0 || job.isAccepted && job.state <= stateInterrupted {
		result.blockedCount = scheduler.countBlockedSlots(job)
	}
	switch {
	case server == nil, job.state == stateReserved:
	case result.pinnedCount > 0:
		remainingTime := scheduler.computeDecodingTime(job.forecast.shortTokenCount + job.forecast.longTokenCount)
		endProbability := max(1-job.forecast.longProbability, float64(scheduler.options.MaxWait)/float64(max(1, remainingTime)))
		result.stuckCount = float64(job.ChoiceCount) * max(0, 1-endProbability)
	case job.hasStarted && server.slotCount > 0 && (!job.MayPin || !job.isProtected()):
		result.victimCount = 1
	}
	if job.state != statePreempting && job.tokenCount < job.attempt.quantumEnd {
		result.resumedCount = 1
		if job.attempt.hasLateQuantum {
			result.lateQuantumCount = 1
		}
	}
	if job.isLateAndDue() {
		result.lateDueCount = 1
	}
	return result
}
