package adapter

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
)

// Detokenize returns the text of a JSON array of token IDs, with its markup, on SGLang or vLLM. An error gives "".
func Detokenize(model, rawTokenIDs string, post PostFunc) string {
	response, _ := post("/detokenize", fmt.Appendf(nil, `{"model":%s,"tokens":%s,"skip_special_tokens":false}`,
		jsonwrite.Quote(model), rawTokenIDs))
	return cmp.Or(gjson.GetBytes(response, "text").Str, gjson.GetBytes(response, "prompt").Str)
}

// FindTextBeforeCall returns the start of answer up to its first tool call, without surrounding whitespace, as found
// by ParseCalls. It returns "" after an error, or if the parser's text is not such a start.
func FindTextBeforeCall(answer string, parsed gjson.Result) string {
	text := strings.TrimSpace(parsed.Get("normal_text").Str)
	if !parsed.Get("calls.0").Exists() || !strings.HasPrefix(strings.TrimSpace(answer), text) {
		return ""
	}
	return text
}

// ParseCalls returns the response of SGLang's tool parser for whole replies. It is empty after an error.
func ParseCalls(answer string, clientBody []byte, post PostFunc) gjson.Result {
	if answer == "" {
		return gjson.Result{}
	}
	response, _ := post("/model_info", nil)
	parserName, tools := gjson.GetBytes(response, "tool_call_parser"), gjson.GetBytes(clientBody, "tools")
	if parserName.Str == "" || !tools.IsArray() {
		return gjson.Result{}
	}
	response, _ = post("/parse_function_call", fmt.Appendf(nil, `{"text":%s,"tool_call_parser":%s,"tools":%s}`,
		jsonwrite.Quote(answer), parserName.Raw, tools.Raw))
	return gjson.ParseBytes(response)
}
