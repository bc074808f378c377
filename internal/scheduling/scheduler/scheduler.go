// Package scheduler owns the slots of one cell of generation servers. It admits
// jobs, grants slots, and pauses long jobs so that short ones start at once.
//
// The model has three parts. A job's first quantum of tokens is protected from preemption. Every waiting
// job has a deadline, and the less slack it has, the higher the tier of running jobs that it may preempt
// (dispatch.go). A job is admitted only if the paused ones still get their turns (admission.go), and is accepted
// only once its start is certain (arrivals.go).
//
// The package performs no I/O, starts no goroutines and is not safe for concurrent use. Callers pass the
// current time, so identical inputs produce identical decisions. Calls that name an unknown job or server are ignored.
package scheduler

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/latency"
)

// Scheduler schedules the jobs of one cell. Its times are offsets from epoch.
type Scheduler struct {
	options   Options
	random    *rand.Rand
	epoch     time.Time
	now       time.Duration
	decisions Decisions

	jobs map[JobID]*jobRecord
	// demand is the sum of the jobs' demands.
	demand   demand
	arrivals arrivalQueue
	// starts, continuations and resumptions hold the accepted jobs of stateQueued, stateInterrupted and stateDue.
	starts, continuations, resumptions deadlineQueue
	// These hold the jobs of statePaused, best rank first, and those of stateYielded and
	// stateBacklogged, oldest first.
	pausedJobs, yieldedJobs, backlog priorityQueue[jobRecord]
	// excludedJobs holds the jobs of stateExcluded.
	excludedJobs priorityQueue[jobRecord]
	// runningJobs holds the jobs of stateRunning, next victim first.
	runningJobs [tierCount]priorityQueue[jobRecord]
	// dueTimers ages the jobs of statePaused and ends that state and stateExcluded. preemptionTimers ends statePreempting.
	dueTimers, preemptionTimers priorityQueue[jobRecord]

	// placingJobID is 0 except during placeJob.
	placingJobID JobID

	servers map[string]*serverRecord
	// serverList has the values of servers in a reproducible order.
	serverList []*serverRecord
	// availableServers holds the servers with a free slot, lowest load first. probeServers holds those with PreferenceProbe.
	availableServers, probeServers priorityQueue[serverRecord]
	availableServersByHome         map[string]*priorityQueue[serverRecord]
	// overcommittedServers holds the servers that need preemptions of their own jobs.
	overcommittedServers priorityQueue[serverRecord]
	releases             priorityQueue[slotRelease]
	// vacantCount counts the usable slots that are free or under release. A release on a failed server yields no slot.
	vacantCount int
	// awaitedServers holds the servers with waitingJobs. choiceTimers makes waiting jobs select a server again.
	awaitedServers priorityQueue[serverRecord]
	choiceTimers   priorityQueue[jobRecord]
	// selectionCount counts the calls of selectByCost.
	selectionCount uint64
	// prefixHolders maps the hash of a first block to the servers that have received it.
	prefixHolders recentTable[[]*serverRecord]
	evictions     evictionModel
	// workingSet is the sum of those of the servers.
	workingSet workingSet
	gain       cacheGain
	// capacity counts the usable slots, freeCount the grantable ones, and occupiedCount those that jobs hold.
	capacity, freeCount, occupiedCount int
	// runningCount counts the jobs that hold slots.
	runningCount int

	latency latency.Model
	// lateServer is the server that last refused a released slot, or nil.
	lateServer *latency.Server
	// hasTestedRelease is set once an attempt with isTestingRelease has produced a token.
	hasTestedRelease bool
	// resumeStartTime is set by DelayResumptions.
	resumeStartTime time.Duration
	// wideMarginEndTime is set by distrustPreemptionTime.
	wideMarginEndTime time.Duration
	// Until startRetryEndTime a queued job without slack is trying the slots that servers may release late.
	// No started job with slack gets a slot meanwhile, because it could take the one that has become free.
	startRetryEndTime time.Duration
	lifeTables        map[predictionClass]*lifeTable
	cellLifeTable     lifeTable
	load              offeredLoad
	overload          overloadDetector
	segregation       segregation
	// overloadStartTime is the last time at which no job with a deadline waited or was paused.
	overloadStartTime time.Duration
	// pinProbability is 1 after a job without Job.MayPin was pinned in its turn, and decays with each job that was not.
	pinProbability float64
	// typicalFootprint is the recent mean of the arrivals' KV cache tokens.
	typicalFootprint sampleMean
	// typicalCachedFraction is the recent mean part of a prompt that some server has cached.
	// shortCachedFraction covers only the prompts below prefix.LongPromptTokenCount.
	typicalCachedFraction, shortCachedFraction sampleMean
	// typicalTurn is the recent mean duration of a first turn, in seconds.
	typicalTurn sampleMean
	retries     retrySchedule

	admissionCount, refusalCount, preemptionCount uint64
}

// New returns a scheduler without servers or jobs.
func New(options Options, now time.Time) *Scheduler {
	return &Scheduler{
		options:    options.applyDefaults(),
		random:     rand.New(rand.NewPCG(options.Seed, 0)),
		epoch:      now,
		jobs:       make(map[JobID]*jobRecord),
		servers:    make(map[string]*serverRecord),
		lifeTables: make(map[predictionClass]*lifeTable),

		availableServersByHome: make(map[string]*priorityQueue[serverRecord]),
	}
}

// SetOptions applies options to live jobs too. A change takes O(n log n) time.
func (scheduler *Scheduler) SetOptions(options Options, now time.Time) {
	scheduler.advanceClock(now)
	if options = options.applyDefaults(); options == scheduler.options {
		return
	}
	scheduler.options, scheduler.arrivals.reviewTime = options, scheduler.now
	for _, release := range scheduler.releases.listItems() {
		endTime := release.startTime + scheduler.computeReleaseDelay(&release.server.latency)
		scheduler.releases.setKey(&release.node, float64(endTime))
	}
	scheduler.expireReleases()
	for _, id := range slices.Sorted(maps.Keys(scheduler.jobs)) {
		job := scheduler.jobs[id]
		job.wasPolicyPreemptive = job.wasPolicyPreemptive || options.Policy.isPreemptive()
		job.maxWait = min(job.maxWait, options.MaxWait)
		scheduler.updateJob(job)
	}
}

func (scheduler *Scheduler) advanceClock(now time.Time) {
	elapsed := now.Sub(scheduler.epoch) - scheduler.now
	if elapsed <= 0 {
		return
	}
	scheduler.now += elapsed
	if len(scheduler.jobs) == scheduler.runningCount+scheduler.countYieldedJobs() {
		scheduler.overloadStartTime = scheduler.now
	}
	scheduler.load.decay(elapsed, scheduler.computeLoadWindow())
	scheduler.arrivals.progress.advanceTime(elapsed, scheduler.options.MaxWait)
	scheduler.advanceOverload(elapsed)
	scheduler.expireReleases()
}

// findJob advances the clock to now and returns the live job with the given ID, or nil.
func (scheduler *Scheduler) findJob(id JobID, now time.Time) *jobRecord {
	scheduler.advanceClock(now)
	return scheduler.jobs[id]
}

// Adopt adds a job that was already accepted, with its original deadline. It never
// refuses: history.RunningOn may be unknown or full. A live job with the same ID is replaced.
func (scheduler *Scheduler) Adopt(job Job, history History, now time.Time) {
	scheduler.Finish(job.ID, request.StopReason_LEADER_CHANGED, now)
	record := scheduler.newJobRecord(&job)
	scheduler.jobs[job.ID], record.isAccepted, record.wasGranted = record, true, true
	record.tokenCount = record.countTokensPerChoice(history.TokenCount)
	if history.PreviousServer != "" && history.RunningOn == "" {
		server := scheduler.ensureServer(history.PreviousServer)
		scheduler.storeContext(record, server, record.getInputTokenCount()-scheduler.countCachedTokens(record, server))
	}
	record.hasStarted = history.Started || history.TokenCount > 0
	record.failedServer = history.FailedServer
	record.acceptTime -= history.Age
	record.waitStartTime -= history.Waited
	if history.RunningOn == "" && job.Yields && !record.hasStarted {
		scheduler.setState(record, stateBacklogged)
		return
	}
	if history.RunningOn == "" && !record.LowPriority {
		// A new cell cannot tell for how long its predecessor was overloaded.
		startTime := scheduler.now - scheduler.options.MaxPause - scheduler.options.MaxWait
		scheduler.overloadStartTime = min(scheduler.overloadStartTime, startTime)
	}
	if history.RunningOn == "" {
		if !record.hasStarted && !scheduler.hasTestedRelease {
			scheduler.distrustPreemptionTime()
		}
		scheduler.setState(record, scheduler.selectWaitingState(record, history.Interrupted))
		return
	}
	scheduler.occupySlot(record, scheduler.ensureServer(history.RunningOn), stateRunning)
	attempt := &record.attempt
	attempt.startTokenCount = record.countTokensPerChoice(history.GrantTokenCount)
	attempt.isAdopted, attempt.hasProgressed = true, record.tokenCount > attempt.startTokenCount
	if attempt.hasProgressed {
		attempt.server.prefills.addAttempts(-1, scheduler.now)
	}
	if attempt.startTokenCount > 0 { // The resumption may have been due.
		attempt.quantumEnd = attempt.startTokenCount + scheduler.options.QuantumTokenCount
	}
	scheduler.updateJob(record)
}

// ReportProgress sets a job's token count over all attempts, withheld tokens included. Call it for
// an attempt's first token, every few hundred milliseconds afterwards, and just before Requeue and Finish.
func (scheduler *Scheduler) ReportProgress(id JobID, tokenCount int, now time.Time) {
	job := scheduler.findJob(id, now)
	if job == nil || !job.isAccepted {
		return
	}
	if tokenCount = job.countTokensPerChoice(tokenCount); tokenCount <= job.tokenCount {
		return
	}
	wasProtected := job.isProtected()
	if job.attempt.server != nil {
		scheduler.learnContention(job, tokenCount-job.tokenCount)
		scheduler.learnLatency(job, tokenCount-job.tokenCount)
		job.attempt.hasProgressed, job.attempt.isUnresponsive = true, false
	}
	job.lifeTable.recordProgress(job.tokenCount, tokenCount)
	scheduler.cellLifeTable.recordProgress(job.tokenCount, tokenCount)
	job.tokenCount, job.hasStarted, job.refusalCount = tokenCount, true, 0
	if job.attempt.tier == tierRanked && tokenCount < job.rankedTokenCount+scheduler.getRankStepTokenCount() {
		return
	}
	scheduler.updateJob(job)
	if wasProtected && !job.isProtected() {
		scheduler.recordTurnEnd(job)
	}
}

// Pin marks a job as not continuable and cancels its outstanding preemption, if any.
func (scheduler *Scheduler) Pin(id JobID, now time.Time) {
	job := scheduler.findJob(id, now)
	if job == nil || !job.Continuable && !job.Yields {
		return
	}
	if !job.MayPin && job.isProtected() {
		scheduler.pinProbability = 1
	}
	job.Continuable, job.Yields = false, false
	switch {
	case job.attempt.server == nil:
		scheduler.setState(job, scheduler.selectWaitingState(job, true))
	case job.state == statePreempting:
		scheduler.setState(job, stateRunning)
	default:
		scheduler.updateJob(job)
	}
}

// SetLowPriority changes Job.LowPriority of a live job. A paused job that regains its priority resumes at once.
func (scheduler *Scheduler) SetLowPriority(id JobID, isLowPriority bool, now time.Time) {
	job := scheduler.findJob(id, now)
	if job == nil || job.Yields || job.LowPriority == isLowPriority {
		return
	}
	job.LowPriority = isLowPriority
	if job.hasStarted && !isLowPriority {
		// The time spent yielding counts toward neither max_pause nor max_slowdown.
		job.waitStartTime = scheduler.now
		job.acceptTime = max(job.acceptTime, scheduler.now-scheduler.computeDecodingTime(float64(job.tokenCount)))
	}
	if job.attempt.server == nil {
		scheduler.setState(job, scheduler.selectWaitingState(job, true))
	} else {
		scheduler.updateJob(job)
	}
}

// SetWithheldTokens sets the number of a running job's tokens that the end of its attempt would discard, such as
// those of an open tool call. The job is not preempted while that is positive. Requeue subtracts it.
func (scheduler *Scheduler) SetWithheldTokens(id JobID, tokenCount int, now time.Time) {
	job := scheduler.findJob(id, now)
	if job == nil || job.attempt.server == nil {
		return
	}
	if tokenCount = max(0, tokenCount); job.attempt.withheldTokenCount != tokenCount {
		job.attempt.withheldTokenCount = tokenCount
		scheduler.updateJob(job)
	}
}

// Requeue frees a running job's slot and makes the job wait for another. A
// preempted job is paused; for any other reason it resumes as soon as possible.
func (scheduler *Scheduler) Requeue(id JobID, reason request.StopReason, now time.Time) {
	job := scheduler.findJob(id, now)
	if job == nil || job.attempt.server == nil {
		return
	}
	ended := job.attempt
	if ended.hasProgressed && job.tokenCount-ended.withheldTokenCount > ended.startTokenCount {
		job.backoff = 0
	}
	scheduler.vacateSlot(job, reason)
	job.tokenCount = max(0, job.tokenCount-ended.withheldTokenCount)
	// A pause is the time between two tokens that the client gets. An attempt that
	// delivered none ended no wait or pause, so the previous deadline still applies.
	if job.tokenCount > ended.startTokenCount {
		job.waitStartTime = scheduler.now
	}
	isPreempted := reason == request.StopReason_PREEMPTED
	if isPreempted && job.hasStarted {
		scheduler.preemptionCount++
	}
	scheduler.setState(job, scheduler.selectWaitingState(job, !isPreempted))
}

// Finish removes a job in any state. With reason FINISHED the server ended the reply, so
// the slot is free at once and the length is learned; otherwise the release delay applies.
func (scheduler *Scheduler) Finish(id JobID, reason request.StopReason, now time.Time) {
	if job := scheduler.findJob(id, now); job != nil {
		scheduler.removeJob(job, reason)
	}
}

func (scheduler *Scheduler) removeJob(job *jobRecord, reason request.StopReason) {
	if job.attempt.server != nil {
		if reason == request.StopReason_FINISHED && job.tokenCount > 0 {
			job.lifeTable.recordEnd(job.tokenCount)
			scheduler.cellLifeTable.recordEnd(job.tokenCount)
			if job.demand.heldCount > 0 {
				scheduler.recordTurnEnd(job)
			}
		}
		scheduler.vacateSlot(job, reason)
	}
	scheduler.dequeueJob(job)
	scheduler.setDemand(job, demand{})
	delete(scheduler.jobs, job.ID)
	if len(scheduler.jobs) == 0 {
		scheduler.demand = demand{} // Discards accumulated rounding errors.
	}
}
