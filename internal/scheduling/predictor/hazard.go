package predictor

import (
	"math"
	"sync/atomic"
)

const (
	nGramRowCount = 1 << 16
	// An n-gram has one weight per band of neighboring intervals, which learns from fewer
	// replies than one weight per interval.
	bandCount = 4
)

// bandByInterval groups the intervals that end at up to 96, 384, 2,048 and 32,768 tokens.
var bandByInterval = [ThresholdCount]uint8{0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2, 2, 3, 3, 3, 3, 3, 3, 3}

// The learning rates never fall below these values, so that the model follows drift.
const (
	contextLearningRate = 0.03
	nGramLearningRate   = 0.15
)

// nGramDecayFactor is applied to one row per observation, in rotation: a half-life of 430,000
// observations. A class of requests that admission always refuses is never observed, and only
// decay can take back what was learned about it.
const nGramDecayFactor = 0.9

// atomicWeight holds the bits of a float32 that one goroutine writes while others read it.
// Unlike atomic.Uint32, encoding/binary can encode it.
type atomicWeight uint32

func (w *atomicWeight) load() float32 {
	return math.Float32frombits(atomic.LoadUint32((*uint32)(w)))
}

func (w *atomicWeight) store(value float32) {
	atomic.StoreUint32((*uint32)(w), math.Float32bits(value))
}

func (w *atomicWeight) add(delta float32) {
	if delta != 0 {
		w.store(w.load() + delta)
	}
}

type contextWeights [contextRowCount][ThresholdCount]atomicWeight

// hazardWeights holds additive terms of the hazards' log-odds.
type hazardWeights struct {
	Context contextWeights
	NGrams  [nGramRowCount][bandCount]atomicWeight
}

// hazardModel is one logistic regression per interval. A reader may see part of an update,
// which still yields a valid Distribution.
type hazardModel struct {
	weights      hazardWeights
	nextDecayRow uint32
	drift        driftDetector
}

// intervalVector has one element per interval. Interval i ends at Thresholds[i], inclusive.
type intervalVector [ThresholdCount]float32

// exposure is the range of intervals about which an observation gives new information.
type exposure struct {
	// The reply survived the intervals from start up to, but excluding, current.
	start, current int
	// end is current + 1 if the reply is known to have ended in interval current, and otherwise at most current.
	end int
}

// newExposure leaves out the interval that contains the token limit: there only the replies that
// end could be counted, which would overstate the hazard.
func newExposure(observation Observation, tokenLimit int) exposure {
	countSurvived := func(tokenCount int) int { return findInterval(min(tokenCount, maxTokenCount) + 1) }
	current := countSurvived(observation.TokenCount)
	result := exposure{start: countSurvived(observation.FromTokenCount), current: current, end: current}
	if observation.Finished {
		result.current = max(findInterval(observation.TokenCount), result.start)
		result.end = result.current + 1
	}
	result.end = min(result.end, countReachableThresholds(tokenLimit))
	return result
}

// countReachableThresholds returns the number of thresholds that a reply can exceed under tokenLimit.
func countReachableThresholds(tokenLimit int) int {
	if tokenLimit <= 0 {
		return ThresholdCount
	}
	return findInterval(tokenLimit)
}

func computeSigmoid(logOdds float32) float32 {
	return float32(1 / (1 + math.Exp(float64(-logOdds))))
}

// computeNGramValue scales the n-grams to a vector of at most unit length.
func computeNGramValue(nGrams []textFeature) float32 {
	return 1 / computeSquareRoot(float32(len(nGrams)+1))
}

func (m *hazardModel) computeHazards(context *contextFeatures, nGrams []textFeature) intervalVector {
	var bandSums [bandCount]float32
	for _, nGram := range nGrams {
		row := &m.weights.NGrams[nGram.hash%nGramRowCount]
		for band := range row {
			bandSums[band] += row[band].load()
		}
	}
	var logOdds, hazards intervalVector
	for _, input := range context.getRows() {
		row := &m.weights.Context[input.row]
		for interval := range row {
			logOdds[interval] += input.value * row[interval].load()
		}
	}
	nGramValue := computeNGramValue(nGrams)
	for interval, band := range bandByInterval {
		hazards[interval] = computeSigmoid(logOdds[interval] + nGramValue*bandSums[band])
	}
	return hazards
}

func convertToDistribution(hazards intervalVector) Distribution {
	var distribution Distribution
	survival := float32(1)
	for interval, hazard := range hazards {
		survival *= 1 - min(hazard, maxHazard)
		distribution[interval] = survival
	}
	return distribution
}

// maxHazard keeps every survival probability a normal, positive float32, so that callers can
// condition on any length.
const maxHazard = 0.98

// computeResiduals returns the gradient of the log-likelihood with respect to the log-odds.
func (e exposure) computeResiduals(hazards intervalVector) intervalVector {
	var residuals intervalVector
	for interval := e.start; interval < e.end; interval++ {
		residuals[interval] = -hazards[interval]
	}
	if e.current < e.end {
		residuals[e.current]++
	}
	return residuals
}

func (m *hazardModel) learnOnline(features *features, observed exposure) {
	nGrams := features.text.getNGrams()
	residuals := observed.computeResiduals(m.computeHazards(&features.context, nGrams))
	gain := m.drift.updateGain(&residuals)
	for interval := range residuals {
		residuals[interval] *= gain
	}
	smoothed := smoothResiduals(&residuals)
	m.updateContext(&features.context, &smoothed, contextLearningRate)
	m.updateNGrams(nGrams, &residuals)
	row := &m.weights.NGrams[m.nextDecayRow%nGramRowCount]
	for band := range row {
		row[band].store(row[band].load() * nGramDecayFactor)
	}
	m.nextDecayRow++
}

// smoothingRadius is the number of intervals on each side that share an interval's online update.
const smoothingRadius = 3

// smoothResiduals applies a triangular kernel, so that neighboring intervals learn from each other.
// The kernel is positive definite, so it changes the speed of learning but not its fixed point.
func smoothResiduals(residuals *intervalVector) intervalVector {
	var smoothed intervalVector
	for source, residual := range residuals {
		for target := max(source-smoothingRadius, 0); target <= min(source+smoothingRadius, ThresholdCount-1); target++ {
			smoothed[target] += residual * (1 - float32(max(source-target, target-source))/(smoothingRadius+1))
		}
	}
	return smoothed
}

func (m *hazardModel) updateContext(context *contextFeatures, residuals *intervalVector, learningRate float32) {
	for _, input := range context.getRows() {
		for interval, residual := range residuals {
			m.weights.Context[input.row][interval].add(learningRate * input.value * residual)
		}
	}
}

func (m *hazardModel) updateNGrams(nGrams []textFeature, residuals *intervalVector) {
	var deltas [bandCount]float32
	stepSize := nGramLearningRate * computeNGramValue(nGrams)
	for interval, band := range bandByInterval {
		deltas[band] += stepSize * residuals[interval]
	}
	for _, nGram := range nGrams {
		for band, delta := range deltas {
			m.weights.NGrams[nGram.hash%nGramRowCount][band].add(delta)
		}
	}
}

const (
	// priorScale is the scale of the logistic distribution of a reply's score around the network's.
	priorScale = 0.35
	// maxPriorHazard gives the prior a power-law tail: a reply far past its prediction may go on much longer.
	maxPriorHazard = 0.4
	minPriorHazard = 0.001
)

// computePriorHazards returns the hazards that a score implies before any calibration.
func computePriorHazards(score float32) intervalVector {
	var hazards intervalVector
	previous := float32(1)
	for interval, threshold := range Thresholds {
		survival := computeSigmoid((score - convertToScore(float32(threshold))) / priorScale)
		hazards[interval] = min(max(1-survival/previous, minPriorHazard), maxPriorHazard)
		previous = survival
	}
	return hazards
}
