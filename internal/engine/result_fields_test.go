package engine

import (
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/probe"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestStopReasonBesideTextReachesResult(t *testing.T) {
	for _, field := range []string{"stop_reason", "matched_stop"} {
		stream := encodeEvents(`{"choices":[{"delta":{"content":"a"},"finish_reason":"stop","` + field + `":"END"}]}`)
		server, state := startScriptedServer(t, sendStream(stream+doneEvent)), newChatRequest(t, `,"stop":"END"`)
		result := requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Continuation: probe.ContinuationNone}), server.URL))
		testutil.ExpectEqual(t, field, "END", gjson.GetBytes(result.FinalChunk, "choices.0."+field).Str)
		testutil.ExpectEqual(t, "events", "a", state.formatEvents())
	}
}

func TestSamplerFailureIsNotStop(t *testing.T) {
	failure := encodeEvents(`{"choices":[{"delta":{},"finish_reason":"stop","matched_stop":"NaN happened"}]}`)
	server := startScriptedServer(t, sendStream(encodeTokens("a")+failure+doneEvent), sendStream(encodeTokens(" b")+ending))
	pool, state := newTestPool(t, testOptions{Adapter: adapter.SGLang}), newChatRequest(t, "")
	requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
	requireSuccess(t, state.runAttempt(t, pool, server.URL))
	testutil.ExpectEqual(t, "text", "a b", state.getText())
}

func TestCachedTokensSurviveMatchedStop(t *testing.T) {
	for _, counts := range []string{
		`"usage":{"prompt_tokens":1000,"prompt_tokens_details":{"cached_tokens":960}}`,
		`"timings":{"cache_n":960,"prompt_n":40,"predicted_n":1}`,
	} {
		server := startScriptedServer(t, sendStream(encodeEvents(`{"choices":[{"delta":{"content":"a"}}],`+counts+`}`,
			`{"choices":[{"delta":{"content":"END"}}],"usage":{"prompt_tokens":1000,"completion_tokens":2}}`)+ending))
		result := requireSuccess(t, newChatRequest(t, `,"stop":"END"`).runAttempt(t, newTestPool(t, testOptions{}), server.URL))
		testutil.ExpectEqual(t, counts, `{"prompt_tokens_details":{"cached_tokens":960}}`, string(result.Usage.Details))
	}
}

func TestTokenThatStopStringCutsKeepsLogprobs(t *testing.T) {
	const logprobs = `"logprobs":{"content":[{"token":".\n"}]}`
	server := startScriptedServer(t, sendStream(encodeEvents(`{"choices":[{"delta":{"content":".\n"},`+logprobs+`}]}`)+ending))
	state := newChatRequest(t, `,"logprobs":true,"stop":"\n"`)
	requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{}), server.URL))
	expected := `{"choices":[{"index":0,"delta":{"content":"."},` + logprobs + `,"finish_reason":null}]}`
	testutil.ExpectEqual(t, "events", expected, state.formatEvents())
}

func TestFinishedReplyDoesNotWaitForDone(t *testing.T) {
	for _, fields := range []string{"", `,"tools":[{"type":"function"}]`, `,"response_format":{"type":"json_object"}`} {
		for usage, expected := range map[string]time.Duration{"": usageTimeout, `"usage":{"prompt_tokens":3}`: doneTimeout} {
			synctest.Test(t, func(t *testing.T) {
				pool := startVirtualPool(t, testOptions{}, http.HandlerFunc(func(writer http.ResponseWriter, call *http.Request) {
					_, _ = io.Copy(io.Discard, call.Body)
					writeAndFlush(writer, encodeTokens("a")+stopEvent+encodeEvents("{"+usage+"}"))
					<-call.Context().Done()
				}))
				startTime := time.Now()
				requireSuccess(t, newChatRequest(t, fields).runAttempt(t, pool, virtualServer))
				testutil.ExpectEqual(t, "ends in time with "+usage+fields, true, time.Since(startTime) < 2*expected)
			})
		}
	}
}

func TestLateUsageFollowsRunningCounts(t *testing.T) {
	const details = `"prompt_tokens_details":{"cached_tokens":8}`
	synctest.Test(t, func(t *testing.T) {
		pool := startVirtualPool(t, testOptions{}, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writeAndFlush(writer, encodeEvents(`{"choices":[{"delta":{"content":"a"}}],"usage":{"completion_tokens":1}}`,
				`{"choices":[{"finish_reason":"stop"}],"usage":{"completion_tokens":2}}`))
			time.Sleep(time.Second)
			writeAndFlush(writer, encodeEvents(`{"usage":{`+details+`}}`)+doneEvent)
		}))
		usage := requireSuccess(t, newChatRequest(t, "").runAttempt(t, pool, virtualServer)).Usage
		testutil.ExpectEqual(t, "details", "{"+details+"}", string(usage.Details))
	})
}
