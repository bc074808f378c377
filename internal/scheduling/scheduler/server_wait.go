package scheduler

import (
	"cmp"
	"slices"
)

// A waiting job is either ready, and takes the next slot of any server, or it awaits the one server that is cheapest
// for it. It stays in its deadline queue in both cases,
// so that admission and the deadlines do not depend on the choice.

// precedes orders the jobs that await one server: those with a deadline first, and then the paused ones by rank.
func precedes(left, right *jobRecord) bool {
	switch leftClass, rightClass := max(left.state, stateInterrupted), max(right.state, stateInterrupted); {
	case left.deadlineQueue != nil && right.deadlineQueue != nil:
		return cmp.Or(cmp.Compare(left.computeOrderKey(), right.computeOrderKey()), cmp.Compare(left.ID, right.ID)) < 0
	case left.deadlineQueue != nil || right.deadlineQueue != nil:
		return left.deadlineQueue != nil
	case leftClass != rightClass:
		return leftClass < rightClass
	default:
		return left.rankNode.key < right.rankNode.key
	}
}

// queueJob sets the key of a waiting job among the ready jobs of its state.
func (job *jobRecord) queueJob(readyJobs *priorityQueue[jobRecord], key float64) {
	job.readyQueue, job.rankNode.key = readyJobs, key
	if job.awaitedServer == nil {
		readyJobs.setKey(&job.rankNode, key)
	}
}

// awaitServer makes a waiting job wait for choice.server, and reconsider that when the next reports have arrived.
func (scheduler *Scheduler) awaitServer(job *jobRecord, choice serverChoice) {
	if server := choice.server; job.awaitedServer != server {
		scheduler.endServerWait(job)
		job.rankNode.remove()
		job.awaitedServer, server.waitingJobs = server, append(server.waitingJobs, job)
		scheduler.awaitedServers.setKey(&server.awaitedNode, 0)
	}
	choice.server.outlook.isCurrent = false
	if job.cachedTokenCount != choice.cachedTokenCount {
		job.cachedTokenCount = choice.cachedTokenCount
		scheduler.setDemand(job, scheduler.computeDemand(job))
	}
	delay := reportLatency
	if job.deadlineQueue == nil {
		delay = scheduler.computeNextAgingTime() - scheduler.now
	}
	scheduler.choiceTimers.setKey(&job.choiceNode, float64((scheduler.now+delay).Truncate(reportLatency)+reportLatency))
}

// endServerWait makes a job ready if it awaits a server.
func (scheduler *Scheduler) endServerWait(job *jobRecord) {
	job.choiceNode.remove()
	server := job.awaitedServer
	if server == nil {
		return
	}
	index := slices.Index(server.waitingJobs, job)
	if server.waitingJobs = slices.Delete(server.waitingJobs, index, index+1); len(server.waitingJobs) == 0 {
		server.awaitedNode.remove()
	}
	job.awaitedServer, server.outlook.isCurrent = nil, false
	job.queueJob(job.readyQueue, job.rankNode.key)
}

// shouldAwait reports whether job should wait for the cheapest server. If that has neither its prefix
// nor a queue, any server will do, and the victim with the worst rank in the cell decides which.
func (scheduler *Scheduler) shouldAwait(job *jobRecord, best serverChoice) bool {
	return best.server != nil &&
		(best.cachedTokenCount > 0 || best.wait > scheduler.computePoolReleaseDelay().Seconds())
}

// selectCheapestServer returns the server whose slot job should take now, or the one that it should await.
// It returns neither if selectServer decides. A job without slack awaits no server.
func (scheduler *Scheduler) selectCheapestServer(job *jobRecord, isCritical bool) (*serverRecord, serverChoice) {
	probe := scheduler.probeServers.getFirst()
	if !scheduler.isPlacedByCost(job) || probe != nil && scheduler.computeFitness(job, probe) == fitnessFree {
		return nil, serverChoice{}
	}
	switch best, bestFree := scheduler.selectByCost(job); {
	case isCritical || best.server == bestFree.server || !scheduler.shouldAwait(job, best):
		return bestFree.server, serverChoice{}
	case best.server.freeCount == 0 || job.deadlineQueue == nil:
		return nil, best
	case scheduler.computeFitness(job, best.server) < fitnessDistrusted:
		return best.server, serverChoice{} // It has a slot, and a preemption can make room in its KV cache.
	default:
		return bestFree.server, serverChoice{}
	}
}

// selectAwaitedServers decides anew for the jobs that have begun to wait, and for those whose choice has become stale.
func (scheduler *Scheduler) selectAwaitedServers() {
	for getFirstTime(&scheduler.choiceTimers) <= scheduler.now {
		job := scheduler.choiceTimers.getFirst()
		var best serverChoice
		if scheduler.isPlacedByCost(job) {
			best, _ = scheduler.selectByCost(job)
		}
		if scheduler.shouldAwait(job, best) {
			scheduler.awaitServer(job, best)
		} else {
			scheduler.endServerWait(job)
		}
	}
}

// offerFreeSlots makes ready the first jobs that await a server, one for each of its free slots.
// A late job is first while the share is unused, because the deadlines of arrivals would precede its own.
func (scheduler *Scheduler) offerFreeSlots() {
	for index := scheduler.availableServers.Len() - 1; index >= 0 && scheduler.awaitedServers.Len() > 0; index-- {
		server := scheduler.availableServers.nodes[index].item
		for range min(server.freeCount, len(server.waitingJobs)) {
			first := server.waitingJobs[0]
			for _, job := range server.waitingJobs[1:] {
				if precedes(job, first) {
					first = job
				}
			}
			lateIndex := slices.IndexFunc(server.waitingJobs, (*jobRecord).isLateAndDue)
			if lateIndex >= 0 && scheduler.isShareUnused() {
				first = server.waitingJobs[lateIndex]
			}
			scheduler.endServerWait(first)
		}
	}
}

// preemptForWaitingJobs applies the rules of preemptVictims to each awaited server and the jobs that await it.
// It returns the number of vacant or soon vacant slots that those jobs will take.
func (scheduler *Scheduler) preemptForWaitingJobs() (claimedCount int) {
	for _, node := range scheduler.awaitedServers.nodes {
		server := node.item
		outlook := server.getOutlook()
		if outlook.yieldingCount == 0 {
			claimedCount += min(outlook.queuedCount, server.vacantCount)
			continue
		}
		supplyCount, urgentCount := server.vacantCount, 0
		for _, job := range server.jobs {
			if job.state == statePreempting {
				supplyCount++
			}
		}
		pausedCount := 0
		for _, job := range server.waitingJobs {
			if job.state <= stateInterrupted {
				urgentCount++
			} else if job.state == statePaused {
				pausedCount++
			}
		}
		for _, claim := range [...]struct {
			maxTier   tier
			slotCount int
		}{
			{tierLowPriority, outlook.queuedCount + pausedCount},
			{tierRanked, outlook.queuedCount},
			{tierResumed, urgentCount},
		} {
			for supplyCount < claim.slotCount && scheduler.preemptOnServer(server, claim.maxTier) != nil {
				supplyCount++
			}
		}
		claimedCount += min(server.getOutlook().queuedCount, supplyCount)
	}
	return claimedCount
}
