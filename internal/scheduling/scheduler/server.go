package scheduler

import (
	"slices"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/latency"
)

// serverRecord accounts for one server's slots and KV cache.
type serverRecord struct {
	name string
	Placement
	// slotCount is the number of slots that the caller offers, which may be below the number in use.
	slotCount int
	// usableCount is the part of slotCount that the token budget allows for typical jobs.
	usableCount, releasingCount, freeCount int
	vacantCount                            int
	isListed                               bool
	// pinsJobs is set by SetPinsJobs.
	pinsJobs bool
	// isSegregated is set while the server is among segregation.ownServers. Other jobs take it last.
	isSegregated bool
	// jobs holds the jobs that occupy a slot, in grant order. reservedCount counts those of stateReserved.
	jobs          []*jobRecord
	reservedCount int
	// occupiedCount counts the slots of jobs.
	occupiedCount int
	// tokenCount sums the footprints of jobs and of slots under release.
	tokenCount int
	// tierOccupancies divides the slots and tokens of jobs by tier.
	tierOccupancies [tierCount]occupancy
	// requestedPreemptionCount counts the calls of PreemptOn since the last Schedule step.
	requestedPreemptionCount int
	latency                  latency.Server
	// lastRelease is the most recent completed release after a disconnect, until a refusal is attributed to it.
	lastRelease                                                *slotRelease
	loadNode, probeNode, overcommitNode, awaitedNode, homeNode queueNode[serverRecord]
	cache                                                      prefixCache
	// waitingJobs holds the jobs that wait for this server alone.
	waitingJobs []*jobRecord
	outlook     serverOutlook
	prefills    prefillClock
	// lateReleaseDeadline is the time by which the slot of the last disconnect is free and has been tried.
	lateReleaseDeadline time.Duration
	provenSlotCount     int
	// fullTime is the last time at which the server had no free slot.
	fullTime time.Duration
	// selectionCount is that of the last selectByCost call that has considered the server.
	selectionCount uint64
	// delay is set by SetDelay. lastGrantTime is the time at which a job last took a slot.
	delay, lastGrantTime time.Duration
}

// slotRelease is a slot that the server may still hold after an attempt.
type slotRelease struct {
	server               *serverRecord
	startTime            time.Duration
	slotCount, footprint int
	isDisconnect         bool
	node                 queueNode[slotRelease]
}

// SetServer adds a server or changes its number of usable slots. Jobs that run on it are unaffected.
func (scheduler *Scheduler) SetServer(name string, usableSlotCount int) {
	server := scheduler.ensureServer(name)
	if server.slotCount == 0 && usableSlotCount > 0 {
		for _, job := range scheduler.excludedJobs.listItems() {
			scheduler.dueTimers.setKey(&job.timerNode, float64(scheduler.now))
		}
	}
	server.slotCount, server.isListed = max(0, usableSlotCount), true
	scheduler.refreshSurplus(server)
	scheduler.indexServer(server)
}

// RemoveServer ends grants to a server. Its jobs stay until they are finished or requeued.
func (scheduler *Scheduler) RemoveServer(name string) {
	if server := scheduler.servers[name]; server != nil {
		server.slotCount, server.isListed = 0, false
		scheduler.refreshSurplus(server)
		scheduler.indexServer(server)
	}
}

// SetPinsJobs keeps the jobs of a server from being preempted while they run there. Unlike Pin, it can be undone.
func (scheduler *Scheduler) SetPinsJobs(name string, pinsJobs bool) {
	if server := scheduler.servers[name]; server != nil && server.pinsJobs != pinsJobs {
		server.pinsJobs = pinsJobs
		for _, job := range server.jobs {
			scheduler.updateJob(job)
		}
	}
}

func (scheduler *Scheduler) ensureServer(name string) *serverRecord {
	server := scheduler.servers[name]
	if server == nil {
		server = &serverRecord{name: name}
		server.loadNode.item, server.probeNode.item, server.overcommitNode.item = server, server, server
		server.awaitedNode.item, server.homeNode.item = server, server
		scheduler.servers[name] = server
		scheduler.serverList = append(scheduler.serverList, server)
	}
	return server
}

func (server *serverRecord) getUsedCount() int { return server.occupiedCount + server.releasingCount }

// computeLoad returns the fraction of the slots or of the token budget that is in use after one more job starts.
func (server *serverRecord) computeLoad() float64 {
	load := float64(server.getUsedCount()+server.UnprovenSlotCount+1) / float64(max(1, server.slotCount))
	if server.isSegregated {
		load++
	}
	if server.TokenBudget > 0 {
		return max(load, float64(server.tokenCount)/float64(server.TokenBudget))
	}
	return load
}

// indexServer updates the slot counts and the placement order after any change to server.
func (scheduler *Scheduler) indexServer(server *serverRecord) {
	usedCount, usableCount := server.getUsedCount(), server.slotCount
	if server.TokenBudget > 0 {
		roomCount := int(float64(max(0, server.TokenBudget-server.tokenCount)) / max(1, scheduler.typicalFootprint.value))
		usableCount = min(usableCount, max(1, usedCount+roomCount))
	}
	freeCount := max(0, usableCount-usedCount)
	scheduler.capacity += usableCount - server.usableCount
	scheduler.freeCount += freeCount - server.freeCount
	vacantCount := max(0, usableCount-server.occupiedCount)
	scheduler.vacantCount += vacantCount - server.vacantCount
	server.vacantCount = vacantCount
	if server.freeCount == 0 && server.usableCount > 0 {
		server.fullTime = scheduler.now
	}
	server.usableCount, server.freeCount = usableCount, freeCount
	scheduler.availableServers.setMembership(&server.loadNode, freeCount > 0, server.computeLoad())
	scheduler.indexHome(server)
	scheduler.probeServers.setMembership(&server.probeNode, freeCount > 0 && server.Preference == PreferenceProbe, 0)
	isOvercommitted := server.reservedCount+server.requestedPreemptionCount > 0 || !server.canHoldTokens(server.tokenCount)
	scheduler.overcommittedServers.setMembership(&server.overcommitNode, isOvercommitted, 0)
	if !server.isListed && usedCount == 0 {
		server.overcommitNode.remove()
		delete(scheduler.servers, server.name)
		scheduler.serverList = slices.DeleteFunc(scheduler.serverList, func(other *serverRecord) bool { return other == server })
	}
}

// occupySlot gives job a slot of server, in stateReserved or stateRunning.
func (scheduler *Scheduler) occupySlot(job *jobRecord, server *serverRecord, state jobState) {
	job.attempt = attempt{
		server: server, grantTime: scheduler.now, progressTime: scheduler.now, startTokenCount: job.tokenCount,
	}
	scheduler.dequeueJob(job)
	scheduler.startPrefill(job)
	if release := server.lastRelease; release != nil && server.freeCount == 1 {
		job.attempt.isTestingRelease = scheduler.now-time.Duration(release.node.key) < reportLatency
	}
	if job.state == stateDue {
		job.attempt.quantumEnd = job.tokenCount + scheduler.options.QuantumTokenCount
		job.attempt.hasLateQuantum = job.isLate && scheduler.demand.lateQuantumCount < scheduler.computeFullShare()
	}
	if state == stateReserved {
		server.reservedCount++
	}
	server.jobs, server.lastGrantTime = append(server.jobs, job), scheduler.now
	server.prefills.addAttempts(1, scheduler.now)
	server.tierOccupancies[job.attempt.tier].slotCount += job.ChoiceCount
	server.occupiedCount += job.ChoiceCount
	scheduler.occupiedCount += job.ChoiceCount
	scheduler.runningCount++
	scheduler.setState(job, state)
	scheduler.indexServer(server)
}

// vacateSlot ends job's attempt. Unless the reply finished, the slot stays unused for the release delay.
func (scheduler *Scheduler) vacateSlot(job *jobRecord, reason request.StopReason) {
	server, footprint := job.attempt.server, job.attempt.footprint
	isFailure := reason == request.StopReason_SERVER_FAILED || reason == request.StopReason_SERVER_BUSY
	if job.attempt.hasProgressed && !isFailure && reason != request.StopReason_FINISHED {
		scheduler.recordDisconnect(server)
	}
	if !job.attempt.hasProgressed {
		server.prefills.addAttempts(-1, scheduler.now)
	}
	scheduler.setFootprint(job, job.attempt.tier, 0)
	server.tierOccupancies[job.attempt.tier].slotCount -= job.ChoiceCount
	server.occupiedCount -= job.ChoiceCount
	scheduler.occupiedCount -= job.ChoiceCount
	if job.attempt.hasProgressed && !isFailure {
		scheduler.storeContext(job, server, job.tokenCount-job.attempt.startTokenCount)
	}
	job.attempt, server.outlook.isCurrent = attempt{}, false
	server.jobs = slices.DeleteFunc(server.jobs, func(other *jobRecord) bool { return other == job })
	scheduler.runningCount--
	scheduler.refreshSharedFootprints(server, job)
	scheduler.refreshSurplus(server)
	if reason == request.StopReason_SERVER_BUSY {
		job.refusalCount++
	}
	if isFailure {
		job.failedServer = server.name
	} else if job.state != stateReserved {
		job.failedServer = ""
	}
	if reason == request.StopReason_SERVER_FAILED {
		if job.backoff > 0 {
			job.retryTime = scheduler.now + retryDelay
		}
		// The doubled backoffs sum to twice the last, so the limit leaves the job a part of max_wait.
		job.backoff = min(max(reportLatency, 2*job.backoff), scaleDuration(scheduler.options.MaxWait, maxMarginFraction))
		job.backoffEndTime = scheduler.now + job.backoff
	}
	if reason == request.StopReason_SERVER_BUSY && server.lastRelease != nil {
		if server.latency.AddLateRelease(scheduler.now - server.lastRelease.startTime) {
			scheduler.lateServer = &server.latency
			scheduler.distrustPreemptionTime()
		}
		server.lastRelease = nil
	}
	if job.state == stateReserved {
		server.reservedCount--
	} else if reason != request.StopReason_FINISHED {
		delay := scheduler.computeReleaseDelay(&server.latency)
		if reason == request.StopReason_SERVER_BUSY && scheduler.now < server.lateReleaseDeadline && scheduler.extendStartRetries(job) {
			// The refused attempt held no slot, and a job without slack cannot wait for a second release delay.
			delay = scheduler.latency.EstimateRelease(nil).Upper
		}
		scheduler.addRelease(&slotRelease{server: server, isDisconnect: !isFailure, slotCount: job.ChoiceCount, footprint: footprint}, delay)
	}
	scheduler.indexServer(server)
}

func (scheduler *Scheduler) addRelease(release *slotRelease, delay time.Duration) {
	release.startTime, release.node.item = scheduler.now, release
	release.server.releasingCount += release.slotCount
	release.server.tokenCount += release.footprint
	scheduler.releases.setKey(&release.node, float64(scheduler.now+delay))
}

// AdoptRelease withholds a slot of a server for the rest of the release delay. Its attempt was closed age ago, under
// another scheduler.
func (scheduler *Scheduler) AdoptRelease(name string, age time.Duration, now time.Time) {
	scheduler.advanceClock(now)
	if delay := scheduler.computeReleaseDelay(nil) - age; delay > 0 {
		server := scheduler.ensureServer(name)
		scheduler.addRelease(&slotRelease{server: server, slotCount: 1}, delay)
		scheduler.indexServer(server)
	}
}

// extendStartRetries follows a refusal of job that a late release can explain. It reports whether a start has no slack.
func (scheduler *Scheduler) extendStartRetries(job *jobRecord) bool {
	slackEndTime := job.waitStartTime + job.maxWait - scheduler.computeStartMargin()
	if scheduler.decisions.CriticalStartCount > 0 || !job.hasStarted && scheduler.now >= slackEndTime {
		scheduler.startRetryEndTime = scheduler.now + reportLatency
	}
	return scheduler.now < scheduler.startRetryEndTime
}

// recordDisconnect precedes the end of an attempt that the gateway has closed.
func (scheduler *Scheduler) recordDisconnect(server *serverRecord) {
	producingCount := 0
	for _, job := range server.jobs {
		if job.attempt.hasProgressed {
			producingCount += job.ChoiceCount
		}
	}
	server.provenSlotCount = max(producingCount, scheduler.CountProvenSlots(server.name))
	server.lateReleaseDeadline = scheduler.now + latency.MaxReleaseTime + safetyFactor*reportLatency
}

// CountProvenSlots returns the number of the server's slots that produced tokens before its recent disconnects, or 0.
// A late release, rather than another client, explains the refusal of one of them.
func (scheduler *Scheduler) CountProvenSlots(name string) int {
	if server := scheduler.servers[name]; server != nil && scheduler.now < server.lateReleaseDeadline {
		return server.provenSlotCount
	}
	return 0
}

func (scheduler *Scheduler) expireReleases() {
	for getFirstTime(&scheduler.releases) <= scheduler.now {
		release := scheduler.releases.getFirst()
		release.node.remove()
		server := release.server
		server.releasingCount -= release.slotCount
		server.tokenCount -= release.footprint
		if release.isDisconnect {
			if server.lastRelease != nil {
				server.latency.AddTimelyRelease()
			}
			server.lastRelease = release
		}
		scheduler.indexServer(server)
	}
}
