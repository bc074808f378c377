package engine

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestRejectedContinuationIsNotClientError(t *testing.T) {
	tooLong := respondWith(http.StatusBadRequest, `{"message":"The input (2043 tokens) is longer than the model's context length (2048 tokens)."}`)
	testCases := []struct {
		name, fields string
		handlers     []http.HandlerFunc
		expected     string
	}{
		{"full context", "", []http.HandlerFunc{tooLong}, "FINISHED length a"},
		{"full context with a limit", `,"max_tokens":9`, []http.HandlerFunc{tooLong}, "FINISHED length a"},
		{"only the limit does not fit", `,"max_tokens":9`, []http.HandlerFunc{tooLong, sendStream(encodeTokens(" b") + ending)}, "FINISHED stop a b"},
		{"another reason", "", []http.HandlerFunc{respondWith(http.StatusBadRequest, `{"message":"no prefill"}`)}, "SERVER_FAILED  a"},
	}
	for _, testCase := range testCases {
		state := newChatRequest(t, testCase.fields)
		state.Append(request.Output{}.Append(request.TextEvent, []byte("a")), 1, false)
		outcome := state.runAttempt(t, newTestPool(t, testOptions{}), startScriptedServer(t, testCase.handlers...).URL)
		testutil.ExpectEqual(t, testCase.name, testCase.expected, fmt.Sprintf("%s %s %s", outcome.Reason, outcome.Result.GetFinishReason(), state.getText()))
	}
}

func TestRepetitionEndsWithLength(t *testing.T) {
	server := startScriptedServer(t, sendStream(encodeTokens("a")+strings.Replace(ending, "stop", "repetition", 1)))
	result := requireSuccess(t, newChatRequest(t, "").runAttempt(t, newTestPool(t, testOptions{}), server.URL))
	testutil.ExpectEqual(t, "finish reason", "length", result.FinishReason)
}

func TestRefusedKeyOrPathIsMarkedAsMisconfigured(t *testing.T) {
	for status, expectedStatus := range map[int]uint32{401: 502, 403: 502, 404: 404, 405: 405} {
		server, pool, state := startScriptedServer(t, respondWith(status, `{"error":"key secret"}`)), newTestPool(t, testOptions{}), newChatRequest(t, "")
		outcome := state.runAttempt(t, pool, server.URL)
		failure := outcome.Result.GetFailure()
		testutil.ExpectEqual(t, "is rejected and misconfigured", true, outcome.IsRejected && outcome.IsMisconfigured)
		testutil.ExpectEqual(t, "error quotes the server", expectedStatus != 502, strings.Contains(failure.GetMessage(), "secret"))
		testutil.ExpectEqual(t, "status", expectedStatus, failure.GetHttpStatus())
	}
}
