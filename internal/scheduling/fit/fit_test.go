package fit

import (
	"slices"
	"testing"

	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/predictor"
	"lengthwise/internal/testing/testutil"
)

var reportSurvival = slices.Repeat([]float32{0.9}, predictor.ThresholdCount)

// newOption returns a profile that is newer than those with a lower id.
func newOption(id profile.ID, revision string, contextLength, slotCount int) Option {
	described := profile.Profile{
		Engine: profile.EngineVLLM, Revision: revision, ContextLength: contextLength, ContinuesText: true,
	}
	return Option{
		Profile:         &catalog.Profile{Profile: described, ID: id, FirstVersion: uint64(id), SlotCount: slotCount},
		HasStableServer: true,
	}
}

func TestRankByContext(t *testing.T) {
	const shortID, longID, unstreamed = 1, 2, uint32(openai.TraitUnstreamed)
	pool := NewPool([]Option{newOption(shortID, "", 20000, 16), newOption(longID, "", 100000, 16)})
	for name, testCase := range map[string]struct {
		spec     *request.Spec
		expected Rank
	}{
		"twice the prompt and the limit fit": {&request.Spec{PromptTokenCount: 9000, MaxTokenCount: 2000}, Preferred},
		"only the estimate fits": {
			&request.Spec{PromptTokenCount: 15000, MaxTokenCount: 2000, Continuable: true}, Fallback,
		},
		"the same for a pinned stream": {&request.Spec{PromptTokenCount: 15000, MaxTokenCount: 2000}, Unusable},
		"the limit does not fit": {
			&request.Spec{PromptTokenCount: 15000, MaxTokenCount: 6000, Continuable: true}, Unusable,
		},
		"no limit, and ample room":       {&request.Spec{PromptTokenCount: 1000, Survival: reportSurvival}, Preferred},
		"a stream that is likely to fit": {&request.Spec{PromptTokenCount: 5000, Continuable: true}, Fallback},
		"one that is not": {
			&request.Spec{PromptTokenCount: 5000, Continuable: true, Survival: reportSurvival}, Unusable,
		},
		"a reply that can start again": {&request.Spec{PromptTokenCount: 5000, Traits: unstreamed}, Preferred},
		"the same with several choices": {
			&request.Spec{PromptTokenCount: 5000, Traits: unstreamed, ChoiceCount: 2}, Unusable,
		},
		"a prompt that fits no profile": {&request.Spec{PromptTokenCount: 200000, Continuable: true}, Unusable},
	} {
		candidate := &Request{Spec: testCase.spec}
		testutil.ExpectEqual(t, name+": rank of the short context", testCase.expected, pool.RankProfile(candidate, shortID))
		testutil.ExpectEqual(t, name+": rank of the long context", Preferred, pool.RankProfile(candidate, longID))
	}
	rejected := &Request{Spec: &request.Spec{MaxTokenCount: 10}, MinContextLength: 20001}
	testutil.ExpectEqual(t, "profiles after a rejection", 1, pool.CountUsableProfiles(rejected))
	rejected.MinContextLength = 200001
	testutil.ExpectEqual(t, "rank once the longer context has left", Preferred, pool.RankProfile(rejected, longID))
	bound := &Request{Spec: &request.Spec{PromptTokenCount: 19000}, Binding: Binding{IsBound: true, Profile: shortID}}
	testutil.ExpectEqual(t, "rank of the bound profile", Preferred, pool.RankProfile(bound, shortID))
	testutil.ExpectEqual(t, "rank of another", Unusable, pool.RankProfile(bound, longID))
	for promptTokenCount, expected := range map[uint32]int{10000: 0, 10001: 16} {
		actual := pool.CountOverflowSlots(&request.Spec{PromptTokenCount: promptTokenCount}, shortID)
		testutil.ExpectEqual(t, "overflow slots", expected, actual)
	}
}

func TestRankInRollout(t *testing.T) {
	short, report := &request.Spec{Continuable: true}, &request.Spec{Continuable: true, Survival: reportSurvival}
	for name, testCase := range map[string]struct {
		newer     Option
		candidate Request
		expected  Rank
	}{
		"a short request":                    {newOption(2, "2", 0, 100), Request{Spec: short}, Fallback},
		"a report":                           {newOption(2, "2", 0, 100), Request{Spec: report}, Unusable},
		"an accepted report":                 {newOption(2, "2", 0, 100), Request{Spec: report, IsAccepted: true}, Fallback},
		"a report beside a canary":           {newOption(2, "2", 0, 99), Request{Spec: report}, Fallback},
		"the new revision is out of service": {newOption(2, "2", 0, 0), Request{Spec: report}, Preferred},
		"the new revision is too short":      {newOption(2, "2", 1000, 100), Request{Spec: report}, Preferred},
		"the same revision":                  {newOption(2, "1", 0, 100), Request{Spec: report}, Preferred},
	} {
		pool := NewPool([]Option{newOption(1, "1", 32768, 300), testCase.newer})
		testutil.ExpectEqual(t, name+": rank of the older profile", testCase.expected,
			pool.RankProfile(&testCase.candidate, 1))
	}
}

func TestReplyThatCannotMovePrefersProfileWithStableServer(t *testing.T) {
	spot := newOption(1, "", 0, 16)
	spot.HasStableServer = false
	pool := NewPool([]Option{spot, newOption(2, "", 0, 16)})
	for isContinuable, expected := range map[bool]Rank{true: Preferred, false: Fallback} {
		actual := pool.RankProfile(&Request{Spec: &request.Spec{Continuable: isContinuable}}, spot.ID)
		testutil.ExpectEqual(t, "rank of the preemptible profile", expected, actual)
	}
}

func TestReplyPrefersProfileThatContinuesIt(t *testing.T) {
	other := newOption(1, "", 0, 16)
	other.ContinuesText = false
	pool := NewPool([]Option{other, newOption(2, "", 0, 16)})
	for isContinuable, expected := range map[bool]Rank{true: Fallback, false: Preferred} {
		actual := pool.RankProfile(&Request{Spec: &request.Spec{Continuable: isContinuable}}, other.ID)
		testutil.ExpectEqual(t, "rank of the profile that continues nothing", expected, actual)
	}
}
