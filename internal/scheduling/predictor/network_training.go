package predictor

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
)

// Hyperparameters of the network, chosen on the validation split. See journal/length-predictor.md.
const (
	embeddingLearningRate  = 0.25
	outputLearningRate     = 0.005
	huberThreshold         = 0.35
	initialWeightDeviation = 0.01
	initialHiddenBias      = 0.1
)

// trainingPhase is a run of epochs over one set of samples.
type trainingPhase struct {
	samples    []networkSample
	epochCount int
	// rateFactor scales the learning rates. dropoutRate is the share of n-grams hidden in each step.
	rateFactor, dropoutRate float32
}

// planPhases pretrains on the synthetic samples, if there are any, and then adjusts less to the real ones.
func planPhases(samples, synthetic []networkSample) []trainingPhase {
	if len(synthetic) == 0 {
		return []trainingPhase{{samples: samples, epochCount: 10, rateFactor: 1, dropoutRate: 0.4}}
	}
	return []trainingPhase{
		{samples: synthetic, epochCount: 4, rateFactor: 1, dropoutRate: 0.2},
		{samples: samples, epochCount: 3, rateFactor: 0.35, dropoutRate: 0.3},
	}
}

// networkSample is an example in the form that the network trains on.
type networkSample struct {
	features    []textFeature
	groupValues [groupCount]float32
	targetScore float32
	// isLowerBound is true if the reply was cut, so that a higher score is no error.
	isLowerBound bool
}

func buildNetworkSamples(examples []Example) []networkSample {
	samples := make([]networkSample, len(examples))
	for index, example := range examples {
		var text textFeatures
		text.extractFromInput(&example.Input)
		samples[index] = networkSample{
			features:     slices.Clone(text.buffer[:text.count]),
			groupValues:  text.computeGroupValues(),
			targetScore:  convertToScore(float32(example.TokenCount)),
			isLowerBound: !example.Finished,
		}
	}
	return samples
}

// networkTrainer fits a network in floating point, by stochastic gradient descent on the Huber loss.
type networkTrainer struct {
	embeddings [embeddingRowCount]hiddenVector
	// squaredGradients holds each row's AdaGrad accumulator.
	squaredGradients [embeddingRowCount]float32
	output           outputLayer
	random           *rand.Rand
}

// trainNetwork returns a partly trained network if ctx is cancelled.
func trainNetwork(ctx context.Context, samples, synthetic []networkSample, seed uint64) *network {
	trainer := &networkTrainer{random: rand.New(rand.NewPCG(seed, 0))}
	trainer.initializeWeights(samples)
	for _, phase := range planPhases(samples, synthetic) {
		iterateEpochs(ctx, trainer.random, phase.epochCount, len(phase.samples), func(index int, rateFactor float32) {
			trainer.learnSample(&phase.samples[index], rateFactor*phase.rateFactor, phase.dropoutRate)
		})
	}
	return trainer.quantizeNetwork()
}

// initializeWeights leaves the n-gram rows at zero, so that an unseen n-gram has no effect.
func (t *networkTrainer) initializeWeights(samples []networkSample) {
	for unit := range hiddenUnitCount {
		t.output.Weights[unit] = float32(1-unit%2*2) * 2 / computeSquareRoot(hiddenUnitCount)
		t.output.HiddenBiases[unit] = initialHiddenBias
	}
	for _, sample := range samples {
		t.output.Bias += sample.targetScore / float32(len(samples))
		for _, feature := range sample.features {
			if row := &t.embeddings[feature.hash%embeddingRowCount]; feature.group == groupShape && row[0] == 0 {
				for unit := range row {
					row[unit] = initialWeightDeviation * float32(t.random.NormFloat64())
				}
			}
		}
	}
}

func (t *networkTrainer) learnSample(sample *networkSample, rateFactor, dropoutRate float32) {
	var buffer [maxFeatureCount]weightedRow
	inputs := t.dropFeatures(sample, dropoutRate, buffer[:0])
	hidden := t.output.HiddenBiases
	for _, input := range inputs {
		hidden.addScaled(&t.embeddings[input.row], input.value)
	}
	residual := sample.targetScore - t.output.computeScore(&hidden)
	if sample.isLowerBound && residual < 0 {
		return
	}
	residual = min(max(residual, -huberThreshold), huberThreshold)
	var gradient hiddenVector
	for unit, activation := range hidden {
		if activation > 0 {
			gradient[unit] = residual * t.output.Weights[unit]
			t.output.Weights[unit] += rateFactor * outputLearningRate * residual * activation
		}
	}
	t.output.Bias += rateFactor * outputLearningRate * residual
	t.output.HiddenBiases.addScaled(&gradient, rateFactor*outputLearningRate)
	for _, input := range inputs {
		t.squaredGradients[input.row] += residual * residual * input.value * input.value
		rate := rateFactor * embeddingLearningRate / computeSquareRoot(1+t.squaredGradients[input.row])
		t.embeddings[input.row].addScaled(&gradient, rate*input.value)
	}
}

// dropFeatures appends a random subset of the sample's n-grams, and all its shape features, to inputs.
func (t *networkTrainer) dropFeatures(sample *networkSample, dropoutRate float32, inputs []weightedRow) []weightedRow {
	for _, feature := range sample.features {
		value := sample.groupValues[feature.group]
		if feature.group != groupShape {
			if t.random.Float32() < dropoutRate {
				continue
			}
			value /= 1 - dropoutRate
		}
		inputs = append(inputs, weightedRow{feature.hash % embeddingRowCount, value})
	}
	return inputs
}

func (v *hiddenVector) addScaled(other *hiddenVector, factor float32) {
	for unit, value := range other {
		v[unit] += factor * value
	}
}

func (t *networkTrainer) quantizeNetwork() *network {
	largest := float32(1e-6)
	for row := range t.embeddings {
		for _, weight := range &t.embeddings[row] {
			largest = max(largest, weight, -weight)
		}
	}
	quantized := &network{EmbeddingScale: largest / math.MaxInt8, Output: t.output}
	for row := range t.embeddings {
		for unit, weight := range &t.embeddings[row] {
			quantized.Embeddings[row][unit] = int8(math.Round(float64(weight / quantized.EmbeddingScale)))
		}
	}
	return quantized
}
