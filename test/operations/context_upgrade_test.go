package operations

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/testing/devclustertest"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

// serveWithContextLength returns the URL of a server that answers 503 while isLoading returns true.
func serveWithContextLength(t *testing.T, contextLength int, isLoading func() bool) string {
	engine, err := simserver.New(simserver.Options{ContextLength: contextLength, TimeScale: timeScale})
	testutil.RequireNoError(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isLoading() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			engine.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// A cell of an earlier release reports no context lengths, and a leader of that release awaits none.
func TestOldReplicaTruncatesNoReplyBeforeLongestServerStarts(t *testing.T) {
	if *oldBinary == "" {
		t.Skip("-old-binary is not set")
	}
	var hasLoaded atomic.Bool
	urls := []string{
		serveWithContextLength(t, 100, func() bool { return false }),
		serveWithContextLength(t, 4096, func() bool { return !hasLoaded.Load() }),
	}
	options := devcluster.Options{GatewayBinary: *oldBinary, ServerURLs: urls, ClusterSecret: clusterSecret}
	f := fixture{devclustertest.StartCluster(t, options), t}
	f.upgradeGateway(f.Gateways[2])
	defer time.AfterFunc(20*time.Second, func() { hasLoaded.Store(true) }).Stop()
	body := fmt.Sprintf(`{"model":"sim","messages":[{"role":"user","content":"Hi"}],%s}`,
		simtext.Reply{Nonce: 1, TokenCount: 200}.AppendField(nil))
	reply := f.sendRequest(http.MethodPost, f.Gateways[2].URL+"/v1/chat/completions", "", body, nil)
	f.requireStatus(http.StatusOK, reply)
	var violation error
	if actual := reply.Get("choices.0.finish_reason").Str; actual != "stop" {
		violation = fmt.Errorf("finish_reason: expected stop, actual %s", actual)
	}
	testutil.ExpectKnownBug(t, violation)
}
