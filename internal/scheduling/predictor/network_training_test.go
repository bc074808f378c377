package predictor

import (
	"slices"
	"testing"

	"lengthwise/internal/testing/testutil"
)

// A model may ignore a stated size. No weights can fit such a reply through anchorScore, so
// training through it would diverge.
func TestTrainingConvergesWhenRepliesIgnoreStatedSize(t *testing.T) {
	examples := slices.Repeat([]Example{
		{Input: Input{Prompt: reportPrompt}, TokenCount: 100, Finished: true},
		{Input: Input{Prompt: shortPrompt}, TokenCount: 20, Finished: true},
	}, 500)
	trained := trainNetwork(t.Context(), buildNetworkSamples(examples), nil, 1)
	testutil.ExpectInRange(t, "largest embedding weight", 0, 5, float64(trained.EmbeddingScale*127))
}
