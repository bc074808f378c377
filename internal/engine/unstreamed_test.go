package engine

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api/messages"
	"lengthwise/internal/api/responses"
	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/testing/testutil"
)

func TestWholeResponseGetsRequestAsSent(t *testing.T) {
	server := startScriptedServer(t, sendStream(encodeResponse("a", "")))
	state := newUnstreamedRequest(t, `,"logprobs":true,"stop":["b"],"include_reasoning":false,"max_tokens":9`)
	state.editProfile = func(server *profile.Profile) { server.CacheIsolation = profile.IsolationNone }
	requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.VLLM}), server.URL))
	testutil.ExpectEqual(t, "body", string(state.Spec.Body), server.getLastBody())
}

func TestWholeResponseWithoutUsageIsEstimatedFromItsSize(t *testing.T) {
	server := startScriptedServer(t, sendStream(encodeResponse(strings.Repeat("word", 50), "")))
	pool := newTestPool(t, unrecognizedOptions)
	result := requireSuccess(t, newUnstreamedRequest(t, "").runAttempt(t, pool, server.URL))
	testutil.ExpectEqual(t, "usage", "5 50 [input output]", formatUsage(result.Usage))
}

func TestServerThatOnlyStreamsAnswersUnstreamedRequest(t *testing.T) {
	stream := sendStream(encodeTokens("a", " b") + ending)
	for name, withoutStream := range map[string]http.HandlerFunc{
		"ignored":  stream,
		"rejected": respondWith(http.StatusBadRequest, `{"error":{"message":"stream must be true"}}`),
	} {
		server := startBodyServer(t, func(body gjson.Result) http.HandlerFunc {
			if body.Get("stream").Bool() {
				return stream
			}
			return withoutStream
		})
		state := newUnstreamedRequest(t, "")
		requireSuccess(t, state.runAttempt(t, newTestPool(t, unrecognizedOptions), server.URL))
		testutil.ExpectEqual(t, name+": text", "a b", state.getText())
	}
}

func TestUnstreamedResultOnSGLangHasWeightVersion(t *testing.T) {
	for version, expected := range map[string]string{
		"v1": `{"weight_version":"v1","weight_versions":[{"version":"v1","start":0,"end":2}]}`,
		"v2": `{"weight_version":"v2"}`,
	} {
		server := startScriptedServer(t, sendStream(encodeTokens("a")+encodeEnding(9, 2, "")),
			sendStream(`{"weight_version":"`+version+`"}`))
		state := newUnstreamedRequest(t, "")
		state.editProfile = func(server *profile.Profile) { server.WeightVersion = "v1" }
		result := requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.SGLang}), server.URL))
		testutil.ExpectEqual(t, "metadata", expected, gjson.GetBytes(result.FinalChunk, "metadata").Raw)
	}
}

func TestMessageDoesNotRepeatItsPrefillOnLlamaCpp(t *testing.T) {
	server := startBodyServer(t, func(body gjson.Result) http.HandlerFunc {
		if body.Get("stream").Bool() {
			return sendStream(encodeTokens(" b") + ending)
		}
		return sendStream(encodeResponse("a b", ""))
	})
	parsed, err := messages.ParseRequest([]byte(`{"model":"sim","max_tokens":9,"messages":[` +
		`{"role":"user","content":"Hi"},{"role":"assistant","content":"a"}]` + messagesTool + `}`))
	testutil.RequireNoError(t, err)
	for _, options := range []testOptions{{Adapter: adapter.LlamaCpp}, unrecognizedOptions} {
		state := newChatRequest(t, "")
		state.Spec = parsed.Chat.BuildSpec("caller")
		requireSuccess(t, state.runAttempt(t, newTestPool(t, options), server.URL))
		testutil.ExpectEqual(t, "text", " b", state.getText())
	}
}

func TestWholeResponseCountsAsHeldOutputWithinItsLimit(t *testing.T) {
	response := encodeResponse(strings.Repeat("a", 100_000), "")
	server := startScriptedServer(t, sendStream(response))
	for limit, expectedCode := range map[int]string{len(response): "", len(response) - 1: "output_too_large"} {
		state, pool := newUnstreamedRequest(t, ""), newTestPool(t, unrecognizedOptions)
		state.HeldByteCount, pool.options.MaxOutputBytes = new(atomic.Int64), limit
		failure := state.runAttempt(t, pool, server.URL).Result.GetFailure()
		testutil.ExpectEqual(t, "error code", expectedCode, failure.GetCode())
		testutil.ExpectInRange(t, "held bytes", 90_000, int64(limit), state.HeldByteCount.Load())
	}
}

func TestUnstreamedResponseHasNoLogprobsOfItsCall(t *testing.T) {
	const call = `"tool_calls":[{"function":{"name":"f","arguments":"{}"}}]`
	server := startBodyServer(t, func(body gjson.Result) http.HandlerFunc {
		if body.Get("stream").Bool() {
			return sendStream(encodeEvents(`{"choices":[{"delta":{"content":"a"},"logprobs":{"content":[{"token":"a"}]}}]}`,
				`{"choices":[{"delta":{`+call+`},"logprobs":{"content":[{"token":"<call>"}]}}]}`) + ending)
		}
		return sendStream(`{"choices":[{"message":{"content":"a",` + call + `},` +
			`"logprobs":{"content":[{"token":"a"},{"token":"<call>"}]},"finish_reason":"tool_calls"}]}`)
	})
	parsed, err := responses.ParseRequest([]byte(`{"model":"sim","input":"Hi","top_logprobs":1,`+
		`"tools":[{"type":"function","name":"f"}]}`), responses.Options{})
	testutil.RequireNoError(t, err)
	state := newChatRequest(t, "")
	state.Spec = parsed.Chat.BuildSpec("caller")
	requireSuccess(t, state.runAttempt(t, newTestPool(t, unrecognizedOptions), server.URL))
	testutil.ExpectEqual(t, "tokens with logprobs", 1, strings.Count(state.formatEvents(), `"token"`))
}

// The parsers of vLLM and SGLang lose text in a stream that they keep in a whole response.
func TestMessageWithPrefillAndToolsGetsWholeResponse(t *testing.T) {
	server := startBodyServer(t, func(body gjson.Result) http.HandlerFunc {
		if body.Get("stream").Bool() {
			return sendStream(encodeTokens(" b") + ending)
		}
		return sendStream(encodeResponse("{} b", ""))
	})
	parsed, err := messages.ParseRequest([]byte(`{"model":"sim","max_tokens":9,"messages":[` +
		`{"role":"user","content":"Hi"},{"role":"assistant","content":"a"}]` + messagesTool + `}`))
	testutil.RequireNoError(t, err)
	for _, engine := range []*adapter.Adapter{adapter.VLLM, adapter.SGLang} {
		state := newChatRequest(t, "")
		state.Spec = parsed.Chat.BuildSpec("caller")
		requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: engine}), server.URL))
		testutil.ExpectEqual(t, engine.Name+": text", "{} b", state.getText())
	}
}

func TestWholeResponseKeepsOnlyLogprobsOfItsText(t *testing.T) {
	parsed, err := responses.ParseRequest([]byte(`{"model":"sim","input":"Hi","top_logprobs":1,`+
		`"tools":[{"type":"function","name":"f"}]}`), responses.Options{})
	testutil.RequireNoError(t, err)
	// tokens is separated by "|". expected has the indexes of the tokens that remain.
	for name, testCase := range map[string]struct{ reasoning, text, tokens, expected string }{
		"text before a call":    {"", "a b", "a| b|<call>|a| b|</call>|<end>", "[0,1]"},
		"text in the reasoning": {"a b c\n", "\n\na b", "<think>|a| b| c|\n|</think>|\n\n|a| b|<end>", "[7,8]"},
		"empty reasoning":       {"", "\n\na", "<think>|\n\n|</think>|\n\n|a|<end>", "[3,4]"},
		"trimmed text":          {"", "a.", " a|.\n|<call>|</call>", "[0,1]"},
		"text around a call":    {"", "a b c d", "a| b|<call>| c|</call>| c| d|<end>", "[0,1,5,6]"},
		"divided characters":    {"", "茶 a 🍵", "\uFFFD|\uFFFD| a| \uFFFD|\uFFFD|<call>|\uFFFD", "[0,1,2,3,4]"},
		"deferred character":    {"", "a茶", "a||茶|<end>", "[0,1,2]"},
		"only a call":           {"a", "", "<think>|a|</think>|<call>|</call>", "[]"},
		"unknown token names":   {"", "a", "token_id:1|token_id:2", "[0,1]"},
	} {
		var entries []string
		for index, token := range strings.Split(testCase.tokens, "|") {
			entries = append(entries, fmt.Sprintf(`{"token":%s,"logprob":%d}`, jsonwrite.Quote(token), index))
		}
		server := startBodyServer(t, func(body gjson.Result) http.HandlerFunc {
			testutil.ExpectEqual(t, name+": stream", false, body.Get("stream").Bool())
			return sendStream(fmt.Sprintf(`{"choices":[{"message":{"reasoning":%q,"content":%q,"tool_calls":`+
				`[{"function":{"name":"f","arguments":"{}"}}]},"logprobs":{"content":[%s]},"finish_reason":"tool_calls"}]}`,
				testCase.reasoning, testCase.text, strings.Join(entries, ",")))
		})
		state := newChatRequest(t, "")
		state.Spec = parsed.Chat.BuildSpec("caller")
		requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.VLLM}), server.URL))
		testutil.ExpectEqual(t, name, testCase.expected,
			cmp.Or(gjson.Get(state.formatEvents(), "choices.0.logprobs.content.#.logprob").Raw, "[]"))
	}
}
