package api

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

const (
	messagesPath = "/v1/messages"
	messagesBody = `{"model":"sim","max_tokens":9,"messages":[{"role":"user","content":"Hi"}]}`
	firstTry     = "X-Stainless-Retry-Count: 0"
	secondTry    = "X-Stainless-Retry-Count: 1"
)

func TestMessagesUseAnthropicKeyAndErrorFormat(t *testing.T) {
	runWithFixture(t, Options{APIKeys: map[string]string{"k": "search"}}, func(f *fixture) {
		f.backend.onSubmit = completeImmediately
		response := f.sendPost(messagesPath+"?beta=true", messagesBody, "X-Api-Key: k", "Authorization: Bearer stale")
		assertFields(f, response.readBody(http.StatusOK), map[string]string{"id": `"` + response.header.Get("Request-Id") + `"`, "content.0.text": `"Hello world"`})
		assertFields(f, f.sendPost(messagesPath, messagesBody).readBody(401), map[string]string{"type": `"error"`, "error.type": `"authentication_error"`})
		f.backend.err = &request.RefusedError{Reason: "full"}
		assertFields(f, f.sendPost(messagesPath, messagesBody, "X-Api-Key: k").readBody(429), map[string]string{"error.type": `"rate_limit_error"`})
	})
}

func TestUnsupportedEndpointSaysSo(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		paths := []string{"/v1/moderations", "/v1/audio/speech", "/v1/messages/batches", "/v1/responses/compact"}
		for _, path := range paths {
			f.sendPost(path, "{}").assertError(http.StatusNotFound, "unsupported_endpoint")
		}
		for _, path := range []string{"/v1/v1/messages", "/v1/Messages", "/messages"} {
			f.sendPost(path, "{}").assertError(http.StatusNotFound, "unknown_url")
		}
	})
}

func TestSchedulingParametersReachSpec(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		body := strings.Replace(streamingChatBody, "{", `{"max_tokens":-1,"service_tier":"flex","store":false,`, 1)
		testutil.ExpectEqual(f, "status", http.StatusOK, f.sendPost(chatPath, body).status)
		spec := f.backend.getLatest().spec
		testutil.ExpectEqual(f, "body", body, string(spec.Body))
		testutil.ExpectEqual(f, "no limit, LowPriority and Transient", true, spec.MaxTokenCount == 0 && spec.LowPriority && spec.Transient)
	})
}

func TestResponseNamesServiceTier(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.backend.onSubmit = completeImmediately
		for path, body := range map[string]string{chatPath: chatBody, "/v1/responses": `{"model":"sim","input":"Hi"}`} {
			for requested, expected := range map[string]string{
				"null": "", `"auto"`: "default", `"flex"`: "flex", `"priority"`: "priority", `"fast"`: "priority",
			} {
				response := f.sendPost(path, strings.Replace(body, "{", `{"service_tier":`+requested+",", 1))
				testutil.ExpectEqual(f, path+": tier for "+requested, expected, gjson.Get(response.readBody(http.StatusOK), "service_tier").Str)
			}
			for _, requested := range []string{`"Priority"`, "1"} {
				f.sendPost(path, strings.Replace(body, "{", `{"service_tier":`+requested+",", 1)).assertError(http.StatusBadRequest, "invalid_value")
			}
		}
	})
}

func TestDeadlineHeaderReachesSpec(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.backend.onSubmit = completeImmediately
		for text, expected := range map[string]time.Duration{
			"250": 250 * time.Millisecond, "0.1": time.Millisecond, "0": 0, "1e30": 24 * time.Hour,
		} {
			f.sendPost(chatPath, chatBody, maxWaitHeader+": "+text).readBody(http.StatusOK)
			testutil.ExpectEqual(f, "MaxWait for "+text, expected.Microseconds(), f.backend.getLatest().spec.MaxWait)
		}
		for _, text := range []string{"-1", "2s", "NaN"} {
			f.sendPost(chatPath, chatBody, maxWaitHeader+": "+text).assertError(http.StatusBadRequest, "invalid_value")
		}
	})
}

func TestOnlyRetryOfUndeliveredCallAttaches(t *testing.T) {
	for _, body := range []string{chatBody, streamingChatBody} {
		runWithFixture(t, Options{}, func(f *fixture) {
			f.backend.onSubmit = (*fakeRequest).setRunning
			ctx, cancel := context.WithTimeout(f.Context(), 100*time.Millisecond)
			defer cancel()
			timedOut, err := http.NewRequestWithContext(ctx, http.MethodPost, f.baseURL+chatPath, strings.NewReader(body))
			testutil.RequireNoError(f, err)
			timedOut.Header.Set("X-Stainless-Retry-Count", "0")
			_, err = f.client.Do(timedOut) //nolint:bodyclose // There is no response.
			testutil.ExpectErrorContains(f, err, "deadline")
			synctest.Wait()
			undelivered := f.backend.getLatest()
			completeImmediately(undelivered)
			f.backend.onSubmit = completeImmediately
			isAttached := func(headers ...string) bool {
				response := f.sendPost(chatPath, body, headers...)
				response.readBody(http.StatusOK)
				return response.header.Get("X-Request-Id") == undelivered.id.String()
			}
			testutil.ExpectEqual(f, "first try attaches", false, isAttached(firstTry))
			testutil.ExpectEqual(f, "retry with a key attaches", false, isAttached(secondTry, "Idempotency-Key: k"))
			testutil.ExpectEqual(f, "retry attaches", true, isAttached(secondTry))
			testutil.ExpectEqual(f, "retry after the delivery attaches", false, isAttached(secondTry))
			testutil.ExpectEqual(f, "request count", 4, len(f.backend.requests))
		})
	}
}

func TestCORSAdmitsListedOrigins(t *testing.T) {
	const listed, unlisted, preflight = "Origin: https://app.test", "Origin: https://other.test", "Access-Control-Request-Method: POST"
	const allowOrigin = "Access-Control-Allow-Origin"
	runWithFixture(t, Options{AllowedOrigins: []string{"https://app.test"}}, func(f *fixture) {
		response := f.sendRequest(http.MethodOptions, chatPath, "", listed, preflight, "Access-Control-Request-Headers: authorization")
		response.readBody(http.StatusNoContent)
		testutil.ExpectEqual(f, "allowed headers", "authorization", response.header.Get("Access-Control-Allow-Headers"))
		testutil.ExpectEqual(f, "stream", "https://app.test", f.sendPost(chatPath, streamingChatBody, listed).header.Get(allowOrigin))
		testutil.ExpectEqual(f, "error", "https://app.test", f.sendPost(chatPath, "", listed).header.Get(allowOrigin))
		f.sendRequest(http.MethodOptions, chatPath, "", unlisted, preflight).assertError(http.StatusForbidden, "origin_not_allowed")
		f.sendPost(chatPath, chatBody, unlisted).assertError(http.StatusForbidden, "browser_request_refused")
	})
	runWithFixture(t, Options{AllowedOrigins: []string{AnyOrigin}}, func(f *fixture) {
		f.sendGet("/v1/models", unlisted).assertError(http.StatusForbidden, "browser_request_refused")
		f.server.SetAPIKeys(map[string]string{"k": "search"})
		f.sendRequest(http.MethodOptions, chatPath, "", unlisted, preflight).readBody(http.StatusNoContent)
		f.sendGet("/v1/models", unlisted).assertError(http.StatusUnauthorized, "missing_api_key")
		f.sendGet("/v1/models", unlisted, "Authorization: Bearer k").readBody(http.StatusOK)
	})
}

func TestAPIKeysRotateWithoutEndingStreams(t *testing.T) {
	runWithFixture(t, Options{APIKeys: map[string]string{"old": "search"}}, func(f *fixture) {
		stream := f.sendPost(chatPath, streamingChatBody, "Authorization: Bearer old")
		f.server.SetAPIKeys(map[string]string{"new": "search"})
		f.sendGet(f.getRequestPath(), "Authorization: Bearer old").assertError(http.StatusUnauthorized, "invalid_api_key")
		f.sendGet(f.getRequestPath(), "Authorization: Bearer new").readBody(http.StatusOK)
		completeImmediately(f.backend.getLatest())
		testutil.ExpectEqual(f, "event count", 5, len(splitEvents(stream.readBody(http.StatusOK))))
	})
}
