package engine

import (
	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/openai"
)

// resolveFinishReason replaces a finish_reason that contradicts its choice. Agents act on it: they run
// tools only after "tool_calls", and would run a truncated call unless it ends with "length".
func (parser *chunkParser) resolveFinishReason(choiceIndex int64, reported string) string {
	switch calls := parser.toolCallIndexers[choiceIndex]; {
	case reported != "stop" && reported != "tool_calls" || parser.hasFunctionCall[choiceIndex]:
		return reported
	case !calls.HasCalls():
		return "stop"
	case calls.EndsInsideArguments():
		return "length"
	case parser.hasMissingArguments(calls, reported):
		return "length"
	case openai.GetParameter(parser.clientBody, "tool_choice").IsObject(): // OpenAI ends a named call with "stop".
		return reported
	default:
		return "tool_calls"
	}
}

// hasMissingArguments reports whether the last call has ended after its name, although arguments were due.
func (parser *chunkParser) hasMissingArguments(calls *openai.ToolCallIndexer, reported string) bool {
	name, lacksArguments := calls.EndsBeforeArguments()
	return lacksArguments && (parser.requiresArguments(name) ||
		reported == "stop" && (!parser.mayOmitArguments || !isEmptyValue(parser.findParameters(name).Get("properties"))))
}

func (parser *chunkParser) requiresArguments(name string) bool {
	return !isEmptyValue(parser.findParameters(name).Get("required"))
}

// findParameters returns the schema of the client's function with the given name.
func (parser *chunkParser) findParameters(name string) gjson.Result {
	for _, tool := range openai.GetParameter(parser.clientBody, "tools").ForEach {
		if tool.Get("function.name").Str == name {
			return tool.Get("function.parameters")
		}
	}
	return gjson.Result{}
}

// correctFinishReason applies to choice 0, whose reason the gateway's own stop strings can change.
func (stream *stream) correctFinishReason() {
	parser := &stream.parser
	parser.finishReason = parser.resolveFinishReason(0, parser.finishReason)
	if parser.finishReason == "length" && stream.plan.ignoresTokenLimit {
		stream.markFilledContext()
	}
}

func (stream *stream) markFilledContext() {
	if parser := &stream.parser; openai.HasTrait(stream.attempt.Spec, openai.TraitLenientLimit) {
		key := jsonwrite.Quote(openai.ContextFilledField)
		parser.finalChoiceFields = jsonwrite.AppendField(parser.finalChoiceFields, key, "true")
	}
}
