package engine

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/tidwall/gjson"

	"lengthwise/internal/openai"
	"lengthwise/internal/testing/testutil"
)

func TestServerTokenLimitIsNotFullContext(t *testing.T) {
	const finish = `{"choices":[{"finish_reason":"length"}],"usage":{"prompt_tokens":400,"completion_tokens":100}}`
	for contextLength, expected := range map[int]bool{500: true, 506: true, 4096: false} {
		router := http.NewServeMux()
		router.Handle("POST /", sendStream(encodeTokens("a")+encodeEvents(finish)+doneEvent))
		router.Handle("GET /", respondWith(http.StatusOK, fmt.Sprintf(`{"data":[{"max_model_len":%d}]}`, contextLength)))
		synctest.Test(t, func(t *testing.T) {
			outcome := newChatRequest(t, "").runAttempt(t, startVirtualPool(t, Options{}, router), virtualServer)
			testutil.ExpectEqual(t, fmt.Sprint("IsContextFull with a context of ", contextLength), expected, outcome.IsContextFull)
		})
	}
}

func TestAnyChoiceCanFillContext(t *testing.T) {
	for _, testCase := range []struct {
		fields, firstReason, secondReason string
		expected                          bool
	}{
		{"", "stop", "length", true},
		{"", "length", "stop", true},
		{"", "stop", "stop", false},
		{`,"max_tokens":900`, "stop", "length", true},
		{`,"max_tokens":550`, "stop", "length", false},
	} {
		finish := fmt.Sprintf(`{"choices":[{"index":0,"finish_reason":%q},{"index":1,"finish_reason":%q}],`+
			`"usage":{"prompt_tokens":400,"completion_tokens":650}}`, testCase.firstReason, testCase.secondReason)
		router := http.NewServeMux()
		router.Handle("POST /", sendStream(encodeTokens("a")+encodeEvents(finish)+doneEvent))
		router.Handle("GET /", respondWith(http.StatusOK, `{"data":[{"max_model_len":1000}]}`))
		synctest.Test(t, func(t *testing.T) {
			outcome := newChatRequest(t, `,"n":2`+testCase.fields).runAttempt(t, startVirtualPool(t, Options{}, router), virtualServer)
			testutil.ExpectEqual(t, fmt.Sprintf("IsContextFull with %+v", testCase), testCase.expected, outcome.IsContextFull)
		})
	}
}

func TestAcceptedLenientLimitEndsAtContext(t *testing.T) {
	const finish = `{"choices":[{"finish_reason":"length"}],"usage":{"prompt_tokens":400,"completion_tokens":100}}`
	for _, testCase := range []struct {
		contextLength, tokenLimit int
		expected                  bool
	}{{500, 200, true}, {500, 100, false}, {4096, 200, false}} {
		router := http.NewServeMux()
		router.Handle("POST /", sendStream(encodeTokens("a")+encodeEvents(finish)+doneEvent))
		router.Handle("GET /", respondWith(http.StatusOK, fmt.Sprintf(`{"data":[{"max_model_len":%d}]}`, testCase.contextLength)))
		synctest.Test(t, func(t *testing.T) {
			state := newChatRequest(t, fmt.Sprintf(`,"max_tokens":%d`, testCase.tokenLimit))
			state.Spec.Traits |= uint32(openai.TraitLenientLimit)
			result := state.runAttempt(t, startVirtualPool(t, Options{}, router), virtualServer).Result
			isFilled := gjson.GetBytes(result.FinalChunk, "choices.0."+openai.ContextFilledField).Bool()
			testutil.ExpectEqual(t, fmt.Sprintf("context filled with %+v", testCase), testCase.expected, isFilled)
		})
	}
}

func TestUnknownContextUseIsNotReportedAsFilled(t *testing.T) {
	for usage, status := range map[string]int{
		`{"prompt_tokens":400,"completion_tokens":100}`: http.StatusInternalServerError,
		`{"completion_tokens":100}`:                     http.StatusOK,
	} {
		finish := `{"choices":[{"finish_reason":"length"}],"usage":` + usage + `}`
		router := http.NewServeMux()
		router.Handle("POST /", sendStream(encodeTokens("a")+encodeEvents(finish)+doneEvent))
		router.Handle("GET /", respondWith(status, `{"data":[{"max_model_len":4096}]}`))
		synctest.Test(t, func(t *testing.T) {
			state := newChatRequest(t, `,"max_tokens":200`)
			state.Spec.Traits |= uint32(openai.TraitLenientLimit)
			outcome := state.runAttempt(t, startVirtualPool(t, Options{}, router), virtualServer)
			isFilled := gjson.GetBytes(outcome.Result.FinalChunk, "choices.0."+openai.ContextFilledField).Bool()
			testutil.ExpectEqual(t, "context filled with "+usage, false, isFilled)
			testutil.ExpectEqual(t, "IsContextFull with "+usage, true, outcome.IsContextFull)
		})
	}
}
