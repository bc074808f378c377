package simserver

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
)

func TestEveryOutputFormatCarriesTheReply(t *testing.T) {
	joinArguments := func(r result) string {
		return r.joinContent() + gjson.Get(r.joinField("choices.0.delta.tool_calls.0.function.arguments"), "text").Str
	}
	for extraFields, extractText := range map[string]func(result) string{
		`"stream":false`:           func(r result) string { return r.joinField("choices.0.message.content") },
		`"stream":false,"n":2`:     func(r result) string { return r.joinField("choices.1.message.content") },
		`"n":3`:                    func(r result) string { return r.joinField("choices.#(index==2).delta.content") },
		`"logprobs":true`:          func(r result) string { return r.joinField("choices.0.logprobs.content.0.token") },
		`"reasoning_effort":"low"`: result.joinContent,
		`"stop":["never matches"]`: result.joinContent,
		`"tool_choice":"required"`: joinArguments,
		`"sim_tool_call_after":5`:  joinArguments,
		`"response_format":{"type":"json_schema","json_schema":{"schema":{"properties":{"name":{}}}}}`: func(r result) string {
			return gjson.Get(r.joinContent(), "name").Str
		},
	} {
		t.Run(extraFields, func(t *testing.T) {
			runWithServer(t, Options{}, func(t *testing.T, f *fixture) {
				expectValidText(t, extractText(f.postChat(buildChatBody("", ","+extraFields))))
			})
		})
	}
}

func TestStopAndMaxTokensEndGreedyReply(t *testing.T) {
	runWithServer(t, Options{Quirks: Quirks{TokensPerChunk: 3}}, func(t *testing.T, f *fixture) {
		text := f.postChat(buildChatBody("", `,"temperature":0`)).joinContent()
		stopped := f.postChat(buildChatBody("", fmt.Sprintf(`,"temperature":0,"stop":%q`, text[50:70])))
		testutil.ExpectEqual(t, "text before stop", text[:50], stopped.joinContent())
		limited := f.postChat(buildChatBody("",
			`,"temperature":0,"max_tokens":5,"stream_options":{"include_usage":true,"continuous_usage_stats":true}`))
		testutil.ExpectEqual(t, "limited text", strings.Join(strings.Fields(text)[:5], " "), limited.joinContent())
		testutil.ExpectEqual(t, "finish reason", "length", limited.joinField("choices.0.finish_reason"))
		testutil.ExpectEqual(t, "running token counts", "01455", limited.joinField("usage.completion_tokens"))
	})
}

func TestTrimmingTemplateRepeatsTrailingSpace(t *testing.T) {
	runWithServer(t, Options{Quirks: Quirks{TrimPrefix: true, TrailingSpaces: true}}, func(t *testing.T, f *fixture) {
		prefix := f.postChat(buildChatBody("", `,"max_tokens":5`)).joinContent()
		before, after, found := strings.Cut(prefix+f.postChat(buildChatBody(prefix, "")).joinContent(), "  ")
		testutil.ExpectEqual(t, "repeated space", true, found)
		expectValidText(t, before+" "+after)
	})
}

func TestDerivedLengthIsStableAcrossContinuations(t *testing.T) {
	const instruction = "Write 1,200 words."
	for name, testCase := range map[string]struct{ path, bodyFormat, textPath string }{
		"chat": {chatPath, `"continue_final_message":true,"messages":[{"role":"user","content":"` + instruction +
			`"},{"role":"assistant","content":"Sure:%s"}]`, "choices.0.message.content"},
		"short completion": {"/v1/completions", `"prompt":"` + instruction + `%s"`, "choices.0.text"},
		"long completion":  {"/v1/completions", `"prompt":"` + strings.Repeat(instruction, 20) + `%s"`, "choices.0.text"},
	} {
		runWithServer(t, Options{}, func(t *testing.T, f *fixture) {
			text := ""
			for _, maxTokenCount := range []int{3, 500, 5000} {
				body := fmt.Sprintf(`{"max_tokens":%d,`+testCase.bodyFormat+`}`, maxTokenCount, text)
				text += f.sendRequest(t.Context(), http.MethodPost, testCase.path, body).joinField(testCase.textPath)
			}
			testutil.ExpectEqual(t, name+": word count", 1200, len(strings.Fields(text)))
		})
	}
}
