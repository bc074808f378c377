package engine

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"unicode/utf8"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/stall"
	"lengthwise/internal/testing/testutil"
)

// engineChunkFormats take a token and the running token count.
var engineChunkFormats = map[string]string{
	"vllm":     `{"id":"chatcmpl-8f3c2a","object":"chat.completion.chunk","created":1799381592,"model":"sim","choices":[{"index":0,"delta":{"content":"%s"},"logprobs":null,"finish_reason":null,"token_ids":null}],"usage":{"prompt_tokens":812,"total_tokens":8%[2]d,"completion_tokens":%[2]d}}`,
	"sglang":   `{"id":"8f3c2a","object":"chat.completion.chunk","created":1799381592,"model":"sim","choices":[{"index":0,"delta":{"role":null,"content":"%s","reasoning_content":null,"tool_calls":null},"logprobs":null,"finish_reason":null,"matched_stop":null}],"usage":{"prompt_tokens":812,"completion_tokens":%d,"prompt_tokens_details":null}}`,
	"llamacpp": `{"choices":[{"finish_reason":null,"index":0,"delta":{"content":"%s"}}],"created":1799381592,"id":"chatcmpl-MPO2","model":"sim","system_fingerprint":"b1-3c585b3","object":"chat.completion.chunk","timings":{"prompt_n":1,"predicted_n":%[2]d,"predicted_ms":29.0%[2]d}}`,
}

// listChunkFormats adds each engine's reasoning chunk.
func listChunkFormats() map[string]string {
	formats := map[string]string{}
	for engine, format := range engineChunkFormats {
		formats[engine] = format
		formats[engine+" reasoning"] = strings.Replace(strings.Replace(format, `"reasoning_content":null`, `"x":null`, 1), `"content"`, `"reasoning_content"`, 1)
	}
	return formats
}

func TestPlainTextPathDoesNotAllocate(t *testing.T) {
	for engine, format := range listChunkFormats() {
		const runCount = 200
		var fragments [][]byte
		for index := range runCount + 1 {
			fragments = append(fragments, []byte(encodeEvents(fmt.Sprintf(format, []string{" word", `.\n`, `\u00e9`, " E", "x"}[index%5], 2*index+2))))
		}
		sink := &countingSink{}
		pool, attempt := newTestPool(t, testOptions{ReasoningContinuation: "field"}), newChatRequest(t, "").Attempt
		attempt.Profile = pool.profile
		plan := pool.newPlan(&attempt)
		stream := newStream(pool.Pool, attempt, plan, adapter.Body{Stops: []string{"END"}}, new(stall.Stream), sink)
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
	for _, format := range listChunkFormats() {
		for _, text := range []string{"b", "", `\"\\\/\u00e9\n`, `\ud83d\ude00`, `\ud83d`, "\xff", `b","tool_calls":[1],"x":"`} {
			f.Add(fmt.Appendf(nil, format, "a", 9), fmt.Appendf(nil, format, text, 10))
		}
	}
	f.Add([]byte(`{"choices":[{"index":1,"text":"a","finish_reason":"stop"}],"x":1}`), []byte(`{"error":{"code":503}}`))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		fast := chunkParser{isChat: true, hidesReasoning: len(first)%2 == 0}
		full := fast
		_, _ = fast.parseChunk(first, &payload{}), full.parseChunk(first, &payload{})
		full.template = chunkTemplate{}
		var actual, expected payload
		_, err := fast.parseChunk(second, &actual), full.parseChunk(second, &expected)
		if err != nil && !json.Valid(second) { // The template accepts counters with leading zeros.
			return
		}
		testutil.ExpectEqual(t, "text", string(expected.text), string(actual.text))
		testutil.ExpectEqual(t, "reasoning", string(expected.reasoning), string(actual.reasoning))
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
