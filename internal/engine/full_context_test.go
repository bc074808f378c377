package engine

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/tidwall/gjson"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/openai"
	"lengthwise/internal/testing/testutil"
)

func TestServerTokenLimitIsNotFullContext(t *testing.T) {
	const finish = `{"choices":[{"finish_reason":"length"}],"usage":{"prompt_tokens":400,"completion_tokens":100}}`
	for contextLength, expected := range map[int]bool{500: true, 506: true, 4096: false} {
		handler := sendStream(encodeTokens("a") + encodeEvents(finish) + doneEvent)
		synctest.Test(t, func(t *testing.T) {
			outcome := newChatRequest(t, "").setContextLength(contextLength).runAttempt(t, startVirtualPool(t, testOptions{}, handler), virtualServer)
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
		handler := sendStream(encodeTokens("a") + encodeEvents(finish) + doneEvent)
		synctest.Test(t, func(t *testing.T) {
			outcome := newChatRequest(t, `,"n":2`+testCase.fields).setContextLength(1000).runAttempt(t, startVirtualPool(t, testOptions{}, handler), virtualServer)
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
		handler := sendStream(encodeTokens("a") + encodeEvents(finish) + doneEvent)
		synctest.Test(t, func(t *testing.T) {
			state := newChatRequest(t, fmt.Sprintf(`,"max_tokens":%d`, testCase.tokenLimit)).setContextLength(testCase.contextLength)
			state.Spec.Traits |= uint32(openai.TraitLenientLimit)
			result := state.runAttempt(t, startVirtualPool(t, testOptions{}, handler), virtualServer).Result
			isFilled := gjson.GetBytes(result.FinalChunk, "choices.0."+openai.ContextFilledField).Bool()
			testutil.ExpectEqual(t, fmt.Sprintf("context filled with %+v", testCase), testCase.expected, isFilled)
		})
	}
}

func TestUnknownContextUseIsNotReportedAsFilled(t *testing.T) {
	const finish = `{"choices":[{"finish_reason":"length"}],"usage":{"completion_tokens":100}}`
	server := startScriptedServer(t, sendStream(encodeTokens("a")+encodeEvents(finish)+doneEvent))
	state := newChatRequest(t, `,"max_tokens":200`).setContextLength(4096)
	state.Spec.Traits |= uint32(openai.TraitLenientLimit)
	outcome := state.runAttempt(t, newTestPool(t, testOptions{}), server.URL)
	isFilled := gjson.GetBytes(outcome.Result.FinalChunk, "choices.0."+openai.ContextFilledField).Bool()
	testutil.ExpectEqual(t, "context filled", false, isFilled)
	testutil.ExpectEqual(t, "IsContextFull", true, outcome.IsContextFull)
}

func (state *testRequest) setContextLength(contextLength int) *testRequest {
	state.editProfile = func(server *profile.Profile) { server.ContextLength = contextLength }
	return state
}
