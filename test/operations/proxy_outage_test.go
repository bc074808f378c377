//go:build external

package operations

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// Without generation servers, every replica fails /readyz and still serves its results.
func TestProxyServesResultsWhileAllServersAreDown(t *testing.T) {
	runWithEachProxy(t, func(t *testing.T, p proxy) {
		f, url := fixture{t: t}, p.startWithMocks(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/readyz" {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		})
		for range 20 {
			f.sendRequest(http.MethodGet, url+"/readyz", "", "", nil)
			result := f.sendRequest(http.MethodGet, url+"/v1/requests/req_1", apiKey, "", nil)
			testutil.ExpectEqual(t, "status of a stored result", http.StatusOK, result.status)
			time.Sleep(100 * time.Millisecond)
		}
	})
}

// Node's fetch takes the abort of a response with "Connection: close" for its end.
func TestProxyAnnouncesNoCloseOnBusyConnection(t *testing.T) {
	runWithEachProxy(t, func(t *testing.T, p proxy) {
		url := p.startWithMocks(t, func(http.ResponseWriter, *http.Request) {})
		client := &http.Client{Timeout: testTimeout, Transport: &http.Transport{MaxConnsPerHost: 1}}
		defer client.CloseIdleConnections()
		for index := range 1100 {
			response, err := client.Get(url + "/healthz")
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, response.Body.Close())
			testutil.ExpectEqual(t, fmt.Sprintf("response %d has Connection: close", index), false, response.Close)
		}
	})
}

// startWithFailingFirstCall answers the first call with 503, after which a request may still run, and others with 429.
func (p proxy) startWithFailingFirstCall(t *testing.T) string {
	var wasCalled atomic.Bool
	return p.startWithMocks(t, func(writer http.ResponseWriter, _ *http.Request) {
		if wasCalled.Swap(true) {
			writer.Header().Set("Retry-After", "7")
			writer.Header().Set("Retry-After-Ms", "6500")
			writer.WriteHeader(http.StatusTooManyRequests)
		} else {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})
}

func TestProxyLeavesRetriesToLengthwiseProxy(t *testing.T) {
	runWithEachProxy(t, func(t *testing.T, p proxy) {
		url := p.startWithFailingFirstCall(t) + "/v1/messages"
		headers := map[string]string{"Idempotency-Key": "proxy-1", "Lengthwise-Proxy": "none"}
		result := fixture{t: t}.sendRequest(http.MethodPost, url, apiKey, "{}", headers)
		testutil.ExpectEqual(t, "status", http.StatusServiceUnavailable, result.status)
	})
}

func TestProxyPassesOnNo429AfterReplay(t *testing.T) {
	runWithEachProxy(t, func(t *testing.T, p proxy) {
		for _, body := range []string{"{}", `{"stream":true}`} {
			url, headers := p.startWithFailingFirstCall(t)+"/v1/messages", map[string]string{"Idempotency-Key": "order-1"}
			// Only the first call is replayed.
			for _, status := range []int{http.StatusServiceUnavailable, http.StatusTooManyRequests} {
				result := fixture{t: t}.sendRequest(http.MethodPost, url, apiKey, body, headers)
				testutil.ExpectEqual(t, "status for "+body, status, result.status)
				testutil.ExpectEqual(t, "Retry-After for "+body, "7", result.header.Get("Retry-After"))
				testutil.ExpectEqual(t, "Retry-After-Ms for "+body, "6500", result.header.Get("Retry-After-Ms"))
			}
		}
	})
}

// The mock is silent after its headers, for longer than the timeout of a stream, which the test shortens to 1 s.
func TestProxyAbortsSilentStreamOfLargeBody(t *testing.T) {
	runWithEachProxy(t, func(t *testing.T, p proxy) {
		p.replacements = append([]string{"server 10s", "server 1s", "read_timeout 10s", "read_timeout 1s"},
			p.replacements...)
		url := p.startWithMocks(t, func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			writer.Header().Set("Content-Type", "text/event-stream")
			fmt.Fprint(writer, ": ping\n")
			writer.(http.Flusher).Flush()
			time.Sleep(3 * time.Second)
		})
		body := strings.NewReader(`{"prompt":"` + strings.Repeat("x", 1<<20) + `","stream":true}`)
		response, err := (&http.Client{Timeout: testTimeout}).Post(url+"/v1/completions", "application/json", body)
		testutil.RequireNoError(t, err)
		defer response.Body.Close()
		var violation error
		if text, err := io.ReadAll(response.Body); err == nil {
			violation = fmt.Errorf("silent stream %q was not aborted", text)
		}
		testutil.ExpectKnownBug(t, `was not aborted`, violation)
	})
}
