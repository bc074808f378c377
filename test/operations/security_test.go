package operations

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
)

func (f fixture) restartGateway(gateway *devcluster.Gateway, environment ...string) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), testTimeout)
	defer cancel()
	testutil.RequireNoError(f.t, gateway.Terminate(testTimeout))
	testutil.RequireNoError(f.t, gateway.StartWith(nil, environment))
	testutil.RequireNoError(f.t, gateway.WaitUntilReady(ctx))
}

func (f fixture) deployAPIKeys(keys string) {
	f.t.Helper()
	for _, gateway := range f.Gateways {
		f.restartGateway(gateway, config.APIKeysVariable+"="+keys)
	}
}

func TestSecretRotationKeepsRunningRequest(t *testing.T) {
	f := startFixture(t, devcluster.Options{ServerCount: 1})
	server, keyed := f.Servers[0], clientCall{tokenCount: 1000, headers: map[string]string{"Idempotency-Key": "report"}}
	testutil.RequireNoError(t, server.SetFaults(t.Context(), throttled))
	f.startCall(f.Gateways[0], keyed)
	testutil.WaitUntil(t, "the request runs", func() bool { return f.getServerStatus(server).RunningCount == 1 })
	for _, gateway := range f.Gateways {
		gateway.Kill()
		testutil.RequireNoError(t, gateway.StartWith(nil, []string{config.ClusterSecretVariable + "=new-" + clusterSecret}))
	}
	testutil.RequireNoError(t, server.SetFaults(t.Context(), simserver.Faults{}))
	testutil.RequireNoError(t, f.StartGateways(t.Context()))
	attempts, err := server.ReadAttempts()
	testutil.RequireNoError(t, err)
	expectText(t, attempts[0].RequestID, f.requireStatus(http.StatusOK, f.sendCall(f.Gateways[1], keyed)).Raw)
	f.expectCommandError("expected the cluster secret", "status")
}

func TestKeyRotationKeepsResultsWithTheirCaller(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	gateway, headers := f.Gateways[0], map[string]string{"Idempotency-Key": "order-1"}
	id := f.requireStatus(http.StatusOK, f.sendCall(gateway, clientCall{headers: headers})).Get("id").String()

	f.deployAPIKeys("team:new-key,team:" + apiKey)
	for _, key := range []string{apiKey, "new-key"} {
		expectText(t, id, f.requireStatus(http.StatusOK, f.sendCall(gateway, clientCall{key: key, headers: headers})).Raw)
	}
	f.deployAPIKeys("team:new-key,other:other-key")
	for key, expected := range map[string]int{"new-key": http.StatusOK, apiKey: http.StatusUnauthorized, "other-key": http.StatusNotFound} {
		f.requireStatus(expected, f.sendRequest(http.MethodGet, gateway.URL+"/v1/requests/"+id, key, "", nil))
	}
}

func TestDataIsPrivateInsideSharedDirectory(t *testing.T) {
	f := startFixture(t, devcluster.Options{GatewayCount: 1, ServerCount: 1})
	gateway := f.Gateways[0]
	expectPrivate := func(path string) {
		info, err := os.Stat(path)
		testutil.RequireNoError(t, err)
		if info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s: expected access only for the owner, actual mode %s", path, info.Mode())
		}
	}
	expectPrivate(gateway.DataDirectory)

	testutil.RequireNoError(t, gateway.WipeData())
	testutil.RequireNoError(t, os.Mkdir(gateway.DataDirectory, 0o755))
	testutil.RequireNoError(t, f.StartGateways(t.Context()))
	f.requireStatus(http.StatusOK, f.sendCall(gateway, clientCall{}))
	testutil.RequireNoError(t, gateway.Terminate(testTimeout))
	paths, err := filepath.Glob(filepath.Join(gateway.DataDirectory, "*"))
	if len(paths) == 0 {
		t.Fatalf("expected entries in the data directory, actual none (error: %v)", err)
	}
	for _, path := range paths {
		expectPrivate(path)
	}
}

// startQuotingServer starts a server whose error messages quote the request's key and body.
func startQuotingServer(t *testing.T, errorStatus *atomic.Int32) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); len(body) > 0 {
			writer.WriteHeader(int(errorStatus.Load()))
			fmt.Fprintf(writer, `{"error":{"message":%q}}`, request.Header.Get("Authorization")+string(body))
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestLogsAndAdminAPIHoldNoPromptOrSecret(t *testing.T) {
	const upstreamKey = "operations-upstream-key"
	var errorStatus atomic.Int32
	errorStatus.Store(http.StatusBadRequest) // The continuation probe gets this status too.
	f := startFixture(t, devcluster.Options{GatewayCount: 1, Environment: []string{"UPSTREAM_KEY=" + upstreamKey}, EditConfig: func(generated *config.Config) {
		generated.Pools = append(generated.Pools, config.Pool{
			Model: "quoting", Slots: 4, MaxAttempts: 1, APIKeyEnv: "UPSTREAM_KEY",
			Servers: []config.Server{{URL: startQuotingServer(t, &errorStatus)}},
		})
	}})
	gateway := f.Gateways[0]
	gateway.Kill()
	testutil.RequireNoError(t, gateway.StartWith([]string{"--log-level", "debug"}, nil))
	f.waitUntilHealthy()

	completed := f.requireStatus(http.StatusOK, f.sendCall(gateway, clientCall{headers: map[string]string{"Idempotency-Key": "private-order-key"}}))
	f.requireStatus(http.StatusUnauthorized, f.sendCall(gateway, clientCall{key: "mistyped-key"}))
	for _, expected := range []int{http.StatusBadRequest, http.StatusBadGateway} {
		testutil.WaitUntil(t, "the quoting server answers", func() bool { return f.sendCall(gateway, clientCall{model: "quoting"}).status == expected })
		errorStatus.Store(http.StatusInternalServerError)
	}
	testutil.WaitUntil(t, "the failure is logged", func() bool { return strings.Contains(f.readLogs(), `"code":"attempts_exhausted"`) })
	_, failedID, _ := strings.Cut(f.readLogs(), `"request_id":"`)
	failedID, _, _ = strings.Cut(failedID, `"`)

	var output string
	for _, path := range []string{
		"/metrics", "/debug/pprof/goroutine?debug=2", "/admin/v1/status", "/admin/v1/replica", "/admin/v1/settings",
		"/admin/v1/requests/" + completed.Get("id").String(), "/admin/v1/requests/" + failedID,
	} {
		f.requireStatus(http.StatusUnauthorized, f.sendRequest(http.MethodGet, gateway.AdminURL+path, apiKey, "", nil))
		output += f.requireStatus(http.StatusOK, f.sendRequest(http.MethodGet, gateway.AdminURL+path, clusterSecret, "", nil)).Raw
	}
	testutil.RequireNoError(t, gateway.Terminate(testTimeout))
	for line := range strings.Lines(f.readLogs()) {
		if output += line; !json.Valid([]byte(line)) {
			t.Errorf("expected a JSON log line, actual %q", line)
		}
	}
	reply := completed.Get("choices.0.message.content").String()
	for _, private := range []string{"confidential-merger", reply[:20], clusterSecret, apiKey, upstreamKey, "mistyped-key", "private-order-key"} {
		if strings.Contains(output, private) {
			t.Errorf("the logs or the admin API hold %q", private)
		}
	}
}
