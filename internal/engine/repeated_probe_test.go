package engine

import (
	"testing"
	"time"

	"lengthwise/internal/openai"
	"lengthwise/internal/testing/testutil"
)

func TestOnlyNewerResultEnablesContinuation(t *testing.T) {
	negative := ProbeResult{Profile: Profile{Continuation: ContinuationNone, Reasoning: ContinuationNone}, Age: 20 * time.Minute}
	positive := ProbeResult{
		Profile: Profile{Continuation: ContinuationPrefill, Reasoning: ContinuationNone},
		Sampler: SamplerProfile{IsKnown: true, DefaultTraits: openai.TraitRepetitionPenalty},
	}
	for _, configured := range []string{ContinuationAuto, ContinuationNone} {
		pool := newTestPool(t, Options{Continuation: configured, DefersProbe: true})
		pool.SetProbeResult(negative, "other")
		positive.Age = 30 * time.Minute
		pool.SetProbeResult(positive, "other")
		testutil.ExpectEqual(t, configured+": continues after an older result", false, pool.CanContinue())
		positive.Age = 0
		pool.SetProbeResult(positive, "other")
		isProbed := configured == ContinuationAuto
		testutil.ExpectEqual(t, configured+": continues after a newer result", isProbed, pool.CanContinue())
		result, _ := pool.GetProbeResult()
		testutil.ExpectEqual(t, configured+": has the new default penalty", isProbed, result.Sampler == positive.Sampler)
	}
}
