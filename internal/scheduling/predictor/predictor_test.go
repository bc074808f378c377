package predictor

import (
	"math"
	"strings"
	"sync"
	"testing"

	"lengthwise/internal/testing/testutil"
)

const (
	shortPrompt  = "Translate this sentence into French.\n\nThe train leaves at noon."
	reportPrompt = "Write a 4,000-word report on the economics of offshore wind power."
	usualPrompt  = "Rewrite the following message in a formal tone, and explain each change that you make.\n\n" +
		"Hey, the build broke again last night and nobody noticed until 9 am. Can we please get alerts on it this week?"
)

func newTestPredictor(t testing.TB, options Options) *Predictor {
	t.Helper()
	predictor, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	return predictor
}

func TestVariantsOrderShortRepliesAndReports(t *testing.T) {
	testCases := []struct {
		variant, prompt  string
		minimum, maximum float64
	}{
		{"", shortPrompt, 1, 100},
		{"", reportPrompt, 2500, 9000},
		{VariantInverted, shortPrompt, 4000, maxTokenCount},
		{VariantInverted, reportPrompt, 1, 300},
		{VariantConstant, shortPrompt, 70, 110},
		{VariantConstant, reportPrompt, 70, 110},
	}
	for _, testCase := range testCases {
		median := newTestPredictor(t, Options{Variant: testCase.variant}).Predict(Input{Prompt: testCase.prompt}).ComputeMedian()
		testutil.ExpectInRange(t, testCase.variant+" median of "+testCase.prompt, testCase.minimum, testCase.maximum, median)
	}
}

func TestEmbeddedModelRanksPromptsWithoutStatedSize(t *testing.T) {
	predictor, previous := newTestPredictor(t, Options{}), 0.0
	for _, prompt := range []string{
		shortPrompt,
		"Write a Python function that reverses a string.",
		"Explain why the sky is blue, and give an example.",
		"Write a detailed step-by-step guide on how to plan and start a vegetable garden.",
	} {
		median := predictor.Predict(Input{Prompt: prompt}).ComputeMedian()
		testutil.ExpectInRange(t, "median of "+prompt, 1.5*previous, 1000, median)
		previous = median
	}
}

func TestNewRefusesUnknownVariant(t *testing.T) {
	if _, err := New(Options{Variant: "oracle"}); err == nil || !strings.Contains(err.Error(), VariantLearned) {
		t.Errorf("expected an error that lists the variants, actual %v", err)
	}
}

func TestTokenLimitTruncatesDistribution(t *testing.T) {
	distribution := newTestPredictor(t, Options{}).Predict(Input{Prompt: reportPrompt, MaxTokenCount: 256})
	testutil.ExpectInRange(t, "survival below the limit", 0.9, 1, distribution.ComputeSurvival(192))
	testutil.ExpectInRange(t, "survival at the limit", 0, 0, distribution.ComputeSurvival(256))
}

func TestSizeStatedAfterLongDocumentIsFound(t *testing.T) {
	input := Input{Prompt: strings.Repeat(usualPrompt+"\n\n", 500) + reportPrompt}
	testutil.ExpectInRange(t, "median", 1000, 9000, newTestPredictor(t, Options{}).Predict(input).ComputeMedian())
}

func TestPredictAndObserveDoNotAllocate(t *testing.T) {
	predictor := newTestPredictor(t, Options{})
	input := Input{Prompt: usualPrompt, SystemPrompt: "Be brief.", PreviousReplyTokenCounts: []int{5}, UserKey: 1}
	testutil.ExpectInRange(t, "allocations",

		0, 0, testing.AllocsPerRun(100, func() {
			predictor.Predict(input)
			predictor.Observe(input, Observation{TokenCount: 50, Finished: true})
		}))

}

func TestNextObservationPoint(t *testing.T) {
	for tokenCount, expected := range map[int]int{0: 256, 255: 256, 256: 512, 700: 1024} {
		if actual := ComputeNextObservationPoint(tokenCount); actual != expected {
			t.Errorf("ComputeNextObservationPoint(%d): expected %d, actual %d", tokenCount, expected, actual)
		}
	}
}

func TestDistributionStatistics(t *testing.T) {
	distribution := Distribution{1, 1, 1, 0.5} // Uniform from 32 to 64 tokens.
	testutil.ExpectInRange(t, "median", 48, 48, distribution.ComputeMedian())
	testutil.ExpectInRange(t, "mean", 48, 48, distribution.ComputeMean())
	testutil.ExpectInRange(t, "quantile 0", 32, 32, distribution.ComputeQuantile(0))
	testutil.ExpectInRange(t, "quantile 1", 64, 64, distribution.ComputeQuantile(1))
	for tokenCount, expected := range map[int]float64{-1: 1, 40: 0.75, math.MaxInt: 0} {
		testutil.ExpectInRange(t, "survival", expected, expected, distribution.ComputeSurvival(tokenCount))
	}
}

func checkDistribution(t *testing.T, distribution Distribution) {
	t.Helper()
	previous := float32(1)
	for _, survival := range distribution {
		if math.IsNaN(float64(survival)) || survival < 0 || survival > previous {
			t.Errorf("expected non-increasing probabilities, actual %v", distribution)
			return
		}
		previous = survival
	}
}

func TestConcurrentUseYieldsValidDistributions(t *testing.T) {
	predictor := newTestPredictor(t, Options{})
	input := Input{Prompt: shortPrompt, UserKey: 7}
	var group sync.WaitGroup
	for range 3 {
		group.Go(func() {
			for tokenCount := range 300 {
				predictor.Observe(input, Observation{TokenCount: tokenCount, Finished: true})
				checkDistribution(t, predictor.Predict(input))
			}
		})
	}
	if err := predictor.UnmarshalBinary(saveState(t, predictor)); err != nil {
		t.Error(err)
	}
	group.Wait()
}

func FuzzPredict(f *testing.F) {
	predictor := newTestPredictor(f, Options{})
	f.Add("", 0, 0)
	f.Add(strings.Repeat(usualPrompt, 40), 100, 5000)
	f.Add(strings.Repeat("9", 2000)+" words", math.MaxInt, math.MaxInt)
	f.Add(strings.Repeat("万", 500)+"字\xff", math.MinInt, -1)
	f.Add(strings.Repeat("1,?.\n", 900), 1, 1)
	f.Fuzz(func(t *testing.T, prompt string, first, second int) {
		input := Input{
			Prompt: prompt, SystemPrompt: prompt, PromptTokenCount: first, MaxTokenCount: second,
			PreviousReplyTokenCounts: []int{1, 2, 3, first, second}, UserKey: uint64(first),
		}
		predictor.Observe(input, Observation{FromTokenCount: first, TokenCount: second, Finished: first%2 != 0})
		expected := predictor.Predict(input)
		checkDistribution(t, expected)
		if actual := predictor.Predict(input.Truncate().Truncate()); actual != expected {
			t.Errorf("prediction after Truncate: expected %v, actual %v", expected, actual)
		}
	})
}

func BenchmarkPredict(b *testing.B) {
	predictor := newTestPredictor(b, Options{})
	for name, prompt := range map[string]string{"200B": usualPrompt, "2MB": strings.Repeat(usualPrompt, 10000)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				predictor.Predict(Input{Prompt: prompt, PromptTokenCount: 700, PreviousReplyTokenCounts: []int{80, 90}})
			}
		})
	}
}

func BenchmarkObserve(b *testing.B) {
	predictor := newTestPredictor(b, Options{})
	for index := 0; b.Loop(); index++ {
		predictor.Observe(Input{Prompt: usualPrompt, PromptTokenCount: 700, UserKey: 1}, Observation{TokenCount: index % 200, Finished: true})
	}
}
