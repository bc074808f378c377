package api

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"lengthwise/internal/alias"
	"lengthwise/internal/config"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestErrorRevealsIDOnlyIfNoKeylessRetryCanAttach(t *testing.T) {
	loseMajority := func(stored *fakeRequest) { stored.readError = request.ErrUnavailable }
	sdkHeaders := []string{"X-Stainless-Retry-Count: 0"}
	testCases := []struct {
		name      string
		fail      func(*fakeRequest)
		headers   []string
		revealsID bool
	}{
		{"503 to an SDK", loseMajority, sdkHeaders, false},
		{"503 to an SDK with a key", loseMajority, []string{sdkHeaders[0], "Idempotency-Key: k"}, true},
		{"503 to another client", loseMajority, nil, true},
		{"failed request", func(stored *fakeRequest) { stored.setFailure(502, "server_lost") }, sdkHeaders, true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runWithFixture(t, Options{}, func(f *fixture) {
				f.backend.onSubmit = testCase.fail
				body := `{"model":"sim","max_tokens":9,"messages":[{"role":"user","content":"Hi"}]}`
				header := f.sendPost("/v1/messages", body, testCase.headers...).header
				for _, name := range []string{"X-Request-Id", "Request-Id"} {
					testutil.ExpectEqual(f, "presence of "+name, testCase.revealsID, header.Get(name) != "")
				}
				_, isAttached := f.backend.AttachRetry(f.Context(), f.backend.getLatest().spec)
				testutil.ExpectEqual(f, "keyless retry attaches", !testCase.revealsID, isAttached)
			})
		})
	}
}

func TestKeylessResponseCannotResumeAfterEventZero(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.backend.onSubmit = completeImmediately
		f.sendPost(responsesPath, `{"model":"sim","input":"Hi","stream":true}`, "Last-Event-ID: 0").
			assertError(http.StatusBadRequest, "missing_idempotency_key")
		testutil.ExpectEqual(f, "stored request", nil, f.backend.getLatest())
		f.sendPost(chatPath, streamingChatBody, "Last-Event-ID: 0").readBody(http.StatusOK)
	})
}

func (backend *fakeBackend) FindKey(_ context.Context, caller, key string) (request.ID, bool, error) {
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	id, isFound := backend.idsByKey[[2]string{caller, key}]
	return id, isFound, backend.err
}

func TestResumptionWithUnknownKeyStoresNothing(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.backend.onSubmit = completeImmediately
		f.sendPost(chatPath, streamingChatBody, "Idempotency-Key: k", "Last-Event-ID: 2").
			assertError(http.StatusBadRequest, "invalid_event_id")
		testutil.ExpectEqual(f, "stored request", nil, f.backend.getLatest())
	})
}

func TestKeyedRetryOutlivesItsPreviousResponse(t *testing.T) {
	for _, stream := range []string{"false", "true"} {
		runWithFixture(t, Options{}, func(f *fixture) {
			f.backend.onSubmit = completeImmediately
			f.sendPost(responsesPath, `{"model":"sim","input":"Hi"}`).readBody(http.StatusOK)
			previousID := f.backend.getLatest().id.String()
			body := `{"model":"sim","input":"Hi","stream":` + stream + `,"previous_response_id":"` + previousID + `"}`
			expected := f.sendPost(responsesPath, body, "Idempotency-Key: k").readBody(http.StatusOK)
			f.sendRequest(http.MethodDelete, responsesPath+"/"+previousID, "").readBody(http.StatusOK)
			testutil.ExpectEqual(f, "retry", expected,
				f.sendPost(responsesPath, " "+body, "Idempotency-Key: k").readBody(http.StatusOK))
			f.sendPost(responsesPath, body, "Idempotency-Key: other").readBody(http.StatusBadRequest)
			f.sendPost(responsesPath, strings.Replace(body, "Hi", "Bye", 1), "Idempotency-Key: k").
				assertError(http.StatusUnprocessableEntity, "idempotency_key_conflict")
		})
	}
}

func TestKeyedRetryDoesNotNeedAReadablePreviousResponse(t *testing.T) {
	for readError, status := range map[error]int{
		request.ErrResultLost: http.StatusGone, request.ErrUnavailable: http.StatusServiceUnavailable,
	} {
		runWithFixture(t, Options{}, func(f *fixture) {
			f.backend.onSubmit = completeImmediately
			f.sendPost(responsesPath, `{"model":"sim","input":"Hi"}`).readBody(http.StatusOK)
			previousID := f.backend.getLatest().id
			body := `{"model":"sim","input":"Hi","previous_response_id":"` + previousID.String() + `"}`
			expected := f.sendPost(responsesPath, body, "Idempotency-Key: k").readBody(http.StatusOK)
			f.backend.mutex.Lock()
			f.backend.errorsByID = map[request.ID]error{previousID: readError}
			f.backend.mutex.Unlock()
			testutil.ExpectEqual(f, "retry", expected,
				f.sendPost(responsesPath, body, "Idempotency-Key: k").readBody(http.StatusOK))
			f.sendPost(responsesPath, body, "Idempotency-Key: other").readBody(status)
		})
	}
}

func TestKeyedRetryOutlivesItsModelName(t *testing.T) {
	var aliases atomic.Pointer[alias.Table]
	aliases.Store(alias.NewTable(&config.Config{Pools: []config.Pool{{Model: "sim", Adapters: []string{"old"}}}}))
	runWithFixture(t, Options{GetAliases: aliases.Load}, func(f *fixture) {
		f.backend.onSubmit = completeImmediately
		body := strings.Replace(chatBody, "sim", "old", 1)
		expected := f.sendPost(chatPath, body, "Idempotency-Key: k").readBody(http.StatusOK)
		aliases.Store(nil)
		testutil.ExpectEqual(f, "retry", expected,
			f.sendPost(chatPath, body, "Idempotency-Key: k").readBody(http.StatusOK))
		f.sendPost(chatPath, body, "Idempotency-Key: other").assertError(http.StatusNotFound, "model_not_found")
	})
}
