package engine

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"lengthwise/internal/testing/testutil"
)

func TestCallThatSGLangClosesAtStopEndsWithLength(t *testing.T) {
	for _, testCase := range []struct {
		// parsedCalls is the result of the parser for whole replies. If it is empty, that endpoint is missing.
		fields, matchedStop, parsedCalls, expected string
	}{
		{`"stop":"France"`, `"France"`, "[]", "length"},
		{`"stop":"France"`, `"France"`, "[{}]", "tool_calls"},
		{`"stop":"France"`, `"France"`, "", "length"},
		{`"stop":"</tool_call>"`, `"</tool_call>"`, "", "tool_calls"},
		{`"stop_token_ids":[7]`, "7", "[]", "length"},
		{`"stop_token_ids":[7]`, "7", "[{}]", "tool_calls"},
		{`"stop_token_ids":[7]`, "7", "", "tool_calls"},
		{`"stop_token_ids":[7]`, "1", "[]", "tool_calls"},
		{`"stop_token_ids":[7],"tool_choice":"required"`, "7", "[]", "length"},
		{`"stop_token_ids":[7],"tool_choice":"required"`, "7", "[{}]", "tool_calls"},
		{`"stop_token_ids":[7],"tool_choice":"required"`, "1", "[]", "tool_calls"},
		{`"stop":"<br>","tool_choice":{"type":"function"}`, `"<br>"`, "[]", "length"},
		{`"stop":"</tool_call>","tool_choice":{"type":"function"}`, `"</tool_call>"`, "[{}]", "tool_calls"},
	} {
		stream := ""
		for index := range 2 {
			stream += encodeEvents(strings.Replace(callEvent, `"delta"`, fmt.Sprintf(`"index":%d,"delta"`, index), 1),
				fmt.Sprintf(`{"choices":[{"index":%d,"finish_reason":"tool_calls","matched_stop":%s}]}`, index, testCase.matchedStop))
		}
		server := startScriptedServer(t, sendStream(stream+encodeEvents(`{"sglext":{"output_ids":[[5,7],[5,7]]}}`)+doneEvent),
			func(writer http.ResponseWriter, _ *http.Request) {
				if testCase.parsedCalls == "" {
					writer.WriteHeader(http.StatusNotFound)
					return
				}
				writeAndFlush(writer, `{"text":"<tool_call>","tool_call_parser":"qwen","calls":`+testCase.parsedCalls+`}`)
			})
		state := newChatRequest(t, `,"n":2,"tools":[{"type":"function"}],`+testCase.fields)
		result := requireSuccess(t, state.runAttempt(t, newTestPool(t, sglangOptions), server.URL))
		testutil.ExpectEqual(t, fmt.Sprint(testCase, ": choice 0"), testCase.expected, result.FinishReason)
		testutil.ExpectEqual(t, fmt.Sprint(testCase, ": chunks with that reason"), 2,
			strings.Count(state.formatEvents()+string(result.FinalChunk), `"finish_reason":"`+testCase.expected))
	}
}

func TestStopTokenInsideForcedCallEndsWithLength(t *testing.T) {
	const truncatedOutput = `[{"name":"f","parameters":{"a":"Lyon in`
	stream := encodeCall(`{"a":"Lyon in"}`) +
		encodeEvents(`{"choices":[{"finish_reason":"tool_calls","matched_stop":680}]}`, `{"sglext":{"output_ids":[[1,680]]}}`)
	for output, expected := range map[string]string{
		truncatedOutput + " France": "length", "\n" + truncatedOutput + `"}}]<|im_end|>`: "tool_calls",
	} {
		server := startScriptedServer(t, sendStream(stream+doneEvent),
			sendStream(fmt.Sprintf(`{"text":%q,"tool_call_parser":"llama3","calls":[]}`, output)))
		state := newChatRequest(t, `,"tools":[{"type":"function"}],"tool_choice":"required","stop_token_ids":[680]`)
		result := requireSuccess(t, state.runAttempt(t, newTestPool(t, sglangOptions), server.URL))
		testutil.ExpectEqual(t, "finish reason of "+output, expected, result.FinishReason)
	}
}

// Without /detokenize, nothing shows more than the stream does, so the reply is that of a direct call.
func TestStopTokenInsideCallEndsWithLengthWithoutDetokenize(t *testing.T) {
	stream := encodeCall(`{"a":"Lyon in"}`) +
		encodeEvents(`{"choices":[{"finish_reason":"tool_calls","matched_stop":680}]}`, `{"sglext":{"output_ids":[[1,680]]}}`)
	server := startScriptedServer(t, sendStream(stream+doneEvent), http.NotFound)
	state := newChatRequest(t, `,"tools":[{"type":"function"}],"stop_token_ids":[680]`)
	result := requireSuccess(t, state.runAttempt(t, newTestPool(t, sglangOptions), server.URL))
	testutil.ExpectEqual(t, "arguments and finish reason", `{"a":"Lyon in"} tool_calls`, state.getArguments()+" "+result.FinishReason)
}
