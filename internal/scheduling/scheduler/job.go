package scheduler

import (
	"time"

	"lengthwise/internal/scheduling/predictor"
)

const (
	// assumedTokenLimit is the worst-case length of a job without an output limit.
	assumedTokenLimit = 32768
	// durationSafetyFactor allows for servers to run slower than they were observed to.
	durationSafetyFactor = 2
	// progressLatency is the assumed interval between progress reports.
	progressLatency seconds = 0.25
	// pinMemory is the time after an unannounced Pin during which any job is expected to pin.
	pinMemory seconds = 600
	// rankStepTokenCount is the progress after which a running job is ranked again.
	rankStepTokenCount = 32
	// minHorizon is the result of subtractMargin for a bound that leaves no time for a preemption.
	minHorizon seconds = 0.001
	// startTargetFraction is the part of max_wait by which a job should start. The rest allows for a failover.
	startTargetFraction = 0.5
	// pauseTargetFraction is the part of max_pause after which a paused job preempts another.
	pauseTargetFraction = 0.65
)

// JobID identifies a job. The caller chooses it, and it must be unique among live jobs.
type JobID uint64

// Job describes a request to the scheduler.
type Job struct {
	ID               JobID
	Distribution     predictor.Distribution
	PromptTokenCount int
	// MaxTokenCount is the output limit, or 0 if there is none.
	MaxTokenCount int
	// AffinityKey is equal for jobs that share a prompt prefix, or 0.
	AffinityKey uint64
	// Continuable is false for a job that must never be preempted.
	Continuable bool
	// MayPin announces that the job may become non-continuable while it runs, as with a tool call.
	MayPin bool
}

// History is the past of a job that another scheduler admitted.
type History struct {
	// Age is the time since acceptance.
	Age time.Duration
	// Waited is the duration of the current wait or pause.
	Waited     time.Duration
	TokenCount int
	Started    bool
	// Interrupted is set if a failure, not a preemption, ended the last attempt. Such a job resumes as soon as possible.
	Interrupted bool
	// RunningOn is the server on which the job holds a slot, or "" if the job waits.
	RunningOn string
	// PreviousServer is the server of the last attempt, if any.
	PreviousServer string
}

type jobState uint8

const (
	// stateQueued waits for a first start, or for a resumption after a failure.
	stateQueued jobState = iota
	// statePaused was preempted and waits for a spare slot.
	statePaused
	// stateDue is near max_pause and preempts jobs that have completed their quantum.
	stateDue
	// stateCritical is about to miss its deadline and preempts jobs even within their quantum.
	stateCritical
	stateRunning
	// statePreempting holds a slot until the preemption is confirmed.
	statePreempting
	// stateUnresponsive holds a slot and did not confirm its preemption within preemptionTimeout.
	stateUnresponsive
)

type jobRecord struct {
	id                                JobID
	state                             jobState
	isContinuable, mayPin, hasStarted bool
	// wasPolicyPreemptive stays set after a change of policy, because admission has counted on preempting the job.
	wasPolicyPreemptive bool
	// maxWait is the lowest Options.MaxWait since the job's admission.
	maxWait time.Duration
	// quantumEnd is the token count at which the current attempt loses its protection.
	quantumEnd                      int
	isProgressTimeUnknown           bool
	isCountedLong, isTestingRelease bool
	tokenCount, grantTokenCount     int
	rankedTokenCount                int
	grantTime, progressTime         seconds
	server                          *serverRecord
	lifeTable                       *lifeTable
	promptTokenCount, maxTokenCount int
	affinityKey                     uint64
	previousServer, avoidedServer   string
	acceptTime, waitStartTime       seconds
	// waitStartClock is the token clock at waitStartTime; waitedTokens sums the earlier waits on that clock.
	waitStartClock, waitedTokens float64
	hazards                      hazards
	forecast                     lengthForecast
	demand                       demand
	rankNode, timerNode          queueNode[jobRecord]
}

func (job *jobRecord) getInputTokenCount() int { return job.promptTokenCount + job.tokenCount }

func (job *jobRecord) getTokenLimit() int {
	if job.maxTokenCount > 0 {
		return job.maxTokenCount
	}
	return max(assumedTokenLimit, 2*job.tokenCount)
}

func (scheduler *Scheduler) newJobRecord(job *Job) *jobRecord {
	record := &jobRecord{
		id: job.ID, isContinuable: job.Continuable, mayPin: job.MayPin, affinityKey: job.AffinityKey,
		promptTokenCount: job.PromptTokenCount, maxTokenCount: job.MaxTokenCount,
		wasPolicyPreemptive: scheduler.options.Policy.isPreemptive(), maxWait: scheduler.options.MaxWait,
		acceptTime: scheduler.now, waitStartTime: scheduler.now, waitStartClock: scheduler.tokenClock,
	}
	record.rankNode.item, record.timerNode.item = record, record
	distribution := &job.Distribution
	if scheduler.options.Policy == PolicyFeedback {
		distribution = &predictor.Distribution{}
	}
	class := classifyPrediction(distribution)
	if record.lifeTable = scheduler.lifeTables[class]; record.lifeTable == nil {
		record.lifeTable = &lifeTable{}
		scheduler.lifeTables[class] = record.lifeTable
	}
	observations := record.lifeTable
	if scheduler.options.DisableCalibration {
		observations = &lifeTable{}
	}
	record.hazards = observations.calibratePrediction(distribution)
	record.forecast = record.hazards.computeForecast(0, record.getTokenLimit())
	return record
}

func (job *jobRecord) isPreemptible() bool {
	return job.isContinuable && job.wasPolicyPreemptive && job.state != stateUnresponsive
}

// hasProgressed reports whether the current attempt has produced a token.
func (job *jobRecord) hasProgressed() bool { return job.tokenCount > job.grantTokenCount }

// getQuantumRemainder returns the number of protected tokens left in the job's current or next attempt.
func (scheduler *Scheduler) getQuantumRemainder(job *jobRecord) int {
	if job.server == nil {
		return scheduler.options.QuantumTokenCount
	}
	return max(0, job.quantumEnd-job.tokenCount)
}

// isYielding reports whether job is within a quantum but probably long. It then gives way to an arrival that finds no other victim.
func (scheduler *Scheduler) isYielding(job *jobRecord) bool {
	return job.server != nil && job.hasProgressed() && job.tokenCount < job.quantumEnd &&
		(job.tokenCount >= scheduler.options.QuantumTokenCount || job.isLikelyLong())
}

// setState puts job in the queues of state and updates its rank and its share of the total demand.
func (scheduler *Scheduler) setState(job *jobRecord, state jobState) {
	job.state, job.rankedTokenCount = state, job.tokenCount
	job.forecast = job.hazards.computeForecast(job.tokenCount, job.getTokenLimit())
	scheduler.setDemand(job, scheduler.computeDemand(job))
	switch state {
	case stateQueued:
		scheduler.queuedByRank.setKey(&job.rankNode, scheduler.computeWaitingKey(job))
		scheduler.queuedByDeadline.setKey(&job.timerNode, scheduler.computeCriticalTime(job))
	case statePaused:
		scheduler.pausedByRank.setKey(&job.rankNode, scheduler.computeWaitingKey(job))
		scheduler.pausedByDeadline.setKey(&job.timerNode, min(job.waitStartTime+scheduler.getPauseTarget(), scheduler.computeNextAgingTime()))
	case stateDue:
		job.rankNode.remove()
		scheduler.dueJobs.setKey(&job.timerNode, scheduler.computeCriticalTime(job))
	case stateCritical:
		job.rankNode.remove()
		queue := &scheduler.criticalStarts
		if job.hasStarted {
			queue = &scheduler.criticalResumptions
		}
		queue.setKey(&job.timerNode, job.waitStartTime)
	case stateRunning, stateUnresponsive:
		job.timerNode.remove()
		scheduler.indexRunningJob(job)
	case statePreempting:
		job.rankNode.remove()
		if job.timerNode.queue == nil {
			scheduler.preemptingJobs.setKey(&job.timerNode, scheduler.now+preemptionTimeout)
		}
	}
}

func (scheduler *Scheduler) indexRunningJob(job *jobRecord) {
	if !job.isCountedLong && job.tokenCount >= scheduler.options.QuantumTokenCount {
		job.isCountedLong = true
		job.server.longCount++
	}
	switch {
	case job.tokenCount == 0:
		scheduler.prefillingJobs.setKey(&job.rankNode, job.grantTime)
	case !job.isPreemptible():
		job.rankNode.remove()
	case !job.hasProgressed():
		scheduler.protectedJobs.setKey(&job.rankNode, 0)
	case scheduler.isYielding(job):
		scheduler.yieldingJobs.setKey(&job.rankNode, -float64(job.tokenCount))
	case scheduler.getQuantumRemainder(job) > 0:
		scheduler.protectedJobs.setKey(&job.rankNode, -float64(job.tokenCount))
	default:
		scheduler.victims.setKey(&job.rankNode, -scheduler.computeVictimScore(job))
	}
}

// subtractMargin returns the part of a wait bound that is left after the time to preempt a job and deliver a grant.
func (scheduler *Scheduler) subtractMargin(bound time.Duration) seconds {
	const maxDeliveryMargin seconds = 1
	margin := min(bound.Seconds()/5, maxDeliveryMargin) + scheduler.getReleaseDelay()
	return max(minHorizon, bound.Seconds()-margin)
}

// computeCriticalTime returns the time at which a waiting job enters stateCritical.
func (scheduler *Scheduler) computeCriticalTime(job *jobRecord) seconds {
	if job.hasStarted {
		return job.waitStartTime + scheduler.getPauseHorizon()
	}
	return job.waitStartTime + min(startTargetFraction*job.maxWait.Seconds(), scheduler.subtractMargin(job.maxWait))
}

// IsStartOverdue reports whether the job has no token yet, and would be critical if it were still queued.
func (scheduler *Scheduler) IsStartOverdue(id JobID, now time.Time) bool {
	job := scheduler.findJob(id, now)
	return job != nil && job.tokenCount == 0 && scheduler.now-job.acceptTime >= startTargetFraction*job.maxWait.Seconds()
}

// getPauseHorizon returns the duration after which a paused job enters stateCritical. It
// allows for a critical start to take the slot first and keep it until its first token.
func (scheduler *Scheduler) getPauseHorizon() seconds {
	horizon := scheduler.subtractMargin(scheduler.options.MaxPause)
	return max(horizon/2, horizon-scheduler.getMinRoundDuration())
}

// getPauseTarget returns the duration after which a paused job enters stateDue.
func (scheduler *Scheduler) getPauseTarget() seconds {
	return pauseTargetFraction * scheduler.getPauseHorizon()
}
