//go:build external

package engine

import (
	"strings"
	"testing"

	"lengthwise/internal/engine"
	"lengthwise/internal/request"
)

// generateReply runs attempts until one finishes. It restarts a server that the test has killed.
func generateReply(t *testing.T, pool *describedPool, server *llamaServer, body requestBody, afterAppend func(*reply) bool) *reply {
	t.Helper()
	reply := newReply(t, server.url, body.encodeJSON(), afterAppend)
	reply.Spec.Caller = request.AnonymousCaller // Any other caller's attempts each repeat the prefill.
	return reply.complete(t, pool, func() bool {
		isKilled := server.command.ProcessState != nil
		if isKilled {
			server.startProcess(t)
		}
		return isKilled
	})
}

func startLlamaPool(t *testing.T) (*describedPool, *llamaServer) {
	server := startLlamaServer(t)
	return startPool(t, server.url, engine.Options{Model: modelName}), server
}

func TestSmolLMPreemptionAfterEveryEventPreservesReply(t *testing.T) {
	t.Parallel()
	pool, server := startLlamaPool(t)
	withStop, withLogprobs := newCopyRequest(70), newCopyRequest(20)
	withStop.Stop, withLogprobs.Logprobs = "Green tea", true
	withPenalty := requestBody{Messages: []message{{"user", "Write the word cat ten times."}}, MaxTokens: 24, FrequencyPenalty: 1}
	for name, body := range map[string]requestBody{
		"chat":           {Messages: []message{{"user", "Repeat this sentence exactly: The quick brown fox jumps over the lazy dog."}}, MaxTokens: 9},
		"client prefill": newCopyRequest(70),
		"stop string":    withStop,
		"logprobs":       withLogprobs,
		"penalty":        withPenalty,
		"legacy":         {Prompt: prefill, MaxTokens: 20},
	} {
		t.Run(name, func(t *testing.T) {
			expected := generateReply(t, pool, server, body, keepRunning)
			actual := generateReply(t, pool, server, body, preemptAlways)
			t.Logf("%d attempts, %v, %q", actual.Number, actual.result.Usage, actual.getText())
			if actual.Number < 5 || actual.getText() != expected.getText() {
				t.Errorf("expected %q in at least 5 attempts", expected.getText())
			}
			hasExactCount := actual.result.GetUsage().GetCompletionTokenCount() == expected.result.GetUsage().GetCompletionTokenCount()
			if actual.result.FinishReason != expected.result.FinishReason || !hasExactCount {
				t.Errorf("result: expected %v, actual %v", expected.result, actual.result)
			}
		})
	}
	if !pool.profile.ContinuesText {
		t.Errorf("probe: expected continuation, actual obstacle %q", pool.profile.TextObstacle)
	}
}

func TestSmolLMKilledEngineContinuesReply(t *testing.T) {
	t.Parallel()
	pool, server := startLlamaPool(t)
	actual := generateReply(t, pool, server, newCopyRequest(80), func(reply *reply) bool {
		if reply.TokenCount >= 17*reply.Number {
			server.killProcess()
		}
		return true
	})
	assertCopiesPassage(t, actual.getText())
	if actual.Number < 3 || actual.result.GetUsage().GetCompletionTokenCount() != 80 {
		t.Errorf("expected 80 tokens in at least 3 attempts, actual %v in %d", actual.result, actual.Number)
	}
}

func TestSmolLMContextOverflowEndsWithEngineMessage(t *testing.T) {
	pool, server := startLlamaPool(t)
	actual := generateReply(t, pool, server, requestBody{Prompt: strings.Repeat(passage, 100), MaxTokens: 1}, nil)
	if failure := actual.result.Failure; actual.Number != 1 || failure.GetHttpStatus() != 400 || !strings.Contains(failure.GetMessage(), "context") {
		t.Errorf("expected status 400 about the context size in 1 attempt, actual %v in %d", actual.result, actual.Number)
	}
}
