package gateway

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/config"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
)

const (
	oneCaller, twoCallers = "alice:alice-key", "alice:alice-key,bob:bob-key"
	isolatedPool          = `pools: [{model: sim, slots: 2, servers: ["http://engine:8000"]}]`
	assumingPool          = `pools: [{model: sim, slots: 2, servers: ["http://engine:8000"], cache_isolation: assume}]`
	secretPrompt          = "A secret prompt"
)

// promptRecorder intercepts the calls of a simulated server, and keeps the bodies with secretPrompt.
type promptRecorder struct {
	hidesModels, rejectsSalt bool
	mutex                    sync.Mutex
	bodies                   []string
}

func (recorder *promptRecorder) intercept(call *http.Request) {
	body, _ := io.ReadAll(call.Body)
	if recorder.hidesModels && call.URL.Path == adapter.ModelsPath {
		call.URL.Path = "/hidden"
	}
	if bytes.Contains(body, []byte(secretPrompt)) {
		recorder.mutex.Lock()
		defer recorder.mutex.Unlock()
		recorder.bodies = append(recorder.bodies, string(body))
	}
	if recorder.rejectsSalt && gjson.GetBytes(body, "cache_salt").Exists() {
		body = []byte("a body that gets status 400")
	}
	call.Body = io.NopCloser(bytes.NewReader(body))
}

// formatField returns the raw value of a field in each body.
func (recorder *promptRecorder) formatField(name string) (values []string) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	for _, body := range recorder.bodies {
		values = append(values, gjson.Get(body, name).Raw)
	}
	return values
}

func newEngineOptions(t *testing.T, engine string) simserver.Options {
	quirks, err := simserver.GetEngineQuirks(engine)
	testutil.RequireNoError(t, err)
	return simserver.Options{Quirks: quirks, PrefixCacheTokenCount: 1 << 16}
}

func startIsolationFixture(t *testing.T, engine, keys string, recorder *promptRecorder) *replicaFixture {
	f := newReplicaFixture(t)
	f.apiKeys.Store(&keys)
	f.startServer("engine", newEngineOptions(t, engine), recorder.intercept)
	f.startReplica(isolatedPool)
	return f
}

func (f *replicaFixture) sendSecretPrompt(caller string) (status int) {
	f.bearerKey = caller + "-key"
	defer func() { f.bearerKey = "" }()
	body := fmt.Sprintf(`{"model":"sim","max_tokens":2,"messages":[{"role":"user","content":%q}]}`, secretPrompt)
	status, _ = f.sendCall("http://localhost:1/v1/chat/completions", body, "")
	return status
}

// expectNoService also checks that the status names the remedy.
func (f *replicaFixture) expectNoService(recorder *promptRecorder) {
	f.t.Helper()
	earlierCount := len(recorder.formatField("model"))
	for _, caller := range []string{"alice", "bob"} {
		testutil.ExpectEqual(f.t, "status of "+caller, http.StatusTooManyRequests, f.sendSecretPrompt(caller))
	}
	testutil.ExpectEqual(f.t, "prompts that reached the server", earlierCount, len(recorder.formatField("model")))
	if _, status := f.sendCall(
		"http://localhost:3/admin/v1/status",
		"",
		"",
	); !strings.Contains(
		status,
		"cache_isolation",
	) {
		f.t.Errorf("expected a status that names cache_isolation, actual %s", status)
	}
}

func TestLlamaCppBehindGenericServerSeparatesCaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := &promptRecorder{hidesModels: true}
		f := startIsolationFixture(t, "llamacpp", twoCallers, recorder)
		for _, caller := range []string{"alice", "bob"} {
			testutil.ExpectEqual(t, "status of "+caller, http.StatusOK, f.sendSecretPrompt(caller))
		}
		testutil.ExpectEqual(t, "cache_prompt", "[false false]", fmt.Sprint(recorder.formatField("cache_prompt")))
	})
}

func TestVLLMThatRejectsCacheSaltSeparatesCaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := &promptRecorder{rejectsSalt: true}
		startIsolationFixture(t, "vllm", twoCallers, recorder).expectNoService(recorder)
	})
}

func TestVLLMThatRejectsCacheSaltServesCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startIsolationFixture(t, "vllm", oneCaller, &promptRecorder{rejectsSalt: true})
		testutil.ExpectEqual(t, "status with one caller", http.StatusOK, f.sendSecretPrompt("alice"))
		f.apiKeys.Store(new(twoCallers))
		f.reloadConfig(assumingPool)
		time.Sleep(time.Second)
		testutil.ExpectEqual(t, "status with cache_isolation: assume", http.StatusOK, f.sendSecretPrompt("bob"))
	})
}

func TestSecondCallerFromReloadGetsNoSharedCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := &promptRecorder{}
		f := startIsolationFixture(t, "plain", oneCaller, recorder)
		testutil.ExpectEqual(t, "status with one caller", http.StatusOK, f.sendSecretPrompt("alice"))
		f.apiKeys.Store(new(twoCallers))
		f.reloadConfig(isolatedPool)
		time.Sleep(time.Second)
		f.expectNoService(recorder)
		f.reloadConfig(assumingPool)
		time.Sleep(5 * time.Second)
		testutil.ExpectEqual(t, "status with cache_isolation: assume", http.StatusOK, f.sendSecretPrompt("bob"))
	})
}

func TestValidationNamesPoolThatIsolationWouldEmpty(t *testing.T) {
	serve := func(engine string, recorder *promptRecorder) string {
		options := newEngineOptions(t, engine)
		options.TimeScale = 100
		simulated, err := simserver.New(options)
		testutil.RequireNoError(t, err)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, call *http.Request) {
			recorder.intercept(call)
			simulated.ServeHTTP(writer, call)
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	plain, vllm := serve("plain", &promptRecorder{}), serve("vllm", &promptRecorder{})
	unsalted := serve("vllm", &promptRecorder{rejectsSalt: true})
	proxied := serve("llamacpp", &promptRecorder{hidesModels: true})
	starting := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer starting.Close()
	for _, testCase := range []struct{ keys, poolKeys, servers, expected string }{
		{twoCallers, "", plain, "error"},
		{twoCallers, "", unsalted + "," + starting.URL, "error"},
		{twoCallers, "engine: generic,", starting.URL, "error"},
		{twoCallers, "continuation: prefill,", proxied, "error"},
		{twoCallers, "", starting.URL, "warning"},
		{twoCallers, "", proxied, ""},
		{twoCallers, "", plain + "," + vllm, ""},
		{twoCallers, "cache_isolation: assume,", plain, ""},
		{oneCaller, "", plain, ""},
	} {
		servers := `"` + strings.ReplaceAll(testCase.servers, ",", `","`) + `"`
		text := fmt.Sprintf("pools: [{model: sim, slots: 1, %s servers: [%s]}]", testCase.poolKeys, servers)
		parsed, err := config.Parse("lengthwise.yaml", []byte(singleReplicaText+text))
		testutil.RequireNoError(t, err)
		warnings, err := CheckCacheIsolation(t.Context(), parsed, func(name string) string {
			return map[string]string{config.APIKeysVariable: testCase.keys}[name]
		})
		actual, message := "", strings.Join(warnings, "")
		if err != nil {
			actual, message = "error", err.Error()
		} else if message != "" {
			actual = "warning"
		}
		testutil.ExpectEqual(t, testCase.keys+" with "+text, testCase.expected, actual)
		if actual != "" && (!strings.Contains(message, `pool "sim"`) || !strings.Contains(message, "cache_isolation")) {
			t.Errorf("expected a message with the pool and the remedy, actual %q", message)
		}
	}
}
