package engine

import (
	"testing"

	"lengthwise/internal/engine/probe"
	"lengthwise/internal/testing/testutil"
)

func TestTextThatStartsWithReasoningMarkerIsPinned(t *testing.T) {
	for _, testCase := range []struct {
		name, reasoningContinuation string
		tokens                      []string
		expectedPinned              bool
	}{
		{"marker as one token", "field", []string{"<think>", "a"}, true},
		{"marker in parts after whitespace", "field", []string{"\n", " <th", "ink>a"}, true},
		{"other markup", "field", []string{"<th", "ead>"}, false},
		{"marker inside the text", "field", []string{"a", "<think>"}, true},
		{"closing marker in parts", probe.ContinuationNone, []string{"a </", "think", "> b"}, true},
		{"server without a reasoning parser", probe.ContinuationNone, []string{"<think>", "a"}, false},
	} {
		server := startScriptedServer(t, sendAndDisconnect(encodeTokens(testCase.tokens...)))
		state := newChatRequest(t, "")
		state.runAttempt(t, newTestPool(t, testOptions{ReasoningContinuation: testCase.reasoningContinuation}), server.URL)
		testutil.ExpectEqual(t, testCase.name+": pinned", testCase.expectedPinned, state.pinned)
	}
}
