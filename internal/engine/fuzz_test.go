package engine

import (
	"bytes"
	"encoding/json"
	"fmt"
	"testing"
	"unicode/utf8"

	"lengthwise/internal/engine/stall"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// engineChunkFormats take a token and the running token count.
var engineChunkFormats = map[string]string{
	"vllm":     `{"id":"chatcmpl-8f3c2a","object":"chat.completion.chunk","created":1799381592,"model":"sim","choices":[{"index":0,"delta":{"content":"%s"},"logprobs":null,"finish_reason":null,"token_ids":null}],"usage":{"prompt_tokens":812,"total_tokens":8%[2]d,"completion_tokens":%[2]d}}`,
	"sglang":   `{"id":"8f3c2a","object":"chat.completion.chunk","created":1799381592,"model":"sim","choices":[{"index":0,"delta":{"role":null,"content":"%s","reasoning_content":null,"tool_calls":null},"logprobs":null,"finish_reason":null,"matched_stop":null}],"usage":{"prompt_tokens":812,"completion_tokens":%d,"prompt_tokens_details":null}}`,
	"llamacpp": `{"choices":[{"finish_reason":null,"index":0,"delta":{"content":"%s"}}],"created":1799381592,"id":"chatcmpl-MPO2","model":"sim","system_fingerprint":"b1-3c585b3","object":"chat.completion.chunk","timings":{"prompt_n":1,"predicted_n":%[2]d,"predicted_ms":29.0%[2]d}}`,
}

func TestPlainTextPathDoesNotAllocate(t *testing.T) {
	for engine, format := range engineChunkFormats {
		const runCount = 200
		var fragments [][]byte
		for index := range runCount + 1 {
			fragments = append(fragments, []byte(encodeEvents(fmt.Sprintf(format, []string{" word", `.\n`, `\u00e9`, " E", "x"}[index%5], 2*index+2))))
		}
		sink := &countingSink{}
		body := requestBody{stops: []string{"END"}}
		stream := newStream(newTestPool(t, Options{}), newChatRequest(t, "").Attempt, body, true, new(stall.Stream), sink)
		allocationCount := testing.AllocsPerRun(runCount, func() {
			if stream.Consume(fragments[0]) != nil || stream.Flush() != nil {
				t.Fatalf("%s: cannot relay %s", engine, fragments[0])
			}
			fragments = fragments[1:]
		})
		testutil.ExpectEqual(t, engine+" allocations per chunk", 0, allocationCount)
		testutil.ExpectEqual(t, engine+" token count", 2*(runCount+1), sink.tokenCount.Load())
	}
}

// FuzzChunkParser checks the stored form, and that the template agrees with the full parser.
func FuzzChunkParser(f *testing.F) {
	for _, format := range engineChunkFormats {
		for _, text := range []string{"b", "", `\"\\\/\u00e9\n`, `\ud83d\ude00`, `\ud83d`, "\xff", `b","tool_calls":[1],"x":"`} {
			f.Add(fmt.Appendf(nil, format, "a", 9), fmt.Appendf(nil, format, text, 10))
		}
	}
	f.Add([]byte(`{"choices":[{"index":1,"text":"a","finish_reason":"stop"}],"x":1}`), []byte(`{"error":{"code":503}}`))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		fast, full := chunkParser{isChat: true}, chunkParser{isChat: true}
		_, _ = fast.parseChunk(first)
		_, _ = full.parseChunk(first)
		full.template = chunkTemplate{}
		actual, _ := fast.parseChunk(second)
		expected, err := full.parseChunk(second)
		if err != nil && !json.Valid(second) { // The template accepts counters with leading zeros.
			return
		}
		testutil.ExpectEqual(t, "text", string(expected.text), string(actual.text))
		testutil.ExpectEqual(t, "chunk", string(expected.chunk), string(actual.chunk))
		testutil.ExpectEqual(t, "token count", full.reportedTokenCount, fast.reportedTokenCount)
		testutil.ExpectEqual(t, "text is UTF-8", true, utf8.Valid(actual.text))
		for _, chunk := range [][]byte{actual.chunk, fast.buildFinalChunk()} {
			if chunk != nil && (!json.Valid(chunk) || !bytes.HasPrefix(chunk, []byte(`{"choices":[`)) || bytes.Contains(chunk, []byte("\n"))) {
				t.Errorf("expected one line of JSON that starts with choices, actual %q", chunk)
			}
		}
	})
}

// FuzzBuildRequestBody checks that every continuable request yields a valid continuation.
func FuzzBuildRequestBody(f *testing.F) {
	f.Add(`{"model":"m","messages":[{"role":"assistant","content":[{"type":"text","text":"a"}]}],"continue_final_message":true,"max_tokens":5}`, "\x00\"é", false)
	f.Add(`{"stream":true,"model":"m","prompt":["a"],"stream_options":null,"stop":"x"}`, " b", true)
	f.Fuzz(func(t *testing.T, body, prefix string, isLegacy bool) {
		endpoint := request.Endpoint_CHAT
		if isLegacy {
			endpoint = request.Endpoint_COMPLETIONS
		}
		parsed, err := openai.ParseRequest(endpoint, []byte(body))
		if err != nil || !parsed.Continuable || !utf8.ValidString(prefix) {
			return
		}
		attempt := Attempt{Spec: parsed.BuildSpec(""), Output: request.Output{}.Append(request.TextEvent, []byte(prefix)), TokenCount: 1}
		data := buildRequestBody(attempt, true, false).data
		if continuation, err := openai.ParseRequest(endpoint, data); err != nil || !continuation.Stream {
			t.Errorf("expected a valid streaming request, actual %s with error %v", data, err)
		}
	})
}
