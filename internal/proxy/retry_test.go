package proxy

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

type mockHandler = func(*mockReplica, http.ResponseWriter, *http.Request)

func abortCall(*mockReplica, http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func acceptAndAbort(_ *mockReplica, writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set(requestIDHeader, "req_1")
	writer.WriteHeader(http.StatusProcessing)
	panic(http.ErrAbortHandler)
}

// newErrorHandler takes pairs of header names and values.
func newErrorHandler(status int, code string, headers ...string) mockHandler {
	return func(_ *mockReplica, writer http.ResponseWriter, _ *http.Request) {
		for index := 0; index < len(headers); index += 2 {
			writer.Header().Set(headers[index], headers[index+1])
		}
		http.Error(writer, fmt.Sprintf(`{"error":{"code":%q}}`, code), status)
	}
}

// chainHandlers answers the first call with first, and all others with later.
func chainHandlers(first, later mockHandler) mockHandler {
	var wasCalled atomic.Bool
	return func(replica *mockReplica, writer http.ResponseWriter, request *http.Request) {
		if wasCalled.Swap(true) {
			later(replica, writer, request)
		} else {
			first(replica, writer, request)
		}
	}
}

func TestRequestIsLeftToOneKindOfRetry(t *testing.T) {
	outages := map[string]mockHandler{
		"no answer":      abortCall,
		"503 without ID": newErrorHandler(http.StatusServiceUnavailable, "unavailable"),
		"503 with ID":    newErrorHandler(http.StatusServiceUnavailable, "unavailable", requestIDHeader, "req_1"),
	}
	for name, fail := range outages {
		for _, isSDK := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isSDK=%t", name, isSDK), func(t *testing.T) {
				runFixture(t, func(f *fixture) {
					f.handle, f.options.RetryTimeout = chainHandlers(acceptAndAbort, fail), time.Second
					f.startProxy()
					headers, expectedID, expectedKeyCount := []string{}, "req_1", 2
					if isSDK {
						headers, expectedID, expectedKeyCount = []string{retryCountHeader, "0"}, "", 1
					}
					refusal := f.fetchChat(headers...)
					testutil.ExpectEqual(f.t, "status", http.StatusServiceUnavailable, refusal.status)
					testutil.ExpectEqual(f.t, "request ID", expectedID, refusal.header.Get(requestIDHeader))
					time.Sleep(keyHoldTimeout / 2)
					testutil.ExpectEqual(f.t, "cancellations", 0, len(f.listCalls("/cancel"))+len(f.listCalls("/release")))
					f.fetchChat(retryCountHeader, "1")
					testutil.ExpectEqual(f.t, "key count", expectedKeyCount, f.countKeys())
				})
			})
		}
	}
}

func TestStreamThatTheProxyAbortsIsNotCancelled(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.handle = chainHandlers(func(_ *mockReplica, writer http.ResponseWriter, _ *http.Request) {
			beginStream(writer)
			writeText(writer, formatEvents(1, 1))
			panic(http.ErrAbortHandler)
		}, abortCall)
		f.options.RetryTimeout = time.Second
		f.startProxy()
		testutil.ExpectErrorContains(f.t, f.fetchChat(retryCountHeader, "0").err, "unexpected EOF")
		time.Sleep(2 * keyHoldTimeout)
		testutil.ExpectEqual(f.t, "cancellations", 0, len(f.listCalls("/cancel"))+len(f.listCalls("/release")))
	})
}

func TestLoadBalancers500IsRepeatedUnderOneKey(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.handle = chainHandlers(newErrorHandler(http.StatusInternalServerError, ""), newResultHandler(time.Second))
		f.startProxy()
		testutil.ExpectEqual(f.t, "result", "result", f.fetchChat().text)
		testutil.ExpectEqual(f.t, "key count", 1, f.countKeys())
	})
}

func TestRefusalAfterAttemptInDoubtIs503(t *testing.T) {
	testCases := []struct {
		name                             string
		first                            mockHandler
		expectedStatus, expectedKeyCount int
	}{
		{"paused replica", func(replica *mockReplica, _ http.ResponseWriter, _ *http.Request) {
			replica.fixture.network.SetPaused(replica.name, true)
			time.Sleep(10 * time.Second)
		}, http.StatusServiceUnavailable, 1},
		{"repetition by net/http", abortCall, http.StatusServiceUnavailable, 1},
		{"no majority", newErrorHandler(http.StatusServiceUnavailable, "unavailable"), http.StatusServiceUnavailable, 1},
		{
			"replica's own limit", newErrorHandler(http.StatusServiceUnavailable, "body_buffer_full"),
			http.StatusTooManyRequests, 2,
		},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				refuse := newErrorHandler(http.StatusTooManyRequests, "overloaded", "Retry-After", "7")
				f.handle = chainHandlers(testCase.first, refuse)
				f.startProxy()
				refusal := f.fetchChat(retryCountHeader, "0")
				testutil.ExpectEqual(f.t, "status", testCase.expectedStatus, refusal.status)
				testutil.ExpectEqual(f.t, "Retry-After", "7", refusal.header.Get("Retry-After"))
				f.fetchChat(retryCountHeader, "1")
				testutil.ExpectEqual(f.t, "key count", testCase.expectedKeyCount, f.countKeys())
			})
		})
	}
}

func TestAbandonedCallDoesNotArriveAfterAPartition(t *testing.T) {
	const callCount = 40
	runFixture(t, func(f *fixture) {
		f.startProxy()
		f.countNewCalls(callCount) // Every replica now has idle connections.
		f.silenceHost("gw0")
		testutil.ExpectEqual(f.t, "calls at the silent replica", 0, f.countNewCalls(callCount)["gw0"])
		testutil.ExpectInRange(f.t, "retries", 1, callCount, f.proxy.GetStatus().RetryCount)
		f.network.SetSilent("gw0", false)
		time.Sleep(time.Second)
		testutil.ExpectEqual(f.t, "calls after the partition", 2*callCount, len(f.listCalls(chatPath)))
	})
}

func TestRepeatedDeleteSucceeds(t *testing.T) {
	answerGone := newErrorHandler(http.StatusGone, "result_expired", requestIDHeader, "req_1")
	for expected, first := range map[string]mockHandler{
		`200 {"id":"req_1","object":"response","deleted":true}`: abortCall,
		`410 {"error":{"code":"result_expired"}}`:               answerGone,
	} {
		runFixture(t, func(f *fixture) {
			f.handle = chainHandlers(first, answerGone)
			f.startProxy()
			request, _ := http.NewRequest(http.MethodDelete, "http://proxy:8080/v1/responses/req_1", nil)
			request.Header.Set("Authorization", authorization)
			response, err := f.client.Do(request)
			testutil.RequireNoError(f.t, err)
			defer response.Body.Close()
			var body string
			_, _ = fmt.Fscan(response.Body, &body)
			testutil.ExpectEqual(f.t, "response", expected, fmt.Sprint(response.StatusCode, " ", body))
		})
	}
}

func TestEventZeroIsAResumptionOnlyInResponses(t *testing.T) {
	for path, expectsKey := range map[string]bool{chatPath: true, "/v1/responses": false} {
		runFixture(t, func(f *fixture) {
			f.startProxy()
			f.fetchResult(time.Hour, path, streamBody, lastEventIDHeader, "0")
			key := f.listCalls(path)[0].header.Get(idempotencyKeyHeader)
			testutil.ExpectEqual(f.t, "key is added for "+path, expectsKey, strings.HasPrefix(key, keyPrefix))
		})
	}
}
