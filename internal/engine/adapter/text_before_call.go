package adapter

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/openai"
)

// Detokenize returns the text of a JSON array of token IDs, with its markup, on SGLang or vLLM. An error gives "".
func Detokenize(model, rawTokenIDs string, post PostFunc) string {
	response, _ := post("/detokenize", fmt.Appendf(nil, `{"model":%s,"tokens":%s,"skip_special_tokens":false}`,
		jsonwrite.Quote(model), rawTokenIDs))
	return cmp.Or(gjson.GetBytes(response, "text").Str, gjson.GetBytes(response, "prompt").Str)
}

// FindTextBeforeCall returns the start of answer up to its first tool call, as found by ParseCalls. It returns false
// after an error, or if the parser's text is not such a start.
func FindTextBeforeCall(answer string, parsed gjson.Result) (text string, isKnown bool) {
	parsedText := strings.TrimSpace(parsed.Get("normal_text").Str)
	calls, isPrefix := strings.CutPrefix(strings.TrimLeftFunc(answer, unicode.IsSpace), parsedText)
	if !parsed.Get("calls.0").Exists() || !isPrefix {
		return "", false
	}
	if markup := strings.TrimLeftFunc(calls, unicode.IsSpace); strings.IndexAny(markup, "<[{") == 0 {
		calls = markup
	}
	return strings.TrimSuffix(answer, calls), true
}

// ParseCalls returns the response of SGLang's tool parser for whole replies. It is empty after an error.
func ParseCalls(answer string, clientBody []byte, post PostFunc) gjson.Result {
	if answer == "" {
		return gjson.Result{}
	}
	response, _ := post("/model_info", nil)
	parserName, tools := gjson.GetBytes(response, "tool_call_parser"), openai.GetParameter(clientBody, "tools")
	if parserName.Str == "" || !tools.IsArray() {
		return gjson.Result{}
	}
	response, _ = post("/parse_function_call", fmt.Appendf(nil, `{"text":%s,"tool_call_parser":%s,"tools":%s}`,
		jsonwrite.Quote(answer), parserName.Raw, tools.Raw))
	return gjson.ParseBytes(response)
}
