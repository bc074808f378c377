package engine

import (
	"cmp"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/interruption"
	"lengthwise/internal/request"
)

// cutTracker follows the position of a reply through one stream, and applies the interruption policy to each payload.
type cutTracker struct {
	rules    interruption.Rules
	position interruption.Position
	// policy tells what becomes of the next output. With Continue it is committed, with Regenerate it is withheld until
	// the result, and with Fail it is committed as pinned. A stream leaves Continue at most once.
	policy interruption.Policy

	engine *adapter.Adapter
	spec   *request.Spec
	// defersCalls withholds tool calls even from a stream, and defersAll any output that cannot be continued.
	defersCalls, defersAll bool
	// splitsTokens is adapter.Body.SplitsTokens.
	splitsTokens bool
	// hasReasoning and hasAnswer are set once the reply has output on that channel.
	hasReasoning, hasAnswer bool
	// hasHiddenReasoning is set after reasoning that is not stored, which no later output can be continued without.
	hasHiddenReasoning             bool
	openingMatcher, closingMatcher markerMatcher
}

func newCutTracker(attempt *Attempt, plan *attemptPlan, body *adapter.Body) cutTracker {
	prefix := &plan.prefix
	cuts := cutTracker{
		rules: plan.rules, policy: interruption.Continue, engine: plan.adapter, spec: attempt.Spec,
		defersCalls: plan.defersCalls && !body.HasSeveralChoices, defersAll: plan.defersAll,
		splitsTokens: body.SplitsTokens, hasReasoning: prefix.Reasoning != "", hasAnswer: prefix.HasAnswer(),
	}
	if attempt.Spec.Endpoint == request.Endpoint_CHAT && plan.rules.MayCut() {
		// On a server without a reasoning parser, the probe has itself continued text with the opening marker. A
		// template splits the continued message at the closing marker even there.
		parsesMarkers := attempt.Profile.ContinuesReasoning() || hasDisabledThinking(attempt.Spec, plan.adapter)
		cuts.openingMatcher = newMarkerMatcher(parsesMarkers, prefix.Markers.Opening, prefix.Text)
		cuts.closingMatcher = newMarkerMatcher(parsesMarkers || plan.adapter.MayTrimPrefix, prefix.Markers.Closing,
			cmp.Or(prefix.Text, prefix.Reasoning))
	}
	return cuts
}

// addContent moves the position past output with the given content, after which the reply has tokenCount tokens. It
// must be called only while policy is Continue.
func (cuts *cutTracker) addContent(content interruption.Content, tokenCount int) {
	if content == 0 { // The buffer holds leading whitespace until the next event decides.
		return
	}
	cuts.position.Uncommitted, cuts.position.TokenCount = content, tokenCount
	switch cuts.policy = cuts.rules.Decide(cuts.position); {
	case cuts.policy == interruption.Continue:
		cuts.position.Committed |= content
	case cuts.defersAll:
		cuts.policy = interruption.Regenerate
	}
}

// classifyPayload returns what payload adds to the reply, and notes its channels.
func (cuts *cutTracker) classifyPayload(payload *payload) (content interruption.Content) {
	switch {
	case payload.hasToolCalls && cuts.defersCalls:
		return interruption.Deferrable
	case payload.hasToolCalls, payload.isOpaque:
		return interruption.Opaque
	case cuts.splitsTokens && gjson.GetBytes(payload.chunk, "choices.0.logprobs").Exists():
		return interruption.Opaque // Such text lags its logprobs, which a continuation would repeat.
	}
	if len(payload.reasoning) > 0 {
		isFirst := !cuts.hasReasoning
		if cuts.hasReasoning = true; cuts.hasAnswer || isFirst && !cuts.engine.CanContinueReasoning(cuts.spec) {
			return interruption.Opaque
		}
		content = interruption.Reasoning
	}
	if cuts.openingMatcher.addText(payload.text) ||
		cuts.closingMatcher.addText(payload.reasoning) || cuts.closingMatcher.addText(payload.text) {
		return interruption.Opaque
	}
	cuts.hasAnswer = cuts.hasAnswer || !isBlank(payload.text)
	switch {
	case !cuts.hasAnswer && (!payload.isMetadata() || cuts.isHeldMarker(payload)):
		return content
	case cuts.hasHiddenReasoning:
		return interruption.Opaque
	default:
		return content | interruption.Answer
	}
}

// isHeldMarker reports whether payload has only the logprobs of a marker. The buffer holds those, so they need not
// pin a stream before its answer.
func (cuts *cutTracker) isHeldMarker(payload *payload) bool {
	return cuts.rules.Continues(interruption.Reasoning) && !cuts.rules.IsUnstreamed() && payload.hasUnsentToken()
}
