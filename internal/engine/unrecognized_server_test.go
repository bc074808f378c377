package engine

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/interruption"
	"lengthwise/internal/engine/probe"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// unrecognizedOptions give the profile of an unrecognized engine in a pool that has not opted in.
var unrecognizedOptions = testOptions{Continuation: probe.ContinuationNone}

// newUnstreamedRequest is newChatRequest without a stream.
func newUnstreamedRequest(t testing.TB, fields string) *testRequest {
	t.Helper()
	return newRequest(t, request.Endpoint_CHAT, `{"model":"sim","messages":[{"role":"user","content":"Hi"}]`+fields+`}`)
}

func encodeResponse(text, usage string) string {
	return fmt.Sprintf(`{"choices":[{"message":{"content":%q},"finish_reason":"stop"}],"usage":%s}`, text,
		cmp.Or(usage, "{}"))
}

// expectNoCut loses an unrecognized server after firstTokens. A stream must then end in an error without another
// request, and an unstreamed reply must be generated again from the client's own body.
func expectNoCut(t *testing.T, fields string, firstTokens ...string) {
	t.Helper()
	pool, state := newTestPool(t, unrecognizedOptions), newChatRequest(t, fields)
	server := startScriptedServer(t, sendAndDisconnect(encodeTokens(firstTokens...)))
	testutil.ExpectEqual(t, "policy", interruption.Fail, interruption.DecideForRequest(pool.profile, state.Spec))
	requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
	testutil.ExpectEqual(t, "pinned text", strings.Join(firstTokens, "")+" true",
		fmt.Sprint(state.getText(), " ", state.pinned))
	code := state.runAttempt(t, pool, server.URL).Result.GetFailure().GetCode()
	testutil.ExpectEqual(t, "result of a forced continuation", "continuation_unsupported", code)
	testutil.ExpectEqual(t, "requests", 1, len(server.getBodies()))

	state = newUnstreamedRequest(t, fields)
	server = startScriptedServer(t, sendAndDisconnect(`{"choices":`), sendStream(encodeResponse("whole", "")))
	requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
	requireSuccess(t, state.runAttempt(t, pool, server.URL))
	testutil.ExpectEqual(t, "unstreamed text", "whole", state.getText())
	for _, body := range server.getBodies() {
		testutil.ExpectEqual(t, "unstreamed body", string(state.Spec.Body), body)
	}
}

// A limit that is configured on the server would apply anew to a continuation.
func TestTokenLimitOfGenericServerCoversAllAttempts(t *testing.T) { expectNoCut(t, "", " a") }

// It is not known whether the server's template trims the prefix.
func TestMergedChunkWithoutRunningCountKeepsSpaces(t *testing.T) { expectNoCut(t, "", "10", ", ") }

// The server's running count may include a token whose text it has withheld for the stop string.
func TestTokenLimitOnGenericServerIsExactAfterLeaderChange(t *testing.T) {
	expectNoCut(t, `,"max_tokens":3,"stop":"</think>"`, " a")
}

// A continuation would reset a penalty that the server applies by default.
func TestDefaultPenaltyOfGenericServerSurvivesPause(t *testing.T) { expectNoCut(t, "", " a", " a") }

// A parser may remove a bracket from the start of a continuation, and no seed is known to repeat a sample.
func TestUncheckedContinuationWithoutSeedKeepsText(t *testing.T) {
	expectNoCut(t, `,"temperature":1`, "a", "b")
}

func TestGenericServerKeepsProbabilityOfCall(t *testing.T) {
	expectNoCut(t, `,"tools":[{"type":"function"}]`, "Let me check.")
	synctest.Test(t, func(t *testing.T) {
		finishReason, seeds := continueBeforeSampledCall(t, adapter.Generic, "")
		testutil.ExpectEqual(t, "finish reason after opting in", "tool_calls", finishReason)
		testutil.ExpectEqual(t, "draws", 1, len(seeds))
	})
}

func TestGenericServerStopsAtSpecialToken(t *testing.T) {
	for _, options := range []testOptions{unrecognizedOptions, {Continuation: probe.ContinuationPrefill}} {
		server := startBodyServer(t, func(body gjson.Result) http.HandlerFunc {
			if body.Get("stop").Exists() {
				return sendStream(encodeTokens(" a") + ending)
			}
			// The server has removed the special token between them.
			return sendStream(encodeTokens(" a", " b") + ending)
		})
		state := newChatRequest(t, `,"stop":"<|im_start|>"`)
		requireSuccess(t, state.runAttempt(t, newTestPool(t, options), server.URL))
		testutil.ExpectEqual(t, "text with continuation "+options.Continuation, " a", state.getText())
	}
}

func TestUnrecognizedServerGetsStreamAsSent(t *testing.T) {
	server := startScriptedServer(t, sendStream(encodeTokens("a ", "E")+ending))
	state := newChatRequest(t, `,"stop":["END"],"x":1`)
	requireSuccess(t, state.runAttempt(t, newTestPool(t, unrecognizedOptions), server.URL))
	const expected = `{"model":"sim","messages":[{"role":"user","content":"Hi"}],"stop":["END"],"x":1,` +
		`"stream":true,"stream_options":{"include_usage":true}}`
	testutil.ExpectEqual(t, "body", expected, server.getLastBody())
	testutil.ExpectEqual(t, "text", "a E", state.getText())
}

func TestOutputIsCountedAfterStopWithoutRunningCount(t *testing.T) {
	// The server generates two markers that its parser removes, and then one token for each chunk.
	server := startBodyServer(t, func(body gjson.Result) http.HandlerFunc {
		if body.Get("stop").Exists() {
			return sendStream(encodeTokens("a", " ") + stopEvent + encodeEvents(`{"usage":{"completion_tokens":4}}`) +
				doneEvent)
		}
		return sendStream(encodeTokens("a", " END", " b") + ending)
	})
	state := newChatRequest(t, `,"stop":["END"]`)
	result := requireSuccess(t, state.runAttempt(t, newTestPool(t, unrecognizedOptions), server.URL))
	testutil.ExpectEqual(t, "text", "a ", state.getText())
	testutil.ExpectEqual(t, "completion tokens", 4, result.Usage.CompletionTokenCount)
}

// llama.cpp takes every final assistant message for a prefill, and an unrecognized server may do the same.
func TestResponseStartsNewTurnOnLlamaCppAsGenericServer(t *testing.T) {
	server := startBodyServer(t, func(body gjson.Result) http.HandlerFunc {
		if body.Get("messages.@reverse.0.role").Str == "assistant" {
			return sendStream(encodeTokens(" there") + ending)
		}
		return sendStream(encodeTokens("Next") + ending)
	})
	const body = `{"model":"sim","stream":true,"messages":[{"role":"user","content":"Hi"},` +
		`{"role":"assistant","content":"Hello"}]}`
	generateText := func(options testOptions) string {
		state := newRequest(t, request.Endpoint_CHAT, body)
		state.Spec.Traits |= uint32(openai.TraitNoPrefill)
		failure := state.runAttempt(t, newTestPool(t, options), server.URL).Result.GetFailure()
		return fmt.Sprint(state.getText(), "/", failure.GetHttpStatus(), failure.GetParam())
	}
	testutil.ExpectEqual(t, "recognized as llama.cpp", "Next/0", generateText(testOptions{Adapter: adapter.LlamaCpp}))
	testutil.ExpectEqual(t, "unrecognized", "/400input", generateText(unrecognizedOptions))
}

// expectDirectAnswer compares the text of choice 0 with a direct call to an unrecognized server whose streaming parser
// hides the answer. Each reply must take one request.
func expectDirectAnswer(t *testing.T, reasoning, fields string) {
	t.Helper()
	for _, state := range []*testRequest{newChatRequest(t, fields), newUnstreamedRequest(t, fields)} {
		server := startHidingServer(t, reasoning)
		requireSuccess(t, state.runAttempt(t, newTestPool(t, unrecognizedOptions), server.URL))
		testutil.ExpectEqual(t, "requests", 1, len(server.getBodies()))
		testutil.ExpectEqual(t, "text of "+string(state.Spec.Body), fetchDirectText(t, server.URL, state),
			state.getText())
	}
}

// fetchDirectText sends the client's body to a server, and returns the text of choice 0.
func fetchDirectText(t *testing.T, serverURL string, state *testRequest) (text string) {
	t.Helper()
	call, err := http.NewRequestWithContext(t.Context(), http.MethodPost, serverURL,
		strings.NewReader(string(state.Spec.Body)))
	testutil.RequireNoError(t, err)
	response, err := http.DefaultClient.Do(call)
	testutil.RequireNoError(t, err)
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	testutil.RequireNoError(t, err)
	for line := range strings.Lines(string(body)) {
		if choice := gjson.Get(strings.TrimPrefix(line, "data: "), "choices.0"); choice.Get("index").Int() == 0 {
			text += choice.Get("delta.content").Str + choice.Get("message.content").Str
		}
	}
	return text
}

func TestHiddenAnswerIsNotEmptyOnGenericServer(t *testing.T) {
	for _, fields := range []string{"", withSchema, `,"max_tokens":1`} {
		state := newUnstreamedRequest(t, fields)
		requireSuccess(t, state.runAttempt(t, newTestPool(t, unrecognizedOptions), startHidingServer(t, "Hm").URL))
		testutil.ExpectEqual(t, "text with "+fields, `{"a":1}`, state.getText())
	}
}

func TestHiddenAnswerAfterReasoningIsNotEmptyWithoutRunningCount(t *testing.T) {
	expectDirectAnswer(t, "Hm", `,"user":"no running count"`)
}

func TestHiddenAnswersAfterReasoningOfSeveralChoicesAreNotEmpty(t *testing.T) {
	expectDirectAnswer(t, "Hm", `,"n":2`)
}

func TestHiddenAnswersWithStopStringAreNotEmpty(t *testing.T) {
	expectDirectAnswer(t, "", `,"n":2,"stop":"Observation"`)
}

func TestHiddenAnswerBesideVisibleChoiceIsNotEmpty(t *testing.T) {
	expectDirectAnswer(t, "", `,"n":2,"user":"visible first choice"`)
}

func TestHiddenAnswerOfPinnedStreamOnGenericServerCompletes(t *testing.T) {
	expectDirectAnswer(t, "", `,"n":2`)
}

func TestHiddenAnswerOnGenericServerIsGeneratedOnce(t *testing.T) { expectDirectAnswer(t, "", "") }

func TestAnswerThatStopStringEmptiesOnGenericServerIsGeneratedOnce(t *testing.T) {
	for _, options := range []testOptions{unrecognizedOptions, {Continuation: probe.ContinuationPrefill}} {
		usage := encodeEvents(`{"usage":{"completion_tokens":3}}`)
		server := startScriptedServer(t, sendStream(stopEvent+usage+doneEvent))
		requireSuccess(t, newChatRequest(t, `,"stop":"a b c","min_tokens":1`).runAttempt(t, newTestPool(t, options),
			server.URL))
		testutil.ExpectEqual(t, "requests", 1, len(server.getBodies()))
	}
}

func TestLongHiddenAnswerOnGenericServerIsNoStall(t *testing.T) {
	text, outcome := runLongHiddenAnswer(t, unrecognizedOptions, newUnstreamedRequest(t, ""))
	requireSuccess(t, outcome)
	testutil.ExpectEqual(t, "text", "{}", text)
}
