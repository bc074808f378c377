package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
)

const responsesPath = "/v1/responses"

func (f *fixture) createResponse(fields string, headers ...string) gjson.Result {
	f.Helper()
	return gjson.Parse(f.sendPost(responsesPath, `{"model":"sim",`+fields+`}`, headers...).readBody(http.StatusOK))
}

func (f *fixture) getLatestMessages() string {
	return gjson.GetBytes(f.backend.getLatest().spec.Body, "messages.#.[role,content]").Raw
}

func TestPreviousResponseCarriesConversationWithoutInstructions(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.backend.onSubmit = completeImmediately
		first := f.createResponse(`"instructions":"old \"é\"","input":[{"role":"developer","content":"rule"},{"role":"user","content":"1"}]`)
		second := f.createResponse(`"instructions":"new","input":"2","previous_response_id":` + first.Get("id").Raw)
		testutil.ExpectEqual(f, "previous_response_id", first.Get("id").Str, second.Get("previous_response_id").Str)
		const turns = `["user","1"],["assistant","Hello world"],["user","2"]`
		testutil.ExpectEqual(f, "second turn", `[["system","new\n\nrule"],`+turns+`]`, f.getLatestMessages())
		f.createResponse(`"input":"3","store":false,"previous_response_id":` + second.Get("id").Raw)
		testutil.ExpectEqual(f, "third turn", `[["system","rule"],`+turns+`,["assistant","Hello world"],["user","3"]]`, f.getLatestMessages())
		spec := f.backend.getLatest().spec
		testutil.ExpectEqual(f, "KeepsBody and Transient with store false", [2]bool{false, true}, [2]bool{spec.KeepsBody, spec.Transient})
	})
}

func TestItemReferenceIsExpanded(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.backend.onSubmit = completeImmediately
		itemID := f.createResponse(`"input":"1"`).Get("output.0.id").Raw
		f.createResponse(`"input":[{"type":"item_reference","id":` + itemID + `},{"role":"user","content":"2"},{"id":` + itemID + `}]`)
		testutil.ExpectEqual(f, "messages", `[["assistant","Hello world"],["user","2"],["assistant","Hello world"]]`, f.getLatestMessages())
	})
}

func TestUnusableReferenceIsRefused(t *testing.T) {
	const owner, other = "Authorization: Bearer a", "Authorization: Bearer b"
	runWithFixture(t, Options{APIKeys: map[string]string{"a": "owner", "b": "other"}}, func(f *fixture) {
		running := f.createResponse(`"input":"1","background":true`, owner)
		f.backend.onSubmit = completeImmediately
		deleted := f.createResponse(`"input":"1"`, owner)
		f.sendRequest(http.MethodDelete, responsesPath+"/"+deleted.Get("id").Str, "", owner).readBody(http.StatusOK)
		for _, response := range []gjson.Result{
			running, deleted, f.createResponse(`"input":"1"`, other), f.createResponse(`"input":"1","store":false`, owner),
			gjson.Parse(f.sendPost(chatPath, chatBody, owner).readBody(http.StatusOK)),
		} {
			id := response.Get("id").Str
			f.sendPost(responsesPath, `{"model":"sim","input":"2","previous_response_id":"`+id+`"}`, owner).assertError(400, "previous_response_not_found")
			itemID := strings.Replace(id, "req", "msg", 1) + "_0"
			f.sendPost(responsesPath, `{"model":"sim","input":[{"id":"`+itemID+`"}]}`, owner).assertError(400, "item_not_found")
		}
	})
}

func TestReferencesCannotExceedBodyLimit(t *testing.T) {
	runWithFixture(t, Options{Limits: Limits{MaxBodyBytes: 100_000}}, func(f *fixture) {
		f.backend.onSubmit = func(stored *fakeRequest) {
			stored.appendTokens(strings.Repeat("x", 40_000))
			stored.setSuccess()
		}
		response := f.createResponse(`"input":"1"`)
		references := strings.Repeat(fmt.Sprintf(`{"id":%s},`, response.Get("output.0.id").Raw), 3)
		f.sendPost(responsesPath, `{"model":"sim","input":[`+references+`{"role":"user","content":"2"}]}`).assertError(413, "request_too_large")
		for range 2 {
			response = f.createResponse(`"input":"2","previous_response_id":` + response.Get("id").Raw)
		}
		f.sendPost(responsesPath, `{"model":"sim","input":"3","previous_response_id":`+response.Get("id").Raw+`}`).assertError(413, "request_too_large")
		testutil.ExpectEqual(f, "buffered bytes", 0, f.server.bodies.GetReservedBytes())
	})
}

func TestDeletedResponseReachesNoLaterTurn(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.backend.onSubmit = completeImmediately
		continueResponse := func(previous gjson.Result) gjson.Result {
			return f.createResponse(`"input":"next","previous_response_id":` + previous.Get("id").Raw)
		}
		expired := f.createResponse(`"input":"old"`)
		expiredID := f.backend.getLatest().id
		deleted := continueResponse(expired)
		itemID := deleted.Get("output.0.id").Raw
		quoting := f.createResponse(`"input":[{"id":` + itemID + `},{"role":"user","content":"2"}]`)
		delete(f.backend.requests, expiredID)
		last := continueResponse(continueResponse(deleted))
		ancestors := decodeResponsePresentation(f.backend.getLatest().spec).Ancestors
		testutil.ExpectEqual(f, "ancestors without the expired one", 2, len(ancestors))
		f.sendRequest(http.MethodDelete, responsesPath+"/"+deleted.Get("id").Str, "").readBody(http.StatusOK)
		for _, later := range []gjson.Result{last, quoting} {
			nextTurn := `{"model":"sim","input":"a","previous_response_id":` + later.Get("id").Raw + `}`
			body := f.sendPost(responsesPath, nextTurn).readBody(http.StatusBadRequest)
			testutil.ExpectEqual(f, "the error names the deleted response", true,
				strings.Contains(body, deleted.Get("id").Str+", which was deleted"))
		}
	})
}
