package completion

import (
	"cmp"
	"slices"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/request"
)

// BuildResult merges the events of a completed view into the non-streaming response body.
func BuildResult(id request.ID, view request.View) []byte {
	dialect := selectDialect(view.Spec)
	result := &node{}
	// run joins consecutive plain events of one kind.
	var run request.Event
	mergeRun := func() {
		result.mergeValue(gjson.Parse("{"+dialect.getPlainPrefix(run.Kind)+string(jsonwrite.Encode(string(run.Data)))+dialect.textSuffix), false)
		run = request.Event{Data: run.Data[:0]}
	}
	for event := range view.Output.Events() {
		if event.Kind != run.Kind && len(run.Data) > 0 {
			mergeRun()
		}
		if event.Kind == request.ChunkEvent {
			result.mergeValue(gjson.ParseBytes(event.Data), false)
		} else {
			run = request.Event{Kind: event.Kind, Data: append(run.Data, event.Data...)}
		}
	}
	if run.Kind != request.TextEvent {
		mergeRun()
	}
	mergeRun() // Even empty text creates choice 0.
	result.mergeValue(gjson.ParseBytes(dialect.buildFinishChunk(view.Result)), false)

	choices := result.getMember("choices").children
	slices.SortStableFunc(choices, func(left, right *node) int { // The keys are decimal indexes.
		return cmp.Or(cmp.Compare(len(left.key), len(right.key)), cmp.Compare(left.key, right.key))
	})
	for _, choice := range choices {
		choice.getMember("logprobs")
		if dialect == &chatDialect {
			convertDeltaToMessage(choice.getMember("delta"))
		}
	}
	result.getMember("usage").setLiteral(string(EncodeUsage(view.Result.Usage)))
	return append(result.appendChildren(buildEnvelope(id, dialect.resultObject, view.Spec)), '}')
}

func convertDeltaToMessage(message *node) {
	message.key = "message"
	if role := message.getMember("role"); role.kind == nullNode {
		role.setLiteral(`"assistant"`)
	}
	toolCalls := message.childrenByKey["tool_calls"]
	if toolCalls != nil {
		for _, toolCall := range toolCalls.children {
			toolCall.children = slices.DeleteFunc(toolCall.children, func(member *node) bool { return member.key == "index" })
		}
	}
	if content := message.getMember("content"); len(content.text) == 0 && len(content.children) == 0 {
		if toolCalls != nil || message.childrenByKey["function_call"] != nil || message.childrenByKey["refusal"] != nil {
			content.setLiteral("null")
		} else {
			content.setLiteral(`""`)
		}
	}
}
