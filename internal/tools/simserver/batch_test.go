package simserver

import (
	"strings"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

func runStep(batch *Batch) time.Duration {
	defer batch.EndStep()
	return batch.BeginStep()
}

func addSequence(batch *Batch, key uint64, tokenCount int) *Sequence {
	sequence := &Sequence{Input: []Segment{{key, tokenCount}}, InputTokenCount: tokenCount}
	batch.Add(sequence)
	return sequence
}

func TestIdleBatchTakesTimeOfCostModel(t *testing.T) {
	cost := GetCachingCostModel()
	for _, inputTokenCount := range []int{1, 2048, 2049, 12000} {
		batch := NewBatch(cost, NewPrefixCache(0))
		var duration time.Duration
		for sequence := addSequence(batch, 1, inputTokenCount); sequence.OutputTokenCount < 10; {
			duration += runStep(batch)
		}
		testutil.ExpectEqual(t, "duration", cost.ComputeTotalTime(inputTokenCount, 10), duration)
	}
}

func TestPrefillDelaysOtherStreamsByOneChunkPerStep(t *testing.T) {
	batch := NewBatch(GetCachingCostModel(), NewPrefixCache(0))
	decoding := addSequence(batch, 1, 10)
	runStep(batch)
	first, second := addSequence(batch, 2, 3000), addSequence(batch, 3, 100)
	testutil.ExpectEqual(t, "step with a full chunk", 16*time.Millisecond+204800*time.Microsecond, runStep(batch))
	testutil.ExpectEqual(t, "step with both rests", 16500*time.Microsecond+105200*time.Microsecond, runStep(batch))
	testutil.ExpectEqual(t, "step without prefill", 16500*time.Microsecond, runStep(batch))
	testutil.ExpectEqual(t, "token counts", [3]int{4, 2, 2},
		[3]int{decoding.OutputTokenCount, first.OutputTokenCount, second.OutputTokenCount})
}

func TestRemovedSequenceLeavesOnlyComputedTokensInCache(t *testing.T) {
	cache := NewPrefixCache(10_000)
	batch := NewBatch(GetCachingCostModel(), cache)
	sequence := addSequence(batch, 1, 5000)
	runStep(batch)
	batch.Remove(sequence, sequence.Input)
	testutil.ExpectEqual(t, "cached tokens", 2048, cache.CountCachedTokens(sequence.Input))
}

func TestRunningSequenceIsEvictedOnlyAfterItsRemoval(t *testing.T) {
	cache := NewPrefixCache(1000)
	batch := NewBatch(GetCachingCostModel(), cache)
	sequence := addSequence(batch, 1, 600)
	runStep(batch)
	cache.Insert([]Segment{{2, 600}})
	testutil.ExpectEqual(t, "cached while running", 600, cache.CountCachedTokens(sequence.Input))
	batch.Remove(sequence, sequence.Input)
	cache.Insert([]Segment{{3, 700}})
	testutil.ExpectEqual(t, "cached after the removal", 300, cache.CountCachedTokens(sequence.Input))
}

func TestPrefixCacheEvictsEndOfLeastRecentlyUsedText(t *testing.T) {
	cache, first := NewPrefixCache(64), splitIntoSegments(strings.Repeat("a", 3*cacheBlockBytes), "", cacheBlockBytes)
	cache.Insert(first)
	cache.Insert(splitIntoSegments(strings.Repeat("b", 2*cacheBlockBytes), "", cacheBlockBytes))
	testutil.ExpectEqual(t, "cached tokens", 32, cache.CountCachedTokens(first))
}

func TestCachingServerReportsCachedPromptAndSkipsItsPrefill(t *testing.T) {
	cost := GetCachingCostModel()
	runWithServer(t, Options{Cost: cost}, func(t *testing.T, f *fixture) {
		body := buildChatBody("", `,"stream_options":{"include_usage":true}`)
		body = strings.Replace(body, testPrompt, strings.Repeat("a", 4*4010), 1)
		testutil.ExpectEqual(t, "first duration", cost.ComputeTotalTime(4010, 60), f.postChat(body).duration)
		time.Sleep(time.Second) // The step that began with the last token ends.
		second := f.postChat(body)
		expectValidText(t, second.joinContent())
		testutil.ExpectEqual(t, "second duration", cost.ComputeTotalTime(10, 60), second.duration)
		testutil.ExpectEqual(t, "cached tokens", "4000", second.joinField("usage.prompt_tokens_details.cached_tokens"))
	})
}
