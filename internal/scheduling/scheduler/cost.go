package scheduler

import (
	"math"
	"time"
)

// The cost of a job on a server is the time that it and the server's other jobs lose: its wait for a slot, the prefills
// before its own, its uncached prefill, the same time again for each job that this prefill delays, and the server's delay.
// journal/prefix-cache.md has the measurements of each term, and of those that were left out.

// serverOutlook summarizes what a job would meet on a server.
type serverOutlook struct {
	isCurrent bool
	// prefillTokenCount sums the uncached input of the attempts without a token and of the queued jobs.
	prefillTokenCount int
	// protectedCount counts the slots that are in a turn, and yieldingCount those that a preemption frees at once.
	protectedCount, yieldingCount int
	// queuedCount counts the waiting jobs with a deadline.
	queuedCount int
}

func (server *serverRecord) getOutlook() *serverOutlook {
	outlook := &server.outlook
	if outlook.isCurrent {
		return outlook
	}
	*outlook = serverOutlook{isCurrent: true}
	for _, job := range server.jobs {
		if !job.attempt.hasProgressed {
			outlook.prefillTokenCount += job.countUncachedTokens()
		}
		if job.state == statePreempting || job.attempt.tier < tierLate {
			outlook.yieldingCount++
		} else if job.attempt.tier < tierPinned {
			outlook.protectedCount++
		}
	}
	for _, job := range server.waitingJobs {
		if job.deadlineQueue != nil {
			outlook.queuedCount++
			outlook.prefillTokenCount += job.countUncachedTokens()
		}
	}
	return outlook
}

func (job *jobRecord) countUncachedTokens() int {
	return max(0, job.getInputTokenCount()-job.cachedTokenCount)
}

// serverChoice is a server with its cost for one job. Times are in seconds.
type serverChoice struct {
	server     *serverRecord
	cost, wait float64
	// ownDelay is the part of cost that precedes the job's own first token.
	ownDelay         float64
	cachedTokenCount int
}

// isBetterThan breaks a tie of the costs in favor of a home server of source.
func (choice serverChoice) isBetterThan(other serverChoice, source string) bool {
	return choice.cost < other.cost ||
		choice.cost == other.cost && other.server != nil && choice.server.Home == source && other.server.Home != source
}

// costModel holds the values that all servers' costs for one job have in common. Times are in seconds.
type costModel struct {
	job                                     *jobRecord
	tokenTime, turn, preemptionTime, waited float64
	// spareTime is the latest serverRecord.fullTime of a server that has a slot to spare.
	spareTime time.Duration
	now       time.Duration
	// workingSetCost is the cost of each token in a server's workingSet.
	workingSetCost float64
}

func (scheduler *Scheduler) buildCostModel(job *jobRecord) costModel {
	return costModel{
		job: job, now: scheduler.now, tokenTime: scheduler.getCacheGain().Seconds(),
		workingSetCost: scheduler.computeWorkingSetCost(job),
		turn:           scheduler.estimateTurn(),
		preemptionTime: scheduler.computePoolReleaseDelay().Seconds(),
		waited:         (scheduler.now - job.waitStartTime).Seconds(),
		spareTime:      max(0, scheduler.now-scheduler.computeLoadWindow()),
	}
}

// computeWait returns the time until the job gets a slot of server. It is infinite if pinned jobs hold them all.
func (model *costModel) computeWait(server *serverRecord, cachedTokenCount int) float64 {
	job, outlook := model.job, server.getOutlook()
	if job.deadlineQueue == nil {
		// A slot that is free only between two turns of the server's conversations is not worth a prefill.
		isWorthTaking := isHit(job.getInputTokenCount(), cachedTokenCount) || server.fullTime <= model.spareTime
		if server.freeCount > outlook.queuedCount && isWorthTaking {
			return 0
		}
		// Nothing tells when a slot will be spare. Expecting a pause to last as long again as it has
		// costs at most twice as much as knowing it, as in the ski rental problem.
		return model.waited
	}
	aheadCount := 0
	for _, other := range server.waitingJobs {
		if other.deadlineQueue != nil && precedes(other, job) {
			aheadCount++
		}
	}
	readyCount := server.vacantCount + outlook.yieldingCount
	switch {
	case aheadCount < server.freeCount:
		return 0
	case aheadCount < readyCount:
		return model.preemptionTime
	default:
		return model.turn * float64(aheadCount+1-readyCount) / float64(outlook.protectedCount+readyCount)
	}
}

// countSharers returns the number of other queued jobs of server with the job's prefix,
// each in proportion to that part.
func (model *costModel) countSharers(server *serverRecord) float64 {
	job, tokenCount := model.job, 0
	for _, other := range server.waitingJobs {
		if other != job && other.deadlineQueue != nil {
			tokenCount += job.PrefixHashes.CountCommonTokens(other.PrefixHashes)
		}
	}
	return float64(tokenCount) / float64(max(1, job.getInputTokenCount()))
}

func (model *costModel) computeChoice(server *serverRecord, cachedTokenCount int) serverChoice {
	job, outlook := model.job, server.getOutlook()
	otherCount, backlog := server.occupiedCount+outlook.queuedCount, outlook.prefillTokenCount
	if job.awaitedServer == server && job.deadlineQueue != nil {
		otherCount, backlog = otherCount-1, backlog-job.countUncachedTokens()
	}
	choice := serverChoice{server: server, cachedTokenCount: cachedTokenCount}
	choice.wait = model.computeWait(server, cachedTokenCount)
	choice.cost = choice.wait
	choice.ownDelay = choice.wait + model.tokenTime*float64(backlog+job.getInputTokenCount()-cachedTokenCount)
	if choice.wait > model.preemptionTime && cachedTokenCount > 0 {
		// A copy of the prefix on another server would end the wait of the jobs that share it too.
		choice.cost *= 1 + model.countSharers(server)
	}
	choice.cost += model.tokenTime * float64(backlog+(job.getInputTokenCount()-cachedTokenCount)*(1+otherCount))
	if model.workingSetCost > 0 {
		choice.cost += model.workingSetCost * server.cache.workingSet.countTokens(model.now)
	}
	if job.risksReclamation(server) {
		choice.cost += model.turn
	}
	// Moving a conversation to a faster server would repeat its prefill, and delay the jobs there.
	if job.avoidsDelay() && !isHit(job.getInputTokenCount(), cachedTokenCount) {
		choice.cost += server.delay.Seconds()
	}
	return choice
}

// selectByCost returns the cheapest server at which job would meet its deadline,
// and the cheapest one that is free for it. Either may be missing.
func (scheduler *Scheduler) selectByCost(job *jobRecord) (best, bestFree serverChoice) {
	model, maxWait := scheduler.buildCostModel(job), math.Inf(1)
	if job.deadlineQueue != nil {
		maxWait = max(0, job.deadline-scheduler.computeStartMargin()-scheduler.now).Seconds()
	}
	best.cost, bestFree.cost = math.Inf(1), math.Inf(1)
	scheduler.selectionCount++
	consider := func(server *serverRecord, cachedTokenCount int) {
		server.selectionCount = scheduler.selectionCount
		isDistrusted := server.Preference == PreferenceProbe || server.Preference == PreferenceFailing
		if isDistrusted || job.isExcluded(server) {
			return
		}
		choice := model.computeChoice(server, cachedTokenCount)
		if choice.isBetterThan(bestFree, job.Source) && server.freeCount > 0 &&
			scheduler.computeFitness(job, server) == fitnessFree {
			bestFree = choice
		}
		if choice.isBetterThan(best, job.Source) && choice.wait <= maxWait {
			best = choice
		}
	}
	for server := range scheduler.iterateHolders(job) {
		if server.selectionCount != scheduler.selectionCount {
			consider(server, scheduler.countCachedTokens(job, server))
		}
	}
	// No other server costs less than the whole prefill.
	if best.cost > model.tokenTime*float64(job.getInputTokenCount()) {
		for _, server := range scheduler.serverList {
			if server.selectionCount != scheduler.selectionCount {
				consider(server, 0)
			}
		}
	}
	if job.deadlineQueue != nil && model.isWaitWasted(best, bestFree) {
		return bestFree, bestFree
	}
	return best, bestFree
}

// isWaitWasted reports whether awaiting best would delay the job for a prefill that is shorter than a preemption. The
// other jobs would hardly notice that prefill, and chance alone gives many small prompts such a prefix.
func (model *costModel) isWaitWasted(best, bestFree serverChoice) bool {
	savedTime := model.tokenTime * float64(best.cachedTokenCount-bestFree.cachedTokenCount)
	return bestFree.server != nil && best.wait > 0 && savedTime < model.preemptionTime && best.ownDelay > bestFree.ownDelay
}

// isPlacedByCost reports whether job has a cached prefix, or a prefill that is long enough to matter
// more than its home servers do. After a failure, avoiding the next one matters most.
func (scheduler *Scheduler) isPlacedByCost(job *jobRecord) bool {
	hasLongPrefill := time.Duration(job.getInputTokenCount())*scheduler.GetMeasuredCacheGain() > reportLatency
	return scheduler.getCacheGain() > 0 && (job.cachedTokenCount > 0 || hasLongPrefill ||
		job.startsConversation() && scheduler.GetMeasuredCacheGain() > 0) &&
		job.failedServer == "" && job.ChoiceCount == 1 && !scheduler.isSegregated(job)
}
