package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/testing/testutil"
)

// encodeCallFragments takes fragments of the form "ID|NAME|ARGUMENTS".
func encodeCallFragments(choiceIndex int, fragments ...string) (stream string) {
	for _, fragment := range fragments {
		parts := strings.Split(fragment, "|")
		stream += encodeEvents(fmt.Sprintf(
			`{"choices":[{"index":%d,"delta":{"tool_calls":[{"index":0,"id":%q,"function":{"name":%q,"arguments":%q}}]}}]}`,
			choiceIndex, parts[0], parts[1], parts[2]))
	}
	return stream
}

func TestTruncatedCallOfEveryChoiceEndsWithLength(t *testing.T) {
	const fields = `,"n":2,"tools":[{"type":"function","function":{"name":"now"}},` +
		`{"type":"function","function":{"name":"f","parameters":{"properties":{"a":{}},"required":["a"]}}}]`
	for _, testCase := range []struct {
		engine             *adapter.Adapter
		fragments          []string
		reported, expected string
	}{
		{adapter.SGLang, []string{`1|f|{"a": "cel`}, "stop", "length"},
		{adapter.SGLang, []string{`1|f|{"a": "cel`}, "tool_calls", "length"},
		{adapter.SGLang, []string{`1|f|{"a":`, `2|now|{}`}, "tool_calls", "length"},
		{adapter.SGLang, []string{`1|now|`}, "stop", "length"},
		{adapter.SGLang, []string{`1|f|`}, "tool_calls", "length"},
		{adapter.SGLang, []string{`1|f|{"a":1}`}, "stop", "tool_calls"},
		{adapter.SGLang, nil, "tool_calls", "stop"},
		{adapter.Generic, []string{`1|now|`}, "stop", "tool_calls"},
	} {
		stream := encodeCallFragments(0, testCase.fragments...) + encodeCallFragments(1, testCase.fragments...) +
			encodeEvents(fmt.Sprintf(`{"choices":[{"finish_reason":%q},{"index":1,"finish_reason":%[1]q}]}`, testCase.reported))
		server, state := startScriptedServer(t, sendStream(stream+doneEvent)), newChatRequest(t, fields)
		result := requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: testCase.engine}), server.URL))
		var secondReason string
		for event := range state.Output.Events() {
			secondReason = gjson.GetBytes(event.Data, "choices.0.finish_reason").Str
		}
		name := fmt.Sprint(testCase.fragments, " with ", testCase.reported)
		testutil.ExpectEqual(t, name+": choice 0", testCase.expected, result.FinishReason)
		testutil.ExpectEqual(t, name+": choice 1", testCase.expected, secondReason)
	}
}

func TestCallBoundariesSurviveUnstableIDs(t *testing.T) {
	for _, testCase := range []struct {
		fragments []string
		expected  string
	}{
		{[]string{`1|f|`, `2||{"a":`, `3||1}`, `4||`}, `f{"a":1}`},
		{[]string{`1|f|`, `2|f|{"a":`, `3|f|1}`, `4|f|`}, `f{"a":1}`},
		{[]string{`1|f|{"a":`, `2||1}`, `3|f|`, `4||{}`}, `f{"a":1} f{}`},
		{[]string{`|f|{"a":1}`, `|f|{"a":2}`}, `f{"a":1} f{"a":2}`},
		{[]string{`|f|`, `||{"a":1}`, `|f|`, `||{"a":2}`}, `f{"a":1} f{"a":2}`},
		{[]string{`|f|{"a":`, `|f|{}}`, `|f|`}, `f{"a":{}}`},
		{[]string{`1|f|`, `1|f|{}`, `2|f|`, `2|f|{}`}, `f{} f{}`},
		{[]string{`1|f|`, `2|f|`}, `f f`},
		{[]string{`1|f|`, `2|f|{"a":1}`}, `f f{"a":1}`},
	} {
		server := startScriptedServer(t, sendStream(encodeCallFragments(0, testCase.fragments...)+ending))
		state := newChatRequest(t, "")
		requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{}), server.URL))
		var indexer openai.ToolCallIndexer // The renderers read stored calls in this way.
		var calls []string
		for event := range state.Output.Events() {
			fragment := gjson.GetBytes(event.Data, "choices.0.delta.tool_calls.0")
			index, isNew := indexer.GetIndex(fragment)
			if isNew {
				calls = append(calls, fragment.Get("function.name").Str)
			}
			calls[index] += fragment.Get("function.arguments").Str
		}
		testutil.ExpectEqual(t, fmt.Sprint(testCase.fragments), testCase.expected, strings.Join(calls, " "))
	}
}

func TestTextLogprobsExcludeCalls(t *testing.T) {
	const chunk = `{"choices":[{"delta":%s,"logprobs":{"content":[{"token":%q}]}}]}`
	server := startScriptedServer(t, sendStream(encodeEvents(fmt.Sprintf(chunk, `{"content":"a"}`, "a"), fmt.Sprintf(chunk, `{}`, "<"),
		fmt.Sprintf(chunk, `{"tool_calls":[{"function":{"name":"f"}}]}`, "f"), fmt.Sprintf(chunk, `{}`, ">"))+ending))
	for trait, expected := range map[openai.Traits]string{0: "a<f>", openai.TraitTextLogprobs: "a"} {
		state, actual := newChatRequest(t, ""), ""
		state.Spec.Traits |= uint32(trait)
		requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{}), server.URL))
		for event := range state.Output.Events() {
			actual += gjson.GetBytes(event.Data, "choices.0.logprobs.content.0.token").Str
		}
		testutil.ExpectEqual(t, "tokens", expected, actual)
	}
}
