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
	isPinned, hasStarted                             bool
	retryCount                                       int
	submitTime, acceptTime, pauseTime                time.Duration
	description                                      scheduler.Job
	// triedCells holds the indexes of the cells that got the current submission.
	triedCells []int
	// host is nil without RoutingCells, and attempt is nil while the job waits in its cell.
	host    *cellHost
	attempt *attempt
	arrival workload.Arrival
	sample  report.Sample
}

func (simulation *simulation) scheduleNextArrival() {
	arrival, hasArrival := simulation.generator.Next()
	if !hasArrival {
		return
	}
	simulation.scheduleSubmission(arrival.Offset-simulation.clock.now, &job{
		id:              scheduler.JobID(arrival.Index),
		arrival:         arrival,
		inputTokenCount: arrival.InputTokenCount + simulation.options.ExtraInputTokenCount,
		isPinned: simulation.continuationRandom.Float64() < simulation.options.NonContinuableFraction ||
			arrival.Kind == workload.KindSchema,
		sample: report.Sample{
			Offset: arrival.Offset, OutputTokenCount: arrival.OutputTokenCount, LooksLong: arrival.LooksLong, Kind: arrival.Kind,
		},
	})
}

func (simulation *simulation) scheduleSubmission(delay time.Duration, job *job) {
	simulation.pendingSubmissionCount++
	simulation.clock.callAfter(delay, func() {
		simulation.pendingSubmissionCount--
		if job.retryCount == 0 {
			simulation.scheduleNextArrival()
		}
		simulation.submitJob(job)
	})
}

func (simulation *simulation) submitJob(job *job) {
	job.submitTime, simulation.jobs[job.id] = simulation.clock.now, job
	if simulation.options.Routing != RoutingCells {
		simulation.recordAcceptance(job)
		simulation.selectServerFromView(job).submitJob(job)
		return
	}
	job.description, job.triedCells = simulation.describeJob(job), nil
	simulation.submitToCell(job, max(0, simulation.selectCell(job)))
}

// handleRefusal tries another cell, as a gateway does, and then lets the client retry or give up.
func (simulation *simulation) handleRefusal(job *job, refusal *scheduler.Refusal) {
	if len(job.triedCells) < maxRefusalCount {
		if index := simulation.selectCell(job); index >= 0 {
			simulation.submitToCell(job, index)
			return
		}
	}
	delete(simulation.jobs, job.id)
	if job.retryCount == simulation.options.MaxRetryCount {
		job.sample.Outcome = report.Refused
		simulation.collector.Add(job.sample)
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
	if job.arrival.Kind == workload.KindToolCall {
		progress.WithheldTokenCount = max(0, tokenCount-(job.arrival.OutputTokenCount-job.arrival.CallTokenCount))
	}
	return progress
}

// describeJob returns what the scheduler may know of job. Only the oracle reads the true length.
func (simulation *simulation) describeJob(job *job) scheduler.Job {
	input := simulation.generator.BuildPredictorInput(job.arrival)
	description := scheduler.Job{ID: job.id, PromptTokenCount: job.inputTokenCount, AffinityKey: input.UserKey, Continuable: !job.isPinned}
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
	if isFinished || tokenCount >= predictor.ComputeNextObservationPoint(job.observedTokenCount) {
		observation := predictor.Observation{FromTokenCount: job.observedTokenCount, TokenCount: tokenCount, Finished: isFinished}
		simulation.predictor.Observe(simulation.generator.BuildPredictorInput(job.arrival), observation)
		job.observedTokenCount = tokenCount
	}
}

func (simulation *simulation) recordAcceptance(job *job) {
	job.acceptTime = simulation.clock.now
	simulation.usage.waitingCount++
	if job.retryCount > 0 {
		simulation.result.RetryAdmittedCount++
	}
}

// recordStart ends a job's wait or pause. A scheduled job that starts after max_wait counts as failed.
func (simulation *simulation) recordStart(job *job) {
	simulation.usage.waitingCount--
	if job.hasStarted {
		job.sample.LongestPause = max(job.sample.LongestPause, simulation.clock.now-job.pauseTime)
		return
	}
	job.hasStarted = true
	wait := simulation.clock.now - job.acceptTime
	simulation.result.LongestWaitSeconds = max(simulation.result.LongestWaitSeconds, wait.Seconds())
	if job.host != nil && wait > simulation.options.Scheduler.MaxWait {
		job.sample.Outcome = report.Failed
	}
}

func (simulation *simulation) recordPause(job *job) {
	simulation.usage.waitingCount++
	job.pauseTime = simulation.clock.now
	job.sample.PreemptionCount++
	if job.generatedTokenCount < cmp.Or(simulation.options.Scheduler.QuantumTokenCount, scheduler.DefaultQuantumTokenCount) {
		simulation.overtakenCount++
	}
}

func (simulation *simulation) completeJob(job *job) {
	delete(simulation.jobs, job.id)
	job.sample.Completion = simulation.clock.now - job.submitTime
	simulation.collector.Add(job.sample)
	if job.host != nil {
		job.host.finishJob(job)
	}
}
