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
		pool, state := newTestPool(t, Options{ReasoningContinuation: "field"}), newChatRequest(t, "")
		requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
		actual := requireSuccess(t, state.runAttempt(t, pool, server.URL)).Usage.Details
		testutil.ExpectEqual(t, "usage details", "{"+fmt.Sprintf(details, expected)+"}", string(actual))
	}
}

func TestDefaultLegacyLimitHoldsAcrossAttempts(t *testing.T) {
	server := startScriptedServer(t, sendAndDisconnect(encodeTokens(" a", " b", " c", " d")))
	pool, state := newTestPool(t, Options{Adapter: adapter.VLLM}), newRequest(t, request.Endpoint_COMPLETIONS, `{"model":"sim","prompt":"Hi"}`)
	for range 4 {
		requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
	}
	result := requireSuccess(t, state.runAttempt(t, pool, server.URL))
	testutil.ExpectEqual(t, "finish reason and tokens", "length 16", fmt.Sprint(result.FinishReason, " ", result.Usage.CompletionTokenCount))
}
