package probe

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/testing/testutil"
)

func identifyHandler(t *testing.T, handler http.Handler) (identity profile.Identity, err error) {
	synctest.Test(t, func(t *testing.T) {
		identity, err = startProber(t, Options{}, handler).Identify(t.Context(), virtualServer)
	})
	return identity, err
}

func listModels(entries string) responder { return respondOK(`{"data":[` + entries + `]}`) }

func TestIdentityComesFromListOfModels(t *testing.T) {
	const base = `{"id":"base","owned_by":"vllm","root":"org/base","parent":null,"max_model_len":4096}`
	const lora = `{"id":"%s","owned_by":"vllm","root":"/lora","parent":"base","max_model_len":null}`
	const routed = `{"id":%q,"owned_by":"llamacpp","status":{"args":["server","--model","/%[1]s.gguf"]}%s}`
	for name, testCase := range map[string]struct {
		listing  responder
		expected string
	}{
		"no list":                  {respondWith(404, ""), `generic "" "" 0`},
		"a proxy denies the list":  {respondWith(403, ""), `generic "" "" 0`},
		"a web page":               {respondOK("<html>"), `generic "" "" 0`},
		"the path always fails":    {respondWith(500, ""), `generic "" "" 0`},
		"wrong key":                {respondWith(401, ""), "error"},
		"still starting":           {respondWith(503, ""), "error"},
		"another name":             {listModels(fmt.Sprintf(lora, "a") + "," + base), `vllm "base" "org/base" 4096`},
		"the pool is an adapter":   {listModels(base + "," + fmt.Sprintf(lora, "sim")), `vllm "sim" "/lora" 4096`},
		"the pool's among several": {listModels(`{"id":"a"},{"id":"sim","root":"v2"}`), `generic "sim" "v2" 0`},
		"several in any order":     {listModels(`{"id":"b"},{"id":"a"},{"id":"c"}`), `generic "a" "" 0`},
		"implausible values":       {listModels(`{"id":7,"root":[],"max_model_len":1e30}`), `generic "" "" 0`},
		"llama.cpp": {
			listModels(`{"id":"a.gguf","aliases":["sim"],"owned_by":"llamacpp","meta":{"n_ctx":512}}`),
			`llamacpp "a.gguf" "" 512`,
		},
		"llama.cpp's router": {
			listModels(fmt.Sprintf(routed, "a", `,"meta":{"n_ctx":9}`) + "," + fmt.Sprintf(routed, "sim", "")),
			`llamacpp "sim" "/sim.gguf" 0`,
		},
		"llama.cpp's router after loading": {
			listModels(fmt.Sprintf(routed, "sim", `,"meta":{"n_ctx":512}`)), `llamacpp "sim" "/sim.gguf" 0`,
		},
	} {
		identity, err := identifyHandler(t, routes{adapter.ModelsPath: testCase.listing})
		actual := fmt.Sprintf("%s %q %q %d", identity.Engine, identity.Model, identity.Revision, identity.ContextLength)
		if err != nil {
			actual = "error"
		}
		testutil.ExpectEqual(t, name, testCase.expected, actual)
	}
}

func TestIdentityTellsProcessesAndWeightsApart(t *testing.T) {
	for _, testCase := range []struct {
		engine       profile.Engine
		path, format string
		isInstance   bool
	}{
		{profile.EngineVLLM, "/metrics", "process_cpu_seconds_total 1\nprocess_start_time_seconds 1.7%de+09\n", true},
		{profile.EngineSGLang, sglangServerPath, `{"random_seed":1,"startup_time":{"load_weight":0.%d}}`, true},
		{profile.EngineLlamaCpp, "/props", `{"media_marker":"<__media_%d__>"}`, true},
		{profile.EngineSGLang, sglangModelPath, `{"model_path":"/v%d","weight_version":"default"}`, false},
		{profile.EngineSGLang, sglangModelPath, `{"model_path":"/model","weight_version":"step-%d"}`, false},
		{profile.EngineLlamaCpp, "/props", `{"model_path":"/v%d.gguf"}`, false},
	} {
		identify := func(number int) profile.Identity {
			server := newEngineRoutes(testCase.engine)
			server[testCase.path] = respondOK(fmt.Sprintf(testCase.format, number))
			identity, _ := identifyHandler(t, server)
			return identity
		}
		first, second := identify(1), identify(2)
		testutil.ExpectEqual(t, testCase.format+": the same server", first, identify(1))
		testutil.ExpectEqual(t, testCase.format+": another server matches", false, first.Matches(second))
		testutil.ExpectEqual(t, testCase.format+": equal fingerprints", testCase.isInstance,
			first.ComputeFingerprint() == second.ComputeFingerprint())
	}
}

func TestReportedNamesAreBoundedAndStayDistinct(t *testing.T) {
	names := map[string]bool{}
	long := strings.Repeat("é", 1<<16)
	for _, rawName := range []string{long + "1", long + "2", `a\nb`, `a\u001bb`, "a b"} {
		identity, _ := identifyHandler(t, routes{adapter.ModelsPath: listModels(`{"id":"` + rawName + `"}`)})
		if name := identity.Model; len(name) > maxNameBytes || strings.ContainsAny(name, "\n\x1b\ufffd") ||
			names[name] {
			t.Errorf(
				"id=%.20q: expected a new printable name of at most %d bytes, actual %q",
				rawName,
				maxNameBytes,
				name,
			)
		}
		names[identity.Model] = true
	}
}

func TestServerWithoutListIsNamedByItsChunks(t *testing.T) {
	server := routes{
		adapter.ChatPath: respondOK(`data: {"model":"small","choices":[{"finish_reason":"length"}]}` + "\n\n"),
	}
	testutil.ExpectEqual(t, "model", "small", requireProfile(t, Options{}, server).Model)
}
