package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/predictor"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

func serveSimulatedEngine(t *testing.T, engine string, editOptions func(*simserver.Options)) string {
	quirks, err := simserver.GetEngineQuirks(engine)
	if err != nil {
		t.Fatal(err)
	}
	options := simserver.Options{Quirks: quirks}
	if editOptions != nil {
		editOptions(&options)
	}
	return serveSimulatedServer(t, options)
}

func (state *testRequest) verifyMessage(t *testing.T, reply simtext.Reply) {
	t.Helper()
	verifier := simtext.NewMessageVerifier(reply, false)
	_ = verifier.AppendBytes(simtext.ChannelReasoning, []byte(state.getReasoning()))
	_ = verifier.AppendBytes(simtext.ChannelContent, []byte(state.getText()))
	for event := range state.Output.Events() {
		if arguments := gjson.GetBytes(event.Data, "choices.0.delta.tool_calls.0.function.arguments"); arguments.Exists() {
			_ = verifier.AppendBytes(simtext.ChannelArguments, []byte(arguments.Str))
		}
	}
	testutil.ExpectEqual(t, "verification error", nil, verifier.CheckComplete()) // Errors are permanent.
}

func TestEveryEngineContinuesReasoningTextAndCalls(t *testing.T) {
	for engine, expectedStatus := range map[string]string{
		"plain": "generic field", "vllm": "vllm field", "sglang": "sglang markers", "llamacpp": "llamacpp field",
	} {
		t.Run(engine, func(t *testing.T) {
			server := serveSimulatedEngine(t, engine, func(options *simserver.Options) { options.Faults.CutAfterTokenCount = 11 })
			pool := newTestPool(t, testOptions{FirstTokenTimeout: time.Minute, StallTimeout: time.Minute}).
				describeServer(t, server)
			actualStatus := fmt.Sprint(pool.profile.Engine, " ", pool.profile.ReasoningEncoding)
			testutil.ExpectEqual(t, "engine and encoding", expectedStatus, actualStatus)
			reply := simtext.Reply{Nonce: 1, TokenCount: 60, ReasoningTokenCount: 30, CallTokenCount: 8}
			state := newChatRequest(t, `,"stop":"\nObservation:","tools":[{"type":"function","function":{"name":"f"}}],`+string(reply.AppendField(nil)))
			var outcome Outcome
			for outcome.Result == nil && state.Number < reply.TokenCount {
				outcome = state.runAttempt(t, pool, server)
			}
			state.verifyMessage(t, reply)
			testutil.ExpectEqual(t, "completion tokens", reply.TokenCount, int(requireSuccess(t, outcome).Usage.CompletionTokenCount))
			testutil.ExpectEqual(t, "at least 5 cuts without a pin", true, state.FailureCount >= 5 && !state.pinned)
		})
	}
}

func TestReplicasBuildSameContinuation(t *testing.T) {
	server := startScriptedServer(t, sendStream(encodeTokens("a", " b")+ending))
	for replyCount := range 2 {
		pool := newTestPool(t, testOptions{Adapter: adapter.LlamaCpp})
		for range replyCount {
			requireSuccess(t, newChatRequest(t, "").runAttempt(t, pool, server.URL))
		}
		state := newRequest(t, request.Endpoint_CHAT, `{"model":"sim","messages":[{"role":"user","content":"Hi"},{"role":"assistant","content":"Sure:"}]}`)
		state.Append(request.Output{}.Append(request.TextEvent, []byte(" one")), 1, false)
		requireSuccess(t, state.runAttempt(t, pool, server.URL))
		actual := gjson.Get(server.getLastBody(), "[messages.1.content,timings_per_token]").Raw
		testutil.ExpectEqual(t, "final message and timings", `["Sure: one",true]`, actual)
	}
}

func TestOptionsMarkLongReplies(t *testing.T) {
	testCases := []struct {
		fields   string
		isLong   bool
		expected string
	}{{"", false, "[100]"}, {"", true, "[8,100]"}, {withSchema, false, "[100]"}, {withSchema, true, "[8,1]"}}
	for _, testCase := range testCases {
		server, state := startScriptedServer(t, sendStream(ending)), newChatRequest(t, testCase.fields)
		if state.Spec.Survival = make([]float32, predictor.ThresholdCount); testCase.isLong {
			state.Spec.Survival = slices.Repeat([]float32{1}, predictor.ThresholdCount)
		}
		state.runAttempt(t, newTestPool(t, testOptions{Adapter: adapter.SGLang, StreamInterval: 8, UsesNativePriority: true}), server.URL)
		testutil.ExpectEqual(t, fmt.Sprintf("%+v", testCase), testCase.expected, gjson.Get(server.getBodies()[0], "[stream_interval,priority]").Raw)
	}
}
