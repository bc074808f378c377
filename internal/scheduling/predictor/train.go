package predictor

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
)

// Example is a past request and the length of its reply.
type Example struct {
	Input      Input
	TokenCount int
	// Finished is false if the reply was cut, so that TokenCount is only a lower bound.
	Finished bool
	// Group is a hash that related examples share, such as the turns of one conversation.
	Group uint32
}

// TrainingSet is the input of Train.
type TrainingSet struct {
	// Examples are in arrival order, which defines each user's history.
	Examples []Example
	// SyntheticExamples are optional prompts whose lengths a larger model has predicted.
	// Only the network trains on them: their lengths have no noise to calibrate against.
	SyntheticExamples []Example
}

// MinExampleCount is the smallest training set that Train accepts.
const MinExampleCount = 20

const (
	calibrationFoldCount    = 4
	calibrationEpochCount   = 8
	calibrationLearningRate = 0.05
)

// Train fits a model. The result depends only on set, seed and the processor architecture.
func Train(ctx context.Context, set TrainingSet, seed uint64) (*Model, error) {
	examples := set.Examples
	if len(examples) < MinExampleCount {
		return nil, fmt.Errorf("train predictor: found %d training examples, expected at least %d", len(examples), MinExampleCount)
	}
	samples := buildNetworkSamples(examples)
	// The hazards are fitted to the scores of networks that trained neither on the example nor on
	// synthetic variants of it. The final network's own scores would make the distributions too narrow.
	var foldNetworks [calibrationFoldCount]*network
	var group sync.WaitGroup
	for fold := range foldNetworks {
		var others []networkSample
		for index := range examples {
			if examples[index].getFold() != fold {
				others = append(others, samples[index])
			}
		}
		group.Go(func() { foldNetworks[fold] = trainNetwork(ctx, others, nil, seed) })
	}
	parameters := &modelParameters{Marginal: estimateMarginal(examples)}
	parameters.Network = *trainNetwork(ctx, samples, buildNetworkSamples(set.SyntheticExamples), seed)
	group.Wait()
	parameters.Context = *fitContextWeights(ctx, examples, &foldNetworks, seed)
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("train predictor: %w", err)
	}
	return newModel(parameters)
}

func (e *Example) getFold() int {
	return int(e.Group % calibrationFoldCount)
}

// BuildObservation returns the observation of the whole reply.
func (e *Example) BuildObservation() Observation {
	return Observation{TokenCount: e.TokenCount, Finished: e.Finished}
}

func (e *Example) buildExposure() exposure {
	return newExposure(e.BuildObservation(), e.Input.MaxTokenCount)
}

func fitContextWeights(ctx context.Context, examples []Example, foldNetworks *[calibrationFoldCount]*network, seed uint64) *contextWeights {
	contexts := make([]contextFeatures, len(examples))
	users := new(userTable)
	for index, example := range examples {
		var text textFeatures
		text.extractFromInput(&example.Input)
		score := foldNetworks[example.getFold()].computeScore(&text)
		contexts[index].extractFromInput(&example.Input, score, text.statedTokenCount, users.getHistory(example.Input.UserKey))
		users.recordObservation(&example.Input, example.BuildObservation())
	}
	model := newPriorHazardModel()
	iterateEpochs(ctx, rand.New(rand.NewPCG(seed, 1)), calibrationEpochCount, len(examples), func(index int, rateFactor float32) {
		residuals := examples[index].buildExposure().computeResiduals(model.computeHazards(&contexts[index], nil))
		model.updateContext(&contexts[index], &residuals, rateFactor*calibrationLearningRate)
	})
	return &model.weights.Context
}

// iterateEpochs visits every sample index once per epoch, in random order. rateFactor falls linearly from 1 to 0.
func iterateEpochs(ctx context.Context, random *rand.Rand, epochCount, sampleCount int, visit func(index int, rateFactor float32)) {
	for epoch := range epochCount {
		for step, index := range random.Perm(sampleCount) {
			if ctx.Err() != nil {
				return
			}
			visit(index, 1-float32(epoch*sampleCount+step)/float32(epochCount*sampleCount))
		}
	}
}

func newPriorHazardModel() *hazardModel {
	model := new(hazardModel)
	for knot := range knotCount {
		for interval, hazard := range computePriorHazards(float32(knot)) {
			model.weights.Context[contextScore*knotCount+knot][interval].store(float32(math.Log(float64(hazard / (1 - hazard)))))
		}
	}
	return model
}

// estimateMarginal returns the life-table estimate of the length distribution, with one prior reply per interval.
func estimateMarginal(examples []Example) Distribution {
	var reachedCounts, endedCounts [ThresholdCount]int
	for index := range examples {
		observed := examples[index].buildExposure()
		for interval := range observed.end {
			reachedCounts[interval]++
		}
		if observed.current < observed.end {
			endedCounts[observed.current]++
		}
	}
	var hazards intervalVector
	for interval := range hazards {
		hazards[interval] = (float32(endedCounts[interval]) + maxPriorHazard) / float32(reachedCounts[interval]+1)
	}
	return convertToDistribution(hazards)
}
