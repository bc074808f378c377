// Package scheduler owns the slots of one cell of generation servers. It admits
// jobs, grants slots, and pauses long jobs so that short ones start at once.
//
// It performs no I/O, starts no goroutines and is not safe for concurrent use.
// Callers pass the current time, so identical inputs produce identical decisions.
// Calls that name an unknown job or server are ignored. Every operation takes
// O(log n) time per decision, except SetOptions and GetStatus.
package scheduler

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"lengthwise/internal/request"
)

// seconds is a duration, or a time relative to Scheduler.epoch.
type seconds = float64

var infinity = math.Inf(1)

// Time constants of the exponentially weighted estimates.
const (
	arrivalRateWindow  seconds = 2
	releaseDelayWindow seconds = 120

	// These are in token intervals.
	shortCountWindow  = 300
	offeredLoadWindow = 500
	longCountWindow   = 9000
)

func convertToDuration(value seconds) time.Duration {
	return time.Duration(value * float64(time.Second))
}

// Scheduler schedules the jobs of one cell.
type Scheduler struct {
	options Options
	random  *rand.Rand
	epoch   time.Time
	now     seconds
	// tokenClock advances by one per token interval, which makes aging independent of the servers' speed.
	tokenClock float64
	decisions  Decisions

	jobs                                 map[JobID]*jobRecord
	queuedByRank, queuedByDeadline       priorityQueue[jobRecord]
	pausedByRank, pausedByDeadline       priorityQueue[jobRecord]
	dueJobs                              priorityQueue[jobRecord]
	criticalStarts, criticalResumptions  priorityQueue[jobRecord]
	protectedJobs, yieldingJobs, victims priorityQueue[jobRecord]
	prefillingJobs, preemptingJobs       priorityQueue[jobRecord]
	demand                               demand

	servers                                          map[string]*serverRecord
	availableServers, suspendedServers               priorityQueue[serverRecord]
	releases                                         priorityQueue[slotRelease]
	affinity                                         recentTable[string]
	slotCount, freeCount, foreignCount, runningCount int

	lifeTables map[predictionClass]*lifeTable
	// grossSpeed includes prefill. It applies until speed has a sample.
	speed, grossSpeed speedEstimator
	prefill           prefillEstimator
	// prefillExcess is the time by which recent prefills exceeded their estimate. It rises at once and halves with each sample.
	prefillExcess seconds
	// firstTokenTime is the last time at which a job reported its first token.
	firstTokenTime seconds
	// hasTestedRelease is set once a job has produced a token in a slot that a disconnect had just freed.
	hasTestedRelease bool
	// queueFinishCount counts the replies that have ended since a job was admitted to an empty queue.
	queueFinishCount int
	// pinExpiryTime is the time until which every job is treated as if it had Job.MayPin.
	pinExpiryTime                             seconds
	firstQuantumDuration, confirmationLatency movingAverage
	arrivalRate, learnedReleaseDelay          decayingValue
	// offeredSlotCount is the expected slot demand of all arrivals, refused ones included. It decays on the token clock.
	offeredSlotCount              decayingValue
	meanShortCount, meanLongCount float64
	// startRetryTime and longRetryTime are the ends of the virtual queues of refused jobs.
	startRetryTime, longRetryTime seconds
	// retryTimes holds the earliest retry time given to recently refused jobs.
	retryTimes recentTable[seconds]

	admissionCount, refusalCount, preemptionCount uint64
}

// New returns a scheduler without servers or jobs.
func New(options Options, now time.Time) *Scheduler {
	return &Scheduler{
		options:             options.applyDefaults(),
		random:              rand.New(rand.NewPCG(options.Seed, 0)),
		epoch:               now,
		jobs:                make(map[JobID]*jobRecord),
		servers:             make(map[string]*serverRecord),
		lifeTables:          make(map[predictionClass]*lifeTable),
		arrivalRate:         decayingValue{timeConstant: arrivalRateWindow},
		offeredSlotCount:    decayingValue{timeConstant: offeredLoadWindow},
		learnedReleaseDelay: decayingValue{timeConstant: releaseDelayWindow},
	}
}

// SetOptions applies options to live jobs too. A change takes O(n log n) time.
func (scheduler *Scheduler) SetOptions(options Options, now time.Time) {
	scheduler.advanceClock(now)
	if options = options.applyDefaults(); options == scheduler.options {
		return
	}
	scheduler.options = options
	for _, id := range slices.Sorted(maps.Keys(scheduler.jobs)) {
		job := scheduler.jobs[id]
		job.wasPolicyPreemptive = job.wasPolicyPreemptive || options.Policy.isPreemptive()
		job.maxWait = min(job.maxWait, options.MaxWait)
		scheduler.setState(job, job.state)
	}
}

func (scheduler *Scheduler) advanceClock(now time.Time) {
	current := now.Sub(scheduler.epoch).Seconds()
	elapsed := current - scheduler.now
	if elapsed <= 0 {
		return
	}
	scheduler.now = current
	elapsedTokens := elapsed / scheduler.getTokenInterval()
	scheduler.tokenClock += elapsedTokens
	shortCount := float64(len(scheduler.jobs)) - scheduler.demand.longCount
	scheduler.meanShortCount += (shortCount - scheduler.meanShortCount) * min(1, elapsedTokens/shortCountWindow)
	scheduler.meanLongCount += (scheduler.demand.longCount - scheduler.meanLongCount) * min(1, elapsedTokens/longCountWindow)
	scheduler.expireServerTimers()
}

// Adopt adds a job that was already accepted, with its original deadline. It never
// refuses: history.RunningOn may be unknown or full. A live job with the same ID is replaced.
func (scheduler *Scheduler) Adopt(job Job, history History, now time.Time) {
	scheduler.Finish(job.ID, request.StopReason_LEADER_CHANGED, now)
	record := scheduler.newJobRecord(&job)
	scheduler.jobs[job.ID] = record
	interval := scheduler.getTokenInterval()
	record.tokenCount, record.previousServer = history.TokenCount, history.PreviousServer
	record.hasStarted = history.Started || history.TokenCount > 0
	record.acceptTime -= history.Age.Seconds()
	record.waitStartTime -= history.Waited.Seconds()
	record.waitedTokens = max(0, history.Age.Seconds()/interval-float64(history.TokenCount))
	switch {
	case history.RunningOn != "":
		record.isProgressTimeUnknown = true
		scheduler.occupySlot(record, scheduler.ensureServer(history.RunningOn))
		// Only the first quantum is protected: a new one for every adopted job would leave no victim.
		record.grantTokenCount, record.quantumEnd = 0, scheduler.options.QuantumTokenCount
		scheduler.setState(record, stateRunning)
	case history.Interrupted || history.TokenCount < scheduler.options.QuantumTokenCount || !record.isPreemptible():
		scheduler.setState(record, stateQueued)
	default:
		scheduler.setState(record, statePaused)
	}
}

// ReportProgress sets a job's token count over all attempts. Call it every few
// hundred milliseconds for running jobs, and just before Requeue and Finish.
func (scheduler *Scheduler) ReportProgress(id JobID, tokenCount int, now time.Time) {
	job := scheduler.findJob(id, now)
	if job == nil || tokenCount <= job.tokenCount {
		return
	}
	if job.server != nil {
		scheduler.learnTiming(job, tokenCount)
		scheduler.hasTestedRelease = scheduler.hasTestedRelease || job.isTestingRelease
	}
	isFirstProgress, wasProtected := !job.hasProgressed(), job.tokenCount < job.quantumEnd
	if tokenCount >= job.quantumEnd {
		scheduler.learnFirstQuantum(job)
	}
	if job.tokenCount == 0 {
		scheduler.firstTokenTime = scheduler.now
	}
	job.lifeTable.recordProgress(job.tokenCount, tokenCount)
	job.tokenCount, job.hasStarted = tokenCount, true
	switch {
	case job.state == stateUnresponsive:
		scheduler.setState(job, stateRunning)
	case tokenCount >= job.rankedTokenCount+rankStepTokenCount, isFirstProgress, wasProtected && tokenCount >= job.quantumEnd:
		scheduler.setState(job, job.state)
	}
}

// Pin marks a job as not continuable and cancels its outstanding preemption, if any.
func (scheduler *Scheduler) Pin(id JobID, now time.Time) {
	job := scheduler.findJob(id, now)
	if job == nil {
		return
	}
	if job.isContinuable && !job.mayPin {
		scheduler.pinExpiryTime = scheduler.now + pinMemory
	}
	job.isContinuable = false
	if job.server != nil {
		scheduler.setState(job, stateRunning)
	} else {
		scheduler.setState(job, job.state)
	}
}

// Requeue frees a running job's slot and makes the job wait for another. A
// preempted job is paused; for any other reason it resumes as soon as possible.
func (scheduler *Scheduler) Requeue(id JobID, reason request.StopReason, now time.Time) {
	job := scheduler.findJob(id, now)
	if job == nil || job.server == nil {
		return
	}
	scheduler.vacateSlot(job, reason)
	job.waitStartClock = scheduler.tokenClock
	// An attempt without a token ended no wait or pause, so the previous deadline still applies.
	if job.hasProgressed() {
		job.waitStartTime = scheduler.now
	}
	if reason != request.StopReason_PREEMPTED || job.tokenCount == 0 {
		scheduler.setState(job, stateQueued)
		return
	}
	if job.state == statePreempting {
		latency := scheduler.now - (job.timerNode.key - preemptionTimeout)
		scheduler.confirmationLatency.addSample(latency, serverSampleWindow)
	}
	scheduler.preemptionCount++
	scheduler.setState(job, statePaused)
}

// Finish removes a job in any state. With reason FINISHED the server ended the reply, so
// the slot is free at once and the length is learned; otherwise the release delay applies.
func (scheduler *Scheduler) Finish(id JobID, reason request.StopReason, now time.Time) {
	job := scheduler.findJob(id, now)
	if job == nil {
		return
	}
	if job.server != nil {
		if reason == request.StopReason_FINISHED && job.tokenCount > 0 {
			scheduler.queueFinishCount++
			job.lifeTable.recordEnd(job.tokenCount)
			scheduler.learnFirstQuantum(job)
		}
		scheduler.vacateSlot(job, reason)
	}
	job.rankNode.remove()
	job.timerNode.remove()
	scheduler.setDemand(job, demand{})
	delete(scheduler.jobs, id)
	if len(scheduler.jobs) == 0 {
		scheduler.demand = demand{} // Discards accumulated rounding errors.
	}
}

// findJob advances the clock to now and returns the live job with the given ID, or nil.
func (scheduler *Scheduler) findJob(id JobID, now time.Time) *jobRecord {
	scheduler.advanceClock(now)
	return scheduler.jobs[id]
}

func (scheduler *Scheduler) occupySlot(job *jobRecord, server *serverRecord) {
	job.server, job.grantTokenCount = server, job.tokenCount
	job.grantTime, job.progressTime = scheduler.now, scheduler.now
	job.quantumEnd = job.tokenCount + scheduler.options.QuantumTokenCount
	if job.state == statePaused {
		// A job that resumes early, in a spare slot, is protected only until its first token.
		// With whole quanta, such jobs would close every slot of a small pool to arrivals.
		job.quantumEnd = job.tokenCount + 1
	}
	server.runningCount++
	scheduler.runningCount++
	scheduler.indexServer(server)
	job.isTestingRelease = server.freeCount == 0 && server.lastRelease != nil && scheduler.now-server.lastRelease.node.key < progressLatency
	scheduler.affinity.storeValue(job.affinityKey, server.name, scheduler.slotCount)
	scheduler.setState(job, stateRunning)
}

func (scheduler *Scheduler) vacateSlot(job *jobRecord, reason request.StopReason) {
	server := job.server
	job.server, job.previousServer, job.avoidedServer = nil, server.name, ""
	server.runningCount--
	scheduler.runningCount--
	if job.isCountedLong {
		job.isCountedLong = false
		server.longCount--
	}
	switch reason {
	case request.StopReason_FINISHED:
	case request.StopReason_SERVER_BUSY:
		scheduler.learnReleaseDelay(server)
		fallthrough
	case request.StopReason_SERVER_FAILED:
		job.avoidedServer = server.name
		scheduler.suspendedServers.setKey(&server.suspensionNode, scheduler.now+suspensionDuration)
	default:
		scheduler.beginRelease(server)
	}
	scheduler.indexServer(server)
}
