package overload

import (
	"math"
	"time"
)

const (
	// targetStreamDelay is the mean scheduling delay at which a replica takes no further streams. Batching keeps streams
	// current far beyond full utilization, so utilization is no signal. See journal/stream-admission.md.
	targetStreamDelay = 30 * time.Millisecond
	// averagingTime is the time constant of the means. With maxCountedDelay it lets a garbage collection pass.
	averagingTime   = 3 * time.Second
	maxCountedDelay = 2 * targetStreamDelay
	// excessiveDelay is the mean from which the replica's own refusals have not sufficed, and it asks the others to refuse.
	excessiveDelay = 3 * targetStreamDelay / 2
	// A delay counts in full only if the process used minBusyCoreCount cores meanwhile, and otherwise in proportion. The
	// rest is a pause or the work of other processes, which fewer streams would not shorten.
	minBusyCoreCount = 0.2
	// From the longIdleSampleCount-th consecutive sample of an idle process, each has idleWeightFactor times the weight in
	// the mean delay. The process has caught up, so the delays before were a stall, and not the cost of its streams.
	// Shorter idle periods also occur between the batches of a full replica.
	longIdleSampleCount, idleWeightFactor = 8, 4
	// streamsPerCore is the room for further streams, for each core in use, at half of targetStreamDelay.
	streamsPerCore = 2000
	// maxStreamsPerProcessor bounds that room, because a low delay shows nothing about a load several times as high.
	maxStreamsPerProcessor = 4000
	// minStreamLimit takes about a fifth of a core. It keeps new work flowing while the delay has another cause.
	minStreamLimit = 512
)

// StreamLoad describes the accepted requests that use a replica's CPU. Its unit is the stream: one connection to a
// client or to a server, or work of the same cost.
type StreamLoad struct {
	Count int
	// PrefillCount is the part of Count whose tokens will soon flow, but do not yet.
	PrefillCount int
}

// sample is one measurement of the process.
type sample struct {
	// delay is the scheduling delay. elapsed includes it, and cpuTime was used during elapsed.
	delay, elapsed, cpuTime time.Duration
	// idleSampleCount is Gate.idleSampleCount.
	idleSampleCount int
}

func (sample sample) getCoreCount() float64 {
	return float64(sample.cpuTime) / float64(max(sample.elapsed, 1))
}

// streamLimit bounds the streams of a replica, because a long reply is cheap to submit and takes its CPU time later.
// It takes the mean load as the cause of the mean delay, and leaves room in proportion to the unused delay. So it
// needs no cost of a stream, which depends on the machine, the token rate and the batch sizes. It does no I/O.
type streamLimit struct {
	// processorCount is the number of cores that the process may use.
	processorCount int
	load           StreamLoad
	// meanDelay is in seconds, and meanCoreCount is CPU time per elapsed time. meanCount leaves out the prefills.
	meanDelay, meanCoreCount, meanCount float64
}

func (limit *streamLimit) addSample(sample sample) {
	if sample.elapsed <= 0 {
		return
	}
	elapsed := sample.elapsed.Seconds()
	coreCount := sample.getCoreCount()
	ownShare := min(coreCount/minBusyCoreCount, 1)
	// A pause must not replace the means.
	weight := 1 - math.Exp(-min(elapsed, max(ownShare*elapsed, maxClockStep.Seconds()))/averagingTime.Seconds())
	delayWeight := weight
	if sample.idleSampleCount >= longIdleSampleCount {
		delayWeight = min(idleWeightFactor*weight, 1)
	}
	limit.meanDelay += delayWeight * (ownShare*min(sample.delay, maxCountedDelay).Seconds() - limit.meanDelay)
	limit.meanCoreCount += weight * (coreCount - limit.meanCoreCount)
	limit.meanCount += weight * (float64(max(limit.load.Count-limit.load.PrefillCount, 0)) - limit.meanCount)
}

// forgetSamples precedes a period without samples.
func (limit *streamLimit) forgetSamples() {
	limit.meanDelay, limit.meanCoreCount, limit.meanCount = 0, 0, 0
}

// countRoom returns the number of further streams that the replica can carry, which is negative past its capacity.
func (limit *streamLimit) countRoom() int {
	headroom := float64(maxStreamsPerProcessor * limit.processorCount)
	if limit.meanDelay > 0 {
		headroom = min(headroom, streamsPerCore*limit.meanCoreCount*(targetStreamDelay.Seconds()/limit.meanDelay-1))
	}
	return max(int(limit.meanCount+headroom), minStreamLimit) - limit.load.Count
}

// isShortOfCPU reports whether goroutines queue behind the process's own work.
func (limit *streamLimit) isShortOfCPU() bool {
	return limit.meanDelay > targetDelay.Seconds()/4 && limit.meanCoreCount > minBusyCoreCount/4
}

// isBusy reports whether the process is too close to its capacity to take over the work of another.
func (limit *streamLimit) isBusy() bool {
	return limit.meanDelay > targetDelay.Seconds() && limit.meanCoreCount > minBusyCoreCount
}

// isExceeded reports whether the accepted streams alone keep the delay far above its target.
func (limit *streamLimit) isExceeded() bool {
	return limit.load.Count > minStreamLimit && limit.meanDelay > excessiveDelay.Seconds()
}
