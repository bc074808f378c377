package engine

import (
	"fmt"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/testing/testutil"
)

const toolsAndLogprobs = `,"tools":[{"type":"function"}],"logprobs":true`

func (state *testRequest) joinLogprobTokens() (text string) {
	for event := range state.Output.Events() {
		text += gjson.GetBytes(event.Data, "choices.0.logprobs.content.0.token").Str
	}
	return text
}

func TestLogprobsInNextChunkStayWithTheirText(t *testing.T) {
	const textFormat = `{"choices":[{"delta":{"content":%q}}],"usage":{"completion_tokens":%d}}`
	const logprobsFormat = `{"choices":[{"logprobs":{"content":[{"token":%q}]}}],"usage":{"completion_tokens":%d}}`
	events := []string{
		fmt.Sprintf(textFormat, "a", 1), fmt.Sprintf(logprobsFormat, "a", 1),
		fmt.Sprintf(textFormat, "b", 2), fmt.Sprintf(logprobsFormat, "b", 2), fmt.Sprintf(logprobsFormat, "<tool_call>", 3),
	}
	pool := newTestPool(t, testOptions{Adapter: adapter.SGLang})
	for index, expected := range []string{"/", "a/a", "a/a", "ab/ab", "ab/ab"} {
		state := newChatRequest(t, toolsAndLogprobs)
		state.runAttempt(t, pool, startScriptedServer(t, sendAndDisconnect(encodeEvents(events[:index+1]...))).URL)
		testutil.ExpectEqual(t, fmt.Sprint("a cut after event ", index), expected, state.getText()+"/"+state.joinLogprobTokens())
	}
	const call = `{"choices":[{"delta":{"tool_calls":[{"function":{"name":"f","arguments":"{}"}}]}}]}`
	for stream, expected := range map[string]string{
		encodeEvents(events...) + encodeEvents(call): "ab/ab", encodeEvents(events[0], events[2]): "ab/",
	} {
		state := newChatRequest(t, toolsAndLogprobs)
		state.Spec.Traits |= uint32(openai.TraitTextLogprobs)
		requireSuccess(t, state.runAttempt(t, pool, startScriptedServer(t, sendStream(stream+ending)).URL))
		testutil.ExpectEqual(t, "a whole Response", expected, state.getText()+"/"+state.joinLogprobTokens())
	}
}

func TestLogprobsAheadOfTheirTextPinReply(t *testing.T) {
	stream := encodeEvents(`{"choices":[{"delta":{"content":"a"},"logprobs":{"content":[{"token":"b"}]}}]}`)
	state := newChatRequest(t, toolsAndLogprobs+`,"stop":"</answer>"`)
	state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.VLLM}), startScriptedServer(t, sendAndDisconnect(stream)).URL)
	testutil.ExpectEqual(t, "pinned", true, state.pinned)
}
