package probe

import (
	"cmp"
	"fmt"
	"net/http"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/testing/testutil"
)

// hideEngine returns a server that lists no model, and adds a chunk to the replies to requests with parameter.
func hideEngine(parameter, chunk string) routes {
	engine := &wordEngine{selectWord: selectLetterWord}
	return routes{
		adapter.ChatPath: engine.respond,
	}.interceptChat(
		parameter,
		func(writer http.ResponseWriter, body gjson.Result) {
			fmt.Fprintf(writer, "data: %s\n\n", chunk)
			engine.respond(writer, body)
		},
	)
}

func TestEngineIsRecognizedByItsResponseFields(t *testing.T) {
	for name, testCase := range map[string]struct {
		server   routes
		expected profile.Engine
	}{
		"vLLM":      {hideEngine("return_token_ids", `{"prompt_token_ids":[1,2]}`), profile.EngineVLLM},
		"SGLang":    {hideEngine("return_output_ids_in_sglext", `{"sglext":{"output_ids":[[1]]}}`), "sglang"},
		"llama.cpp": {hideEngine("timings_per_token", `{"timings":{"predicted_n":1}}`), profile.EngineLlamaCpp},

		"a proxy drops the request's field": {hideEngine("model", `{"prompt_token_ids":null}`), profile.EngineGeneric},
		"unknown fields are rejected": {
			hideEngine("model", `{}`).interceptChat("timings_per_token", respondWith(400, "")).
				interceptChat("return_token_ids", respondWith(422, "")),
			profile.EngineGeneric,
		},
	} {
		described := requireProfile(t, Options{}, testCase.server)
		testutil.ExpectEqual(t, name, testCase.expected, described.Engine)
		testutil.ExpectEqual(t, name+": ContinuesText", testCase.expected.IsRecognized(), described.ContinuesText)
		testutil.ExpectEqual(t, name+": gets an isolation field", testCase.expected.IsRecognized(),
			described.CacheIsolation != profile.IsolationNone)
	}
}

func TestCacheIsolationNeedsAnEffectiveField(t *testing.T) {
	rejection := respondWith(
		400,
		`{"object":"error","message":"Parameter 'cache_salt' is not supported by engine V0."}`,
	)
	cacheHit := respondOK(stopEvent + `data: {"usage":{"prompt_tokens_details":{"cached_tokens":16}}}` + "\n\n")
	cacheMiss := respondOK(stopEvent + `data: {"usage":{"prompt_tokens_details":{"cached_tokens":0}}}` + "\n\n")
	validateSalt := func(respond responder) responder {
		return func(writer http.ResponseWriter, body gjson.Result) {
			if salt := body.Get("cache_salt"); salt.Exists() && salt.Type != gjson.String {
				rejectWith(writer, "cache_salt must be a string")
			} else {
				respond(writer, body)
			}
		}
	}
	newEngine := func(engine profile.Engine, respond responder) routes {
		server := newEngineRoutes(engine)
		server[adapter.ChatPath] = respond
		return server
	}
	newBaseModel := func(complete responder) routes {
		server := newEngine(profile.EngineVLLM, respondWith(400, "no chat template"))
		server[completionsPath] = validateSalt(complete)
		return server
	}
	noCount := respondOK(stopEvent)
	for name, testCase := range map[string]struct {
		server   routes
		expected profile.CacheIsolation
	}{
		"vLLM":      {newEngine(profile.EngineVLLM, validateSalt(noCount)), profile.IsolationSalt},
		"SGLang":    {newEngine(profile.EngineSGLang, validateSalt(noCount)), profile.IsolationSalt},
		"llama.cpp": {newEngine(profile.EngineLlamaCpp, cacheMiss), profile.IsolationNoCache},
		"salt that prevents a cache hit": {
			newEngine(profile.EngineVLLM, cacheHit).interceptChat("cache_salt", noCount), profile.IsolationSalt,
		},
		"ignored salt without a count":         {newEngine(profile.EngineVLLM, noCount), profile.IsolationUnproven},
		"ignored salt with a count of 0":       {newEngine(profile.EngineSGLang, cacheMiss), profile.IsolationUnproven},
		"ignored cache_prompt without a count": {newEngine(profile.EngineLlamaCpp, noCount), profile.IsolationUnproven},
		"unrecognized":                         {newEngineRoutes("mock"), profile.IsolationNone},
		"rejected salt": {
			newEngineRoutes(profile.EngineVLLM).interceptChat("cache_salt", rejection), profile.IsolationNone,
		},
		"ignored salt": {
			newEngineRoutes(profile.EngineVLLM).interceptChat("cache_salt", cacheHit), profile.IsolationNone,
		},
		"ignored cache_prompt": {
			newEngineRoutes(profile.EngineLlamaCpp).interceptChat("cache_prompt", cacheHit), profile.IsolationNone,
		},
		"base model":            {newBaseModel(noCount), profile.IsolationSalt},
		"base model, cache hit": {newBaseModel(cacheHit), profile.IsolationNone},
	} {
		for _, continuation := range []string{ContinuationAuto, ContinuationNone} {
			actual := requireProfile(t, Options{Continuation: continuation}, testCase.server).CacheIsolation
			testutil.ExpectEqual(t, name+" with "+continuation, testCase.expected, actual)
		}
	}
}

func TestEndpointsAreThoseThatAnswer(t *testing.T) {
	server := newEngineRoutes(profile.EngineVLLM)
	formatFeatures := func() string {
		described := requireProfile(t, Options{}, server)
		return fmt.Sprint(described.CanTokenize, described.CanDetokenize, described.HasUnstreamedOnlyData)
	}
	failures := []responder{nil, respondWith(401, ""), respondWith(502, ""), disconnect, respondOK("<html>")}
	for _, failure := range failures {
		server["/tokenize"], server["/detokenize"] = failure, failure
		testutil.ExpectEqual(t, "behind a proxy that does not pass them", "false false false", formatFeatures())
	}
	server["/tokenize"], server["/detokenize"] = respondOK(`{"tokens":[0]}`), respondOK(`{"prompt":"a"}`)
	streams := server[adapter.ChatPath]
	server[adapter.ChatPath] = respondOK(`{"choices":[{"routed_experts":"AAAA"}]}`)
	server.interceptChat("stream", streams)
	testutil.ExpectEqual(t, "with all features", "true true true", formatFeatures())
}

func TestTokenLimitsAreRead(t *testing.T) {
	for _, testCase := range []struct {
		engine                     profile.Engine
		defaultLimit, maximumLimit int
	}{
		{profile.EngineLlamaCpp, 5, 0}, {profile.EngineLlamaCpp, 0, 0}, {profile.EngineSGLang, 0, 7},
		{profile.EngineVLLM, 0, 0}, {profile.EngineVLLM, 5, 0}, {profile.EngineVLLM, 5, 5}, {profile.EngineVLLM, 1, 0},
	} {
		rejectMinimum := func(writer http.ResponseWriter, body gjson.Result) {
			room := 99 - len(body.Get("messages.0.content").Str)
			limit := min(
				room,
				cmp.Or(int(body.Get("max_tokens").Int()), testCase.defaultLimit, room),
				cmp.Or(testCase.maximumLimit, room),
			)
			rejectWith(writer, "min_tokens must be less than or equal to max_tokens=%d, got 9.", limit)
		}
		server := newEngineRoutes(testCase.engine).interceptChat("min_tokens", rejectMinimum)
		server[completionsPath] = rejectMinimum
		server["/completion"] = respondOK(
			fmt.Sprintf(`{"generation_settings/n_predict":%d}`, cmp.Or(testCase.defaultLimit, -1)),
		)
		server[sglangServerPath] = respondOK(`{"internal_states":[{"env_vars":{"SGLANG_MAX_NEW_TOKENS_LIMIT":"7"}}]}`)
		actual := requireProfile(t, Options{}, server)
		testutil.ExpectEqual(t, fmt.Sprint(testCase), [2]int{testCase.defaultLimit, testCase.maximumLimit},
			[2]int{actual.DefaultTokenLimit, actual.MaxTokenLimit})
	}
}

func TestContextLengthIsTheEffectiveOne(t *testing.T) {
	newSGLang := func(capacity int) routes {
		server := newEngineRoutes(profile.EngineSGLang)
		server[adapter.ModelsPath] = listModels(`{"id":"sim","owned_by":"sglang","max_model_len":40000}`)
		server[sglangServerPath] = respondOK(fmt.Sprintf(`{"max_req_len":%d}`, capacity))
		return server
	}
	router := newEngineRoutes(profile.EngineLlamaCpp)
	router[adapter.ModelsPath] = listModels(
		`{"id":"a","owned_by":"llamacpp","status":{"args":[]},"meta":{"n_ctx":9000}},` +
			`{"id":"sim","owned_by":"llamacpp","status":{"args":[]}}`,
	)
	withProperties := http.NewServeMux()
	withProperties.Handle("/", router)
	withProperties.HandleFunc("/props", func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprintf(
			writer,
			`{"default_generation_settings":{"n_ctx":%d}}`,
			map[string]int{"sim": 512}[request.FormValue("model")],
		)
	})
	const oversized = "[max_tokens].#(>100)"
	proxiedVLLM := hideEngine("return_token_ids", `{"prompt_token_ids":[1]}`).
		interceptChat(oversized, respondWith(400, "max_tokens=9 cannot be greater than max_model_len=4096."))
	proxiedSGLang := hideEngine("return_output_ids_in_sglext", `{"sglext":{"output_ids":[[1]]}}`).
		interceptChat(oversized, respondWith(400, "This model's maximum context length is 2048 tokens.")).
		interceptChat("[max_tokens].#(>4096)", respondWith(400, "This model supports at most 4096 completion tokens."))
	for name, testCase := range map[string]struct {
		server   http.Handler
		expected int
	}{
		"SGLang with enough memory":         {newSGLang(40000), 40000},
		"SGLang with a smaller KV cache":    {newSGLang(30100), 29696},
		"SGLang with slightly more of that": {newSGLang(30150), 29696},
		"llama.cpp's router":                {withProperties, 512},
		"vLLM behind a proxy":               {proxiedVLLM, 4096},
		"SGLang behind a proxy":             {proxiedSGLang, 2048},
	} {
		testutil.ExpectEqual(t, name, testCase.expected, requireProfile(t, Options{}, testCase.server).ContextLength)
	}
}

func TestLlamaCppDefaultsArePartOfProfile(t *testing.T) {
	for parameters, expected := range map[string]string{
		`"seed":4294967295,"temperature":0.800000011,"top_k":40`: "temperature=0.8 top_k=40; cut: no_reasoning",
		`"seed":7`:     "; uncut: sampler_state",
		`"mirostat":2`: "mirostat=2; uncut: sampler_state",
	} {
		server := newEngineRoutes(profile.EngineLlamaCpp)
		server["/props"] = respondOK(`{"default_generation_settings":{"params":{` + parameters + `}}}`)
		described := requireProfile(t, Options{}, server)
		testutil.ExpectEqual(
			t,
			parameters,
			expected,
			described.SamplingDefaults+"; "+summarizeContinuation(described, nil),
		)
	}
}

func TestSGLangHidesTokenLimitWithItsEnvironment(t *testing.T) {
	for _, testCase := range []struct {
		state, continuation string
		expected            bool
	}{{`{}`, ContinuationAuto, true}, {`{"env_vars":{}}`, ContinuationAuto, false}, {`{}`, ContinuationProbed, false}} {
		server := newEngineRoutes(profile.EngineSGLang)
		server[sglangServerPath] = respondOK(`{"internal_states":[` + testCase.state + `]}`)
		actual := requireProfile(t, Options{Continuation: testCase.continuation}, server)
		testutil.ExpectEqual(t, fmt.Sprint(testCase), testCase.expected, actual.HidesTokenLimit)
	}
}
