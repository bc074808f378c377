package api

import (
	"context"
	"slices"
	"strings"
	"testing"

	"lengthwise/internal/alias"
	"lengthwise/internal/batch"
	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
)

// One batch at a time is validated, line by line, so a call to a server for each line would delay all batches.
func TestInspectLineNeitherCountsTokensNorPredicts(t *testing.T) {
	table := alias.NewTable(&config.Config{
		Pools:   []config.Pool{{Model: "sim"}, {Model: "vendor/large"}},
		Aliases: []config.Alias{{Name: "chat", Targets: []config.AliasTarget{{Model: "sim", Weight: 1}}, Fallbacks: []string{"vendor/large"}}},
	})
	countCallCount := 0
	options := Options{
		GetAliases:        func() *alias.Table { return table },
		GetContextLength:  func(model string) int { return map[string]int{"sim": 1000}[model] },
		CountPromptTokens: func(context.Context, string, []byte) (int, bool) { countCallCount++; return 900, true },
	}
	body := []byte(`{"model":"chat","messages":[{"role":"user","content":"` + strings.Repeat("word ", 900) + `"}]}`)
	runWithFixture(t, options, func(f *fixture) {
		inspected, err := f.server.InspectLine(f.Context(), "caller", batch.EndpointChat, body)
		testutil.RequireNoError(f, err)
		testutil.ExpectEqual(f, "token counts of InspectLine", 0, countCallCount)
		testutil.ExpectEqual(f, "predicted values of InspectLine", 0, len(inspected.Survival))

		built, err := f.server.BuildLineSpec(f.Context(), "caller", batch.EndpointChat, body)
		testutil.RequireNoError(f, err)
		testutil.ExpectEqual(f, "token counts of BuildLineSpec", 1, countCallCount)
		testutil.ExpectEqual(f, "pool", built.Model, inspected.Model)
		if len(built.PrefixHashes) == 0 || !slices.Equal(built.PrefixHashes, inspected.PrefixHashes) {
			f.Errorf("InspectLine: expected the nonempty prefix hashes %v, actual %v", built.PrefixHashes, inspected.PrefixHashes)
		}
	})
}
