package engine

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func expectKnownDifference[Value comparable](t *testing.T, name string, expected, actual Value) {
	t.Helper()
	var violation error
	if expected != actual {
		violation = fmt.Errorf("%s: expected %v, actual %v", name, expected, actual)
	}
	testutil.ExpectKnownBug(t, violation)
}

// continueFirstToken returns the text of a reply that was cut after " a". selectTokens gives each attempt's tokens.
func continueFirstToken(t *testing.T, state *testRequest, selectTokens func(body gjson.Result) []string) string {
	var server *scriptedServer
	server = startScriptedServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		writeAndFlush(writer, encodeTokens(selectTokens(gjson.Parse(server.getLastBody()))...)+ending)
	})
	state.Append(request.Output{}.Append(request.TextEvent, []byte(" a")), 1, false)
	requireSuccess(t, state.runAttempt(t, newTestPool(t, Options{}), server.URL))
	return state.getText()
}

func TestTokenLimitOfGenericServerCoversAllAttempts(t *testing.T) {
	const defaultLimit = 3
	actual := continueFirstToken(t, newChatRequest(t, ""), func(body gjson.Result) []string {
		return []string{" b", " c", " d"}[:cmp.Or(body.Get("max_tokens").Int(), defaultLimit)]
	})
	expectKnownDifference(t, "text", " a b c", actual)
}

func TestMergedChunkWithoutRunningCountKeepsSpaces(t *testing.T) {
	// The chat template does not trim the prefix, so the continuation's first space is a new one.
	server := startScriptedServer(t, sendAndDisconnect(encodeTokens("10", ", ")), sendStream(encodeTokens(" 9")+ending))
	pool, state := newTestPool(t, Options{}), newChatRequest(t, "")
	state.runAttempt(t, pool, server.URL)
	committedText := state.getText()
	requireSuccess(t, state.runAttempt(t, pool, server.URL))
	expectKnownDifference(t, "text", committedText+" 9", state.getText())
}

func TestGenericServerStopsAtSpecialToken(t *testing.T) {
	actual := continueFirstToken(t, newChatRequest(t, `,"stop":"<|im_start|>"`), func(body gjson.Result) []string {
		if body.Get("stop").Exists() {
			return []string{" b"}
		}
		return []string{" b", " c"} // The server has removed the special token between them.
	})
	expectKnownDifference(t, "text", " a b", actual)
}

func TestTokenLimitOnGenericServerIsExactAfterLeaderChange(t *testing.T) {
	state := newChatRequest(t, `,"max_tokens":3,"stop":"</think>"`)
	state.TokenCount = 1 // The running count has included a token whose text the server withheld.
	actual := continueFirstToken(t, state, func(body gjson.Result) []string {
		return []string{" b", " c", " d"}[:body.Get("max_tokens").Int()]
	})
	expectKnownDifference(t, "text", " a b c", actual)
}

func TestUnstreamedCallHasNoDefectOfStreamingParser(t *testing.T) {
	var server *scriptedServer
	server = startScriptedServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		if gjson.Get(server.getLastBody(), "stream").Bool() { // The model has written the name after the arguments.
			writeAndFlush(writer, encodeCall(`{}, "name": "f"`)+ending)
		} else {
			writeAndFlush(writer, strings.Replace(callEvent, `"delta"`, `"finish_reason":"tool_calls","message"`, 1))
		}
	})
	const body = `{"model":"sim","messages":[{"role":"user","content":"Hi"}],"tools":[{"type":"function"}]}`
	state := newRequest(t, request.Endpoint_CHAT, body)
	requireSuccess(t, state.runAttempt(t, newTestPool(t, Options{Adapter: adapter.VLLM}), server.URL))
	expectKnownDifference(t, "arguments", "{}", state.getArguments())
}

func TestLostUsageWithoutRunningCountIsExact(t *testing.T) {
	stream := encodeTokens("a") + stopEvent
	server := startScriptedServer(t, sendStream(stream+encodeEvents(`{"usage":{"completion_tokens":2}}`)), sendAndDisconnect(stream))
	countTokens := func() uint32 {
		return requireSuccess(t, newChatRequest(t, "").runAttempt(t, newTestPool(t, Options{}), server.URL)).Usage.CompletionTokenCount
	}
	expectKnownDifference(t, "completion tokens", countTokens(), countTokens())
}

func TestLongBufferedCallWithoutProgressEventsRunsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, outcome := runBufferedCall(t, adapter.Generic)
		expectKnownDifference(t, "end of the first attempt", request.StopReason_FINISHED, outcome.Reason)
	})
}

func TestDefaultPenaltyOfGenericServerSurvivesPause(t *testing.T) {
	server, state := startScriptedServer(t, sendStream(encodeTokens("a")+ending)), newChatRequest(t, "")
	pool := newTestPool(t, Options{})
	requireSuccess(t, state.runAttempt(t, pool, server.URL))
	isSafe := !pool.CanPreempt(state.Spec) || gjson.Get(server.getLastBody(), "repetition_penalty").Exists()
	expectKnownDifference(t, "a default penalty is off or prevents preemption", true, isSafe)
}

func TestGenericServerKeepsProbabilityOfCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		finishReason, _ := continueBeforeSampledCall(t, adapter.Generic, "")
		expectKnownDifference(t, "finish reason", "tool_calls", finishReason)
	})
}

func TestLlamaCppBehindGenericServerSeparatesCaches(t *testing.T) {
	server := startScriptedServer(t, sendStream(encodeTokens("a")+ending))
	requireSuccess(t, newChatRequest(t, "").runAttempt(t, newTestPool(t, Options{}), server.URL))
	expectKnownDifference(t, "cache_prompt", "false", gjson.Get(server.getLastBody(), "cache_prompt").Raw)
}
