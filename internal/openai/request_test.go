package openai

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/predictor"
)

// buildChatBody takes further top-level fields, each with a leading comma.
func buildChatBody(fields string) string {
	return `{"model":"m","messages":[{"role":"user","content":"Hi"}]` + fields + `}`
}

// parseBody selects the legacy endpoint for a body with a prompt.
func parseBody(body string) (*Request, error) {
	if strings.Contains(body, `"prompt"`) {
		return ParseRequest(request.Endpoint_COMPLETIONS, []byte(body))
	}
	return ParseRequest(request.Endpoint_CHAT, []byte(body))
}

func requireValid(t testing.TB, body string) *Request {
	t.Helper()
	parsed, err := parseBody(body)
	if err != nil {
		t.Fatalf("body %.200s: expected no error, actual %v", body, err)
	}
	return parsed
}

func TestParseRequestNamesInvalidField(t *testing.T) {
	var manyFields strings.Builder
	for index := range MaxFieldCount {
		fmt.Fprintf(&manyFields, `,"f%d":0`, index)
	}
	testCases := []struct{ body, expectedParam, expectedText string }{
		{" ", "", "empty"},
		{`[]`, "", "JSON object"},
		{`{"model":"m",}`, "", "at byte 14"},
		{buildChatBody("") + "{}", "", "not valid JSON"},
		{buildChatBody(",\"x\":\"\xff\""), "", "UTF-8"},
		{strings.Repeat("[", 1<<20), "", "nesting limit"},
		{buildChatBody(manyFields.String()), "", "more than 256 fields"},
		{`{"messages":[]}`, "model", "Missing"},
		{`{"model":"` + strings.Repeat("m", MaxModelBytes+1) + `"}`, "model", "at most 256 bytes"},
		{`{"model":"m","messages":[]}`, "messages", "non-empty array"},
		{`{"model":"m","messages":["Hi"]}`, "messages[0]", "an object"},
		{`{"model":"m","messages":[{"role":"User","content":""}]}`, "messages[0].role", "one of"},
		{`{"model":"m","messages":[{"role":"user"}]}`, "messages[0].content", "Missing"},
		{`{"model":"m","messages":[{"role":"user","content":5}]}`, "messages[0].content", "got 5"},
		{`{"model":"m","messages":[{"role":"user","content":[{"type":"text"}]}]}`, "messages[0].content[0].text", "Missing"},
		{`{"model":"m","messages":[{"role":"user","content":"a","content":"b"}]}`, "messages[0].content", "Duplicate"},
		{buildChatBody(`,"n":null,"\u006e":2`), "n", "Duplicate"},
		{buildChatBody(`,"stream":"true"`), "stream", "a boolean"},
		{buildChatBody(`,"stream_options":{"include_usage":1}`), "stream_options.include_usage", "a boolean"},
		{buildChatBody(`,"max_tokens":0`), "max_tokens", "an integer"},
		{buildChatBody(`,"max_tokens":1.5`), "max_tokens", "an integer"},
		{buildChatBody(`,"max_completion_tokens":1e99`), "max_completion_tokens", "an integer"},
		{buildChatBody(`,"n":129`), "n", "1 to 128"},
		{buildChatBody(`,"temperature":"hot"`), "temperature", "a number"},
		{buildChatBody(`,"stop":[1]`), "stop", "strings"},
		{buildChatBody(`,"tools":{}`), "tools", "an array"},
		{buildChatBody(`,"response_format":{}`), "response_format.type", "Missing"},
		{`{"model":"m","prompt":7}`, "prompt", "a string"},
		{`{"model":"m","prompt":[]}`, "prompt", "non-empty"},
		{`{"model":"m","prompt":["a","b"],"n":100}`, "prompt", "at most 128 choices"},
	}
	for _, testCase := range testCases {
		_, err := parseBody(testCase.body)
		actual, ok := errors.AsType[*Error](err)
		if !ok || actual.Status != http.StatusBadRequest || actual.Param != testCase.expectedParam ||
			!strings.Contains(actual.Message, testCase.expectedParam) || !strings.Contains(actual.Message, testCase.expectedText) {
			t.Errorf("body %.100s: expected status 400 for %q with %q, actual %#v", testCase.body, testCase.expectedParam, testCase.expectedText, err)
		}
	}
}

func TestParseRequestDeterminesContinuability(t *testing.T) {
	for body, expected := range map[string]bool{
		buildChatBody(`,"stop":"END","seed":1,"logprobs":true,"n":1`):                 true,
		buildChatBody(`,"tools":[{}],"tool_choice":"auto"`):                           true,
		buildChatBody(`,"response_format":{"type":"text"},"echo":false,"regex":null`): true,
		buildChatBody(`,"continue_final_message":true,"add_generation_prompt":false`): true,
		buildChatBody(`,"add_generation_prompt":false`):                               false,
		buildChatBody(`,"n":2`):                                          false,
		buildChatBody(`,"return_weight_versions":true`):                  false,
		buildChatBody(`,"best_of":2`):                                    false,
		buildChatBody(`,"tool_choice":"required"`):                       false,
		buildChatBody(`,"tool_choice":{"type":"function"}`):              false,
		buildChatBody(`,"response_format":{"type":"json_object"}`):       false,
		buildChatBody(`,"grammar":"root ::= x"`):                         false,
		buildChatBody(`,"stop":"END","include_stop_str_in_output":true`): false,
		`{"model":"m","prompt":""}`:                                      true,
		`{"model":"m","prompt":["a"]}`:                                   true,
		`{"model":"m","prompt":["a","b"]}`:                               false,
		`{"model":"m","prompt":[1,2]}`:                                   false,
		`{"model":"m","prompt":[[1,2]]}`:                                 false,
		`{"model":"m","prompt":"a","echo":true}`:                         false,
		`{"model":"m","prompt":"a","logprobs":0}`:                        false,
	} {
		body = `{"stream":true,` + body[1:]
		if actual := requireValid(t, body).BuildSpec("caller").Continuable; actual != expected {
			t.Errorf("body %s: expected continuable=%t, actual %t", body, expected, actual)
		}
	}
}

func TestRequestSummarizesConversation(t *testing.T) {
	const opening = `{"model":"m","user":"u","max_tokens":9,"max_completion_tokens":5,"stream":true,"stream_options":{"include_usage":true},"messages":[` +
		`{"role":"system","content":"Be brief"},{"role":"user","content":"One?"}`
	first := requireValid(t, opening+`]}`)
	second := requireValid(t, "\xef\xbb\xbf"+opening+`,{"role":"assistant","content":"12345678"},`+
		`{"role":"user","content":[{"type":"text","text":"Two\u003f"},{"type":"image_url"}]}]}`+"\r\n")
	expected := predictor.Input{
		Prompt: "Two?", SystemPrompt: "Be brief", PromptTokenCount: 4*tokensPerMessage + 6 + tokensPerMediaPart,
		MaxTokenCount: 5, PreviousReplyTokenCounts: []int{2}, UserKey: hashStrings("a", "u"),
	}
	if actual := second.BuildPredictorInput("a"); !reflect.DeepEqual(actual, expected) {
		t.Errorf("predictor input: expected %+v, actual %+v", expected, actual)
	}
	if !second.Stream || !second.IncludeUsage || !json.Valid(second.Body) {
		t.Errorf("expected a streaming request with usage and a plain JSON body, actual %+v", second)
	}
	if key := second.BuildSpec("a").AffinityKey; key != first.BuildSpec("a").AffinityKey || key == first.BuildSpec("b").AffinityKey {
		t.Error("expected one affinity key per caller and conversation")
	}
}

func FuzzParseRequest(f *testing.F) {
	f.Add(buildChatBody(`,"stop":["a"],"n":2,"stream_options":{"include_usage":true},"x":"\\\"[["`))
	f.Add(`{"model":"m","prompt":[[1],"a"],"max_tokens":1e1}`)
	f.Fuzz(func(t *testing.T, body string) {
		parsed, err := parseBody(body)
		if refusal, ok := errors.AsType[*Error](err); ok {
			if !json.Valid(refusal.EncodeBody()) || refusal.Status != http.StatusBadRequest {
				t.Errorf("expected a JSON error with status 400, actual %#v", refusal)
			}
		} else if err != nil || !json.Valid(parsed.Body) || parsed.Model == "" || parsed.ChoiceCount < 1 {
			t.Errorf("expected a valid request, actual %+v with error %v", parsed, err)
		}
	})
}

func BenchmarkParseRequest(b *testing.B) {
	const line = "A line of ordinary prose, about fifty bytes long\\n"
	for _, size := range []int{100, 48 << 10, 2 << 20} {
		body := []byte(strings.Replace(buildChatBody(""), "Hi", strings.Repeat(line, size/len(line)), 1))
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			b.SetBytes(int64(len(body)))
			for b.Loop() {
				if _, err := ParseRequest(request.Endpoint_CHAT, body); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
