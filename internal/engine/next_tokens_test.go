package engine

import (
	"fmt"
	"strings"
	"testing"

	"lengthwise/internal/base/jsonwrite"
)

func TestSampledTokensAgreeWithMessage(t *testing.T) {
	for _, testCase := range []struct{ name, field, message, tokens, expected string }{
		{"indentation", "content", "\n    print total", "\n| | |print|total", "\n    print total"},
		{"space before a bracket", "content", " [1, 2]", "[|1|,|2|]", " [1, 2]"},
		{"parsed as reasoning", "reasoning_content", "\n  a b", "\n| |a|b", "\n  a b"},
		{"token names", "content", "{ a b", "{|Ġa|Ġb", "{"},
		{"removed line feed", "content", " \nx", "\n| |\n|x", "\n \nx"},
		{"removed line feed and a partial character", "content", "a é", "\n|a| \uFFFD|\uFFFD", "\na"},
		{"removed start", "content", " b", "{|2|}| b", "{2} b"},
		{"removed text", "content", "", "[|f|()|]", "[f()]"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var entries []string
			for token := range strings.SplitSeq(testCase.tokens, "|") {
				entries = append(entries, fmt.Sprintf(`{"token":%s}`, jsonwrite.Quote(token)))
			}
			tokens, _ := readSampledTokens(fmt.Appendf(nil,
				`{"choices":[{"finish_reason":"length","message":{%q:%s},"logprobs":{"content":[%s]}}]}`,
				testCase.field, jsonwrite.Quote(testCase.message), strings.Join(entries, ",")))
			var actual strings.Builder
			for _, token := range tokens {
				actual.WriteString(token.text)
			}
			if actual.String() != testCase.expected {
				t.Errorf("text = %q, expected %q", actual.String(), testCase.expected)
			}
		})
	}
}
