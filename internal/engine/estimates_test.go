package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// formatUsage returns the input and output counts, and the names of the estimates.
func formatUsage(usage *request.Usage) string {
	names := request.CountNames{Input: "input", Cached: "cached", Output: "output", Reasoning: "reasoning"}
	return fmt.Sprint(usage.PromptTokenCount, usage.CompletionTokenCount, usage.ListEstimates(names))
}

// encodeCountedToken returns a chunk with a running usage. details is empty, or further fields after a comma.
func encodeCountedToken(text string, promptCount, completionCount int, details string) string {
	return encodeEvents(fmt.Sprintf(`{"choices":[{"delta":{"content":%q}}],`+
		`"usage":{"prompt_tokens":%d,"completion_tokens":%d%s}}`, text, promptCount, completionCount, details))
}

func encodeEnding(promptCount, completionCount int, details string) string {
	return stopEvent + encodeEvents(fmt.Sprintf(`{"choices":[],"usage":{"prompt_tokens":%d,"completion_tokens":%d%s}}`,
		promptCount, completionCount, details)) + doneEvent
}

// runAttempts sends one stream to each attempt, and passes on what a runner would.
func runAttempts(t *testing.T, options testOptions, state *testRequest, streams ...string) *request.Result {
	t.Helper()
	pool, outcome := newTestPool(t, options), Outcome{}
	state.PromptCache = new(PromptCache)
	for _, stream := range streams {
		outcome = state.runAttempt(t, pool, startScriptedServer(t, sendAndDisconnect(stream)).URL)
		if state.PromptTokenCount == 0 {
			state.PromptTokenCount = outcome.PromptTokenCount
		}
	}
	return requireSuccess(t, outcome)
}

func TestLostUsageWithoutRunningCountIsExact(t *testing.T) {
	for expected, streams := range map[string][]string{
		"9 2 []":             {encodeTokens("a") + encodeEnding(9, 2, "")},
		"5 1 [input output]": {encodeTokens("a") + stopEvent},
		"9 3 [input output]": {encodeTokens("a"), encodeTokens(" b") + encodeEnding(10, 2, "")},
		"9 4 []": {
			encodeCountedToken("a", 9, 2, ""), encodeCountedToken(" b", 11, 1, "") + encodeEnding(11, 2, ""),
		},
	} {
		result := runAttempts(t, testOptions{}, newChatRequest(t, ""), streams...)
		testutil.ExpectEqual(t, "usage, which is exact or marked", expected, formatUsage(result.Usage))
	}
}

func TestReasoningCountWithoutTokenizerIsMarked(t *testing.T) {
	first := strings.Replace(encodeCountedToken("a", 9, 1, ""), "content", "reasoning_content", 1)
	result := runAttempts(t, testOptions{ReasoningContinuation: "field"}, newChatRequest(t, ""),
		first, encodeCountedToken("b", 10, 1, "")+encodeEnding(10, 2, `,"reasoning_tokens":0`))
	testutil.ExpectEqual(t, "usage", "9 3 [reasoning]", formatUsage(result.Usage))
}

func TestStartAndEndOfFurtherChoiceAreNoTokens(t *testing.T) {
	second := encodeEvents(`{"choices":[{"index":1,"delta":{"role":"assistant"}}]}`,
		`{"choices":[{"index":1,"delta":{"content":"b"}}]}`, `{"choices":[{"index":1,"finish_reason":"stop"}]}`)
	result := runAttempts(t, testOptions{}, newChatRequest(t, `,"n":2`), encodeTokens("a")+second+ending)
	testutil.ExpectEqual(t, "usage", "5 2 [input output]", formatUsage(result.Usage))
}

func TestPrefillProgressOfLlamaCppCountsNoTokens(t *testing.T) {
	progress := encodeEvents(`{"choices":[{"delta":{}}],"timings":{"predicted_n":29},"prompt_progress":{"total":9}}`)
	result := runAttempts(t, testOptions{Adapter: adapter.LlamaCpp}, newChatRequest(t, `,"return_progress":true`),
		progress+encodeTokens("a")+encodeEnding(9, 2, ""))
	testutil.ExpectEqual(t, "usage", "9 2 []", formatUsage(result.Usage))
}

func TestCachedTokensExcludeOwnEarlierAttempt(t *testing.T) {
	encodeCached := func(count int) string { return fmt.Sprintf(`,"prompt_tokens_details":{"cached_tokens":%d}`, count) }
	for _, testCase := range []struct{ first, second, expected string }{
		{encodeCached(0), encodeCached(96), "0 false"},
		{encodeCached(64), encodeCached(96), "64 false"},
		{encodeCached(64), "", "64 false"},
		{"", encodeCached(96), "0 true"},
	} {
		usage := runAttempts(t, testOptions{Adapter: adapter.LlamaCpp}, newChatRequest(t, ""),
			encodeCountedToken("a", 100, 1, testCase.first),
			encodeCountedToken(" b", 101, 1, "")+encodeEnding(101, 1, testCase.second)).Usage
		cachedCount := gjson.GetBytes(usage.Details, "prompt_tokens_details.cached_tokens").Int()
		actual := fmt.Sprint(cachedCount, usage.IsCachedEstimated)
		testutil.ExpectEqual(t, "cached_tokens and its mark after "+testCase.first, testCase.expected, actual)
	}
}

func TestRunningUsageCoversAllAttempts(t *testing.T) {
	const option = `,"stream_options":{"include_usage":true,"continuous_usage_stats":true}`
	for fields, expected := range map[string]string{option: "[9,1][9,3][9,4]", "": ""} {
		state := newChatRequest(t, fields)
		runAttempts(t, testOptions{}, state, encodeCountedToken("a", 9, 1, "")+encodeCountedToken(" b c", 9, 3, ""),
			encodeCountedToken(" d", 12, 1, "")+encodeEnding(12, 2, ""))
		actual := ""
		for event := range state.Output.Events() {
			actual += gjson.GetBytes(event.Data, "usage.[prompt_tokens,completion_tokens]").Raw
		}
		testutil.ExpectEqual(t, "running usage", expected, actual)
		testutil.ExpectEqual(t, "text", "a b c d", state.getText())
	}
}

func TestCountAtStopInMergedChunkIsMarked(t *testing.T) {
	for tokenCount, expected := range map[int]string{2: "9 2 []", 4: "9 4 [output]"} {
		result := runAttempts(t, testOptions{Adapter: adapter.LlamaCpp}, newChatRequest(t, `,"stop":"END"`),
			encodeCountedToken("a", 9, 1, "")+encodeCountedToken(" END b c", 9, tokenCount, ""))
		testutil.ExpectEqual(t, "usage", expected, formatUsage(result.Usage))
	}
}
