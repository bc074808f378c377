package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/testing/testutil"
)

func TestDefaultPenaltyCannotChangeTextAcrossPreemption(t *testing.T) {
	for _, testCase := range []struct {
		engine                                 *adapter.Adapter
		hasOutputPenalty, hasRepetitionPenalty bool
		// expected tells whether a request is preempted without and with a frequency_penalty.
		expected string
	}{
		{adapter.SGLang, false, false, "true true"}, {adapter.SGLang, false, true, "false false"},
		{adapter.VLLM, false, false, "true true"}, {adapter.VLLM, false, true, "true false"},
		{adapter.VLLM, true, true, "false false"}, {adapter.Generic, false, false, "true false"},
	} {
		name := fmt.Sprint(testCase.engine.Name, " ", testCase.hasOutputPenalty, testCase.hasRepetitionPenalty)
		server := startScriptedServer(t, sendStream(encodeTokens("a")+ending))
		pool := newTestPool(t, testOptions{Adapter: testCase.engine})
		described := &pool.profile
		described.CanTokenize, described.IsOptedIn = described.Engine.IsRecognized(), !described.Engine.IsRecognized()
		described.HasOutputPenalty = testCase.hasOutputPenalty
		described.HasRepetitionPenalty = testCase.hasRepetitionPenalty
		state, penalized := newChatRequest(t, `,"presence_penalty":null`), newChatRequest(t, `,"frequency_penalty":1`)
		actual := fmt.Sprint(pool.canPreempt(state.Spec), pool.canPreempt(penalized.Spec))
		testutil.ExpectEqual(t, name, testCase.expected, actual)

		requireSuccess(t, state.runAttempt(t, pool, server.URL))
		body := strings.Replace(server.getLastBody(), `"presence_penalty":null,`, "", 1)
		testutil.ExpectEqual(
			t,
			name+": sent penalties",
			"{}",
			gjson.Get(body, "{presence_penalty,repetition_penalty}").Raw,
		)
	}
}
