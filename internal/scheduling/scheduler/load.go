package scheduler

import (
	"math"
	"slices"
	"time"

	"lengthwise/internal/scheduling/predictor"
	"lengthwise/internal/scheduling/prefix"
)

// offeredLoad holds exponentially weighted rates of arrivals, refused ones included.
type offeredLoad struct {
	// arrivalRate is per second, and counts the arrivals that any free slot would serve.
	arrivalRate float64
	// shortSlotCount is the mean number of slots needed by the jobs that end within their first quantum.
	// continuableSlotCount is the part of that for preemptible jobs.
	shortSlotCount, continuableSlotCount float64
	// longSlotCounts holds the mean number of slots needed by the other jobs, by the bucket of lengthForecast.longTokenCount.
	longSlotCounts [predictor.ThresholdCount + 1]float64
	// phase rises from 0 to 1 in each window.
	phase float64
}

func (load *offeredLoad) decay(elapsed, window time.Duration) {
	windowCount := float64(elapsed) / float64(window)
	_, load.phase = math.Modf(load.phase + windowCount)
	factor := math.Exp(-windowCount)
	load.arrivalRate *= factor
	load.shortSlotCount *= factor
	load.continuableSlotCount *= factor
	for index := range load.longSlotCounts {
		load.longSlotCounts[index] *= factor
	}
}

// sumLongSlots returns the number of slots needed by the arrivals that are expected to have at most about maxTokenCount long tokens.
func (load *offeredLoad) sumLongSlots(maxTokenCount int) (slotCount float64) {
	for _, count := range load.longSlotCounts[:findBucket(maxTokenCount)+1] {
		slotCount += count
	}
	return slotCount
}

// computeLoadWindow returns the time constant of the offered load: a quantum, which is the longest life of a short job.
func (scheduler *Scheduler) computeLoadWindow() time.Duration {
	return max(reportLatency, scheduler.computeDecodingTime(float64(scheduler.options.QuantumTokenCount)))
}

// computeLongLoad returns the number of slots that job's arrival adds to offeredLoad.longSlotCounts.
func (scheduler *Scheduler) computeLongLoad(job *jobRecord) float64 {
	return float64(scheduler.computeDecodingTime(job.forecast.longTokenCount)) * float64(job.ChoiceCount) /
		float64(scheduler.computeLoadWindow())
}

// recordLongDemand is all that is recorded of a job that max_slowdown refuses. Such a job is offered to a second
// cell, and counting its short demand twice would shrink the long jobs' slots and so cause more refusals.
func (scheduler *Scheduler) recordLongDemand(job *jobRecord) {
	scheduler.load.longSlotCounts[findBucket(int(job.forecast.longTokenCount))] += scheduler.computeLongLoad(job)
}

func (scheduler *Scheduler) recordArrival(job *jobRecord) {
	if scheduler.capacity > 0 && !slices.ContainsFunc(scheduler.serverList, func(server *serverRecord) bool {
		return server.slotCount > 0 && server.canHoldTokens(job.PromptTokenCount)
	}) {
		return // Every server rejects the prompt, so it is no load.
	}
	scheduler.typicalFootprint.addSample(float64(scheduler.computeLeastFootprint(job)))
	cachedFraction := 0.0
	if isHit(job.PromptTokenCount, job.cachedTokenCount) {
		cachedFraction = float64(job.cachedTokenCount) / float64(job.PromptTokenCount)
	}
	scheduler.typicalCachedFraction.addSample(cachedFraction)
	if job.PromptTokenCount < prefix.LongPromptTokenCount {
		scheduler.shortCachedFraction.addSample(cachedFraction)
	}
	if job.LowPriority {
		return
	}
	scheduler.recordLongDemand(job)
	window, load := scheduler.computeLoadWindow(), &scheduler.load
	prefill := scheduler.latency.EstimatePrefill(scheduler.countPrefillTokens(job, job.cachedTokenCount)).Mean
	prefill = scaleDuration(prefill, 1-job.forecast.longProbability)
	slotCount := float64(prefill+scheduler.computeDecodingTime(job.forecast.shortTokenCount)) / float64(window)
	slotCount *= float64(job.ChoiceCount)
	// Free slots are of no use to an arrival that would rather preempt on the server that has its prefix.
	if time.Duration(job.cachedTokenCount)*scheduler.GetMeasuredCacheGain() < scheduler.computePoolReleaseDelay() {
		load.arrivalRate += 1 / window.Seconds()
	}
	load.shortSlotCount += slotCount
	if job.isPreemptible() {
		load.continuableSlotCount += slotCount
	}
}
