package engine

import (
	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/openai"
)

// correctFinishReason replaces a finish_reason of choice 0 that contradicts the reply. Agents act on it: they run
// tools only after "tool_calls", and would run a truncated call unless it ends with "length".
func (stream *stream) correctFinishReason() {
	parser := &stream.parser
	calls := parser.toolCallIndexers[0]
	switch {
	case parser.finishReason != "stop" && parser.finishReason != "tool_calls" || parser.hasFunctionCall:
	case !calls.HasCalls():
		parser.finishReason = "stop"
	case calls.EndsInsideArguments():
		if parser.finishReason == "tool_calls" {
			parser.finishReason = "length"
		}
	case !gjson.GetBytes(stream.attempt.Spec.Body, "tool_choice").IsObject(): // OpenAI ends a named call with "stop".
		parser.finishReason = "tool_calls"
	}
	isLenient := openai.HasTrait(stream.attempt.Spec, openai.TraitLenientLimit)
	if parser.finishReason == "length" && stream.plan.ignoresTokenLimit && isLenient {
		key := jsonwrite.Quote(openai.ContextFilledField)
		parser.finalChoiceFields = jsonwrite.AppendField(parser.finalChoiceFields, key, "true")
	}
}
