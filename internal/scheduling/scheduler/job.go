package scheduler

import (
	"cmp"
	"time"

	"lengthwise/internal/scheduling/predictor"
	"lengthwise/internal/scheduling/prefix"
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
	// ChoiceCount is the number of replies, each of which needs a slot of the same server. 0 means 1.
	// A job with several is never preempted. MaxTokenCount applies to each, and reported token counts to their sum.
	ChoiceCount int
	// PrefixHashes describes the prompt to the model of the servers' prefix caches.
	PrefixHashes prefix.Hashes
	// AffinityKey is equal for a job and its retry, or 0.
	AffinityKey uint64
	// Source names the replica that connects to the job's servers, or is "".
	Source string
	// Continuable is false for a job that must never be preempted.
	Continuable bool
	// MaxWait lowers Options.MaxWait for the job, unless it is 0. Such a job is accepted only with a slot.
	MaxWait time.Duration
	Client  Client
	// MayPin announces that the job may become non-continuable while it runs.
	MayPin bool
	// LowPriority makes a continuable job yield to every other from its first token on, for any duration.
	LowPriority bool
	// Yields extends LowPriority to any job and any moment, and removes its start deadline. Pin ends it.
	Yields bool
	// HighPriority makes the job precede those that are not accepted yet, and be refused and paused last.
	HighPriority bool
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
	// GrantTokenCount is the TokenCount at which the attempt on RunningOn began. Until it has added a token, Waited goes on.
	GrantTokenCount int
	// PreviousServer is the server of the last attempt, if any.
	PreviousServer string
	// FailedServer is the server of the last attempt if that failed. The job avoids it.
	FailedServer string
}

type jobState uint8

const (
	// stateQueued has no token yet. Its deadline is max_wait, at which it is refused unless it has been accepted.
	stateQueued jobState = iota
	// stateInterrupted was stopped by a failure or within its first quantum, and precedes every arrival.
	stateInterrupted
	// statePaused was preempted and waits for a spare slot.
	statePaused
	// stateDue has used the pause that max_slowdown or max_pause allows, and preempts another job.
	stateDue
	// stateYielded has low priority and waits, without a deadline, for a slot that no other job needs.
	stateYielded
	// stateBacklogged has Job.Yields and no token, and becomes stateYielded when few jobs are.
	stateBacklogged
	// stateExcluded cannot use the free slots. It returns to stateBeforeExclusion, with the same deadline.
	stateExcluded
	// stateReserved holds a slot on a server that has no room for it yet. Its Grant follows when the server has.
	stateReserved
	stateRunning
	// statePreempting holds a slot until the preemption is confirmed.
	statePreempting
)

// tier orders running jobs by the harm of preempting them.
type tier uint8

const (
	tierLowPriority tier = iota
	// tierRanked has no protection. The worst rank is preempted first.
	tierRanked
	// tierResumed is within the quantum that follows stateDue.
	tierResumed
	// tierLate is within a quantum that max_slowdown requires. It yields only to a job without slack.
	tierLate
	// tierProtected is within its first quantum.
	tierProtected
	// tierRefilling has started earlier, and its current attempt has no token yet.
	tierRefilling
	// tierStarting has no token yet. Preempting it would undo its start.
	tierStarting
	// tierPinned cannot be preempted.
	tierPinned
	tierCount
)

// attempt is a job's use of a slot. It is zero while the job waits.
type attempt struct {
	server *serverRecord
	tier   tier
	// progressTime is the time of the grant or of the last progress report.
	progressTime time.Duration
	heldSample   tokenSample
	// prefillTime is the value of the server's prefillClock at progressTime.
	prefillTime time.Duration
	// quantumEnd is the token count at which tierResumed or tierLate ends.
	quantumEnd int
	// hasLateQuantum selects tierLate.
	hasLateQuantum bool
	grantTime      time.Duration
	// startTokenCount is the job's token count at the grant.
	startTokenCount int
	// withheldTokenCount is set by SetWithheldTokens.
	withheldTokenCount int
	// prefillTokenCount is the result of countPrefillTokens at the grant.
	prefillTokenCount int
	// matchedFraction and matchAge describe the longest prefix of the input that the server has had, however long ago.
	matchAge        int
	matchedFraction float64
	// isBehindPrefill tells that the time to the first token includes a significant part of other prefills.
	isBehindPrefill bool
	// footprint is the job's part of server.tokenCount.
	footprint     int
	hasProgressed bool
	// isTestingRelease tells that the attempt took a server's last slot just after a disconnect freed it.
	isTestingRelease bool
	// isDistrusted tells that the slot was reserved for lack of a better server.
	isDistrusted bool
	// avoidsUnproven tells that the slot was reserved for a preemption to free a slot that is not unproven.
	avoidsUnproven bool
	// isAdopted is set while progressTime is unknown.
	isAdopted bool
	// isUnresponsive is set from the timeout of a preemption to the next progress report.
	isUnresponsive bool
}

type jobRecord struct {
	Job
	state                jobState
	attempt              attempt
	tokenCount           int
	stateBeforeExclusion jobState
	// rankedTokenCount is the token count that forecast is conditioned on.
	rankedTokenCount int
	// wasPolicyPreemptive stays set after a change of policy, because admission has counted on preempting the job.
	wasPolicyPreemptive bool
	// isAccepted is set once the job can no longer be refused, and wasGranted once it has had a slot.
	isAccepted, wasGranted, hasStarted bool
	// isInLastingOverload tells that the job arrived during one, and isFarBack that a job for each slot preceded it.
	isInLastingOverload, isFarBack bool
	// isLate applies to stateDue. It tells that max_slowdown requires the resumption earlier than max_pause does.
	isLate bool
	// maxWait is the lowest Options.MaxWait since the job's admission.
	maxWait                   time.Duration
	acceptTime, waitStartTime time.Duration
	// acceptanceDelay is the time that the job waited before its acceptance. It is 0 from the first grant on.
	acceptanceDelay time.Duration
	// waitReduction is the amount by which Job.MaxWait has lowered maxWait. It is 0 from the acceptance on.
	waitReduction time.Duration
	// failedServer is the server of the last attempt that failed or was refused.
	failedServer string
	// refusalCount counts the attempts that servers have refused since the last token.
	refusalCount int
	// backoff doubles with each failure since the last token. Until backoffEndTime the job takes no distrusted server.
	backoff, backoffEndTime time.Duration
	// retryTime follows a repeated failure. Until then the job distrusts every server.
	retryTime                       time.Duration
	lifeTable                       *lifeTable
	forecast                        lengthForecast
	demand                          demand
	rankNode, timerNode, choiceNode queueNode[jobRecord]
	// contextServer last computed the job's whole input, when the clock of its cache was contextUseTime.
	contextServer  *serverRecord
	contextUseTime int
	// awaitedServer is nil unless the job waits for that server alone. Otherwise a waiting job is in readyQueue.
	awaitedServer *serverRecord
	readyQueue    *priorityQueue[jobRecord]
	// cachedTokenCount is the part of the input that the job expects to find cached in its current or next attempt.
	cachedTokenCount int
	// deadline is the job's key in deadlineQueue, which is nil unless the job is in one.
	deadline      time.Duration
	deadlineQueue *deadlineQueue
}

func (scheduler *Scheduler) newJobRecord(job *Job) *jobRecord {
	record := &jobRecord{
		Job: *job, wasPolicyPreemptive: scheduler.options.Policy.isPreemptive(),
		maxWait:    min(cmp.Or(job.MaxWait, never), scheduler.options.MaxWait),
		acceptTime: scheduler.now, waitStartTime: scheduler.now,
	}
	record.LowPriority = job.LowPriority || job.Yields
	record.HighPriority = job.HighPriority && !job.Yields
	record.Client = min(job.Client, ClientAwaitsID)
	record.ChoiceCount = max(1, job.ChoiceCount)
	record.Continuable = job.Continuable && record.ChoiceCount == 1
	record.rankNode.item, record.timerNode.item, record.choiceNode.item = record, record, record
	class := classifyPrediction(&job.Distribution)
	if record.lifeTable = scheduler.lifeTables[class]; record.lifeTable == nil {
		record.lifeTable = &lifeTable{}
		scheduler.lifeTables[class] = record.lifeTable
	}
	scheduler.updateForecast(record)
	return record
}

func (scheduler *Scheduler) updateForecast(job *jobRecord) {
	job.rankedTokenCount = job.tokenCount
	hazards := scheduler.calibratePrediction(job)
	job.forecast = hazards.computeForecast(job.tokenCount, scheduler.options.QuantumTokenCount, job.getTokenLimit())
}

// getOrderTime orders the jobs with a deadline, so that neither an early acceptance nor Job.MaxWait changes a position.
func (job *jobRecord) getOrderTime() time.Duration {
	return job.deadline - job.acceptanceDelay + job.waitReduction
}

// computeOrderKey returns the job's key in deadlineQueue.readyJobs.
func (job *jobRecord) computeOrderKey() float64 {
	if job.HighPriority && !job.isAccepted {
		return float64(job.getOrderTime() - 2*MaxAcceptanceWait)
	}
	return float64(job.getOrderTime())
}

func (job *jobRecord) getInputTokenCount() int { return job.PromptTokenCount + job.tokenCount }

func (job *jobRecord) countTokensPerChoice(tokenCount int) int {
	return (tokenCount + job.ChoiceCount - 1) / job.ChoiceCount
}

// getTokenLimit returns the job's worst-case length.
func (job *jobRecord) getTokenLimit() int {
	if job.MaxTokenCount > 0 {
		return max(job.MaxTokenCount, job.tokenCount+1)
	}
	return max(predictor.Thresholds[predictor.ThresholdCount-1], 2*job.tokenCount)
}

func (job *jobRecord) isPreemptible() bool {
	attempt := &job.attempt
	return (job.Yields || job.keepsOutput()) && job.wasPolicyPreemptive && !attempt.isUnresponsive &&
		(attempt.server == nil || !attempt.server.pinsJobs)
}

func (job *jobRecord) isLateAndDue() bool { return job.state == stateDue && job.isLate }

// isProtected reports whether the job holds a slot that an arrival must wait for, and that it will yield later.
func (job *jobRecord) isProtected() bool {
	return job.state == stateRunning && job.attempt.tier >= tierProtected && job.attempt.tier < tierPinned
}

// selectWaitingState returns the state of a job without a slot. isInterrupted tells that it did not stop by a preemption.
func (scheduler *Scheduler) selectWaitingState(job *jobRecord, isInterrupted bool) jobState {
	switch {
	case job.Yields:
		return stateYielded
	case !job.hasStarted:
		return stateQueued
	case job.LowPriority && job.isPreemptible():
		return stateYielded
	case isInterrupted || job.tokenCount < scheduler.options.QuantumTokenCount || !job.isPreemptible():
		return stateInterrupted
	default:
		return statePaused
	}
}

// classifyRunningJob returns the tier of a job that holds a slot, and its key there. The lowest key is preempted first.
func (scheduler *Scheduler) classifyRunningJob(job *jobRecord) (tier, float64) {
	attempt, tokenCount := &job.attempt, float64(job.tokenCount)
	switch {
	case !job.isPreemptible():
		return tierPinned, 0
	case job.Yields, job.LowPriority && job.hasStarted:
		return tierLowPriority, job.computeYieldKey()
	case !job.hasStarted:
		return tierStarting, 0
	case !attempt.hasProgressed:
		return tierRefilling, -float64(attempt.progressTime)
	case job.tokenCount < scheduler.options.QuantumTokenCount:
		return tierProtected, -tokenCount
	case attempt.hasLateQuantum && job.tokenCount < attempt.quantumEnd:
		return tierLate, float64(attempt.quantumEnd) - tokenCount
	case job.tokenCount < attempt.quantumEnd:
		return tierResumed, float64(attempt.quantumEnd) - tokenCount
	default:
		return tierRanked, scheduler.computePreemptionCost(job)
	}
}

func (scheduler *Scheduler) dequeueJob(job *jobRecord) {
	scheduler.endServerWait(job)
	job.rankNode.remove()
	job.timerNode.remove()
	if job.deadlineQueue != nil {
		job.deadlineQueue.removeJob(job)
	}
}

func (scheduler *Scheduler) setState(job *jobRecord, state jobState) {
	scheduler.dequeueJob(job)
	job.state = state
	if state < stateBacklogged && scheduler.getCacheGain() > 0 {
		job.cachedTokenCount = scheduler.findLongestMatch(job)
		scheduler.choiceTimers.setKey(&job.choiceNode, float64(scheduler.now))
	}
	if state == statePreempting {
		scheduler.preemptionTimers.setKey(&job.timerNode, float64(scheduler.now+safetyFactor*reportLatency))
	}
	scheduler.updateJob(job)
}

// updateJob recomputes a job's forecast, its keys in the queues of its state, and its share of the demand.
func (scheduler *Scheduler) updateJob(job *jobRecord) {
	scheduler.updateForecast(job)
	switch job.state {
	case stateQueued:
		queue := &scheduler.arrivals.deadlineQueue
		if job.isAccepted {
			queue = &scheduler.starts
		}
		queue.setDeadline(job, job.waitStartTime+job.maxWait)
	case stateInterrupted:
		scheduler.continuations.setDeadline(job, scheduler.computeResumptionDeadline(job))
	case stateDue:
		scheduler.resumptions.setDeadline(job, scheduler.computeResumptionDeadline(job))
	case statePaused:
		job.queueJob(&scheduler.pausedJobs, scheduler.computeRank(job))
		scheduler.dueTimers.setKey(&job.timerNode, float64(min(scheduler.computeDueTime(job), scheduler.computeNextAgingTime())))
	case stateYielded:
		job.queueJob(&scheduler.yieldedJobs, job.acceptTime.Seconds())
	case stateBacklogged:
		scheduler.backlog.setKey(&job.rankNode, job.acceptTime.Seconds())
	case stateExcluded:
		scheduler.excludedJobs.setKey(&job.rankNode, 0)
		scheduler.dueTimers.setKey(&job.timerNode, float64(scheduler.now+reportLatency))
	case stateReserved, stateRunning, statePreempting:
		job.attempt.server.outlook.isCurrent = false
		tier, key := scheduler.classifyRunningJob(job)
		scheduler.setFootprint(job, tier, scheduler.computeFootprint(job, job.attempt.server))
		if job.state == stateRunning {
			scheduler.runningJobs[tier].setKey(&job.rankNode, key)
		}
	}
	scheduler.setDemand(job, scheduler.computeDemand(job))
}
