package runner

import (
	"testing"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestSidecarIsToldThatSeededReplyIsNotContinuable(t *testing.T) {
	for engine, expected := range map[profile.Engine]bool{profile.EngineVLLM: true, profile.EngineLlamaCpp: false} {
		start := &Start{Spec: &request.Spec{Continuable: true, Traits: uint32(openai.TraitSeed)}}
		start.SetProfile(profile.Profile{Engine: engine, ContinuesText: true})
		testutil.ExpectEqual(t, string(engine), expected, start.restrictForSidecar().Spec.Continuable)
		testutil.ExpectEqual(t, "the leader's Spec", true, start.Spec.Continuable)
	}
}
