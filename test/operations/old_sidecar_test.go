package operations

import (
	"net"
	"net/http"
	"strings"
	"testing"

	"lengthwise/internal/admin"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
)

// startServerWithContext runs a simulated server in this process, because sim-server has no flag for contextLength.
func startServerWithContext(t *testing.T, address string, contextLength int) (server *simserver.Server, url string) {
	server, err := simserver.New(simserver.Options{TimeScale: timeScale, ContextLength: contextLength})
	testutil.RequireNoError(t, err)
	listener, err := net.Listen("tcp", address)
	testutil.RequireNoError(t, err)
	go func() { _ = server.Serve(listener) }() // Serve fails when the cleanup closes the listener.
	t.Cleanup(func() { _ = server.Close() })
	return server, "http://" + listener.Addr().String()
}

// A sidecar of commit 51a94f1 does not report that a reply has filled its server's context.
func TestOldSidecarTruncatesNoReplyOnShorterContext(t *testing.T) {
	if *oldBinary == "" {
		t.Skip("-old-binary is not set")
	}
	_, longURL := startServerWithContext(t, "127.0.0.1:0", 4000)
	f := startFixture(t, devcluster.Options{
		GatewayBinary: *oldBinary, GatewayCount: 1, ServerCount: 1, SidecarCount: 1, ServerURLs: []string{longURL},
	})
	f.Servers[0].Kill()
	short, _ := startServerWithContext(t, strings.TrimPrefix(f.Servers[0].URL, "http://"), 400)
	f.upgradeGateway(f.Gateways[0])
	f.runCommand("server", "drain", longURL)
	testutil.WaitUntil(t, "the shorter server completes a request", func() bool {
		return f.sendCall(f.Gateways[0], clientCall{}).status == http.StatusOK
	})
	f.waitForPool("no request runs", func(pool admin.PoolStatus) bool { return pool.RunningCount == 0 })
	testutil.RequireNoError(t, short.SetFaults(throttled))
	pending := f.startCall(f.Gateways[0], clientCall{tokenCount: 600, fields: `"response_format":{"type":"json_object"},`})
	f.waitForPool("the request runs", func(pool admin.PoolStatus) bool { return pool.RunningCount == 1 || len(pending) > 0 })
	f.runCommand("server", "add", longURL)
	testutil.RequireNoError(t, short.SetFaults(simserver.Faults{}))
	reply := f.requireStatus(http.StatusOK, <-pending)
	actual := reply.Get("[choices.0.finish_reason,usage.completion_tokens]").Raw
	testutil.ExpectEqual(t, "finish reason and token count", `["stop",600]`, actual)
}
