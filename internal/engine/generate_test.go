package engine

import (
	"context"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestServerErrorsAreClassified(t *testing.T) {
	const busy, failed, finished = request.StopReason_SERVER_BUSY, request.StopReason_SERVER_FAILED, request.StopReason_FINISHED
	testCases := []struct {
		name            string
		status          int
		body            string
		expectedReason  request.StopReason
		expectedStatus  uint32
		expectedMessage string
	}{
		{"429", 429, `{}`, busy, 0, ""},
		{"503", 503, `loading`, busy, 0, ""},
		{"503 inside a stream", 200, encodeEvents(`{"object":"error","message":"full","code":503}`) + doneEvent, busy, 0, ""},
		{"429 inside a stream", 200, roleEvent + encodeEvents(`{"error":{"message":"full","code":"429"}}`), busy, 0, ""},
		{"500", 500, `{"error":{"message":"crash"}}`, failed, 0, ""},
		{"redirect", 307, ``, failed, 0, ""},
		{"not a stream", 200, `<html></html>`, failed, 0, ""},
		{"400", 400, `{"error":{"message":"too long","code":400}}`, finished, 400, "too long"},
		{"flat 400", 400, `{"object":"error","message":"too long"}`, finished, 400, "too long"},
		{"400 inside a stream", 200, encodeEvents(`{"error":{"message":"too long","code":400}}`) + doneEvent, finished, 400, "too long"},
		{"401 hides the message", 401, `{"error":"bad key secret"}`, finished, 502, "The generation server refused the gateway's credentials with status 401."},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			server := startScriptedServer(t, respondWith(testCase.status, testCase.body))
			outcome := newChatRequest(t, "").runAttempt(t, newTestPool(t, testOptions{}), server.URL)
			requireReason(t, testCase.expectedReason, outcome)
			testutil.ExpectEqual(t, "unreached", false, outcome.Unreached)
			testutil.ExpectEqual(t, "status", testCase.expectedStatus, outcome.Result.GetFailure().GetHttpStatus())
			testutil.ExpectEqual(t, "message", testCase.expectedMessage, outcome.Result.GetFailure().GetMessage())
		})
	}
}

func TestChunksAreStoredInDocumentedForm(t *testing.T) {
	const finish = `{"choices":[{"index":0,"delta":{},"finish_reason":"stop"}]}`
	testCases := []struct {
		name                          string
		chunks                        []string
		expectedEvents, expectedFinal string
		expectedPinned                bool
	}{
		{
			name: "boilerplate stays plain text",
			chunks: []string{
				`{"id":"a","created":1,"choices":[{"index":0,"delta":{"role":null,"content":"a","reasoning_content":null,"tool_calls":[]},"logprobs":null,"matched_stop":null}],"usage":null,"system_fingerprint":"f"}`,
				`{"choices":[{"index":0,"delta":{"role":"assistant","content":"\ud83d\ude00"},"token_ids":null}],"obfuscation":"xyz"}`,
				`{"choices":[{"index":0,"delta":{"content":""},"finish_reason":"stop","stop_reason":7}]}`,
				`{"choices":[],"timings":{"predicted_n":2}}`,
			},
			expectedEvents: "a|😀",
			expectedFinal:  `{"choices":[{"index":0,"delta":{},"stop_reason":7,"finish_reason":"stop"}],"system_fingerprint":"f","timings":{"predicted_n":2}}`,
		},
		{
			name:           "text in the finish chunk",
			chunks:         []string{`{"choices":[{"delta":{"content":"a"},"finish_reason":"stop"}]}`},
			expectedEvents: "a",
		},
		{
			name:           "logprobs and unknown fields do not pin",
			chunks:         []string{`{"id":"a","choices":[{"index":0,"delta":{"content":"a"},"logprobs":{"content":[{"logprob":-0.10}]}}],"vendor":[1]}`, finish},
			expectedEvents: `{"choices":[{"index":0,"delta":{"content":"a"},"logprobs":{"content":[{"logprob":-0.10}]},"finish_reason":null}],"vendor":[1]}`,
		},
		{
			name: "streamed tool call releases held text and pins",
			chunks: []string{
				`{"choices":[{"index":0,"delta":{"content":"\n"}}]}`,
				`{"choices":[{"index":0,"delta":{"role":"assistant","tool_calls":[{"index":0,"id":"c"}]},"finish_reason":"tool_calls"}]}`,
			},
			expectedEvents: "\n|" + `{"choices":[{"index":0,"delta":{"tool_calls":[{"index":0,"id":"c"}]},"finish_reason":null}]}`,
			expectedPinned: true,
		},
		{
			name:           "reasoning that is not continued pins",
			chunks:         []string{`{"choices":[{"index":0,"delta":{"reasoning_content":"hm"}}]}`, finish},
			expectedEvents: "hm",
			expectedPinned: true,
		},
		{
			name:           "reasoning under both names stays a chunk",
			chunks:         []string{`{"choices":[{"index":0,"delta":{"reasoning":"hm","reasoning_content":"hm"}}]}`, finish},
			expectedEvents: `{"choices":[{"index":0,"delta":{"reasoning":"hm","reasoning_content":"hm"},"finish_reason":null}]}`,
			expectedPinned: true,
		},
		{
			name:           "another choice keeps its role and ending",
			chunks:         []string{finish, `{"choices":[{"index":1,"delta":{"role":"assistant","content":"b"},"finish_reason":"length"}]}`},
			expectedEvents: `{"choices":[{"index":1,"delta":{"role":"assistant","content":"b"},"finish_reason":"length"}]}`,
			expectedPinned: true,
		},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			server, state := startScriptedServer(t, sendStream(encodeEvents(testCase.chunks...)+doneEvent)), newChatRequest(t, "")
			result := requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{StreamsToolCalls: true}), server.URL))
			testutil.ExpectEqual(t, "events", testCase.expectedEvents, state.formatEvents())
			testutil.ExpectEqual(t, "final chunk", testCase.expectedFinal, string(result.FinalChunk))
			testutil.ExpectEqual(t, "pinned", testCase.expectedPinned, state.pinned)
		})
	}
}

func TestCutAfterFinishReason(t *testing.T) {
	server, pool := startScriptedServer(t, sendAndDisconnect(encodeTokens("a", "b")+stopEvent)), newTestPool(t, testOptions{})
	result := requireSuccess(t, newChatRequest(t, "").runAttempt(t, pool, server.URL))
	testutil.ExpectEqual(t, "completion tokens", 2, result.Usage.CompletionTokenCount)
	// The second choice has not even started.
	requireReason(t, request.StopReason_SERVER_FAILED, newChatRequest(t, `,"n":2`).runAttempt(t, pool, server.URL))
}

func TestSizeLimitsEndInExplicitErrors(t *testing.T) {
	server := startScriptedServer(t, sendStream(strings.Repeat(encodeTokens(strings.Repeat("x", 2000)), 3)+ending))
	for expectedCode, options := range map[string]testOptions{
		"output_too_large": {MaxOutputBytes: 5000},
		"event_too_large":  {MaxEventBytes: 1000},
	} {
		outcome := newChatRequest(t, "").runAttempt(t, newTestPool(t, options), server.URL)
		testutil.ExpectEqual(t, "error code", expectedCode, outcome.Result.GetFailure().GetCode())
		testutil.ExpectEqual(t, "interrupted", true, outcome.Interrupted)
	}
}

func TestPreemptionClosesConnection(t *testing.T) {
	disconnected := make(chan struct{})
	server := startScriptedServer(t, func(writer http.ResponseWriter, httpRequest *http.Request) {
		writeAndFlush(writer, encodeTokens("a"))
		<-httpRequest.Context().Done()
		disconnected <- struct{}{}
	})
	for _, usesContext := range []bool{false, true} {
		ctx, cancel := context.WithCancel(t.Context())
		state := newChatRequest(t, "")
		state.Server = server.URL
		state.onAppend = func() bool {
			if usesContext {
				cancel()
			}
			return usesContext
		}
		requireReason(t, request.StopReason_PREEMPTED, newTestPool(t, testOptions{}).Generate(ctx, state.Attempt, state))
		<-disconnected
		cancel()
	}
}

func TestDescriptorExhaustionIsNoServerFailure(t *testing.T) {
	pool := newTestPool(t, testOptions{Dial: func(context.Context, string, string) (net.Conn, error) { return nil, syscall.EMFILE }})
	requireReason(t, request.StopReason_PREEMPTED, newChatRequest(t, "").runAttempt(t, pool, virtualServer))
	testutil.ExpectEqual(t, "health check error", nil, pool.GetChecker().CheckHealth(t.Context(), virtualServer, ""))
}

func TestLocalLengthFinishReportsServerPromptCount(t *testing.T) {
	for _, counter := range []string{`"usage":{"prompt_tokens":77,"completion_tokens":1}`, `"timings":{"cache_n":70,"prompt_n":7,"predicted_n":1}`} {
		server := startScriptedServer(t, sendAndDisconnect(encodeEvents(`{"choices":[{"delta":{"content":"a"}}],`+counter+`}`)))
		pool, state := newTestPool(t, testOptions{}), newChatRequest(t, `,"max_tokens":1`)
		state.PromptTokenCount = state.runAttempt(t, pool, server.URL).PromptTokenCount
		testutil.ExpectEqual(t, "prompt tokens", 77, requireSuccess(t, state.runAttempt(t, pool, server.URL)).Usage.PromptTokenCount)
	}
}
