package proxy

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestKeyIsAddedOnlyWhereItIsSafe(t *testing.T) {
	testCases := []struct {
		name, path  string
		headers     []string
		expectedKey string
	}{
		{"new request", chatPath, nil, keyPrefix},
		{"extra slashes", "//v1/messages/", nil, keyPrefix},
		{"client's key", chatPath, []string{idempotencyKeyHeader, "order7"}, "order7"},
		{"resumption without a key", chatPath, []string{lastEventIDHeader, "5"}, ""},
		{"token count", "/v1/messages/count_tokens", nil, ""},
		{"new batch", "/v1/batches", nil, keyPrefix},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.startProxy()
				f.fetchResult(time.Hour, testCase.path, streamBody, testCase.headers...)
				header := f.listCalls("")[0].header
				actualKey := strings.SplitAfter(header.Get(idempotencyKeyHeader), "-")[0]
				testutil.ExpectEqual(f.t, "key or its prefix", testCase.expectedKey, actualKey)
				testutil.ExpectEqual(f.t, "credentials", authorization, header.Get("Authorization"))
			})
		})
	}
}

func TestDisconnectCancelsOnlyRequestsThatNobodyCanClaim(t *testing.T) {
	acceptLate := func(mock *mockReplica, writer http.ResponseWriter, call *http.Request) {
		time.Sleep(1500 * time.Millisecond)
		serveStream(mock, writer, call)
	}
	endLate := func(_ *mockReplica, writer http.ResponseWriter, _ *http.Request) {
		beginStream(writer)
		writeText(writer, lastEvent)
		time.Sleep(time.Second + 10*time.Millisecond)
	}
	testCases := []struct {
		name, path, body                    string
		headers                             []string
		handle                              func(*mockReplica, http.ResponseWriter, *http.Request)
		expectedCount, expectedReleaseCount int
	}{
		{"stream", chatPath, streamBody, nil, serveStream, 0, 1},
		{"SDK's stream", chatPath, streamBody, []string{retryCountHeader, "0"}, serveStream, 0, 1},
		{"non-streaming", chatPath, "{}", nil, newResultHandler(time.Hour), 1, 0},
		{"before acceptance", chatPath, streamBody, nil, acceptLate, 1, 0},
		{"at the last event", chatPath, streamBody, nil, endLate, 0, 0},
		{"client's key", chatPath, streamBody, []string{idempotencyKeyHeader, "a"}, serveStream, 0, 0},
		{"background", "/v1/responses", `{"stream":true,"background":true}`, nil, serveStream, 0, 0},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.handle = testCase.handle
				f.startProxy()
				f.fetchResult(time.Second, testCase.path, testCase.body, testCase.headers...)
				time.Sleep(time.Second)
				testutil.ExpectEqual(f.t, "cancellations", testCase.expectedCount,
					len(f.listCalls("/v1/requests/req_1/cancel")))
				testutil.ExpectEqual(f.t, "releases", testCase.expectedReleaseCount, len(f.listCalls("/v1/requests/req_1/release")))
				for _, replica := range f.proxy.GetStatus().Replicas {
					testutil.ExpectEqual(f.t, "open calls", 0, replica.OpenCallCount)
				}
			})
		})
	}
}

func TestSDKRetryTakesOnlyTheKeyOfItsUnansweredCall(t *testing.T) {
	testCases := []struct {
		name, body            string
		headers               []string
		delay                 time.Duration
		isSilent              bool
		expectedKeyCount      int
		expectedCancellations int
	}{
		{"retry", "{}", []string{retryCountHeader, "1"}, time.Second, false, 1, 0},
		{"retry before acceptance", "{}", []string{retryCountHeader, "1"}, time.Second, true, 1, 0},
		{"new call", "{}", []string{retryCountHeader, "0"}, time.Second, false, 2, 1},
		{"other body", "{ }", []string{retryCountHeader, "1"}, time.Second, false, 2, 1},
		{"other caller", "{}", []string{retryCountHeader, "1", "Authorization", "Bearer b"}, time.Second, false, 2, 1},
		{"late retry", "{}", []string{retryCountHeader, "1"}, keyHoldTimeout + time.Second, false, 2, 1},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.handle = func(replica *mockReplica, writer http.ResponseWriter, request *http.Request) {
					if testCase.isSilent {
						time.Sleep(5 * time.Second)
					}
					newResultHandler(5*time.Second)(replica, writer, request)
				}
				f.startProxy()
				f.fetchResult(time.Second, chatPath, "{}", retryCountHeader, "0")
				time.Sleep(testCase.delay)
				testutil.ExpectEqual(f.t, "result", "result",
					f.fetchResult(time.Hour, chatPath, testCase.body, testCase.headers...).text)
				time.Sleep(2 * keyHoldTimeout)
				testutil.ExpectEqual(f.t, "key count", testCase.expectedKeyCount, f.countKeys())
				testutil.ExpectEqual(f.t, "cancellations", testCase.expectedCancellations, len(f.listCalls("/cancel")))
				testutil.ExpectEqual(f.t, "held keys", 0, len(f.proxy.heldKeys.byFingerprint))
			})
		})
	}
}

func TestSDKRetryAfterAnOutageKeepsItsKey(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.handle = func(_ *mockReplica, writer http.ResponseWriter, _ *http.Request) {
			http.Error(writer, `{"error":{"code":"unavailable"}}`, http.StatusServiceUnavailable)
		}
		f.options.RetryTimeout = time.Second
		f.startProxy()
		for _, retryCount := range []string{"0", "1", "2"} {
			testutil.ExpectEqual(f.t, "status", http.StatusServiceUnavailable,
				f.fetchChat(retryCountHeader, retryCount).status)
		}
		testutil.ExpectEqual(f.t, "key count", 1, f.countKeys())
	})
}

func TestBodiesAreBounded(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const maxBytes = 1 << 20
		f.options.MaxBodyBytes, f.options.MaxBufferedBytes = maxBytes, 2*maxBytes
		f.handle = newResultHandler(time.Minute)
		f.startProxy()
		fetchStatus := func(byteCount int, headers ...string) int {
			return f.fetchResult(time.Hour, chatPath, strings.Repeat(" ", byteCount), headers...).status
		}
		testutil.ExpectEqual(f.t, "past the limit", http.StatusRequestEntityTooLarge, fetchStatus(maxBytes+1))
		statuses := make(chan int)
		go func() { statuses <- fetchStatus(maxBytes) }()
		time.Sleep(time.Second)
		testutil.ExpectEqual(f.t, "second large body", http.StatusTooManyRequests, fetchStatus(maxBytes))
		testutil.ExpectEqual(f.t, "with a key", http.StatusServiceUnavailable,
			fetchStatus(maxBytes, idempotencyKeyHeader, "a"))
		testutil.ExpectEqual(f.t, "small body", http.StatusOK, fetchStatus(100))
		testutil.ExpectEqual(f.t, "at the limit", http.StatusOK, <-statuses)
	})
}

func TestStreamReleasesItsPromptAndStopsForClientThatDoesNotRead(t *testing.T) {
	runFixture(t, func(f *fixture) {
		sentByteCounts := make(chan int, 1)
		f.handle = func(_ *mockReplica, writer http.ResponseWriter, request *http.Request) {
			event, byteCount := "id: 1\ndata: "+strings.Repeat("x", 50_000)+"\n\n", 0
			for beginStream(writer); request.Context().Err() == nil && byteCount < 64<<20; byteCount += len(event) {
				writeText(writer, event)
			}
			sentByteCounts <- byteCount
		}
		f.startProxy()
		response, err := f.sendPost(f.t.Context(), chatPath, strings.Repeat(" ", 1<<20))
		testutil.RequireNoError(f.t, err)
		defer response.Body.Close()
		time.Sleep(writeTimeout / 2)
		testutil.ExpectEqual(f.t, "buffered bytes", 0, f.proxy.GetStatus().BufferedByteCount)
		testutil.ExpectInRange(f.t, "bytes taken from the replica", 1, 16<<20, <-sentByteCounts)
		time.Sleep(time.Second)
		testutil.ExpectEqual(f.t, "stream breaks", 0, f.proxy.GetStatus().StreamBreakCount)
		testutil.ExpectEqual(f.t, "releases", 1, len(f.listCalls("/release")))
		testutil.ExpectEqual(f.t, "cancellations", 0, len(f.listCalls("/cancel")))
	})
}

func TestDrainLetsStreamsFinishWithinItsGrace(t *testing.T) {
	for grace, isComplete := range map[time.Duration]bool{time.Minute: true, time.Second: false} {
		t.Run(grace.String(), func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.options.ShutdownGrace = grace
				f.startProxy()
				response, err := f.sendPost(f.t.Context(), chatPath, streamBody)
				testutil.RequireNoError(f.t, err)
				defer response.Body.Close()
				f.stopProxy()
				startTime := time.Now()
				f.injectFault(500*time.Millisecond, f.network.Crash)
				text, err := io.ReadAll(response.Body)
				<-f.stopped
				testutil.ExpectEqual(f.t, "stream is complete", isComplete, string(text) == formatEvents(1, eventCount))
				testutil.ExpectEqual(f.t, "stream ends cleanly", isComplete, err == nil)
				testutil.ExpectEqual(f.t, "request keeps running", isComplete, len(f.listCalls("/release")) == 0)
				testutil.ExpectEqual(f.t, "cancellations", 0, len(f.listCalls("/cancel")))
				testutil.ExpectInRange(f.t, "drain duration", 0, 5*time.Second, time.Since(startTime))
			})
		})
	}
}
