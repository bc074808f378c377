package scheduler

import (
	"math"
	"time"

	"lengthwise/internal/scheduling/latency"
)

const (
	// safetyFactor multiplies every forecast duration that a deadline relies on. It allows for slower servers and for a failure.
	safetyFactor = 2
	// reportLatency is the assumed time from an event on a server to the scheduler's reaction.
	reportLatency = 250 * time.Millisecond
	// maxMarginFraction bounds each margin that is taken from max_wait or max_pause, so that a small bound stays usable.
	maxMarginFraction = 0.25
	// never is later than any deadline.
	never = time.Duration(math.MaxInt64)
)

// scaleDuration returns duration times factor. It saturates at a value that leaves room for sums.
func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(min(float64(duration)*factor, float64(never>>4)))
}

func (scheduler *Scheduler) computeDecodingTime(tokenCount float64) time.Duration {
	return scaleDuration(scheduler.latency.EstimateTokenInterval(nil).Mean, tokenCount)
}

// computeReleaseDelay returns the time for which server, which may be nil, holds a slot after a disconnect.
func (scheduler *Scheduler) computeReleaseDelay(server *latency.Server) time.Duration {
	estimate := scheduler.latency.EstimateRelease(server)
	if configured := scheduler.options.ReleaseDelay; configured > 0 {
		return max(estimate.Upper, configured+scheduler.latency.EstimateRelease(nil).Mean)
	}
	return estimate.Upper
}

// computePoolReleaseDelay covers the servers that have released a slot late.
func (scheduler *Scheduler) computePoolReleaseDelay() time.Duration {
	return scheduler.computeReleaseDelay(scheduler.lateServer)
}

// computeMinTurn returns the time in which a slot can start a job, report its first token, and be free again.
func (scheduler *Scheduler) computeMinTurn(prefill time.Duration) time.Duration {
	return prefill + reportLatency + scheduler.computePoolReleaseDelay()
}

// estimateTurn returns the mean duration of a turn in seconds, which is a quantum before the first has ended.
func (scheduler *Scheduler) estimateTurn() float64 {
	return scheduler.typicalTurn.computePosterior(scheduler.computeLoadWindow().Seconds())
}

// computeMargin returns the part of a wait bound that is needed for two messages: a preemption and the grant.
func (scheduler *Scheduler) computeMargin(bound time.Duration) time.Duration {
	return min(scaleDuration(bound, maxMarginFraction), 2*safetyFactor*reportLatency) + scheduler.computePoolReleaseDelay()
}

// computeStartMargin returns the time before max_wait at which a queued job has no slack. Until a
// preemption has been seen to free a slot, it also covers an engine that does so late and queues silently.
func (scheduler *Scheduler) computeStartMargin() time.Duration {
	maxWait := scheduler.options.MaxWait
	if scheduler.isReleaseTrusted() {
		return scheduler.computeMargin(maxWait)
	}
	return scheduler.computeMargin(maxWait) + min(latency.MaxReleaseTime, scaleDuration(maxWait, maxMarginFraction))
}

func (scheduler *Scheduler) isReleaseTrusted() bool {
	return scheduler.hasTestedRelease && scheduler.now >= scheduler.wideMarginEndTime
}

// distrustPreemptionTime keeps the wider computeStartMargin for the jobs that are queued now. After a failover or a
// late release, one quick preemption does not show that the next will be as quick.
func (scheduler *Scheduler) distrustPreemptionTime() {
	scheduler.wideMarginEndTime = scheduler.now + scheduler.options.MaxWait
}

// learnLatency passes a running job's addedCount new tokens to the latency model.
func (scheduler *Scheduler) learnLatency(job *jobRecord, addedCount int) {
	attempt := &job.attempt
	server, elapsed := &attempt.server.latency, scheduler.now-attempt.progressTime
	switch {
	case attempt.isAdopted:
	case !attempt.hasProgressed:
		prefill := max(0, elapsed-scheduler.computeDecodingTime(float64(addedCount-1)))
		if scheduler.latency.HasPrefillSample() {
			expected := scheduler.latency.EstimatePrefill(attempt.prefillTokenCount).Mean
			server.History.AddPrefill(scheduler.now, prefill, expected)
		}
		scheduler.latency.AddPrefillSample(server, attempt.prefillTokenCount, elapsed, addedCount)
		if !attempt.isBehindPrefill {
			scheduler.gain.addSample(job.getInputTokenCount(), job.cachedTokenCount, prefill)
		}
		scheduler.hasTestedRelease = scheduler.hasTestedRelease || attempt.isTestingRelease
	case job.state != statePreempting: // The last report of a preempted attempt covers too short a time, and would bias the mean.
		scheduler.learnTokenInterval(attempt, tokenSample{elapsed, addedCount})
		server.History.AddTokens(scheduler.now, elapsed, addedCount, len(attempt.server.jobs))
	}
	attempt.progressTime, attempt.isAdopted = scheduler.now, false
}

// tokenSample is the time and the tokens between two progress reports.
type tokenSample struct {
	elapsed    time.Duration
	tokenCount int
}

// learnTokenInterval holds a sample that lacks a token until the attempt's next report. Reports are periodic, so the
// last one before a lost connection includes a part of the silence, which says nothing about the server's speed.
func (scheduler *Scheduler) learnTokenInterval(attempt *attempt, sample tokenSample) {
	server, held := &attempt.server.latency, attempt.heldSample
	attempt.heldSample = tokenSample{}
	if held.tokenCount > 0 {
		scheduler.latency.AddTokenSample(server, held.elapsed, held.tokenCount)
	} else if scheduler.latency.HasTokenSample() && sample.elapsed > scheduler.computeDecodingTime(float64(sample.tokenCount+1)) {
		attempt.heldSample = sample
		return
	}
	scheduler.latency.AddTokenSample(server, sample.elapsed, sample.tokenCount)
}

// GetServerTokenInterval returns a server's recent mean time per token, or 0 without a sample.
func (scheduler *Scheduler) GetServerTokenInterval(name string) time.Duration {
	server := scheduler.servers[name]
	if server == nil || server.latency.GetSampleCount() == 0 {
		return 0
	}
	return scheduler.latency.EstimateTokenInterval(&server.latency).Mean
}

// EstimatePrefill returns the mean time to the first token of an input of tokenCount tokens, none of them cached.
func (scheduler *Scheduler) EstimatePrefill(tokenCount int) time.Duration {
	return max(scheduler.latency.EstimatePrefill(tokenCount).Mean,
		time.Duration(tokenCount)*scheduler.GetMeasuredCacheGain())
}

// HasPrefillSample reports whether EstimatePrefill rests on an observation.
func (scheduler *Scheduler) HasPrefillSample() bool { return scheduler.latency.HasPrefillSample() }

// EstimateFirstTokenDelay returns EstimatePrefill, or fallback before the first sample.
func (scheduler *Scheduler) EstimateFirstTokenDelay(tokenCount int, fallback time.Duration) time.Duration {
	if !scheduler.latency.HasPrefillSample() {
		return fallback
	}
	return scheduler.EstimatePrefill(tokenCount)
}
