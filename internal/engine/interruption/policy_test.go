package interruption

import (
	"testing"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func newProfile(engine profile.Engine) profile.Profile {
	return profile.Profile{
		Engine: engine, ContextLength: 1000, CanTokenize: true, ContinuesText: true,
		ReasoningEncoding: profile.EncodingField, IsOptedIn: !engine.IsRecognized(),
	}
}

var (
	vllm, sglang      = newProfile(profile.EngineVLLM), newProfile(profile.EngineSGLang)
	llamaCpp, vouched = newProfile(profile.EngineLlamaCpp), newProfile(profile.EngineGeneric)
	unrecognized      = profile.Profile{Engine: profile.EngineGeneric}
)

// newSpec takes further top-level fields, each with a leading comma.
func newSpec(t *testing.T, fields string) *request.Spec {
	t.Helper()
	body := `{"model":"m","messages":[{"role":"user","content":"Hi"}]` + fields + `}`
	parsed, err := openai.ParseRequest(request.Endpoint_CHAT, []byte(body))
	testutil.RequireNoError(t, err)
	return parsed.BuildSpec("caller")
}

func TestObstaclesRuleOutPreemption(t *testing.T) {
	penalized := sglang
	penalized.HasRepetitionPenalty = true
	for _, testCase := range []struct {
		server           profile.Profile
		fields, obstacle string
	}{
		{vllm, ``, ""},
		{vouched, ``, ""},
		{unrecognized, ``, request.PinCauseContinuation},
		{profile.Profile{}, ``, request.PinCauseContinuation},
		{vllm, `,"n":2`, request.PinCauseParameters},
		{vllm, `,"response_format":{"type":"json_object"}`, request.PinCauseGrammar},
		{llamaCpp, `,"response_format":{"type":"json_object"}`, ""},
		{vllm, `,"presence_penalty":1`, request.PinCauseSampling},
		{vllm, `,"frequency_penalty":1`, ""},
		{vouched, `,"frequency_penalty":1`, request.PinCauseSampling},
		{vllm, `,"seed":7`, ""},
		{sglang, `,"seed":7,"temperature":1`, ""},
		{llamaCpp, `,"seed":7`, request.PinCauseSampling},
		{vouched, `,"seed":0,"presence_penalty":1`, request.PinCauseSampling},
		{llamaCpp, `,"seed":7,"temperature":0`, ""},
		{llamaCpp, `,"seed":-1`, ""},
		{llamaCpp, `,"seed":null`, ""},
		{vllm, `,"vllm_xargs":{"a":1}`, request.PinCauseUnknownField},
		{vllm, `,"field_of_a_later_release":false`, request.PinCauseUnknownField},
		{vllm, `,"field_of_a_later_release":null`, ""},
		{vouched, `,"field_of_a_later_release":1`, ""},
		{vouched, `,"kv_transfer_params":{"do_remote_prefill":true}`, request.PinCauseParameters},
		{sglang, `,"bootstrap_room":7`, request.PinCauseParameters},
		{vouched, `,"return_anything":true`, request.PinCauseParameters},
		{vllm, `,"return_token_ids":false`, ""},
		{penalized, ``, request.PinCauseModelDefault},
		{penalized, `,"frequency_penalty":1`, request.PinCauseSampling},
	} {
		name := string(testCase.server.Engine) + testCase.fields
		streamed, unstreamed := newSpec(t, `,"stream":true`+testCase.fields), newSpec(t, testCase.fields)
		testutil.ExpectEqual(t, name+": obstacle", testCase.obstacle, NewRules(testCase.server, streamed).GetObstacle())
		testutil.ExpectEqual(t, name+": MayPreempt", testCase.obstacle == "", MayPreempt(testCase.server, streamed))
		expectedStreamed, expectedUnstreamed := Fail, Regenerate
		if testCase.obstacle == "" {
			expectedStreamed, expectedUnstreamed = Continue, Continue
		}
		testutil.ExpectEqual(t, name+": streamed", expectedStreamed, DecideForRequest(testCase.server, streamed))
		testutil.ExpectEqual(t, name+": unstreamed", expectedUnstreamed, DecideForRequest(testCase.server, unstreamed))
	}
}

func TestSeededStreamContinuesOnlyAfterFailureOnceOptedIn(t *testing.T) {
	const seed = `,"seed":0,"temperature":1`
	for fields, expected := range map[string]Policy{
		seed: Regenerate, seed + `,"stream":true`: Continue,
		seed + `,"stream":true,"response_format":{"type":"json_object"}`: Fail,
	} {
		spec := newSpec(t, fields)
		testutil.ExpectEqual(t, fields+": policy", expected, DecideForRequest(vouched, spec))
		testutil.ExpectEqual(t, fields+": MayPreempt", false, MayPreempt(vouched, spec))
		testutil.ExpectEqual(t, fields+": obstacle", request.PinCauseSampling, NewRules(vouched, spec).GetObstacle())
	}
}

func TestPolicyDependsOnPosition(t *testing.T) {
	const stream, schema = `,"stream":true`, `,"stream":true,"response_format":{"type":"json_object"}`
	const penalty = stream + `,"frequency_penalty":1`
	withoutReasoning := vllm
	withoutReasoning.ReasoningEncoding = ""
	for _, testCase := range []struct {
		name     string
		server   profile.Profile
		fields   string
		position Position
		expected Policy
	}{
		{"start", vllm, stream, Position{}, Continue},
		{"start of an unseen reply", unrecognized, stream, Position{}, Regenerate},
		{"committed text that is not continued", unrecognized, ``, Position{Committed: Answer}, Fail},
		{"pinned output", vllm, stream, Position{Committed: Answer | Opaque}, Fail},
		{"withheld call", vllm, stream, Position{Committed: Answer, Uncommitted: Deferrable}, Regenerate},
		{"withheld call after pinned text", unrecognized, stream, Position{Committed: Answer, Uncommitted: Deferrable},
			Fail},
		{"opaque output in a stream", vllm, stream, Position{Uncommitted: Opaque}, Fail},
		{"opaque output without a stream", vllm, ``, Position{Committed: Answer, Uncommitted: Opaque}, Regenerate},
		{"reasoning without an encoding", withoutReasoning, stream, Position{Uncommitted: Reasoning}, Fail},
		{"reasoning before a grammar", vllm, schema, Position{Committed: Reasoning}, Continue},
		{"answer under a grammar", vllm, schema, Position{Committed: Reasoning, Uncommitted: Answer}, Fail},
		{"penalty within logit_bias", vllm, penalty, Position{Uncommitted: Answer, TokenCount: 1024}, Continue},
		{"penalty past logit_bias", vllm, penalty, Position{Uncommitted: Answer, TokenCount: 1025}, Fail},
		{"before SGLang's margin", sglang, stream, Position{Answer, Answer, 68, 900}, Continue},
		{"within SGLang's margin", sglang, stream, Position{Answer, Answer, 69, 900}, Regenerate},
		{"end of vLLM's context", vllm, stream, Position{Answer, Answer, 100, 900}, Continue},
	} {
		actual := Decide(testCase.server, newSpec(t, testCase.fields), testCase.position)
		testutil.ExpectEqual(t, testCase.name, testCase.expected, actual)
	}
}

func TestLocateOutput(t *testing.T) {
	reasoning := request.Output{}.Append(request.ReasoningEvent, []byte("a"))
	appendText := func(text string) request.Output {
		return append(request.Output{}, reasoning...).Append(request.TextEvent, []byte(text))
	}
	testutil.ExpectEqual(t, "no output", Position{}, LocateOutput(nil, 0, true))
	testutil.ExpectEqual(t, "whitespace after reasoning", Reasoning, LocateOutput(appendText("\n"), 2, false).Committed)
	testutil.ExpectEqual(t, "text after reasoning", Reasoning|Answer, LocateOutput(appendText("b"), 2, false).Committed)
	testutil.ExpectEqual(t, "pinned reasoning", Reasoning|Opaque, LocateOutput(reasoning, 1, true).Committed)
}

func TestDataThatStreamsLackRulesOutCutOfUnstreamedReply(t *testing.T) {
	server := vllm
	server.HasUnstreamedOnlyData = true
	testutil.ExpectEqual(t, "unstreamed", Regenerate, DecideForRequest(server, newSpec(t, "")))
	testutil.ExpectEqual(t, "streamed", Continue, DecideForRequest(server, newSpec(t, `,"stream":true`)))
}
