// Package operations tests the operator commands and runbooks on real processes.
package operations

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/admin"
	"lengthwise/internal/config"
	"lengthwise/internal/testing/devclustertest"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

const (
	// testTimeout only bounds a failing test.
	testTimeout = time.Minute
	// timeScale gives 1 ms per token.
	timeScale     = 30
	clusterSecret = "operations-cluster-secret-0123456789"
	readToken     = "operations-read-token"
	apiKey        = "operations-api-key"
	prompt        = "Summarize the confidential-merger-plan"
)

// throttled keeps replies in progress while a test changes the cluster, however slow the machine is.
var throttled = simserver.Faults{SlowdownFactor: timeScale}

type fixture struct {
	*devcluster.Cluster
	t *testing.T
}

// startFixture marks the test as parallel and starts, by default, three gateways and two servers.
func startFixture(t *testing.T, options devcluster.Options) fixture {
	t.Parallel()
	options.TimeScale, options.ServerCount = cmp.Or(options.TimeScale, timeScale), cmp.Or(options.ServerCount, 2)
	options.ClusterSecret, options.APIKeys = clusterSecret, "team:"+apiKey
	return fixture{devclustertest.StartCluster(t, options), t}
}

// tryCommand runs lengthwise against the first gateway. Its error holds the standard error stream.
func (f fixture) tryCommand(arguments ...string) (string, error) {
	return f.tryCommandWithInput(nil, arguments...)
}

func (f fixture) tryCommandWithInput(input io.Reader, arguments ...string) (string, error) {
	binary, err := devcluster.FindBinary()
	testutil.RequireNoError(f.t, err)
	command := exec.CommandContext(f.t.Context(), binary, arguments...)
	command.Env = append(os.Environ(), "LENGTHWISE_ADMIN="+f.Gateways[0].AdminURL, config.ClusterSecretVariable+"="+clusterSecret)
	var errorOutput bytes.Buffer
	command.Stdin, command.Stderr = input, &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, &errorOutput)
	}
	return string(output), err
}

func (f fixture) runCommand(arguments ...string) string {
	f.t.Helper()
	output, err := f.tryCommand(arguments...)
	f.t.Logf("lengthwise %s\n%s", strings.Join(arguments, " "), output)
	testutil.RequireNoError(f.t, err)
	return output
}

func (f fixture) expectCommandError(expected string, arguments ...string) {
	f.t.Helper()
	_, err := f.tryCommand(arguments...)
	expectText(f.t, expected, fmt.Sprint(err))
}

func (f fixture) newAdminClient(gateway *devcluster.Gateway) *admin.Client {
	client, err := admin.NewClient(gateway.AdminURL, clusterSecret, nil)
	testutil.RequireNoError(f.t, err)
	return client
}

func (f fixture) getStatus(gateway *devcluster.Gateway) *admin.ClusterStatus {
	f.t.Helper()
	status, err := f.newAdminClient(gateway).GetStatus(f.t.Context())
	testutil.RequireNoError(f.t, err)
	return status
}

// waitForPool waits until every running gateway reports a first pool for which condition holds.
func (f fixture) waitForPool(description string, condition func(admin.PoolStatus) bool) {
	f.t.Helper()
	for _, gateway := range f.Gateways {
		testutil.WaitUntil(f.t, gateway.Name+" reports that "+description, func() bool { return !gateway.IsRunning() || condition(f.getStatus(gateway).Pools[0]) })
	}
}

func (f fixture) waitUntilHealthy() {
	f.t.Helper()
	testutil.WaitUntil(f.t, "status --check passes", func() bool {
		_, err := f.tryCommand("status", "--check")
		return err == nil
	})
}

func (f fixture) getServerStatus(server *devcluster.Server) simserver.Status {
	f.t.Helper()
	status, err := server.GetStatus(f.t.Context())
	testutil.RequireNoError(f.t, err)
	return status
}

func (f fixture) readLogs() string {
	f.t.Helper()
	var logs strings.Builder
	for _, gateway := range f.Gateways {
		data, err := os.ReadFile(gateway.LogPath)
		testutil.RequireNoError(f.t, err)
		logs.Write(data)
	}
	return logs.String()
}

// clientCall is a non-streaming chat completion. Its zero value asks for a short reply.
type clientCall struct {
	model, key string
	tokenCount int
	// fields holds JSON object members, each followed by a comma.
	fields  string
	headers map[string]string
}

type response struct {
	status int
	header http.Header
	gjson.Result
}

// sendCall returns status 0 and the error as the body if the exchange fails. Any goroutine may call it.
func (f fixture) sendCall(gateway *devcluster.Gateway, call clientCall) response {
	reply := simtext.Reply{Nonce: 1, TokenCount: cmp.Or(call.tokenCount, 20)}
	body := fmt.Sprintf(`{"model":%q,"messages":[{"role":"user","content":%q}],%s%s}`, cmp.Or(call.model, "sim"), prompt, call.fields, reply.AppendField(nil))
	return f.sendRequest(http.MethodPost, gateway.URL+"/v1/chat/completions", cmp.Or(call.key, apiKey), body, call.headers)
}

// startCall sends call in the background.
func (f fixture) startCall(gateway *devcluster.Gateway, call clientCall) <-chan response {
	result := make(chan response, 1)
	go func() { result <- f.sendCall(gateway, call) }()
	return result
}

func (f fixture) sendRequest(method, url, bearerKey, body string, headers map[string]string) response {
	describeError := func(err error) response { return response{Result: gjson.Result{Raw: err.Error()}} }
	request, err := http.NewRequestWithContext(f.t.Context(), method, url, strings.NewReader(body))
	if err != nil {
		return describeError(err)
	}
	request.Close = true
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Authorization", "Bearer "+bearerKey)
	for name, value := range headers {
		request.Header.Set(name, value)
	}
	received, err := (&http.Client{Timeout: testTimeout}).Do(request)
	if err != nil {
		return describeError(err)
	}
	defer received.Body.Close()
	data, err := io.ReadAll(received.Body)
	if err != nil {
		return describeError(err)
	}
	return response{received.StatusCode, received.Header, gjson.Result{Type: gjson.JSON, Raw: string(data)}}
}

func (f fixture) requireStatus(expected int, actual response) response {
	f.t.Helper()
	if actual.status != expected {
		f.t.Fatalf("expected status %d, actual %d: %s", expected, actual.status, actual.Raw)
	}
	return actual
}

// expectText ignores the width of white space, so that expected can be a table row.
func expectText(t *testing.T, expected, actual string) {
	t.Helper()
	if !strings.Contains(strings.Join(strings.Fields(actual), " "), expected) {
		t.Errorf("expected text containing %q, actual:\n%s", expected, actual)
	}
}
