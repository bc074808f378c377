package scheduler

import "math"

const (
	// initialTokenInterval applies until the first tokens have been observed.
	initialTokenInterval seconds = 0.03
	// poolSampleWindow and serverSampleWindow are the approximate numbers of samples that an estimate covers.
	poolSampleWindow   = 256
	serverSampleWindow = 32
)

// movingAverage is the mean of its first samples and an exponentially weighted mean afterwards.
type movingAverage struct {
	value       float64
	sampleCount int
}

func (average *movingAverage) addSample(sample float64, window int) {
	average.sampleCount = min(average.sampleCount+1, window)
	average.value += (sample - average.value) / float64(average.sampleCount)
}

// speedEstimator learns the time per output token.
type speedEstimator struct{ duration, tokenCount movingAverage }

func (estimator *speedEstimator) addSample(duration seconds, tokenCount, window int) {
	estimator.duration.addSample(duration, window)
	estimator.tokenCount.addSample(float64(tokenCount), window)
}

func (estimator *speedEstimator) getInterval(fallback seconds) seconds {
	if estimator.duration.value <= 0 {
		return fallback
	}
	return estimator.duration.value / estimator.tokenCount.value
}

// prefillEstimator learns the time to the first token as a linear function of the input token count.
type prefillEstimator struct{ size, duration, sizeSquared, product movingAverage }

func (estimator *prefillEstimator) addSample(inputTokenCount int, duration seconds) {
	size := float64(inputTokenCount)
	estimator.size.addSample(size, poolSampleWindow)
	estimator.duration.addSample(duration, poolSampleWindow)
	estimator.sizeSquared.addSample(size*size, poolSampleWindow)
	estimator.product.addSample(size*duration, poolSampleWindow)
}

func (estimator *prefillEstimator) estimateDuration(inputTokenCount int) seconds {
	// ridgeVariance keeps the slope near priorSlope while all inputs have about the same size.
	const ridgeVariance, priorSlope = 100 * 100, 100e-6
	meanSize, meanDuration := estimator.size.value, estimator.duration.value
	covariance := estimator.product.value - meanSize*meanDuration
	slope := max(0, (covariance+priorSlope*ridgeVariance)/(estimator.sizeSquared.value-meanSize*meanSize+ridgeVariance))
	return max(0, meanDuration+slope*(float64(inputTokenCount)-meanSize))
}

// decayingValue decays exponentially with a time constant.
type decayingValue struct {
	timeConstant seconds
	value        float64
	updateTime   seconds
}

func (decaying *decayingValue) getValue(now seconds) float64 {
	if decaying.value == 0 {
		return 0
	}
	return decaying.value * math.Exp((decaying.updateTime-now)/decaying.timeConstant)
}

func (decaying *decayingValue) setValue(value float64, now seconds) {
	decaying.value, decaying.updateTime = value, now
}

// addEvent makes the value an estimate of the events' total weight per unit of time.
func (decaying *decayingValue) addEvent(weight float64, now seconds) {
	decaying.setValue(decaying.getValue(now)+weight/decaying.timeConstant, now)
}

func (scheduler *Scheduler) getTokenInterval() seconds {
	return scheduler.speed.getInterval(scheduler.grossSpeed.getInterval(initialTokenInterval))
}

// estimateStartPrefill returns the prefill time of job that admission assumes.
func (scheduler *Scheduler) estimateStartPrefill(job *jobRecord) seconds {
	return scheduler.prefill.estimateDuration(job.getInputTokenCount()) + scheduler.prefillExcess
}

// learnTiming updates the speed and prefill estimates from a running job's new tokenCount.
func (scheduler *Scheduler) learnTiming(job *jobRecord, tokenCount int) {
	elapsed, addedCount := scheduler.now-job.progressTime, tokenCount-job.tokenCount
	switch {
	case job.isProgressTimeUnknown:
		job.isProgressTimeUnknown = false
	case job.state == statePreempting:
		// The last report of a preempted attempt covers too short a time, and would bias the speed.
	case job.hasProgressed():
		scheduler.speed.addSample(elapsed, addedCount, max(poolSampleWindow, scheduler.slotCount))
		job.server.speed.addSample(elapsed, addedCount, serverSampleWindow)
	default:
		decoding := float64(addedCount) * scheduler.speed.getInterval(min(initialTokenInterval, scheduler.getTokenInterval()))
		excess := elapsed - decoding - scheduler.prefill.estimateDuration(job.getInputTokenCount())
		scheduler.prefillExcess = max(excess, scheduler.prefillExcess/2)
		// Replies that end within one progress period yield no other sample.
		if addedCount >= rankStepTokenCount/2 {
			scheduler.grossSpeed.addSample(elapsed, addedCount, poolSampleWindow)
		}
		// Without a measured speed, the split between prefill and decoding is unknown.
		if interval := job.server.speed.getInterval(scheduler.speed.getInterval(0)); interval > 0 {
			scheduler.prefill.addSample(job.getInputTokenCount(), max(0, elapsed-float64(addedCount)*interval))
		}
	}
	job.progressTime = scheduler.now
}

// learnFirstQuantum records the slot time of a job whose first quantum ends now. It ignores any other job.
func (scheduler *Scheduler) learnFirstQuantum(job *jobRecord) {
	if job.server != nil && job.grantTokenCount == 0 && job.tokenCount < job.quantumEnd {
		scheduler.firstQuantumDuration.addSample(scheduler.now-job.grantTime, poolSampleWindow)
	}
}
