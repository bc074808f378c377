package openai

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/prefix"
)

func TestBuildSpecDescribesCommonPrefixes(t *testing.T) {
	document := strings.Repeat("word", 4500)
	buildSpec := func(caller, fields string, rolesAndTexts ...string) *request.Spec {
		var messages []string
		for index := 0; index < len(rolesAndTexts); index += 2 {
			role, text := rolesAndTexts[index], rolesAndTexts[index+1]
			messages = append(messages, fmt.Sprintf(`{"role":%q,"content":%q}`, role, text))
		}
		body := `{"model":"m","messages":[` + strings.Join(messages, ",") + `]` + fields + `}`
		parsed, err := ParseRequest(request.Endpoint_CHAT, []byte(body))
		if err != nil {
			t.Fatal(err)
		}
		return parsed.BuildSpec(caller)
	}
	getKey := func(spec *request.Spec) uint64 { return cmp.Or(spec.PrefixKey, spec.AffinityKey) }
	question := buildSpec("a", "", "user", document+"Why?")
	const cacheKey = `,"prompt_cache_key":"k"`
	testCases := []struct {
		name               string
		left, right        *request.Spec
		expectedTokenCount int
		expectsEqualKeys   bool
	}{
		{"later turn", question, buildSpec("a", "", "user", document+"Why?", "assistant", document), 4096, true},
		{"another question on a document", question, buildSpec("a", "", "user", document+"How?"), 4096, true},
		{
			"shared system prompt",
			buildSpec("a", "", "system", document, "user", "Why?"),
			buildSpec("a", "", "system", document, "user", "How?"),
			4096, true,
		},
		{"another role", question, buildSpec("a", "", "system", document+"Why?"), 0, false},
		{"another caller", question, buildSpec("b", "", "user", document+"Why?"), 0, false},
		{"another cache_salt", question, buildSpec("a", `,"cache_salt":"s"`, "user", document+"Why?"), 0, false},
		{
			"prompt_cache_key",
			buildSpec("a", cacheKey, "user", "Why?"), buildSpec("a", cacheKey, "user", "How?"), 0, true,
		},
	}
	for _, testCase := range testCases {
		actual := prefix.Hashes(testCase.left.PrefixHashes).CountCommonTokens(testCase.right.PrefixHashes)
		hasEqualKeys := getKey(testCase.left) == getKey(testCase.right)
		if actual != testCase.expectedTokenCount || hasEqualKeys != testCase.expectsEqualKeys {
			t.Errorf("%s: expected %d common tokens and equal keys %t, actual %d and %t",
				testCase.name, testCase.expectedTokenCount, testCase.expectsEqualKeys, actual, hasEqualKeys)
		}
	}
	if actual := buildSpec("a", `,"n":3`, "user", "Why?").ChoiceCount; actual != 3 {
		t.Errorf("expected ChoiceCount 3, actual %d", actual)
	}
}
