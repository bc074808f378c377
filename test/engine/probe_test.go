//go:build external

package engine

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/probe"
	"lengthwise/internal/testing/testutil"
)

var tinyOptions = probe.Options{Model: tinyModelName}

func describeEngine(t *testing.T, options probe.Options, serverURL string) profile.Profile {
	t.Helper()
	prober := probe.New(options)
	identity, err := prober.Identify(t.Context(), serverURL)
	testutil.RequireNoError(t, err)
	described, err := prober.Describe(t.Context(), serverURL, identity)
	testutil.RequireNoError(t, err)
	return described.Profile
}

// startReverseProxy returns the URL of a proxy for ENGINE_URL that answers 404 for the paths that it does not pass.
func startReverseProxy(t *testing.T, passesPath func(string) bool) string {
	proxy := newEngineProxy(t, os.Getenv("ENGINE_URL"))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if passesPath(request.URL.Path) {
			proxy.ServeHTTP(writer, request)
		} else {
			http.NotFound(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func passesAllButModels(path string) bool { return path != adapter.ModelsPath }

func passesOnlyChat(path string) bool { return path == adapter.ChatPath || path == "/health" }

func TestProfileDescribesEngine(t *testing.T) {
	name, serverURL := os.Getenv("ENGINE_NAME"), os.Getenv("ENGINE_URL")
	actual := describeEngine(t, tinyOptions, serverURL)
	expected := profile.Profile{
		Engine: profile.Engine(name), Model: tinyModelName, ContextLength: 256, CacheIsolation: profile.IsolationSalt,
		CanTokenize: true, CanDetokenize: true, ContinuesText: true, IsProbed: true,
		ReasoningEncoding: profile.EncodingField, Revision: actual.Revision, Fingerprint: actual.Fingerprint,
	}
	switch expected.Engine {
	case profile.EngineVLLM:
		expected.SamplingDefaults = "temperature=1 top_p=1 presence_penalty=0 frequency_penalty=0"
	case profile.EngineSGLang:
		expected.ReasoningEncoding, expected.WeightVersion = profile.EncodingMarkers, "default"
		expected.HidesTokenLimit = true
	default:
		expected.CacheIsolation, expected.SamplingDefaults = profile.IsolationNoCache, actual.SamplingDefaults
		testutil.ExpectEqual(
			t,
			"has the temperature",
			true,
			strings.HasPrefix(actual.SamplingDefaults, "temperature=0.8 "),
		)
	}
	testutil.ExpectEqual(t, "profile", expected, actual)
	testutil.ExpectEqual(t, "the revision is the model's path", true, strings.Contains(actual.Revision, "/engine/tiny"))
	for range 3 {
		testutil.ExpectEqual(t, "profile of another description", actual, describeEngine(t, tinyOptions, serverURL))
	}

	prober := probe.New(tinyOptions)
	first, _ := prober.Identify(t.Context(), serverURL)
	second, _ := prober.Identify(t.Context(), serverURL)
	testutil.ExpectEqual(t, "one process has one instance", true, first.Instance != "" && first == second)
}

func TestEngineIsRecognizedBehindProxy(t *testing.T) {
	direct := describeEngine(t, tinyOptions, os.Getenv("ENGINE_URL"))
	expected, actual := direct, describeEngine(t, tinyOptions, startReverseProxy(t, passesAllButModels))
	if expected.Fingerprint = actual.Fingerprint; direct.Engine == profile.EngineVLLM {
		expected.Revision = "" // Only the list of models has it.
	}
	testutil.ExpectEqual(t, "profile without the list of models", expected, actual)

	actual = describeEngine(t, tinyOptions, startReverseProxy(t, passesOnlyChat))
	testutil.ExpectEqual(t, "engine", direct.Engine, actual.Engine)
	testutil.ExpectEqual(t, "cache isolation", direct.CacheIsolation, actual.CacheIsolation)
	testutil.ExpectEqual(t, "ContinuesText", true, actual.ContinuesText)
	testutil.ExpectEqual(t, "has a further endpoint", false, actual.CanTokenize || actual.CanDetokenize)
}

// SGLang silently ignores the field that an unrecognized server is offered first.
func TestOptedInServerGetsAnEncodingThatWorks(t *testing.T) {
	options := probe.Options{Model: tinyModelName, Engine: "generic", Continuation: probe.ContinuationProbed}
	described := describeEngine(t, options, os.Getenv("ENGINE_URL"))
	expected := map[string]profile.Encoding{"sglang": profile.EncodingMarkers, "llamacpp": profile.EncodingField}
	testutil.ExpectEqual(t, "encoding", expected[os.Getenv("ENGINE_NAME")], described.ReasoningEncoding)
}

// It also runs against a server whose model has a default penalty, with ENGINE_HAS_PENALTY set.
func TestDefaultPenaltyIsFoundBehindProxy(t *testing.T) {
	name, hasPenalty := os.Getenv("ENGINE_NAME"), os.Getenv("ENGINE_HAS_PENALTY") != ""
	for _, passesPath := range []func(string) bool{passesAllButModels, passesOnlyChat} {
		described := describeEngine(t, tinyOptions, startReverseProxy(t, passesPath))
		testutil.ExpectEqual(t, "HasOutputPenalty", hasPenalty && name == "vllm", described.HasOutputPenalty)
		testutil.ExpectEqual(t, "HasRepetitionPenalty", hasPenalty, described.HasRepetitionPenalty)
	}
}

func TestCutBehindProxyGivesExactReply(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	body := tiny.buildChatBody("text", `,"stream":true`)
	direct := tiny.generateReply(t, body, keepRunning)
	tiny.url = startReverseProxy(t, passesAllButModels)
	tiny.pool = startPool(t, tiny.url, engine.Options{Model: tinyModelName})
	cut := tiny.generateReply(t, body, preemptAlways)
	testutil.ExpectEqual(t, "at least 10 attempts", true, cut.Number >= 10)
	expectSameContent(t, direct, cut)
}
