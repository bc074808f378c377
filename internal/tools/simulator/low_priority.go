package simulator

import (
	"time"

	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/scheduler"
	"lengthwise/internal/tools/report"
	"lengthwise/internal/tools/workload"
)

// firstBatchJobID is above the index of any arrival.
const firstBatchJobID = 1 << 48

// BatchOptions describes an endless queue of low-priority requests with the lengths of the steady workload.
type BatchOptions struct {
	IsEnabled bool
	// DiscardedFraction is the fraction of those requests whose output a preemption discards.
	DiscardedFraction float64
}

// BatchResult describes that work in the measured period, while requests arrive.
type BatchResult struct {
	// TokenRate counts the tokens a second that were kept.
	TokenRate float64 `json:"token_rate"`
	// FilledShare is its part of the slot time that the workload left idle.
	FilledShare float64 `json:"filled_share"`
	// WastedShare is the part of its slot time for discarded tokens and repeated prefills.
	WastedShare float64 `json:"wasted_share"`
}

// batchQueue keeps low-priority jobs waiting in every cell.
type batchQueue struct {
	generator *workload.Generator
	lastID    scheduler.JobID
	// The remaining fields cover the measured period.
	tokenCount         int
	slotTime, wasted   time.Duration
	busySeconds        float64
	startTime, endTime time.Duration
}

func (simulation *simulation) startBatchQueue() (err error) {
	queue, clock := &batchQueue{lastID: firstBatchJobID}, &simulation.clock
	simulation.batch = queue
	options := workload.Options{
		Name: workload.Steady, Seed: ^simulation.result.Seed, ReplicaCount: replicaCount, TimeScale: 1,
		Peak: 1000 * time.Hour, Corpus: simulation.generator.GetOptions().Corpus,
	}
	if queue.generator, err = workload.NewGenerator(options); err != nil {
		return err
	}
	queue.startTime, queue.endTime = simulation.generator.GetPhaseEnd(workload.PhaseWarmUp), simulation.generator.GetDuration()
	clock.callAfter(queue.startTime, func() { queue.busySeconds -= simulation.usage.busySeconds })
	clock.callAfter(queue.endTime, func() { queue.busySeconds += simulation.usage.busySeconds })
	simulation.pendingSubmissionCount++
	clock.callAfter(queue.endTime, func() { simulation.pendingSubmissionCount-- })
	clock.callPeriodically(cell.TickInterval, func() {
		for _, host := range simulation.hosts {
			for count := host.countMissingBatchJobs(); count > 0 && clock.now < queue.endTime; count-- {
				host.submitBatchJob()
			}
		}
	})
	return nil
}

// countMissingBatchJobs keeps one job waiting for every eight slots.
func (host *cellHost) countMissingBatchJobs() int {
	return 4 + host.cell.GetLoad().SlotCount/8 - host.waitingBatchCount
}

func (host *cellHost) submitBatchJob() {
	simulation, queue := host.simulation, host.simulation.batch
	arrival, _ := queue.generator.Next()
	queue.lastID++
	added := &job{
		id: queue.lastID, isBatch: true, arrival: arrival, host: host, inputTokenCount: arrival.InputTokenCount,
		isPinned: simulation.continuationRandom.Float64() < simulation.options.Batch.DiscardedFraction,
		sample:   report.Sample{OutputTokenCount: arrival.OutputTokenCount},
	}
	simulation.jobs[added.id] = added
	host.waitingBatchCount++
	host.runStep(cell.Submit{Job: scheduler.Job{
		ID: added.id, PromptTokenCount: added.inputTokenCount, PrefixHashes: added.hashPrefixes(), Continuable: !added.isPinned,
		Yields: true, Client: scheduler.ClientAwaitsID,
		Distribution: simulation.predictor.Predict(queue.generator.BuildPredictorInput(arrival)),
	}})
}

// recordAttempt accounts for an attempt of a batch job that has just ended, in proportion to its measured part.
func (queue *batchQueue) recordAttempt(attempt *attempt, now time.Duration) {
	job, duration := attempt.job, now-attempt.startTime
	measured := min(now, queue.endTime) - max(attempt.startTime, queue.startTime)
	isDiscarded := job.isPinned && job.tokenCount < job.sample.OutputTokenCount
	tokenCount := job.tokenCount - attempt.prefixTokenCount
	if isDiscarded {
		job.tokenCount = 0
	}
	if measured <= 0 {
		return
	}
	queue.slotTime += measured
	if isDiscarded || tokenCount == 0 {
		queue.wasted += measured
		return
	}
	queue.tokenCount += int(float64(tokenCount) * float64(measured) / float64(duration))
	if attempt.prefixTokenCount > 0 && attempt.startTime >= queue.startTime {
		queue.wasted += attempt.firstTokenTime - attempt.startTime
	}
}

func (queue *batchQueue) buildResult(slotCount int) *BatchResult {
	seconds, slotSeconds := (queue.endTime - queue.startTime).Seconds(), queue.slotTime.Seconds()
	idleSeconds := float64(slotCount)*seconds - queue.busySeconds + slotSeconds
	return &BatchResult{
		TokenRate: float64(queue.tokenCount) / seconds, FilledShare: slotSeconds / max(idleSeconds, 1e-9),
		WastedShare: queue.wasted.Seconds() / max(slotSeconds, 1e-9),
	}
}
