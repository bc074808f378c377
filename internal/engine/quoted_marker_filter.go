package engine

import (
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// quotedMarkerFilter relabels the text after an opening marker that an answer quotes. SGLang takes the first opening
// marker of each request for the start of the reasoning, also if the reply's own is in the prompt. Only a request that
// does not stop at the marker needs this. A nil filter changes nothing.
type quotedMarkerFilter struct {
	markers adapter.Markers
	// hasOwnMarker is set if the prefix has the reply's marker. Otherwise the gateway has switched reasoning off.
	hasOwnMarker bool
	// hasText is set once the reply has more than whitespace as text.
	hasText, hasToolCalls bool
	// isInQuotedBlock is set between the restored markers.
	isInQuotedBlock bool
}

func newQuotedMarkerFilter(attempt *Attempt, plan *attemptPlan) *quotedMarkerFilter {
	prefix := &plan.prefix
	if !prefix.HasOpeningMarker() && !hasDisabledThinking(attempt.Spec, plan.adapter) {
		return nil
	}
	return &quotedMarkerFilter{
		markers: prefix.Markers, hasOwnMarker: prefix.HasOpeningMarker(), hasText: prefix.HasAnswer(),
	}
}

// filterPayload receives each payload with tokens.
func (filter *quotedMarkerFilter) filterPayload(payload *payload) {
	if filter == nil {
		return
	}
	isQuoted := len(payload.reasoning) > 0 || filter.isInQuotedBlock && len(payload.text) > 0
	if isQuoted && filter.hasText && (filter.hasOwnMarker || !filter.hasToolCalls) {
		filter.restoreMarkers(payload)
	}
	filter.hasText = filter.hasText || !isBlank(payload.text)
	filter.hasToolCalls = filter.hasToolCalls || payload.hasToolCalls
}

func (filter *quotedMarkerFilter) restoreMarkers(payload *payload) {
	var text []byte
	if !filter.isInQuotedBlock {
		text = append(text, filter.markers.Opening...)
	}
	text = append(text, payload.reasoning...)
	if filter.isInQuotedBlock = len(payload.text) == 0; !filter.isInQuotedBlock {
		text = append(append(text, filter.markers.Closing...), payload.text...)
	}
	if payload.text, payload.reasoning = text, nil; payload.chunk != nil {
		payload.chunk = relabelChunk(payload.chunk, string(text))
	}
}

// hasDisabledThinking reports whether the gateway has switched SGLang's reasoning off for a Messages request. Its
// parser then sees no opening marker before a quoted one, and the client would not receive what follows.
func hasDisabledThinking(spec *request.Spec, engine *adapter.Adapter) bool {
	return engine == adapter.SGLang && openai.HasTrait(spec, openai.TraitLenientLimit) &&
		openai.GetParameter(spec.Body, "chat_template_kwargs").Raw == openai.ThinkingDisabledArguments
}
