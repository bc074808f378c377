package simulator

import (
	"cmp"
	"time"

	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/predictor"
	"lengthwise/internal/scheduling/scheduler"
	"lengthwise/internal/tools/report"
	"lengthwise/internal/tools/workload"
)

// job is one client request.
type job struct {
	id                 scheduler.JobID
	observedTokenCount int
	// tokenCount counts the tokens kept from the attempts that have ended, and generatedTokenCount the discarded ones too.
	tokenCount, generatedTokenCount, inputTokenCount int
	isPinned, hasStarted, isBatch                    bool
	leaderIndex, retryCount                          int
	submitTime, acceptTime, lastTokenTime            time.Duration
	description                                      scheduler.Job
	affinityKeys                                     cell.AffinityKeys
	// triedCells holds the indexes of the cells that got the current submission.
	triedCells []int
	// host is nil without RoutingCells, and attempt is nil while the job waits in its cell.
	host    *cellHost
	attempt *attempt
	arrival workload.Arrival
	// session is nil in an open-loop workload.
	session *workload.Session
	sample  report.Sample
}

func (simulation *simulation) scheduleNextArrival() {
	if arrival, hasArrival := simulation.generator.Next(); hasArrival {
		simulation.scheduleArrival(arrival, nil)
	}
}

// scheduleNextTurn does nothing if session is nil.
func (simulation *simulation) scheduleNextTurn(session *workload.Session) {
	if session == nil {
		return
	}
	if arrival, hasArrival := session.Next(simulation.clock.now); hasArrival {
		simulation.scheduleArrival(arrival, session)
	}
}

func (simulation *simulation) scheduleArrival(arrival workload.Arrival, session *workload.Session) {
	simulation.scheduleSubmission(arrival.Offset-simulation.clock.now, &job{
		id:              scheduler.JobID(arrival.Index),
		arrival:         arrival,
		session:         session,
		inputTokenCount: arrival.InputTokenCount + simulation.options.ExtraInputTokenCount,
		isPinned: simulation.continuationRandom.Float64() < simulation.options.NonContinuableFraction ||
			arrival.Kind == workload.KindSchema,
		sample: report.Sample{
			Offset: arrival.Offset, OutputTokenCount: arrival.OutputTokenCount, LooksLong: arrival.LooksLong, Kind: arrival.Kind,
			PromptTokenCount: arrival.InputTokenCount,
		},
	})
}

func (simulation *simulation) scheduleSubmission(delay time.Duration, job *job) {
	simulation.pendingSubmissionCount++
	simulation.clock.callAfter(delay, func() {
		simulation.pendingSubmissionCount--
		if job.retryCount == 0 && job.session == nil {
			simulation.scheduleNextArrival()
		}
		simulation.submitJob(job)
	})
}

func (simulation *simulation) submitJob(job *job) {
	job.submitTime, simulation.jobs[job.id] = simulation.clock.now, job
	simulation.usage.waitingCount++
	if simulation.options.Routing != RoutingCells {
		simulation.recordAcceptance(job)
		simulation.selectServerFromView(job).submitJob(job)
		return
	}
	job.description, job.triedCells = simulation.describeJob(job), nil
	job.leaderIndex = int(uint64(job.id) * 0x9e3779b97f4a7c15 >> 32 % replicaCount) // A hash selects the shard.
	job.description.Source = formatSource(job.leaderIndex)
	job.affinityKeys = cell.AffinityKeys{job.selectPrefixKey(), job.description.AffinityKey}
	simulation.keyCounters[job.leaderIndex].Add(job.affinityKeys)
	simulation.submitToCell(job, max(0, simulation.selectCell(job)))
}

// handleRefusal tries another cell, as a gateway does, and then lets the client retry or give up.
func (simulation *simulation) handleRefusal(job *job, refusal *scheduler.Refusal) {
	if job.isBatch {
		job.host.waitingBatchCount--
		delete(simulation.jobs, job.id)
		return
	}
	if len(job.triedCells) < maxRefusalCount {
		loads, index := simulation.cellLoadView, simulation.selectCell(job)
		if index >= 0 && loads[job.triedCells[0]].ShouldRetryIn(loads[index], job.inputTokenCount) {
			simulation.submitToCell(job, index)
			return
		}
	}
	simulation.removeJob(job)
	simulation.usage.waitingCount--
	if job.arrival.Phase != workload.PhaseWarmUp {
		simulation.refusalDelays = append(simulation.refusalDelays, simulation.clock.now-job.submitTime)
	}
	if job.retryCount == simulation.options.MaxRetryCount {
		job.sample.Outcome = report.Refused
		simulation.collector.Add(job.sample)
		simulation.scheduleNextTurn(job.session)
		return
	}
	if job.retryCount++; job.retryCount == 1 {
		simulation.result.RetriedCount++
	}
	// The Retry-After header has whole seconds.
	simulation.scheduleSubmission((refusal.RetryAfter + time.Second - 1).Truncate(time.Second), job)
}

// describeProgress returns the job's report at tokenCount tokens. Those of an unfinished tool call are withheld.
func (job *job) describeProgress(tokenCount int) cell.JobProgress {
	progress := cell.JobProgress{Job: job.id, TokenCount: tokenCount}
	if job.isBatch && job.isPinned {
		progress.WithheldTokenCount = tokenCount
	} else if job.arrival.Kind == workload.KindToolCall {
		progress.WithheldTokenCount = max(0, tokenCount-(job.arrival.OutputTokenCount-job.arrival.CallTokenCount))
	}
	return progress
}

// describeJob returns what the scheduler may know of job. Only the oracle reads the true length.
func (simulation *simulation) describeJob(job *job) scheduler.Job {
	input := simulation.generator.BuildPredictorInput(job.arrival)
	description := scheduler.Job{ID: job.id, PromptTokenCount: job.inputTokenCount, AffinityKey: job.arrival.Prefix.Key, Continuable: !job.isPinned}
	description.PrefixHashes = job.hashPrefixes()
	if !simulation.options.IsUnstreamed {
		description.Client = scheduler.ClientAwaitsStream
	}
	if simulation.options.Scheduler.Policy != PolicyOracle {
		description.Distribution = simulation.predictor.Predict(input)
		return description
	}
	description.MaxTokenCount = job.arrival.OutputTokenCount
	for index := range description.Distribution {
		description.Distribution[index] = 1
	}
	return description
}

// observeLength trains the predictor at the same points as a gateway does.
func (simulation *simulation) observeLength(job *job, tokenCount int, isFinished bool) {
	if job.isBatch { // Its arrival belongs to another generator.
		return
	}
	if isFinished || tokenCount >= predictor.ComputeNextObservationPoint(job.observedTokenCount) {
		observation := predictor.Observation{FromTokenCount: job.observedTokenCount, TokenCount: tokenCount, Finished: isFinished}
		simulation.predictor.Observe(simulation.generator.BuildPredictorInput(job.arrival), observation)
		job.observedTokenCount = tokenCount
	}
}

func (simulation *simulation) recordAcceptance(job *job) {
	job.acceptTime = simulation.clock.now
	if job.retryCount > 0 {
		simulation.result.RetryAdmittedCount++
	}
}

// recordStart ends a job's wait or pause. A scheduled job that starts after max_wait counts as failed.
func (simulation *simulation) recordStart(job *job) {
	if job.isBatch {
		job.host.waitingBatchCount--
		return
	}
	simulation.usage.waitingCount--
	if job.hasStarted {
		return
	}
	job.hasStarted = true
	now := simulation.clock.now
	simulation.result.LongestWaitSeconds = max(simulation.result.LongestWaitSeconds, (now - job.submitTime).Seconds())
	if job.host != nil && now-job.acceptTime > simulation.options.Scheduler.MaxWait {
		job.sample.Outcome = report.Failed
	}
}

func (simulation *simulation) recordPause(job *job) {
	if job.isBatch {
		job.host.waitingBatchCount++
		return
	}
	simulation.usage.waitingCount++
	job.sample.PreemptionCount++
	if job.generatedTokenCount < cmp.Or(simulation.options.Scheduler.QuantumTokenCount, scheduler.DefaultQuantumTokenCount) {
		simulation.overtakenCount++
	}
}

// recordOutput notes when the client received the tokens of an attempt that has ended. An attempt without
// a token does not end a pause. The tokens of a tool call are withheld, so their gaps are not timed.
func (job *job) recordOutput(attempt *attempt) {
	arrival, sample := &job.arrival, &job.sample
	if sample.FirstToken == 0 {
		cost := attempt.server.cost
		prefillTokenCount := cost.CountIdlePrefillTokens(job.inputTokenCount, arrival.ReusableTokenCount)
		sample.FirstToken = attempt.firstTokenTime - job.submitTime
		sample.IdleFirstToken = cost.ComputeFirstTokenTime(prefillTokenCount)
		sample.IdleCompletion = cost.ComputeTotalTime(prefillTokenCount, sample.OutputTokenCount)
	} else if attempt.prefixTokenCount < arrival.OutputTokenCount-arrival.CallTokenCount {
		sample.LongestPause = max(sample.LongestPause, attempt.firstTokenTime-job.lastTokenTime)
	}
	job.lastTokenTime = attempt.lastTokenTime
}

func (simulation *simulation) completeJob(job *job, server *server) {
	if job.isBatch {
		job.host.finishJob(job)
		delete(simulation.jobs, job.id)
		return
	}
	job.sample.Completion = simulation.clock.now - job.submitTime
	simulation.collector.Add(job.sample)
	if job.arrival.Phase != workload.PhaseWarmUp && job.sample.OutputTokenCount <= report.MaxShortTokenCount {
		simulation.servedWaits = append(simulation.servedWaits, job.sample.FirstToken-job.sample.IdleFirstToken)
		if server.isSlow {
			simulation.result.SlowShortCount++
		}
	}
	if job.host != nil {
		job.host.finishJob(job)
	}
	simulation.removeJob(job)
	if job.session != nil {
		job.session.CompleteTurn(job.sample.OutputTokenCount)
		simulation.scheduleNextTurn(job.session)
	}
}
