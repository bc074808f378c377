package engine

import (
	"fmt"
	"net/http"
	"net/http/httptest"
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

// startProbedPool returns a pool with the default configuration, after its initial probe.
func startProbedPool(t *testing.T, options Options, servers ...string) *Pool {
	options.Continuation, options.Adapter = ContinuationAuto, identifiedAdapter
	options.FirstTokenTimeout, options.StallTimeout = time.Minute, time.Minute
	pool := newTestPool(t, options)
	if pool.SetServers(servers); !options.DefersProbe && !pool.WaitForProbe(t.Context(), time.Minute) {
		t.Fatal("the probe has not concluded")
	}
	return pool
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
			pool := startProbedPool(t, Options{}, server)
			testutil.ExpectEqual(t, "engine and encoding", expectedStatus, pool.GetStatus().Engine+" "+pool.GetStatus().ReasoningContinuation)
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

// startScriptedReasoner starts a server that reasons in letters. answerContinuation returns the stream for a final assistant message, and its prompt's size.
func startScriptedReasoner(t *testing.T, answerContinuation func(message gjson.Result) (string, int)) string {
	var server *scriptedServer
	server = startScriptedServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		body := gjson.Parse(server.getLastBody())
		stream, promptTokenCount := encodeReasoning("a", " b", " c", " d", " e", " f"), 20
		if message := body.Get("messages.1"); message.Exists() {
			stream, promptTokenCount = answerContinuation(message)
		}
		writeAndFlush(writer, stream+stopEvent+encodeEvents(fmt.Sprintf(`{"usage":{"prompt_tokens":%d}}`, promptTokenCount))+doneEvent)
	})
	return server.URL
}

func TestProbeChecksChannelAndPromptSize(t *testing.T) {
	remainder, answer := encodeReasoning(" d", " e", " f"), encodeTokens(" end")
	for name, testCase := range map[string]struct {
		openStream, closedStream string
		promptTokenCount         int
		expected                 string
	}{
		"exact":                      {remainder, answer, 23, "prefill field"},
		"remainder as text":          {encodeTokens(" d", " e", " f"), answer, 23, "none none"},
		"reasoning starts again":     {encodeReasoning("a", " b", " c"), answer, 23, "none none"},
		"prefix is dropped":          {encodeReasoning("x", " y", " z"), answer, 20, "none none"},
		"template adds empty block":  {remainder, answer, 27, "none none"},
		"answer is labelled wrongly": {remainder, encodeReasoning(" end"), 23, "none none"},
	} {
		server := startScriptedReasoner(t, func(message gjson.Result) (string, int) {
			if content := message.Get("content").Str; content == probeAnswer || content == "<think>a b c</think>"+probeAnswer {
				return testCase.closedStream, testCase.promptTokenCount + 1
			}
			return testCase.openStream, testCase.promptTokenCount
		})
		pool := newTestPool(t, Options{Continuation: ContinuationAuto})
		pool.SetServers([]string{server})
		pool.WaitForProbe(t.Context(), time.Minute)
		testutil.ExpectEqual(t, name, testCase.expected, pool.GetStatus().Continuation+" "+pool.GetStatus().ReasoningContinuation)
	}
}

func TestProbeRejectsTemplateThatChangesPrompt(t *testing.T) {
	sendWithPrompt := func(promptTokenCount int, tokens ...string) http.HandlerFunc {
		return sendStream(encodeTokens(tokens...) + stopEvent + encodeEvents(fmt.Sprintf(`{"usage":{"prompt_tokens":%d}}`, promptTokenCount)) + doneEvent)
	}
	for first, engine := range map[string]*adapter.Adapter{"<think>": adapter.Generic, "The": adapter.VLLM} {
		server := startScriptedServer(t, sendWithPrompt(21, first, " b", " c", " d", " e", " f"), sendWithPrompt(21+3+4, " d", " e", " f"))
		pool := newTestPool(t, Options{Continuation: ContinuationAuto, Adapter: engine})
		pool.SetServers([]string{server.URL})
		pool.WaitForProbe(t.Context(), time.Minute)
		testutil.ExpectEqual(t, "continuation on "+engine.Name, ContinuationNone, pool.GetStatus().Continuation)
	}
}

func TestMixedPoolContinuesOnlyOnVerifiedServers(t *testing.T) {
	for _, mode := range []simserver.ContinuationMode{simserver.ContinuationIgnore, simserver.ContinuationReject} {
		capable := serveSimulatedEngine(t, "plain", nil)
		incapable := serveSimulatedEngine(t, "plain", func(options *simserver.Options) { options.Quirks.Continuation = mode })
		for _, servers := range [][]string{{capable, incapable}, {incapable, capable}} {
			peer := startProbedPool(t, Options{DefersProbe: true}, servers...)
			pool := startProbedPool(t, Options{ShareServerProfile: peer.SetServerProfile}, servers...)
			reply := simtext.Reply{Nonce: 1, TokenCount: 2000}
			state := newSimulatedRequest(t, reply)
			state.onAppend = func() bool { return state.Number > 1 }
			requireReason(t, request.StopReason_PREEMPTED, state.runAttempt(t, pool, incapable))
			testutil.ExpectEqual(t, "CannotContinue", true, state.runAttempt(t, pool, incapable).CannotContinue)
			testutil.ExpectEqual(t, "CanContinueOn of a peer", "true false", fmt.Sprint(peer.CanContinueOn(capable), peer.CanContinueOn(incapable)))

			pool.SetServers([]string{incapable})
			code := state.runAttempt(t, pool, incapable).Result.GetFailure().GetCode()
			testutil.ExpectEqual(t, "error code and CanContinue without a capable server", "continuation_unsupported false", fmt.Sprint(code, " ", pool.CanContinue()))
			pool.SetServers(servers)
			state.completeAndVerify(t, pool, capable, reply)
		}
	}
}

func TestReplicasBuildSameContinuation(t *testing.T) {
	server := startScriptedServer(t, sendStream(encodeTokens("a", " b")+ending))
	router := http.NewServeMux()
	router.Handle("POST /", server.Config.Handler)
	router.Handle("GET /v1/models", respondWith(http.StatusOK, `{"data":[{"owned_by":"llamacpp"}]}`))
	llamaCpp := httptest.NewServer(router)
	t.Cleanup(llamaCpp.Close)
	for replyCount := range 2 {
		pool := newTestPool(t, Options{Adapter: identifiedAdapter})
		for range replyCount {
			requireSuccess(t, newChatRequest(t, "").runAttempt(t, pool, llamaCpp.URL))
		}
		state := newRequest(t, request.Endpoint_CHAT, `{"model":"sim","messages":[{"role":"user","content":"Hi"},{"role":"assistant","content":"Sure:"}]}`)
		state.Append(request.Output{}.Append(request.TextEvent, []byte(" one")), 1, false)
		requireSuccess(t, state.runAttempt(t, pool, llamaCpp.URL))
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
		state.runAttempt(t, newTestPool(t, Options{Adapter: adapter.SGLang, StreamInterval: 8, UsesNativePriority: true}), server.URL)
		testutil.ExpectEqual(t, fmt.Sprintf("%+v", testCase), testCase.expected, gjson.Get(server.getBodies()[0], "[stream_interval,priority]").Raw)
	}
}

func TestReasoningIsVerifiedAfterResultOfOlderReplica(t *testing.T) {
	server := serveSimulatedEngine(t, "sglang", nil)
	peer := startProbedPool(t, Options{DefersProbe: true}, server)
	pool := startProbedPool(t, Options{DefersProbe: true, ShareServerProfile: peer.SetServerProfile}, server)
	for _, adopter := range []*Pool{pool, peer} {
		adopter.SetProbeResult(ProbeResult{Profile: Profile{Continuation: ContinuationPrefill}}, "older")
		testutil.ExpectEqual(t, "IsProbing", false, adopter.IsProbing())
	}
	var pins []bool
	for _, runner := range []*Pool{pool, pool, peer} {
		state := newSimulatedRequest(t, simtext.Reply{Nonce: 1, TokenCount: 10, ReasoningTokenCount: 5})
		requireSuccess(t, state.runAttempt(t, runner, server))
		pins = append(pins, state.pinned)
	}
	testutil.ExpectEqual(t, "pinned: first reply, second reply, reply on the peer", "[true false false]", fmt.Sprint(pins))
}

func TestConfiguredEncodingStillVerifiesServer(t *testing.T) {
	capable := serveSimulatedEngine(t, "plain", nil)
	incapable := serveSimulatedEngine(t, "plain", func(options *simserver.Options) { options.Quirks.Continuation = simserver.ContinuationIgnore })
	pool := startProbedPool(t, Options{ReasoningContinuation: "field"}, capable, incapable)
	state := newSimulatedRequest(t, simtext.Reply{Nonce: 1, TokenCount: 3000, ReasoningTokenCount: 2900})
	state.onAppend = func() bool { return false }
	requireReason(t, request.StopReason_PREEMPTED, state.runAttempt(t, pool, incapable))
	testutil.ExpectEqual(t, "CannotContinue", true, state.runAttempt(t, pool, incapable).CannotContinue)
}

func TestServerThatWasDownIsVerifiedAgainOnEveryReplica(t *testing.T) {
	server := serveSimulatedEngine(t, "plain", nil)
	peer := startProbedPool(t, Options{DefersProbe: true}, server)
	pool := startProbedPool(t, Options{ShareServerProfile: peer.SetServerProfile}, server)
	testutil.ExpectEqual(t, "the peer's profile after the probe", Profile{ContinuationPrefill, "field"}, peer.records.getProfile(server))
	pool.ReportServerDown(server)
	testutil.ExpectEqual(t, "the peer's profile after the outage", unverifiedProfile, peer.records.getProfile(server))
}
