// Package latency estimates a pool's token interval, prefill time and slot release time from samples.
// It reads no clock and starts no goroutine. The zero value of each type holds the priors. No type is safe for concurrent use.
package latency

import (
	"math"
	"time"
)

const (
	// poolSampleWindow and serverSampleWindow are the approximate numbers of samples that an estimate covers.
	poolSampleWindow   = 256
	serverSampleWindow = 32
	// deviationCount is the distance from a mean to its upper bound, in standard deviations.
	deviationCount = 2

	// priorTokenInterval is the mean token interval before the first sample.
	priorTokenInterval = 30 * time.Millisecond
	// disconnectLatency is the time that a server needs to detect a closed connection.
	disconnectLatency = 30 * time.Millisecond
	// MaxReleaseTime is the longest time after a disconnect at which a refusal is attributed to that disconnect.
	MaxReleaseTime = 3 * time.Second
)

// Estimate describes a duration's distribution. Mean is at most Upper, and both are positive.
type Estimate struct {
	Mean time.Duration
	// Upper is an upper quantile. It is wider while there are few samples.
	Upper time.Duration
}

// Model holds the estimates of one pool.
type Model struct {
	interval intervalEstimator
	prefill  prefillEstimator
}

// Server holds the estimates of one server. Its pool's Model supplies those for which it has no sample.
type Server struct {
	interval intervalEstimator
	// History is only displayed.
	History History
	// lateReleaseTime is the release time that the server's refusals have shown.
	lateReleaseTime time.Duration
}

// AddTokenSample records that a stream produced tokenCount more tokens in elapsed. server may be nil.
func (model *Model) AddTokenSample(server *Server, elapsed time.Duration, tokenCount int) {
	if tokenCount <= 0 || elapsed < 0 {
		return
	}
	model.interval.addSample(elapsed, tokenCount, poolSampleWindow)
	if server != nil {
		server.interval.addSample(elapsed, tokenCount, serverSampleWindow)
	}
}

// AddPrefillSample records an attempt's first progress: tokenCount tokens, elapsed after its start.
// The decoding time of all tokens but the first is subtracted. server may be nil.
func (model *Model) AddPrefillSample(server *Server, promptTokenCount int, elapsed time.Duration, tokenCount int) {
	decodingTime := time.Duration(max(0, tokenCount-1)) * model.EstimateTokenInterval(server).Mean
	if decodingTime > elapsed { // The interval is overestimated, and a reply that ends within one sample yields no other correction.
		model.AddTokenSample(server, elapsed, tokenCount)
	}
	model.prefill.addSample(max(1, promptTokenCount), max(0, elapsed-decodingTime))
}

// HasTokenSample reports whether EstimateTokenInterval is based on a sample.
func (model *Model) HasTokenSample() bool { return model.interval.duration.sampleCount > 0 }

// HasPrefillSample reports whether EstimatePrefill is based on a sample.
func (model *Model) HasPrefillSample() bool { return model.prefill.duration.sampleCount > 0 }

// EstimateTokenInterval returns the time per output token on server, or in the pool if server is nil or has no sample.
func (model *Model) EstimateTokenInterval(server *Server) Estimate {
	if server != nil && server.GetSampleCount() > 0 {
		return server.interval.computeEstimate()
	}
	return model.interval.computeEstimate()
}

// EstimatePrefill returns the time to the first token of a prompt. Mean averages prefix cache hits and misses.
// Upper is the slowest recent prefill of at most about that size, so it describes a miss once one has been observed.
// Without a sample both are one token interval, and Upper is no bound.
func (model *Model) EstimatePrefill(promptTokenCount int) Estimate {
	return model.prefill.computeEstimate(max(1, promptTokenCount))
}

// EstimateMeasuredPrefill returns the upper bound of EstimatePrefill without the extrapolation from smaller prompts.
func (model *Model) EstimateMeasuredPrefill(promptTokenCount int) time.Duration {
	if !model.HasPrefillSample() {
		return model.EstimatePrefill(promptTokenCount).Upper
	}
	measured, _ := model.prefill.computePeak(max(1, promptTokenCount))
	return time.Duration(float64(measured) * model.prefill.getPeakFactor())
}

// EstimateTypicalPrefill returns EstimatePrefill for the mean prompt size.
func (model *Model) EstimateTypicalPrefill() Estimate {
	return model.EstimatePrefill(int(model.prefill.size.value))
}

// GetTypicalPromptSize returns the mean size of the recent prompts, and at least 1.
func (model *Model) GetTypicalPromptSize() int { return max(1, int(model.prefill.size.value)) }

// EstimateScaledPrefill returns the mean prefill time, scaled up in proportion for a prompt above the mean size.
func (model *Model) EstimateScaledPrefill(promptTokenCount int) time.Duration {
	factor := max(1, float64(promptTokenCount)/float64(model.GetTypicalPromptSize()))
	return time.Duration(factor * model.prefill.duration.value)
}

// EstimateRelease returns the time for which server, which may be nil, holds a slot after a disconnect.
// An engine detects the disconnect when it writes the next token.
func (model *Model) EstimateRelease(server *Server) Estimate {
	interval := model.EstimateTokenInterval(server)
	estimate := Estimate{Mean: (interval.Mean + disconnectLatency) / 2, Upper: interval.Upper + disconnectLatency}
	if server != nil {
		estimate = Estimate{Mean: max(estimate.Mean, server.lateReleaseTime/2), Upper: max(estimate.Upper, server.lateReleaseTime)}
	}
	return estimate
}

// AddLateRelease records that the server refused a slot elapsed after the disconnect that vacated it.
// It returns false, and records nothing, if elapsed is at least MaxReleaseTime.
func (server *Server) AddLateRelease(elapsed time.Duration) bool {
	if elapsed >= MaxReleaseTime {
		return false
	}
	server.lateReleaseTime = max(server.lateReleaseTime, min(2*elapsed, MaxReleaseTime))
	return true
}

// AddTimelyRelease records a release that no refusal followed. It lowers the effect of earlier late releases.
func (server *Server) AddTimelyRelease() {
	server.lateReleaseTime -= server.lateReleaseTime / poolSampleWindow
}

// GetSampleCount returns the number of token samples in the server's estimate. It stops growing at the window size.
func (server *Server) GetSampleCount() int { return server.interval.duration.sampleCount }

// movingAverage is the mean of its first window samples, and an exponentially weighted mean afterwards.
type movingAverage struct {
	value       float64
	sampleCount int
}

func (average *movingAverage) addSample(sample float64, window int) {
	average.sampleCount = min(average.sampleCount+1, window)
	average.value += (sample - average.value) / float64(average.sampleCount)
}

// intervalEstimator holds the mean and mean absolute deviation of the token interval, weighted by tokens.
// Unlike a variance, that deviation is not dominated by one suspended stream.
type intervalEstimator struct{ duration, tokenCount, deviation movingAverage }

func (estimator *intervalEstimator) addSample(elapsed time.Duration, tokenCount, window int) {
	estimator.duration.addSample(float64(elapsed), window)
	estimator.tokenCount.addSample(float64(tokenCount), window)
	expected := float64(tokenCount) * estimator.duration.value / estimator.tokenCount.value
	estimator.deviation.addSample(math.Abs(float64(elapsed)-expected), window)
}

func (estimator *intervalEstimator) computeEstimate() Estimate {
	if estimator.duration.sampleCount == 0 {
		return Estimate{Mean: priorTokenInterval, Upper: (1 + deviationCount) * priorTokenInterval}
	}
	mean := max(1, estimator.duration.value/estimator.tokenCount.value)
	deviation := estimator.deviation.value/estimator.tokenCount.value + mean/float64(estimator.duration.sampleCount)
	return Estimate{Mean: time.Duration(mean), Upper: time.Duration(mean + deviationCount*deviation)}
}
