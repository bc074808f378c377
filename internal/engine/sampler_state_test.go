package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestPresencePenaltySurvivesServerFailure(t *testing.T) {
	// The likeliest token, " a", has no penalty until the same attempt has generated it.
	server := startScriptedServer(t, sendAndDisconnect(encodeTokens(" a")), sendStream(encodeTokens(" a", " b")+ending))
	pool := newTestPool(t, testOptions{Adapter: adapter.VLLM})
	state := newRequest(t, request.Endpoint_CHAT,
		`{"model":"sim","messages":[{"role":"user","content":"Hi"}],"presence_penalty":2}`)
	requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
	requireSuccess(t, state.runAttempt(t, pool, server.URL))
	testutil.ExpectEqual(t, "text", " a b", state.getText())
}

func TestStreamIsPinnedIfCutWouldResetSampler(t *testing.T) {
	for _, events := range []string{encodeTokens(" a"), encodeReasoning(" a")} {
		for engine, isPinned := range map[*adapter.Adapter]bool{adapter.SGLang: true, adapter.LlamaCpp: false} {
			pool := newTestPool(t, testOptions{Adapter: engine, ReasoningContinuation: string(adapter.EncodingField)})
			state := newChatRequest(t, `,"presence_penalty":2`)
			state.runAttempt(t, pool, startScriptedServer(t, sendAndDisconnect(events)).URL)
			testutil.ExpectEqual(t, engine.Name+": pinned", isPinned, state.pinned)
		}
	}
}

func TestFrequencyPenaltyPinsStreamPastBiasLimit(t *testing.T) {
	for tokenCount, isPinned := range map[int]bool{adapter.VLLM.MaxBiasCount: false, adapter.VLLM.MaxBiasCount + 1: true} {
		server := startScriptedServer(t, sendStream(strings.Repeat(encodeTokens(" a"), tokenCount)+ending))
		state := newChatRequest(t, `,"frequency_penalty":1`)
		state.editProfile = allowTokenize
		requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.VLLM}), server.URL))
		testutil.ExpectEqual(t, fmt.Sprint("pinned with tokenCount=", tokenCount), isPinned, state.pinned)
	}
}

func TestPenaltiesReachServerAsClientSentThem(t *testing.T) {
	for _, engine := range []*adapter.Adapter{adapter.SGLang, adapter.VLLM, adapter.Generic} {
		server, state := startScriptedServer(t, sendStream(encodeTokens("a")+ending)), newChatRequest(t, "")
		requireSuccess(t, state.runAttempt(t, newTestPool(t, testOptions{Adapter: engine}), server.URL))
		actual := gjson.Get(server.getLastBody(), "{frequency_penalty,presence_penalty,repetition_penalty}").Raw
		testutil.ExpectEqual(t, engine.Name+": penalties", "{}", actual)
	}
}

func TestContinuationRestoresFrequencyPenalty(t *testing.T) {
	server := startScriptedServer(t, sendStream(`{"tokens":[4,3,1,3,2,1,3]}`), sendStream(encodeTokens(" e")+ending))
	pool := newTestPool(t, testOptions{Adapter: adapter.VLLM})
	state := newChatRequest(t, `,"frequency_penalty":0.5,"logit_bias":null`)
	state.editProfile = allowTokenize
	state.Append(request.Output{}.Append(request.TextEvent, []byte("d c a c b a c")), 7, false)
	requireSuccess(t, state.runAttempt(t, pool, server.URL))
	testutil.ExpectEqual(t, "bias and penalty", `[{"3":-1.5,"1":-1,"2":-0.5,"4":-0.5},0.5]`,
		gjson.Get(server.getLastBody(), "[logit_bias,frequency_penalty]").Raw)
	for _, field := range []string{`"presence_penalty":1`, `"repetition_penalty":1.1`, `"logit_bias":{"1":1}`} {
		state = newChatRequest(t, `,"frequency_penalty":0.5,`+field)
		state.editProfile = allowTokenize
		requireSuccess(t, state.runAttempt(t, pool, server.URL))
		testutil.ExpectEqual(t, "pinned with "+field, true, state.pinned)
	}
}

func allowTokenize(server *profile.Profile) { server.CanTokenize = true }
