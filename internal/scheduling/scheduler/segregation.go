package scheduler

import (
	"math"
	"time"

	"lengthwise/internal/scheduling/latency"
)

// On an engine whose streams slow each other, a free slot is not spare. Jobs with Yields then get servers of their own,
// as many as the other jobs can do without. journal/low-priority.md has the figures.

const (
	// maxAddedDuration is the part by which those jobs may lengthen the others. It leaves room for an error of the
	// estimate within the documented 10%.
	maxAddedDuration = 0.07
	// loadMemory is the time constant with which the other jobs' need for servers falls. It rises at once.
	loadMemory = 30 * time.Second
	// minProtectedCount is the mean number of other jobs below which a cell counts as idle.
	minProtectedCount = 0.01
)

// segregation limits the slots of the jobs with Yields.
type segregation struct {
	contention latency.Contention
	isActive   bool
	// ownServers may be filled. While there is none, each server may run sharedCount such jobs.
	ownServers  []*serverRecord
	sharedCount int
	// otherCount is the recent peak of the slots that the other jobs claim, at updateTime.
	otherCount float64
	updateTime time.Duration
}

// prefillClock measures the time in which a server has an attempt without a token.
type prefillClock struct {
	attemptCount        int
	elapsed, updateTime time.Duration
}

// addAttempts returns the clock's value.
func (clock *prefillClock) addAttempts(count int, now time.Duration) time.Duration {
	if clock.attemptCount > 0 {
		clock.elapsed += now - clock.updateTime
	}
	clock.attemptCount, clock.updateTime = clock.attemptCount+count, now
	return clock.elapsed
}

// learnContention follows a report of addedCount tokens, before attempt.progressTime is advanced.
func (scheduler *Scheduler) learnContention(job *jobRecord, addedCount int) {
	attempt, server := &job.attempt, job.attempt.server
	elapsed, previous := scheduler.now-attempt.progressTime, attempt.prefillTime
	if !attempt.hasProgressed {
		attempt.prefillTime = server.prefills.addAttempts(-1, scheduler.now)
		return
	}
	attempt.prefillTime = server.prefills.addAttempts(0, scheduler.now)
	// The last report of an attempt can cover any short time.
	if !attempt.isAdopted && elapsed >= reportLatency/2 {
		prefillShare := float64(attempt.prefillTime-previous) / float64(elapsed)
		scheduler.segregation.contention.AddSample(float64(server.occupiedCount), prefillShare, float64(addedCount)/elapsed.Seconds())
	}
}

// updateSegregation sets the limits anew, and preempts the jobs that exceed them.
func (scheduler *Scheduler) updateSegregation() {
	state, demand := &scheduler.segregation, &scheduler.demand
	if scheduler.now-state.updateTime < reportLatency {
		return
	}
	decayedCount := state.otherCount * math.Exp(float64(state.updateTime-scheduler.now)/float64(loadMemory))
	state.otherCount, state.updateTime = max(decayedCount, float64(demand.slotCount-demand.yieldingCount)), scheduler.now
	neededCount := demand.yieldingCount + scheduler.backlog.Len()
	if neededCount == 0 && !state.isActive {
		return
	}
	ownCount := scheduler.computeSegregation(neededCount > 0)
	state.ownServers = state.ownServers[:0]
	for _, server := range scheduler.serverList {
		isOwn := server.usableCount > 0 && len(state.ownServers) < ownCount && neededCount > 0
		if isOwn {
			state.ownServers, neededCount = append(state.ownServers, server), neededCount-server.usableCount
		} else if state.isActive && server.slotCount > 0 {
			scheduler.limitYieldingJobs(server, state.sharedCount)
		}
		if isOwn != server.isSegregated {
			server.isSegregated = isOwn
			scheduler.indexServer(server)
		}
	}
}

// computeSegregation sets isActive and sharedCount, and returns the number of servers that the other jobs can do without.
func (scheduler *Scheduler) computeSegregation(hasYieldingJobs bool) int {
	state, serverCount := &scheduler.segregation, 0
	for _, server := range scheduler.serverList {
		serverCount += min(1, server.usableCount)
	}
	idleRate, lossPerStream := state.contention.EstimateRates()
	if state.isActive = false; !hasYieldingJobs || state.otherCount < minProtectedCount || lossPerStream == 0 || serverCount == 0 {
		return 0
	}
	// addedCount is the number of streams that the servers of the other jobs may gain.
	meanCount := state.otherCount / float64(serverCount)
	addedCount := max(0, idleRate/lossPerStream-meanCount) * maxAddedDuration / (1 + maxAddedDuration)
	if state.isActive = (meanCount+addedCount)*float64(serverCount) < float64(scheduler.capacity); !state.isActive {
		return 0
	}
	ownCount := serverCount - int(math.Ceil(state.otherCount/(meanCount+addedCount)))
	if state.sharedCount = 0; ownCount <= 0 {
		state.sharedCount = max(1, int(addedCount))
	}
	return ownCount
}

// limitYieldingJobs leaves a reply that would lose its output until another job needs its slot.
func (scheduler *Scheduler) limitYieldingJobs(server *serverRecord, maxCount int) {
	for _, job := range server.jobs {
		if job.Yields && job.state == stateRunning && job.isPreemptible() {
			if maxCount--; maxCount < 0 && job.keepsOutput() {
				scheduler.preemptJob(job)
			}
		}
	}
}

// isSegregated reports whether selectSegregatedServer places job.
func (scheduler *Scheduler) isSegregated(job *jobRecord) bool {
	return job.Yields && scheduler.segregation.isActive
}

// selectSegregatedServer returns the permitted free server with the longest prefix of job, or else the lowest load.
func (scheduler *Scheduler) selectSegregatedServer(job *jobRecord) (best *serverRecord) {
	state, servers, bestCount := &scheduler.segregation, scheduler.segregation.ownServers, 0
	if state.sharedCount > 0 {
		servers = scheduler.serverList
	}
	for _, server := range servers {
		if server.freeCount == 0 || scheduler.computeFitness(job, server) > fitnessRisky ||
			state.sharedCount > 0 && server.tierOccupancies[tierLowPriority].slotCount >= state.sharedCount ||
			state.sharedCount == 0 && server.getOutlook().protectedCount > 0 { // Its last short replies end first.
			continue
		}
		count := scheduler.countCachedTokens(job, server)
		if best == nil || count > bestCount || count == bestCount && server.computeLoad() < best.computeLoad() {
			best, bestCount = server, count
		}
	}
	return best
}
