package alias

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
)

const poolText = `
replicas: [{name: gw1, listen: "localhost:1", peer: "localhost:2", admin: "localhost:3"}]
pools:
  - {model: v1, slots: 4, servers: ["http://a"], adapters: [sql]}
  - {model: v2, slots: 4, servers: ["http://b"]}
`

func buildTable(t *testing.T, aliases string) *Table {
	parsed, err := config.Parse("lengthwise.yaml", []byte(poolText+"aliases: ["+aliases+"]"))
	testutil.RequireNoError(t, err)
	return NewTable(parsed)
}

func TestExactNamesPrecedePoolsAndPoolsPrecedePatterns(t *testing.T) {
	table := buildTable(t, `{name: "*", model: v1}, {name: "claude-*", model: v2}, {name: claude-x, model: sql},
  {name: v1, model: v2}`)
	for name, expected := range map[string]Target{
		"claude-x": {Pool: "v1", Model: "sql"}, "claude-y": {Pool: "v2", Model: "v2"}, "other": {Pool: "v1", Model: "v1"},
		"sql": {Pool: "v1", Model: "sql"}, "v1": {Pool: "v2", Model: "v2"},
	} {
		route := table.FindRoute(name, strings.HasPrefix(name, "v"))
		testutil.ExpectEqual(t, "target of "+name, expected, route.SelectTarget(1))
	}
	testutil.ExpectEqual(t, "route of v2", nil, table.FindRoute("v2", true))
	testutil.ExpectEqual(t, "names", "v1 v2 sql claude-x", strings.Join(table.AppendNames([]string{"v1", "v2"}), " "))
}

func TestRaisingWeightMovesConversationsOnlyToThatTarget(t *testing.T) {
	const conversationCount = 20_000
	previousModels := make([]string, conversationCount)
	for _, weight := range []float64{0, 5, 50, 900} {
		route := buildTable(t, fmt.Sprintf(
			`{name: chat, targets: [{model: v1, weight: 70}, {model: v2, weight: %g}, {model: sql, weight: 30}]}`,
			weight,
		)).FindRoute("chat", false)
		canaryCount := 0.0
		for key, previous := range previousModels {
			model := route.SelectTarget(uint64(key)).Model
			if model == "v2" {
				canaryCount++
			} else if previous != "" && previous != model {
				t.Fatalf("weight=%g: conversation %d moved from %s to %s", weight, key, previous, model)
			}
			previousModels[key] = model
		}
		share := weight / (100 + weight)
		if math.Abs(canaryCount-share*conversationCount) > 4*math.Sqrt(conversationCount*share*(1-share)) {
			t.Errorf("weight=%g: expected share %.3f, actual %.3f", weight, share, canaryCount/conversationCount)
		}
	}
}

func TestInvalidAliasesNameTheirCause(t *testing.T) {
	for aliases, expected := range map[string]string{
		`{name: a, model: V1}`:                       `nor an adapter; did you mean "v1"?`,
		`{name: a, model: v1}, {name: b, model: a}`:  `aliases[1].model: "a" is neither`,
		`{name: a, model: v1}, {name: a, model: v2}`: "duplicates aliases[0].name",
		`{name: a}`:                                     "exactly one of model and targets",
		`{model: v1}`:                                   "expected a name of 1 to 256 bytes",
		`{name: "a*b", model: v1}`:                      "only as the last character",
		`{name: a, targets: [{model: v1}]}`:             "a weight is required",
		`{name: a, targets: [{model: v1, weight: 0}]}`:  "at least one weight above 0",
		`{name: a, targets: [{model: v1, weight: -1}]}`: "expected a positive number",
	} {
		_, err := config.Parse("lengthwise.yaml", []byte(poolText+"aliases: ["+aliases+"]"))
		testutil.ExpectErrorContains(t, err, expected)
	}
	_, err := config.Parse("lengthwise.yaml", []byte(strings.Replace(poolText, "[sql]", "[v2]", 1)))
	testutil.ExpectErrorContains(t, err, `"v2" duplicates pools[1].model`)
}
