package operations

import (
	"encoding/hex"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"

	"lengthwise/internal/admin"
	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
)

// startServer runs a simulated server in this process, which passes each request to observe first.
func startServer(t *testing.T, options simserver.Options, observe func(*http.Request)) string {
	simulated, err := simserver.New(options)
	testutil.RequireNoError(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		observe(request)
		simulated.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// sumSeries adds the samples of all gateways whose line starts with prefix.
func (f fixture) sumSeries(prefix string) (sum float64) {
	f.t.Helper()
	for _, gateway := range f.Gateways {
		metrics := f.requireStatus(http.StatusOK, f.sendRequest(http.MethodGet, gateway.AdminURL+"/metrics", clusterSecret, "", nil))
		for line := range strings.Lines(metrics.Raw) {
			if fields := strings.Fields(line); strings.HasPrefix(line, prefix) {
				value, err := strconv.ParseFloat(fields[len(fields)-1], 64)
				testutil.RequireNoError(f.t, err)
				sum += value
			}
		}
	}
	return sum
}

func TestStatusAndMetricsCountEachRequestOnce(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	var id string
	for _, gateway := range f.Gateways {
		f.requireStatus(http.StatusOK, f.sendCall(gateway, clientCall{fields: `"stream":true,`}))
		repeated := clientCall{tokenCount: 300, headers: map[string]string{"Idempotency-Key": "repeated"}}
		id = f.requireStatus(http.StatusOK, f.sendCall(gateway, repeated)).Get("id").String()
	}
	f.waitForPool("3 short replies and 1 medium reply completed", func(pool admin.PoolStatus) bool {
		recent := pool.LastMinute
		return recent.CompletedCount == 4 && recent.TokenCount == 360 && len(recent.Slowest) == 4 &&
			recent.Classes[0].FirstToken.Count == 3 && recent.Classes[1].FirstToken.Count == 1 && pool.Slots.Free == 32
	})
	for prefix, expected := range map[string]float64{
		`lengthwise_requests_total{model="sim",outcome="completed"}`: 4, `lengthwise_tokens_total{model="sim",type="output"}`: 360,
		`gen_ai_server_time_to_first_token_seconds_count{gen_ai_operation_name="chat",gen_ai_provider_name="lengthwise"`: 4,
		"gen_ai_server_request_duration_seconds_count":                                                                   4, "lengthwise_members": 9,
	} {
		if actual := f.sumSeries(prefix); actual != expected {
			t.Errorf("sum of %s: expected %g, actual %g", prefix, expected, actual)
		}
	}
	expectText(t, "Last minute: 4 completed, 0 failed, 0 refused", f.runCommand("status"))
	expectText(t, "Status: completed, stop Tokens: 300", f.runCommand("status", strings.ToUpper(id)))
	expectText(t, `"kind": "accepting"`, f.runCommand("status", id, "--json"))
	expectText(t, `"kind": "attempt"`, f.runCommand("status", id, "--json"))
	f.expectCommandError("request not found", "status", id[:len(id)-16]+strings.Repeat("0", 16))
	f.expectCommandError("invalid request ID", "status", "chatcmpl-1")
	f.expectCommandError("is not a replica's admin API", "status", "--admin", f.Gateways[0].URL)
	f.expectCommandError(`unknown command "dran"`, "server", "dran")
	expectText(t, "lengthwise "+f.getStatus(f.Gateways[0]).Replicas[0].Version, f.runCommand("version"))
	expectText(t, "max_wait=", f.runCommand("__complete", "settings", "set", ""))
}

func TestTraceReachesServerAndCollector(t *testing.T) {
	const traceID, clientSpanID = "0af7651916cd43dd8448eb211c80319c", "b7ad6b7169203331"
	const tracestate = "vendor=opaque"
	var (
		mutex                                         sync.Mutex
		exported, serverTraceparent, serverTracestate string
	)
	appendText := func(target *string, text string) {
		mutex.Lock()
		defer mutex.Unlock()
		*target += text
	}
	collector := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if body, err := io.ReadAll(request.Body); err == nil && request.URL.Path == "/v1/traces" {
			appendText(&exported, hex.EncodeToString(body))
		}
	}))
	t.Cleanup(collector.Close)
	url := startServer(t, simserver.Options{TimeScale: timeScale}, func(request *http.Request) {
		appendText(&serverTraceparent, request.Header.Get("Traceparent"))
		appendText(&serverTracestate, request.Header.Get("Tracestate"))
	})
	f := startFixture(t, devcluster.Options{
		ServerCount: 1, Environment: []string{"OTEL_EXPORTER_OTLP_ENDPOINT=" + collector.URL + "/", "OTEL_BSP_SCHEDULE_DELAY=50"},
		EditConfig: func(generated *config.Config) { generated.Pools[0].Servers = []config.Server{{URL: url}} },
	})
	f.requireStatus(http.StatusOK, f.sendCall(f.Gateways[0], clientCall{headers: map[string]string{
		"Traceparent": "00-" + traceID + "-" + clientSpanID + "-01", "Tracestate": tracestate,
	}}))
	testutil.WaitUntil(t, "the collector has the span that the server got as its parent", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		fields := strings.Split(serverTraceparent, "-")
		if len(fields) != 4 || fields[1] != traceID || fields[2] == clientSpanID {
			t.Fatalf("expected trace %s with a new parent span, actual traceparent %q", traceID, serverTraceparent)
		}
		return strings.Contains(exported, traceID) && strings.Contains(exported, fields[2]) && strings.Contains(exported, clientSpanID)
	})
	mutex.Lock()
	defer mutex.Unlock()
	testutil.ExpectEqual(t, "tracestate at the server", tracestate, serverTracestate)
	for _, text := range []string{tracestate, "gen_ai.provider.name"} {
		testutil.ExpectEqual(t, "spans contain "+text, true, strings.Contains(exported, hex.EncodeToString([]byte(text))))
	}
}
