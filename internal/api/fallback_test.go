package api

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"

	"lengthwise/internal/alias"
	"lengthwise/internal/base/overload"
	"lengthwise/internal/config"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// refusingBackend refuses the submissions of some pools, and records all of them.
type refusingBackend struct {
	*fakeBackend
	causeByPool map[string]string
	specs       []*request.Spec
}

func (backend *refusingBackend) Submit(ctx context.Context, spec *request.Spec, key string) (request.ID, error) {
	backend.specs = append(backend.specs, spec)
	if cause, refuses := backend.causeByPool[spec.Model]; refuses {
		return request.ID{}, &request.RefusedError{Cause: cause, Reason: spec.Model}
	}
	return backend.fakeBackend.Submit(ctx, spec, key)
}

func TestFallbackSelection(t *testing.T) {
	const large = "vendor/large"
	table := alias.NewTable(&config.Config{
		Pools: []config.Pool{{Model: "sim", Adapters: []string{"sql"}}, {Model: large, UpstreamModel: "hosted-1"}},
		Aliases: []config.Alias{
			{Name: "up", Targets: []config.AliasTarget{{Model: "sim", Weight: 1}}, Fallbacks: []string{"sim", large}},
			{Name: "down", Targets: []config.AliasTarget{{Model: large, Weight: 1}}, Fallbacks: []string{"sim"}},
		},
	})
	options := Options{
		GetAliases:          func() *alias.Table { return table },
		GetContextLength:    func(model string) int { return map[string]int{"sim": 1000}[model] },
		NeedsCacheIsolation: func(model string) bool { return model == large },
		CountPromptTokens: func(_ context.Context, _ string, body []byte) (int, bool) {
			return strings.Count(string(body), "7"), !strings.Contains(string(body), "uncounted")
		},
	}
	full, both := map[string]string{"sim": "max_wait"}, []string{"sim", large}
	testCases := []struct {
		name, model, prompt, fields string
		causeByPool                 map[string]string
		expectedStatus              int
		expectedPools               []string
	}{
		{"idle pool", "up", "Hi", "", nil, 200, both[:1]},
		{"full pool", "up", "Hi", "", full, 200, both},
		{"too many choices", "up", "Hi", "", map[string]string{"sim": request.CauseChoiceCount, large: "max_wait"}, 429, both},
		{"saturated replica", "up", "Hi", "", map[string]string{"sim": overload.RefusalCause}, 429, both[:1]},
		{"adapter", "up", "Hi", `"lora_path":"sql",`, full, 429, both[:1]},
		{"count above estimate", "up", strings.Repeat("7", 1100), "", nil, 200, both[1:]},
		{"count below estimate", "up", strings.Repeat("a", 5000), "", nil, 200, both[:1]},
		{"no count", "up", strings.Repeat("uncounted", 500), "", nil, 200, both[1:]},
		{"short fallback", "down", strings.Repeat("7", 1100), "", map[string]string{large: "max_wait"}, 429, both[1:]},
	}
	for _, testCase := range testCases {
		runWithFixture(t, options, func(f *fixture) {
			f.backend.onSubmit = completeImmediately
			backend := &refusingBackend{fakeBackend: f.backend, causeByPool: testCase.causeByPool}
			f.server.options.Backend = backend
			response := f.sendPost(chatPath, `{"model":"`+testCase.model+`",`+testCase.fields+
				`"messages":[{"role":"user","content":"`+testCase.prompt+`"}]}`)
			testutil.ExpectEqual(f, testCase.name+": status", testCase.expectedStatus, response.status)
			var pools []string
			for _, spec := range backend.specs {
				pools = append(pools, spec.Model)
				isHosted := spec.Model == large
				testutil.ExpectEqual(f, testCase.name+": isolation", isHosted, openai.HasTrait(spec, openai.TraitIsolated))
				testutil.ExpectEqual(f, testCase.name+": upstream name", isHosted,
					openai.GetParameter(spec.Body, "model").Str == "hosted-1")
			}
			if !slices.Equal(pools, testCase.expectedPools) {
				f.Errorf("%s: expected submissions to %q, actual %q", testCase.name, testCase.expectedPools, pools)
			}
			if response.status == http.StatusOK {
				assertFields(f, response.readBody(http.StatusOK), map[string]string{"model": `"` + pools[len(pools)-1] + `"`})
			}
		})
	}
}
