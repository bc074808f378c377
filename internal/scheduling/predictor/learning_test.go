package predictor

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"lengthwise/internal/testing/testutil"
)

// observeReply reports a reply as the gateway does.
func observeReply(predictor *Predictor, input Input, tokenCount int) {
	for _, observation := range listObservations(tokenCount, input.MaxTokenCount) {
		predictor.Observe(input, observation)
	}
}

// listObservations returns the observations of a reply that is cut at tokenLimit, if that is positive.
func listObservations(tokenCount, tokenLimit int) []Observation {
	var observations []Observation
	from, end := 0, min(tokenCount, cmp.Or(tokenLimit, tokenCount))
	for ; ComputeNextObservationPoint(from) < end; from = ComputeNextObservationPoint(from) {
		observations = append(observations, Observation{from, ComputeNextObservationPoint(from), false})
	}
	return append(observations, Observation{from, end, end == tokenCount})
}

// drawLength draws a report of 4,000 to 8,000 tokens with probability reportShare, and otherwise 20 to 200 tokens.
func drawLength(random *rand.Rand, reportShare float64) int {
	if random.Float64() < reportShare {
		return 4000 + random.IntN(4001)
	}
	return 20 + random.IntN(181)
}

func TestLearningFollowsDrift(t *testing.T) {
	predictor, random := newTestPredictor(t, Options{}), rand.New(rand.NewPCG(1, 1))
	drifting, stable := Input{Prompt: "Prepare the weekly account digest."}, Input{Prompt: shortPrompt}
	for _, reportShare := range []float64{1, 0, 0.5} {
		for range 1000 {
			observeReply(predictor, drifting, drawLength(random, reportShare))
			observeReply(predictor, stable, drawLength(random, 0))
		}
		testutil.ExpectInRange(t, "drifting prompt", reportShare-0.2, reportShare+0.2, predictor.Predict(drifting).ComputeSurvival(1000))
		testutil.ExpectInRange(t, "stable prompt", 0, 0.02, predictor.Predict(stable).ComputeSurvival(1000))
	}
}

func TestRunningRepliesCountBeforeAnyFinishes(t *testing.T) {
	predictor, random := newTestPredictor(t, Options{}), rand.New(rand.NewPCG(1, 2))
	input := Input{Prompt: shortPrompt}
	// One request arrives per token interval, and time ends before the first report does.
	observationsByTime := make([][]Observation, 3500)
	for now := range observationsByTime {
		for _, observation := range listObservations(drawLength(random, 0.3), 0) {
			if due := now + observation.TokenCount; due < len(observationsByTime) {
				observationsByTime[due] = append(observationsByTime[due], observation)
			}
		}
	}
	for _, observation := range slices.Concat(observationsByTime...) {
		predictor.Observe(input, observation)
	}
	testutil.ExpectInRange(t, "survival at 1,000 tokens", 0.15, 0.45, predictor.Predict(input).ComputeSurvival(1000))
}

func TestCutRepliesDoNotShortenPredictions(t *testing.T) {
	predictor, random := newTestPredictor(t, Options{}), rand.New(rand.NewPCG(1, 3))
	input := Input{Prompt: reportPrompt}
	for range 500 {
		observeReply(predictor, Input{Prompt: reportPrompt, MaxTokenCount: 300}, drawLength(random, 1))
		for _, cancelled := range listObservations(drawLength(random, 1), 1+random.IntN(1000)) {
			predictor.Observe(input, cancelled)
		}
	}
	testutil.ExpectInRange(t, "survival at 1,000 tokens", 0.95, 1, predictor.Predict(input).ComputeSurvival(1000))
}

func TestContextSeparatesIdenticalPrompts(t *testing.T) {
	for name, inputs := range map[string][2]Input{
		"user":             {{UserKey: 1}, {UserKey: 2}},
		"system prompt":    {{SystemPrompt: "Chat."}, {SystemPrompt: "Research."}},
		"previous replies": {{PreviousReplyTokenCounts: []int{60}}, {PreviousReplyTokenCounts: []int{5000}}},
		"token limit":      {{MaxTokenCount: 2000}, {MaxTokenCount: 16000}},
	} {
		predictor, random := newTestPredictor(t, Options{}), rand.New(rand.NewPCG(1, 4))
		inputs[0].Prompt, inputs[1].Prompt = "Go on.", "Go on."
		for range 2000 {
			index := random.IntN(2)
			observeReply(predictor, inputs[index], drawLength(random, float64(index)))
		}
		testutil.ExpectInRange(t, name+" with short replies", 0, 0.05, predictor.Predict(inputs[0]).ComputeSurvival(1000))
		testutil.ExpectInRange(t, name+" with reports", 0.7, 1, predictor.Predict(inputs[1]).ComputeSurvival(1000))
	}
}

func TestMostlyRefusedClassIsRelearnedFromItsAdmittedShare(t *testing.T) {
	predictor, random := newTestPredictor(t, Options{}), rand.New(rand.NewPCG(1, 5))
	input := Input{Prompt: reportPrompt}
	for range 2000 {
		if predictor.Predict(input).ComputeSurvival(1000) < 0.5 || random.Float64() < 0.05 {
			observeReply(predictor, input, drawLength(random, 0))
		}
	}
	testutil.ExpectInRange(t, "survival at 1,000 tokens", 0, 0.05, predictor.Predict(input).ComputeSurvival(1000))
}

func TestUnobservedNGramsDecay(t *testing.T) {
	model := new(hazardModel)
	weight := &model.weights.NGrams[123][0]
	weight.store(1)
	for range 200 {
		model.learnOnline(&features{}, exposure{})
	}
	testutil.ExpectInRange(t, "weight after the rotation has passed its row", 0.89, 0.91, float64(weight.load()))
}

func TestCollidingUserDoesNotInheritHistory(t *testing.T) {
	users := new(userTable)
	users.recordObservation(&Input{UserKey: 1}, Observation{TokenCount: 5000, Finished: true})
	testutil.ExpectInRange(t, "own reply count", 1, 1, float64(users.getHistory(1).replyCount))
	testutil.ExpectInRange(t, "colliding user's reply count", 0, 0, float64(users.getHistory(1+userSlotCount).replyCount))
}

func TestObservationsCoverEachIntervalOnce(t *testing.T) {
	for tokenCount := 1; tokenCount <= Thresholds[ThresholdCount-1]; tokenCount++ {
		next := 0
		for _, observation := range listObservations(tokenCount, 0) {
			observed := newExposure(observation, 0)
			if observed.start != next {
				t.Fatalf("%+v: expected start %d, actual %d", observation, next, observed.start)
			}
			next = observed.end
		}
		if expected := findInterval(tokenCount) + 1; next != expected {
			t.Fatalf("reply of %d tokens: expected end %d, actual %d", tokenCount, expected, next)
		}
	}
}
