package engine

import (
	"fmt"
	"testing"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestReasoningTokensIncludeEarlierAttempts(t *testing.T) {
	const details = `"reasoning_tokens":%d,"completion_tokens_details":{"audio_tokens":1,"reasoning_tokens":%[1]d}`
	usage := encodeEvents(`{"usage":{"completion_tokens":2,` + fmt.Sprintf(details, 2) + `}}`)
	for firstStream, expected := range map[string]int{encodeReasoning(" a", " b"): 4, encodeReasoning(" a", " b", " c") + encodeTokens(" d"): 3} {
		server := startScriptedServer(t, sendAndDisconnect(firstStream), sendStream(encodeTokens(" e")+stopEvent+usage+doneEvent))
		pool, state := newTestPool(t, testOptions{ReasoningContinuation: "field"}), newChatRequest(t, "")
		requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
		actual := requireSuccess(t, state.runAttempt(t, pool, server.URL)).Usage.Details
		testutil.ExpectEqual(t, "usage details", "{"+fmt.Sprintf(details, expected)+"}", string(actual))
	}
}

func TestDefaultLegacyLimitHoldsAcrossAttempts(t *testing.T) {
	server := startScriptedServer(t, sendAndDisconnect(encodeTokens(" a", " b", " c", " d")))
	pool, state := newTestPool(t, testOptions{Adapter: adapter.VLLM}), newRequest(t, request.Endpoint_COMPLETIONS, `{"model":"sim","prompt":"Hi"}`)
	for range 4 {
		requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
	}
	result := requireSuccess(t, state.runAttempt(t, pool, server.URL))
	testutil.ExpectEqual(t, "finish reason and tokens", "length 16", fmt.Sprint(result.FinishReason, " ", result.Usage.CompletionTokenCount))
}

func TestUsageIsExactAfterCut(t *testing.T) {
	finalStream := stopEvent + encodeEvents(`{"usage":{"reasoning_tokens":0}}`) + doneEvent
	for engine, expected := range map[*adapter.Adapter]string{adapter.Generic: "3", adapter.VLLM: "2"} {
		server := startScriptedServer(t, sendAndDisconnect(encodeReasoning("a", " b", " c")+encodeTokens("Nevertheless")),
			sendStream(finalStream), sendStream(`{"tokens":[1,2]}`))
		pool, state := newTestPool(t, testOptions{Adapter: engine, ReasoningContinuation: "field"}), newChatRequest(t, "")
		requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
		details := requireSuccess(t, state.runAttempt(t, pool, server.URL)).Usage.Details
		testutil.ExpectEqual(t, engine.Name, `{"reasoning_tokens":`+expected+"}", string(details))
	}
}

func TestReasoningTokensReachStopString(t *testing.T) {
	const format = `{"choices":[{"delta":{"reasoning":" %d"}}],"usage":{"completion_tokens":%[1]d,"reasoning_tokens":%[1]d}}`
	var events []string
	for count := 1; count < 9; count++ {
		events = append(events, fmt.Sprintf(format, count))
	}
	server := startScriptedServer(t, sendStream(encodeEvents(events...)+ending))
	result := requireSuccess(t, newChatRequest(t, `,"stop":"5"`).runAttempt(t, newTestPool(t, testOptions{}), server.URL))
	testutil.ExpectEqual(t, "details", `{"reasoning_tokens":5}`, string(result.Usage.Details))
}

// llama.cpp sends no chunk, and so no count, for some tokens of a call. Its chunk with the finish_reason has none either.
func TestUsageIsExactAfterCutBehindLengthOnLlamaCpp(t *testing.T) {
	stream := encodeEvents(`{"choices":[{"delta":{"content":"a"}}],"timings":{"predicted_n":1}}`, `{"choices":[{"finish_reason":"length"}]}`)
	server, state := startScriptedServer(t, sendStream(stream)), newChatRequest(t, `,"max_tokens":4,"tools":[{"type":"function"}]`)
	result := requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.LlamaCpp}), server.URL))
	testutil.ExpectEqual(t, "output tokens", 4, result.Usage.CompletionTokenCount)
	testutil.ExpectEqual(t, "they are marked as estimated", true, result.Usage.IsOutputEstimated)
}
