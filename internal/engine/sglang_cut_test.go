package engine

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// SGLang generates up to the end of its context, but rejects a prompt that leaves fewer than 6 tokens of it.
func TestCutNearEndOfContextLosesNoTokenOnSGLang(t *testing.T) {
	const promptTokenCount, contextLength, maxInputLength = 10, 60, 60 - 6
	const chunk = `{"choices":[{"delta":{"content":" a"}}],"usage":{"prompt_tokens":%d,"completion_tokens":%d}}`
	// The first attempt breaks after cutTokenCount tokens.
	generate := func(cutTokenCount, knownContextLength int) string {
		server := startBodyServer(t, func(body gjson.Result) http.HandlerFunc {
			inputLength := promptTokenCount + strings.Count(body.Get("messages.1.content").Str, " a")
			if inputLength > maxInputLength {
				return respondWith(http.StatusBadRequest,
					`{"message":"Input length exceeds the maximum allowed length."}`)
			}
			var stream string
			for count := 1; count <= contextLength-inputLength; count++ {
				if stream += encodeEvents(fmt.Sprintf(chunk, inputLength, count)); count == cutTokenCount {
					cutTokenCount = 0
					return sendAndDisconnect(stream)
				}
			}
			return sendStream(stream + encodeEvents(`{"choices":[{"finish_reason":"length"}]}`) + doneEvent)
		})
		pool, state := newTestPool(t, sglangOptions), newChatRequest(t, "")
		state.editProfile = func(server *profile.Profile) { server.ContextLength = knownContextLength }
		requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
		result := state.runAttempt(t, pool, server.URL).Result
		return fmt.Sprint(strings.Count(state.getText(), " a"), " ", result.GetFinishReason(),
			result.GetFailure().GetCode())
	}
	for cutTokenCount := 1; cutTokenCount <= contextLength-promptTokenCount; cutTokenCount++ {
		testutil.ExpectEqual(t, fmt.Sprint("cutTokenCount=", cutTokenCount), "50 length",
			generate(cutTokenCount, contextLength))
	}
	testutil.ExpectEqual(t, "with an unknown context length", "45 server_lost", generate(45, 0))
}

// SGLang drops a line feed that shares a chunk with the start of a call, and a cut shifts the boundaries of its chunks.
func TestCutKeepsLineFeedsBeforeCallOnSGLang(t *testing.T) {
	generateText := func(prefix string, chunks ...string) string {
		stream := encodeTokens(chunks...) + encodeEvents(callEvent) + stopEvent +
			encodeEvents(`{"sglext":{"output_ids":[[1]]}}`) + doneEvent
		remainder := "Check that."[len(prefix):]
		server := startScriptedServer(t, sendStream(stream),
			sendStream(fmt.Sprintf(`{"text":%q}`, remainder+"\n<tool_call>")),
			sendStream(`{"tool_call_parser":"qwen"}`),
			sendStream(fmt.Sprintf(`{"normal_text":%q,"calls":[{}]}`, strings.TrimSpace(remainder))))
		state := newChatRequest(t, `,"tools":[{"type":"function"}]`)
		if prefix != "" {
			state.Append(request.Output{}.Append(request.TextEvent, []byte(prefix)), 1, false)
		}
		requireSuccess(t, state.runAttempt(t, newTestPool(t, sglangOptions), server.URL))
		return state.getText()
	}
	for _, chunks := range [][]string{
		{"", "Check that."}, {"", "Check"}, {"Check", " that.\n"}, {"Check"}, {"Check that."},
	} {
		testutil.ExpectEqual(t, fmt.Sprintf("prefix and chunks %q", chunks), "Check that.\n",
			generateText(chunks[0], chunks[1:]...))
	}
}

// Without SGLANG_EXPOSE_OWN_ENV_VARS=1, no response shows SGLANG_MAX_NEW_TOKENS_LIMIT, so the profile lacks it.
func TestHiddenTokenLimitOfSGLangCoversAllAttempts(t *testing.T) {
	const replyLength, prefixLength = 12, 4
	for name, testCase := range map[string]struct {
		hiddenLimit int
		known       profile.TokenLimitBound
		// ignoresParameter makes the server end a reply at its end of sequence, despite ignore_eos.
		ignoresParameter bool
		// expected has the result, the bound that the attempt has shown, and its number of requests.
		expected string
	}{
		"no limit":               {hiddenLimit: 99, expected: "12 stop {15 false} 2"},
		"limit after the reply":  {hiddenLimit: 12, expected: "12 stop {12 true} 2"},
		"limit inside the reply": {hiddenLimit: 9, expected: "server_lost {9 true} 2"},
		"known limit": {
			hiddenLimit: 9, known: profile.TokenLimitBound{Minimum: 9, IsExact: true}, expected: "9 length {0 false} 1",
		},
		"sufficient bound": {
			hiddenLimit: 99, known: profile.TokenLimitBound{Minimum: 12}, expected: "12 stop {0 false} 1",
		},
		"insufficient bound": {
			hiddenLimit: 11, known: profile.TokenLimitBound{Minimum: 11}, expected: "server_lost {11 true} 2",
		},
		"no measurement": {hiddenLimit: 99, ignoresParameter: true, expected: "server_lost {2 false} 2"},
	} {
		server := startBodyServer(t, func(body gjson.Result) http.HandlerFunc {
			length := replyLength - prefixLength
			if body.Get("ignore_eos").Bool() {
				length = map[bool]int{false: 1000, true: 2}[testCase.ignoresParameter]
			}
			tokenCount := min(length, testCase.hiddenLimit, cmp.Or(int(body.Get("max_tokens").Int()), length))
			reason := map[bool]string{true: "stop", false: "length"}[tokenCount == length]
			return sendStream(strings.Repeat(encodeTokens(" a"), tokenCount) + encodeEvents(fmt.Sprintf(
				`{"choices":[{"finish_reason":%q}],"usage":{"completion_tokens":%d}}`, reason, tokenCount)) + doneEvent)
		})
		state := newChatRequest(t, "")
		state.editProfile = func(server *profile.Profile) { server.HidesTokenLimit = true }
		state.TokenLimit = testCase.known
		state.Append(request.Output{}.Append(request.TextEvent, []byte(" a a a a")), prefixLength, false)
		outcome := state.runAttempt(t, newTestPool(t, sglangOptions), server.URL)
		result := cmp.Or(outcome.Result.GetFailure().GetCode(),
			fmt.Sprint(strings.Count(state.getText(), " a"), " ", outcome.Result.GetFinishReason()))
		testutil.ExpectEqual(t, name, testCase.expected,
			fmt.Sprint(result, " ", outcome.TokenLimit, len(server.getBodies())))
	}
}

func TestUncutReplyBoundsHiddenTokenLimit(t *testing.T) {
	server := startScriptedServer(t, sendStream(encodeTokens("a")+encodeEnding(9, 7, "")))
	for fields, expected := range map[string]int{"": 7, `,"n":2`: 0} {
		state := newChatRequest(t, fields)
		state.editProfile = func(server *profile.Profile) { server.HidesTokenLimit = true }
		outcome := state.runAttempt(t, newTestPool(t, sglangOptions), server.URL)
		testutil.ExpectEqual(t, "bound with "+fields, profile.TokenLimitBound{Minimum: expected}, outcome.TokenLimit)
	}
}
