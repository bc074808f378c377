//go:build external

package engine

import (
	"fmt"
	"strings"
	"testing"

	"lengthwise/internal/engine"
	"lengthwise/internal/openai"
	"lengthwise/internal/testing/testutil"
)

// fetchDirectStream returns the reasoning, the text and the calls of the engine's own stream.
func (tiny *tinyEngine) fetchDirectStream(t *testing.T, body []byte) string {
	direct := postBody(t, tiny.url+chatPath, parseFields(string(body[1:len(body)-1])))
	getDelta := func(path string) string { return direct.values["choices.0.delta."+path].Str }
	var calls []string
	for index := range 2 {
		if prefix := fmt.Sprintf("tool_calls.%d.function.", index); getDelta(prefix+"name") != "" {
			calls = append(calls, getDelta(prefix+"name")+" "+getDelta(prefix+"arguments"))
		}
	}
	return fmt.Sprintf("%q", []string{
		getDelta("reasoning") + getDelta("reasoning_content"), getDelta("content"), strings.Join(calls, "; "),
	})
}

// A busy engine merges tokens into one chunk, which changes the result of its parsers. Each engine's serve.py does that
// only on request. The gateway must repair such a stream, or else relay it as it is.
func TestMergedChunksGiveRepairedOrDirectStream(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	const stop, required = `,"stop":"\n<tool_call>Z"`, withoutThinking + `,"max_tokens":60,"tool_choice":"required"`
	testCases := map[string][]struct {
		name, replyName, fields, chunkSizes string
		isRepaired                          bool
	}{
		"vllm": {
			{"line feed before a call", "tools", stop, "2", false},
			{"start of a marker as text", "text and tool", stop, "2,7", false},
		},
		"sglang": {
			{"text before a call", "text and tool", "", "5", true},
			{"whole reply in one chunk", "text and tool", "", "100", true},
			{"line feeds before a call", "tools", "", "3", true},
			{"line feed between calls", "tools", withoutThinking, "2", false},
			{"arguments before a quoted marker", "tools", required, "2,7", false},
		},
	}[tiny.name]
	if testCases == nil {
		t.Skip("llama.cpp merges no tokens")
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			fields := `,"stream":true` + withTools + testCase.fields
			body := tiny.buildChatBody(testCase.replyName, fields+`,"user":"chunks=`+testCase.chunkSizes+`"`)
			unmerged := tiny.fetchDirectStream(t, tiny.buildChatBody(testCase.replyName, fields))
			expected := tiny.fetchDirectStream(t, body)
			testutil.ExpectEqual(t, "the merge changes the engine's own stream", true, expected != unmerged)
			if testCase.isRepaired {
				expected = unmerged
			}
			relayed := tiny.generateReply(t, body, keepRunning)
			text, reasoning := openai.ExtractChannels(relayed.Output)
			testutil.ExpectEqual(t, "reply", expected, fmt.Sprintf("%q", []string{reasoning, text, relayed.formatToolCalls()}))
		})
	}
}
