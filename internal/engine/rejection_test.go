package engine

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestLenientLimitEndsAtContext(t *testing.T) {
	reject := respondWith(http.StatusBadRequest, `{"message":"max_completion_tokens is too large: 9000."}`)
	fill := sendStream(encodeTokens("a") + strings.Replace(ending, "stop", "length", 1))
	for name, testCase := range map[string]struct {
		trait          openai.Traits
		second         http.HandlerFunc
		expectedLimits string
		expectedCode   string
	}{
		"lenient limit":   {openai.TraitLenientLimit, fill, "9000 null", ""},
		"prompt too long": {openai.TraitLenientLimit, reject, "9000 null", openai.CodeContextExceeded},
		"strict limit":    {0, fill, "9000", openai.CodeContextExceeded},
	} {
		server, state := startScriptedServer(t, reject, testCase.second), newChatRequest(t, `,"max_tokens":9000`)
		state.Spec.Traits |= uint32(testCase.trait)
		result := state.runAttempt(t, newTestPool(t, testOptions{}), server.URL).Result
		var limits []string
		for _, body := range server.getBodies() {
			limits = append(limits, gjson.Get(body, "max_tokens").Raw)
		}
		testutil.ExpectEqual(t, name+": limits", testCase.expectedLimits, strings.Join(limits, " "))
		testutil.ExpectEqual(t, name+": code", testCase.expectedCode, result.GetFailure().GetCode())
		isFilled := gjson.GetBytes(result.FinalChunk, "choices.0."+openai.ContextFilledField).Bool()
		testutil.ExpectEqual(t, name+": context filled", testCase.expectedCode == "", isFilled)
	}
}

func TestRejectedThinkingSwitchIsOmitted(t *testing.T) {
	reject := respondWith(http.StatusBadRequest, `{"error":{"message":"chat_template is not supported"}}`)
	server := startScriptedServer(t, reject, sendAndDisconnect(encodeTokens("a")), reject,
		sendStream(encodeTokens(" b")+ending), reject)
	pool := newTestPool(t, testOptions{})
	state := newChatRequest(t, `,"chat_template_kwargs":`+openai.ThinkingDisabledArguments)
	requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
	requireSuccess(t, state.runAttempt(t, pool, server.URL))
	testutil.ExpectEqual(t, "text", "a b", state.getText())
	testutil.ExpectEqual(t, "arguments were sent", false, strings.Contains(server.getLastBody(), "chat_template_kwargs"))

	outcome := newChatRequest(t, `,"chat_template_kwargs":{"style":"brief"}`).runAttempt(t, pool, server.URL)
	testutil.ExpectEqual(t, "status for a client's own arguments", 400, outcome.Result.GetFailure().GetHttpStatus())
	testutil.ExpectEqual(t, "requests", 5, len(server.getBodies()))
}
