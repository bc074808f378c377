package operations

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simtext"
)

// startUnreadRequest starts old gateways and a long keyless stream, closes the stream, and returns the path of its status.
func startUnreadRequest(t *testing.T, gatewayCount int) (f fixture, statusPath string) {
	if *oldBinary == "" {
		t.Skip("-old-binary is not set")
	}
	f = startFixture(t, devcluster.Options{GatewayBinary: *oldBinary, GatewayCount: gatewayCount, TimeScale: 1})
	body := fmt.Sprintf(`{"model":"sim","stream":true,"messages":[{"role":"user","content":"Hi"}],%s}`,
		simtext.Reply{Nonce: 1, TokenCount: 4000}.AppendField(nil))
	request, err := http.NewRequestWithContext(
		t.Context(), http.MethodPost, f.Gateways[0].URL+"/v1/chat/completions", strings.NewReader(body))
	testutil.RequireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+apiKey)
	stream, err := http.DefaultClient.Do(request)
	testutil.RequireNoError(t, err)
	defer stream.Body.Close()
	testutil.ExpectEqual(t, "status code of the stream", http.StatusOK, stream.StatusCode)
	return f, "/v1/requests/" + stream.Header.Get("X-Request-Id")
}

func TestOldLeaderFailsNoStatusCallDuringUpgrade(t *testing.T) {
	f, statusPath := startUnreadRequest(t, 3)
	for _, gateway := range f.Gateways[1:] {
		f.upgradeGateway(gateway)
		f.requireStatus(http.StatusOK, f.sendRequest(http.MethodGet, gateway.URL+statusPath, apiKey, "", nil))
	}
}

// A leader of an earlier release neither writes nor reads Summary.was_polled.
func TestPolledRequestIsNotSuspendedDuringUpgrade(t *testing.T) {
	f, statusPath := startUnreadRequest(t, 1)
	gateway := f.Gateways[0]
	time.Sleep(time.Second) // The report of the closed stream precedes the status call.
	f.requireStatus(http.StatusOK, f.sendRequest(http.MethodGet, gateway.URL+statusPath, apiKey, "", nil))
	f.upgradeGateway(gateway)
	var violation error
	for checkCount := 0; checkCount < 5 && violation == nil; checkCount++ { // All checks precede abandon_after.
		time.Sleep(5 * time.Second)
		if runningCount := f.getStatus(gateway).Pools[0].RunningCount; runningCount == 0 {
			violation = fmt.Errorf("running requests: expected 1, actual %d", runningCount)
		}
	}
	testutil.ExpectKnownBug(t, violation)
}
