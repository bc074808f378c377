package engine

import (
	"fmt"
	"net/http"
	"testing"

	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestQuotedInputDoesNotClassifyError(t *testing.T) {
	const input = "Is my prompt too long for the context window or the chat_template?"
	for message, isOverflow := range map[string]bool{
		"This model's maximum context length is 256 tokens. However, your prompt has 300.":        true,
		"Input length (300) exceeds model's maximum context length (256).":                        true,
		"The decoder prompt (length 300) is longer than the maximum model length of 256.":         true,
		"max_tokens=900 cannot be greater than max_model_len=256.":                                true,
		"max_tokens must be at least 1, got 0.":                                                   true,
		"'max_tokens' or 'max_completion_tokens' is too large: 900.":                              true,
		"Input length (300 tokens) exceeds the maximum allowed length (250 tokens).":              true,
		"Multimodal prompt is too long after expanding multimodal tokens.":                        true,
		"request (300 tokens) exceeds the available context size (256 tokens), try increasing it": true,
		"proxy.BadRequestError: UpstreamException: This model's maximum context length is 256.":   true,

		"the final message does not appear in the chat! Final message to continue: " + input: false,
		"29 validation errors:\n  {'type': 'string_type', 'input': '" + input + "'}":         false,
		"[{'type': 'string_type', 'input': '" + input + "'}]":                                false,
		"Unknown role '" + input + "'":                                                       false,
	} {
		server := startScriptedServer(t, respondWith(http.StatusBadRequest, fmt.Sprintf(`{"message":%q}`, message)))
		pool := newTestPool(t, testOptions{})
		state := newChatRequest(t, `,"chat_template_kwargs":`+openai.ThinkingDisabledArguments)
		code := state.runAttempt(t, pool, server.URL).Result.GetFailure().GetCode()
		testutil.ExpectEqual(t, message+": is an overflow", isOverflow, code == openai.CodeContextExceeded)
		state.Append(request.Output{}.Append(request.TextEvent, []byte("a")), 1, false)
		reason := state.runAttempt(t, pool, server.URL).Result.GetFinishReason()
		testutil.ExpectEqual(t, message+": continuation ends with length", isOverflow, reason == "length")
		testutil.ExpectEqual(t, message+": requests", 2, len(server.getBodies()))
	}
}
