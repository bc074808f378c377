//go:build external

package engine

import (
	"os"
	"strings"
	"testing"

	"lengthwise/internal/engine"
	"lengthwise/internal/openai"
	"lengthwise/internal/testing/testutil"
)

// TestDefaultPenaltyPreventsPreemption also runs against a server whose model has one, with ENGINE_HAS_PENALTY set.
func TestDefaultPenaltyPreventsPreemption(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	spec := newReply(t, tiny.url, tiny.buildChatBody("text", `,"stream":true`), nil).Spec
	testutil.ExpectEqual(t, "CanPreempt", os.Getenv("ENGINE_HAS_PENALTY") == "", tiny.pool.canPreempt(spec))
}

func TestFrequencyPenaltySurvivesCutAtEveryEvent(t *testing.T) {
	tiny := connectTinyEngine(t, engine.Options{})
	for name, fields := range map[string]string{"text": withoutThinking, "reasoning": ""} {
		t.Run(name, func(t *testing.T) {
			// The model is so sure of its reply that only a reward for repetition changes it.
			fields += `,"stream":true,"max_tokens":100`
			body := tiny.buildChatBody("text", fields+`,"frequency_penalty":-2`)
			plain := tiny.generateReply(t, tiny.buildChatBody("text", fields), keepRunning)
			uncut, cut := tiny.generateReply(t, body, keepRunning), tiny.generateReply(t, body, preemptAlways)
			testutil.ExpectEqual(t, "CanPreempt", true, tiny.pool.canPreempt(cut.Spec))
			testutil.ExpectEqual(t, "the penalty changes the reply", true, joinChannels(plain) != joinChannels(uncut))
			testutil.ExpectEqual(t, "reply", joinChannels(uncut), joinChannels(cut))
			testutil.ExpectEqual(t, "at least 10 attempts", true, cut.Number >= 10)
			t.Logf("%d attempts, %q", cut.Number, joinChannels(cut))
		})
	}
}

// joinChannels omits the spaces in which such a reply ends. They follow a byte that is not UTF-8 and comes back as
// U+FFFD, which has another token count, so the token limit cuts them elsewhere.
func joinChannels(reply *reply) string {
	text, reasoning := openai.ExtractChannels(reply.Output)
	return strings.TrimRight(reasoning+text, " ")
}
