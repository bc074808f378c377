//go:build external

package engine

import (
	"strings"
	"testing"
	"time"

	"lengthwise/internal/engine"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// reply is a Sink that carries one request across attempts.
type reply struct {
	engine.Attempt
	result *request.Result
	// afterAppend returns false to preempt the attempt.
	afterAppend func(*reply) bool
}

func (reply *reply) Append(events request.Output, tokenCount int, _ bool) bool {
	reply.Output = append(reply.Output, events...)
	reply.TokenCount += tokenCount
	return reply.afterAppend(reply)
}

func (reply *reply) getText() string { return openai.ExtractText(reply.Output) }

// generateReply runs attempts until one finishes. It restarts a server that the test has killed.
func generateReply(t *testing.T, pool *engine.Pool, server *llamaServer, body requestBody, afterAppend func(*reply) bool) *reply {
	t.Helper()
	endpoint := request.Endpoint_CHAT
	if body.Prompt != "" {
		endpoint = request.Endpoint_COMPLETIONS
	}
	parsed, err := openai.ParseRequest(endpoint, body.encodeJSON())
	if err != nil {
		t.Fatal(err)
	}
	reply := &reply{Attempt: engine.Attempt{Server: server.url, Spec: parsed.BuildSpec("test")}, afterAppend: afterAppend}
	for reply.result == nil {
		reply.Number++
		outcome := pool.Generate(t.Context(), reply.Attempt, reply)
		if server.command.ProcessState != nil {
			server.startProcess(t)
		} else if outcome.Err != nil {
			t.Fatalf("attempt %d: %v", reply.Number, outcome.Err)
		}
		reply.result = outcome.Result
	}
	return reply
}

func startPool(t *testing.T) (*engine.Pool, *llamaServer) {
	// These tests compare text. On a busy machine the adaptive timeouts would report the engine as stalled.
	options := engine.Options{Model: modelName, FirstTokenTimeout: time.Minute, StallTimeout: time.Minute}
	server, pool := startLlamaServer(t), engine.NewPool(options)
	t.Cleanup(pool.Close)
	pool.SetServers([]string{server.url})
	return pool, server
}

func TestPreemptionAfterEveryEventPreservesReply(t *testing.T) {
	t.Parallel()
	pool, server := startPool(t)
	withStop, withLogprobs := newCopyRequest(70), newCopyRequest(20)
	withStop.Stop, withLogprobs.Logprobs = "Green tea", true
	for name, body := range map[string]requestBody{
		"chat":           {Messages: []message{{"user", "Repeat this sentence exactly: The quick brown fox jumps over the lazy dog."}}, MaxTokens: 9},
		"client prefill": newCopyRequest(70),
		"stop string":    withStop,
		"logprobs":       withLogprobs,
		"legacy":         {Prompt: prefill, MaxTokens: 20},
	} {
		t.Run(name, func(t *testing.T) {
			expected := generateReply(t, pool, server, body, func(*reply) bool { return true })
			actual := generateReply(t, pool, server, body, func(*reply) bool { return false })
			t.Logf("%d attempts, %v, %q", actual.Number, actual.result.Usage, actual.getText())
			if actual.Number < 5 || actual.getText() != expected.getText() {
				t.Errorf("expected %q in at least 5 attempts", expected.getText())
			}
			// The engine's running count includes tokens that it withholds as a possible stop string, and those are generated twice.
			hasExactCount := actual.result.GetUsage().GetCompletionTokenCount() == expected.result.GetUsage().GetCompletionTokenCount()
			if actual.result.FinishReason != expected.result.FinishReason || !hasExactCount && body.Stop == "" {
				t.Errorf("result: expected %v, actual %v", expected.result, actual.result)
			}
		})
	}
	if actual := pool.GetStatus().Continuation; actual != engine.ContinuationPrefill {
		t.Errorf("probe: expected %q, actual %q", engine.ContinuationPrefill, actual)
	}
}

func TestKilledEngineContinuesReply(t *testing.T) {
	t.Parallel()
	pool, server := startPool(t)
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

func TestContextOverflowEndsWithEngineMessage(t *testing.T) {
	pool, server := startPool(t)
	actual := generateReply(t, pool, server, requestBody{Prompt: strings.Repeat(passage, 100), MaxTokens: 1}, nil)
	if failure := actual.result.Failure; actual.Number != 1 || failure.GetHttpStatus() != 400 || !strings.Contains(failure.GetMessage(), "context") {
		t.Errorf("expected status 400 about the context size in 1 attempt, actual %v in %d", actual.result, actual.Number)
	}
}
