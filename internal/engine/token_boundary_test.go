package engine

import (
	"fmt"
	"testing"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/testing/testutil"
)

func TestTokenWithoutTextIsNotCommitted(t *testing.T) {
	const chunk = `{"choices":[{"delta":{"content":%q},"logprobs":{"content":[%s]}}]}`
	for text, entries := range map[string]string{"": `{"bytes":[195]}`, "f": `{"bytes":[102]},{"bytes":[195]}`} {
		stream := encodeTokens("ca") + encodeEvents(fmt.Sprintf(chunk, text, entries))
		state := newChatRequest(t, `,"logprobs":true`)
		state.runAttempt(t, newTestPool(t, testOptions{}), startScriptedServer(t, sendAndDisconnect(stream)).URL)
		testutil.ExpectEqual(t, "events before "+entries, "ca", state.formatEvents())
	}
}

func TestChunksThatSplitTokensAreCutBetweenWords(t *testing.T) {
	chunks := []string{"Cr", "ème br", "ûlée", " cos", "ts 9."}
	for count, expected := range []string{"", "Crème", "Crème", "Crème brûlée", "Crème brûlée costs 9"} {
		server := startScriptedServer(t, sendAndDisconnect(encodeTokens(chunks[:count+1]...)))
		state := newChatRequest(t, `,"stop":"</answer>","tools":[{"type":"function"}]`)
		state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.VLLM}), server.URL)
		testutil.ExpectEqual(t, fmt.Sprint("text after ", chunks[:count+1]), expected, state.getText())
	}
}

func TestRegeneratedTokenIsCountedOnce(t *testing.T) {
	const chunk = `{"choices":[{"delta":{"content":%q}}],"usage":{"prompt_tokens":%d,"completion_tokens":%d}}`
	server := startScriptedServer(t, sendAndDisconnect(encodeEvents(fmt.Sprintf(chunk, "caf", 10, 2))),
		sendStream(encodeEvents(fmt.Sprintf(chunk, "é", 11, 2))+ending))
	pool, state := newTestPool(t, testOptions{Adapter: adapter.SGLang}), newChatRequest(t, "")
	state.PromptTokenCount = state.runAttempt(t, pool, server.URL).PromptTokenCount
	usage := requireSuccess(t, state.runAttempt(t, pool, server.URL)).Usage
	testutil.ExpectEqual(t, "prompt and completion tokens", "10 3", fmt.Sprint(usage.PromptTokenCount, usage.CompletionTokenCount))
}

func TestReasoningIsNotCutBeforeWithheldLineFeed(t *testing.T) {
	server := startScriptedServer(t, sendAndDisconnect(encodeReasoning("So", ",", " yes", ".")))
	state := newChatRequest(t, "")
	state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.VLLM, ReasoningContinuation: "field"}), server.URL)
	testutil.ExpectEqual(t, "reasoning", "So, yes", state.getReasoning())
}
