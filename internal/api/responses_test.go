package api

import (
	"net/http"
	"strings"
	"testing"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestBackgroundResponseLifecycle(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		created := f.sendPost("/v1/responses", `{"model":"sim","input":"Hi","background":true,"metadata":{"job":"7"}}`).readBody(http.StatusOK)
		assertFields(f, created, map[string]string{"status": `"queued"`, "background": "true", "metadata.job": `"7"`, "output": "[]"})
		stored := f.backend.getLatest()
		testutil.ExpectEqual(f, "Spec.Background", true, stored.spec.Background)
		stored.appendTokens("Hello")
		path := "/v1/responses/" + stored.id.String()
		cancelled := f.sendPost(path+"/cancel", "").readBody(http.StatusOK)
		assertFields(f, cancelled, map[string]string{"status": `"cancelled"`, "output.0.content.0.text": `"Hello"`, "output.0.status": `"incomplete"`})
		testutil.ExpectEqual(f, "retrieved response", cancelled, f.sendGet(path).readBody(http.StatusOK))
		assertFields(f, f.sendRequest(http.MethodDelete, path, "").readBody(http.StatusOK), map[string]string{"object": `"response"`, "deleted": "true"})
		f.sendGet(path).assertError(http.StatusGone, "result_expired")
	})
}

func TestResponseResumesAfterSequenceNumber(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.backend.onSubmit = completeImmediately
		result := f.sendPost("/v1/responses", `{"model":"sim","input":"Hi"}`).readBody(http.StatusOK)
		path := "/v1/responses/" + f.backend.getLatest().id.String()
		events := splitEvents(f.sendGet(path + "?stream=true").readBody(http.StatusOK))
		assertFields(f, getEventData(events[len(events)-1]), map[string]string{"response": strings.TrimSpace(result)})
		for name, response := range map[string]exchange{
			"query":  f.sendGet(path + "?stream=true&starting_after=4"),
			"body":   f.sendRequest(http.MethodGet, path+"?starting_after=4", `{"stream":true}`),
			"header": f.sendGet(path+"?stream=True&starting_after=1", "Last-Event-ID: 4"),
		} {
			testutil.ExpectEqual(f, "resume by "+name, strings.Join(events[5:], ""), response.readBody(http.StatusOK))
		}
		f.sendGet(path+"?stream=maybe").assertError(http.StatusBadRequest, "invalid_value")
	})
}

func TestResponseRoutesIgnoreChatRequests(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		path := "/v1/responses/" + f.sendPost(chatPath, streamingChatBody).header.Get("X-Request-Id")
		for _, response := range []exchange{
			f.sendGet(path), f.sendGet(path + "?stream=true"), f.sendPost(path+"/cancel", ""), f.sendRequest(http.MethodDelete, path, ""),
		} {
			response.assertError(http.StatusNotFound, "request_not_found")
		}
		assertFields(f, f.sendGet(f.getRequestPath()).readBody(http.StatusOK), map[string]string{"status": `"queued"`})
	})
}

func TestResponseRetryWithReorderedKeysHasIdenticalBytes(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.backend.onSubmit = completeImmediately
		createStream := func(metadata string) string {
			return f.sendPost("/v1/responses", `{"model":"sim","input":"Hi","stream":true,"metadata":`+metadata+`}`, "Idempotency-Key: k").readBody(http.StatusOK)
		}
		testutil.ExpectEqual(f, "retry", createStream(`{"a":"1","b":"2"}`), createStream(`{"b":"2","a":"1"}`))
	})
}

func TestAcceptedRequestKeepsIDWhenReplicaFails(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.backend.onSubmit = func(stored *fakeRequest) { stored.readError = request.ErrUnavailable }
		created := f.sendPost("/v1/responses", `{"model":"sim","input":"Hi","background":true}`).readBody(http.StatusOK)
		assertFields(f, created, map[string]string{"id": `"` + f.backend.getLatest().id.String() + `"`})
		interrupted := f.sendPost("/v1/responses", `{"model":"sim","input":"Hi"}`)
		interrupted.assertError(http.StatusServiceUnavailable, "unavailable")
		testutil.ExpectEqual(f, "X-Request-Id", f.backend.getLatest().id.String(), interrupted.header.Get("X-Request-Id"))
	})
}
