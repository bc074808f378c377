package api

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/telemetry"
	"lengthwise/internal/testing/testutil"
)

func TestNonStreamingCallsReturnResult(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.backend.onSubmit = func(stored *fakeRequest) { time.AfterFunc(10*time.Minute, func() { completeImmediately(stored) }) }
		assertFields(f, f.sendPost(chatPath, chatBody).readBody(http.StatusOK), map[string]string{
			"object": `"chat.completion"`, "choices.0.message.content": `"Hello world"`, "choices.0.message.role": `"assistant"`, "usage.total_tokens": "9",
		})
		assertFields(f, f.sendPost("/v1//completions/", "\xef\xbb\xbf"+`{"model":"sim","prompt":"Hi"}`+"\r\n").readBody(http.StatusOK), map[string]string{
			"object": `"text_completion"`, "choices.0.text": `"Hello world"`, "choices.0.finish_reason": `"stop"`,
		})
	})
}

func TestTerminalFailureDisablesSDKRetry(t *testing.T) {
	for storedStatus, expectedStatus := range map[uint32]int{400: 400, 504: 504, 503: 502, 429: 502, 0: 502} {
		runWithFixture(t, Options{}, func(f *fixture) {
			f.backend.onSubmit = func(stored *fakeRequest) { stored.setFailure(storedStatus, "server_lost") }
			response := f.sendPost(chatPath, chatBody)
			response.assertError(expectedStatus, "server_lost")
			testutil.ExpectEqual(f, "X-Should-Retry", "false", response.header.Get("X-Should-Retry"))
			testutil.ExpectEqual(f, "X-Request-Id", f.backend.getLatest().id.String(), response.header.Get("X-Request-Id"))
		})
	}
}

func TestBackendErrorsMapToStatuses(t *testing.T) {
	testCases := []struct {
		err                              error
		expectedStatus                   int
		expectedCode, expectedRetryAfter string
	}{
		{&request.RefusedError{Reason: "full", RetryAfter: 2100 * time.Millisecond}, 429, "overloaded", "3"},
		{request.ErrUnavailable, 503, "unavailable", "1"},
		{context.DeadlineExceeded, 503, "unavailable", "1"},
		{request.ErrNotFound, 404, "request_not_found", ""},
		{request.ErrExpired, 410, "result_expired", ""},
	}
	for _, testCase := range testCases {
		runWithFixture(t, Options{}, func(f *fixture) {
			f.backend.err = fmt.Errorf("submit: %w", testCase.err)
			response := f.sendPost(chatPath, streamingChatBody)
			response.assertError(testCase.expectedStatus, testCase.expectedCode)
			testutil.ExpectEqual(f, "Retry-After", testCase.expectedRetryAfter, response.header.Get("Retry-After"))
			testutil.ExpectEqual(f, "X-Request-Id", "", response.header.Get("X-Request-Id"))
			f.sendGet("/readyz").assertError(http.StatusServiceUnavailable, "not_ready")
			f.sendGet("/healthz").readBody(http.StatusOK)
		})
	}
}

func TestInvalidCallsNeverReachBackend(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.sendPost(chatPath, "").assertError(400, "invalid_json")
		f.sendPost(chatPath, `{"model":"sim"}`).assertError(400, "missing_required_parameter")
		f.sendPost(chatPath, strings.Replace(chatBody, "sim", "other", 1)).assertError(404, "model_not_found")
		f.sendPost(chatPath, chatBody, "Content-Encoding: gzip").assertError(415, "unsupported_encoding")
		f.sendPost(chatPath, streamingChatBody, "Last-Event-ID: 3").assertError(400, "missing_idempotency_key")
		f.sendPost(chatPath, streamingChatBody, "Idempotency-Key: k", "Last-Event-ID: x").assertError(400, "invalid_event_id")
		f.sendPost(chatPath, chatBody, "Idempotency-Key: a", "Idempotency-Key: b").assertError(400, "invalid_idempotency_key")
		for _, key := range []string{"", `""`, `"open`, strings.Repeat("k", MaxIdempotencyKeyBytes+1)} {
			f.sendPost(chatPath, chatBody, "Idempotency-Key: "+key).assertError(400, "invalid_idempotency_key")
		}
		f.sendPost(chatPath, chatBody, "Origin: http://"+gatewayAddress).assertError(403, "browser_request_refused")
		f.sendGet("/v1/models", "Sec-Fetch-Site: cross-site").assertError(403, "browser_request_refused")
		f.sendPost("/chat/completions", chatBody).assertError(404, "unknown_url")
		f.sendGet(chatPath).assertError(405, "method_not_allowed")
		f.sendGet("/v1/requests/unknown").assertError(404, "request_not_found")
		testutil.ExpectEqual(f, "submitted request", nil, f.backend.getLatest())
	})
}

func TestIdempotencyKeyComparesBodyMeaning(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.backend.onSubmit = completeImmediately
		expected := f.sendPost(chatPath, chatBody, `Idempotency-Key: a"b`).readBody(http.StatusOK)
		reformatted := "{\n \"messages\": [ {\"content\": \"H\\u0069\", \"role\": \"user\"} ], \"model\": \"sim\" }"
		testutil.ExpectEqual(f, "retry", expected, f.sendPost(chatPath, reformatted, `Idempotency-Key: "a\"b"`).readBody(http.StatusOK))
		f.sendPost(chatPath, strings.Replace(chatBody, "Hi", "Ho", 1), `Idempotency-Key: a"b`).assertError(422, "idempotency_key_conflict")
	})
}

func TestStatusFollowsLifecycle(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.sendPost(chatPath, streamingChatBody)
		path := f.getRequestPath()
		assertFields(f, f.sendGet(path).readBody(http.StatusOK), map[string]string{
			"status": `"queued"`, "output_text": `""`, "error": "null", "usage": "null", "timings.accepted_at": "946684800", "timings.total_ms": "null",
		})
		time.Sleep(1500 * time.Millisecond)
		completeImmediately(f.backend.getLatest())
		assertFields(f, f.sendPost(path+"/cancel", "{}").readBody(http.StatusOK), map[string]string{
			"status": `"completed"`, "output_text": `"Hello world"`, "usage.completion_tokens": "2", "timings.total_ms": "1500", "result.object": `"chat.completion"`,
		})
		assertFields(f, f.sendRequest(http.MethodDelete, path, "").readBody(http.StatusOK), map[string]string{"deleted": "true"})
		f.sendGet(path).assertError(http.StatusGone, "result_expired")
		f.sendGet(path+"/stream").assertError(http.StatusGone, "result_expired")
	})
}

func TestModelsAreListed(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		assertFields(f, f.sendGet("/v1/models").readBody(http.StatusOK), map[string]string{"data.#.id": `["sim","vendor/large"]`})
		assertFields(f, f.sendGet("/v1/models/vendor%2Flarge").readBody(http.StatusOK), map[string]string{"id": `"vendor/large"`})
		f.sendGet("/v1/models/other").assertError(http.StatusNotFound, "model_not_found")
	})
}

func TestAPIKeysSelectCaller(t *testing.T) {
	runWithFixture(t, Options{APIKeys: map[string]string{"old": "search", "new": "search", "other": "billing"}}, func(f *fixture) {
		f.sendPost(chatPath, chatBody).assertError(http.StatusUnauthorized, "missing_api_key")
		f.sendPost(chatPath, chatBody, "Authorization: Basic old").assertError(http.StatusUnauthorized, "missing_api_key")
		f.sendGet("/v1/models", "Authorization: Bearer ol").assertError(http.StatusUnauthorized, "invalid_api_key")
		f.sendGet("/readyz").readBody(http.StatusOK)
		f.sendPost(chatPath, streamingChatBody, "Authorization: Bearer old")
		testutil.ExpectEqual(f, "caller", "search", f.backend.getLatest().spec.Caller)
		f.sendGet(f.getRequestPath(), "Authorization: bearer  new").readBody(http.StatusOK)
		f.sendGet(f.getRequestPath(), "Authorization: Bearer other").assertError(http.StatusNotFound, "request_not_found")
	})
}

func TestObserverReceivesCallMetrics(t *testing.T) {
	const traceparent = "00-0123456789abcdef0123456789abcdef-0123456789abcdef-01"
	var actual telemetry.Observation
	runWithFixture(t, Options{Observer: func(observation telemetry.Observation) { actual = observation }}, func(f *fixture) {
		startTime := time.Now()
		f.sendPost(chatPath, streamingChatBody, "Traceparent: "+traceparent)
		stored := f.backend.getLatest()
		for range 2 {
			time.Sleep(100 * time.Millisecond)
			stored.appendTokens("a")
		}
		stored.setSuccess()
		synctest.Wait()
		expected := telemetry.Observation{
			Route: "POST " + chatPath, Status: 200, Stream: true, Caller: AnonymousCaller, Model: "sim", ID: stored.id, Traceparent: traceparent,
			StartTime: startTime, TimeToFirstToken: 100 * time.Millisecond, Duration: 200 * time.Millisecond, TokenCount: 2, Summary: stored.committed.Summary,
		}
		expected.RecordOutput(stored.committed) // This sets only the unexported fields.
		if !reflect.DeepEqual(expected, actual) {
			t.Errorf("expected the observation %+v, actual %+v", expected, actual)
		}
		testutil.ExpectEqual(f, "Spec.Traceparent", traceparent, stored.spec.Traceparent)
		testutil.ExpectEqual(f, "Spec.Survival[0]", 0.5, stored.spec.Survival[0])
	})
}

// createTLSConfigs borrows httptest's certificate, which is valid for 127.0.0.1.
func createTLSConfigs() (serverConfig, clientConfig *tls.Config) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	roots := server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	return &tls.Config{Certificates: server.TLS.Certificates}, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"}
}

func TestStreamOverTLS(t *testing.T) {
	serverConfig, clientConfig := createTLSConfigs()
	runWithFixture(t, Options{TLS: serverConfig}, func(f *fixture) {
		transport := f.client.Transport.(*http.Transport)
		transport.TLSClientConfig, transport.ForceAttemptHTTP2, f.baseURL = clientConfig, true, "https://"+gatewayAddress
		response := f.sendPost(chatPath, streamingChatBody)
		f.listener.writeCount.Store(0)
		f.backend.getLatest().appendTokens(make([]string, 20)...)
		synctest.Wait()
		testutil.ExpectEqual(f, "writes for 20 tokens", 1, f.listener.writeCount.Load())
		f.backend.getLatest().setSuccess()
		testutil.ExpectEqual(f, "event count", 23, len(splitEvents(response.readBody(http.StatusOK))))
	})
}
