package probe

import (
	"fmt"
	"strings"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
)

const (
	probePrompt = "Repeat this sentence exactly: " +
		"The quick brown fox jumps over the lazy dog and runs far into the green forest."
	// probeAnswer is the start of the answer after the probe's reasoning.
	probeAnswer = "The"
	// MinTurnMarkerTokenCount is the least that common chat templates add for a new turn or an empty reasoning block.
	MinTurnMarkerTokenCount = 3
)

// describeContinuation finds out how the server continues a reply. It generates a few tokens, asks for a continuation
// of the first half, and compares the text, its channel and the prompt's size.
func (session *session) describeContinuation() {
	options, described := session.options, &session.profile
	switch {
	case options.Continuation == ContinuationNone:
		described.TextObstacle = profile.ObstacleDisabled
		return
	case options.Continuation == ContinuationAuto && !described.Engine.IsRecognized():
		described.TextObstacle = profile.ObstacleUnrecognized
		return
	}
	var original *sample
	switch options.ReasoningContinuation {
	case ContinuationAuto:
		original = session.generateOriginal(true)
		described.ReasoningEncoding, described.ReasoningObstacle = session.selectEncoding(original)
	case ContinuationNone:
		described.ReasoningObstacle = profile.ObstacleDisabled
	default:
		described.ReasoningEncoding = profile.Encoding(options.ReasoningContinuation)
		if options.isProbed() {
			original = session.generateOriginal(true)
			session.verifyConfiguredEncoding(original)
		}
	}
	if options.isProbed() {
		if original == nil || original.startsWithReasoning() || !original.hasOutput() {
			original = session.generateOriginal(false)
		}
		switch {
		case !original.hasOutput():
			described.TextObstacle = profile.ObstaclePromptRejected
		case !original.startsWithReasoning():
			described.TextObstacle = session.findTextObstacle(original)
		case described.ReasoningEncoding == "":
			described.TextObstacle = profile.ObstacleMandatoryReasoning
		case options.ReasoningContinuation != ContinuationAuto: // The model may have reasoned only in this sample.
			described.TextObstacle = session.findReasoningObstacle(original, described.ReasoningEncoding)
		}
	}
	if described.ContinuesText, described.IsProbed = true, options.isProbed(); described.TextObstacle != "" {
		session.profile.DisableContinuation(described.TextObstacle)
	}
}

// verifyConfiguredEncoding removes an encoding that fails the test, because the server would repeat its reasoning after
// a cut. The encoding stays untested if original has no reasoning.
func (session *session) verifyConfiguredEncoding(original *sample) {
	if !original.startsWithReasoning() {
		return
	}
	described := &session.profile
	if obstacle := session.findReasoningObstacle(original, described.ReasoningEncoding); obstacle != "" {
		described.ReasoningEncoding, described.ReasoningObstacle = "", obstacle
	}
}

// findTextObstacle accepts the prompt's size as evidence for the continuation, since output need not be deterministic.
func (session *session) findTextObstacle(original *sample) profile.Obstacle {
	prefix, remainder := original.split()
	continued := session.generateReply(original.parameters, prefix)
	growth, opening := continued.measureGrowth(original), session.options.Markers.Opening
	hasMarker := opening != "" && strings.HasPrefix(strings.TrimSpace(prefix.Text), opening)
	switch {
	case continued.rejection != nil:
		return profile.ObstacleRejected
	case continued.startsWithReasoning():
		return profile.ObstacleWrongChannel
	case repeatsStart(continued.joinText(), original.joinText(), remainder):
		return profile.ObstacleNewTurn
	case hasMarker && max(growth, -growth) >= MinTurnMarkerTokenCount:
		return profile.ObstacleNoReasoningParser
	case session.getAdapter().CountsTokens && max(growth, -growth) > 1: // The prefix's first token can merge or split.
		return profile.ObstaclePromptChanged
	case haveCommonStart(continued.joinText(), remainder):
		return ""
	case !continued.hasOutput() && strings.TrimSpace(remainder) != "":
		return profile.ObstacleReplyEnded
	case continued.promptTokenCount == 0 || growth != 0:
		return profile.ObstaclePrefixIgnored
	default:
		return ""
	}
}

// selectEncoding returns the first encoding that passes, or the obstacle of the engine's preferred one.
func (session *session) selectEncoding(original *sample) (_ profile.Encoding, firstObstacle profile.Obstacle) {
	if !original.startsWithReasoning() {
		return "", profile.ObstacleNoReasoning
	}
	for _, encoding := range session.getAdapter().Encodings {
		obstacle := session.findReasoningObstacle(original, profile.Encoding(encoding))
		if obstacle == "" {
			return profile.Encoding(encoding), ""
		} else if firstObstacle == "" {
			firstObstacle = obstacle
		}
	}
	return "", firstObstacle
}

func (session *session) findReasoningObstacle(original *sample, encoding profile.Encoding) profile.Obstacle {
	prefix, remainder := original.split()
	prefix.Encoding = adapter.Encoding(encoding)
	continued := session.generateReply(original.parameters, prefix)
	growth, text := continued.measureGrowth(original), continued.joinText()
	// A short text can be both the remainder and a new start, which is what a server sends if it drops the reasoning.
	isEqual := haveCommonStart(text, remainder) && !haveCommonStart(text, original.joinText())
	switch {
	case continued.rejection != nil:
		return profile.ObstacleRejected
	case !continued.startsWithReasoning():
		return profile.ObstacleWrongChannel
	case repeatsStart(text, original.joinText(), remainder):
		return profile.ObstacleNewTurn
	case session.getAdapter().CountsTokens && growth != 0, growth >= MinTurnMarkerTokenCount:
		return profile.ObstaclePromptChanged
	case !isEqual && (continued.promptTokenCount == 0 || growth <= -prefix.TokenCount):
		return profile.ObstaclePrefixIgnored
	}
	prefix.Text, prefix.TokenCount = probeAnswer, prefix.TokenCount+1
	switch answer := session.generateReply(original.parameters, prefix); {
	case answer.rejection != nil:
		return profile.ObstacleRejected
	case answer.startsWithReasoning():
		return profile.ObstacleWrongChannel
	default:
		return ""
	}
}

// generateOriginal switches a hybrid model's reasoning on or off, unless the server rejects that parameter.
func (session *session) generateOriginal(isThinking bool) *sample {
	parameters := fmt.Sprintf(`,"chat_template_kwargs":{"enable_thinking":%t,"thinking":%[1]t}`, isThinking)
	if session.original = session.generateReply(parameters, adapter.Prefix{}); session.original.rejection != nil {
		session.original = session.generateReply("", adapter.Prefix{})
	}
	return session.original
}

// generateReply sends probePrompt as an attempt that may be cut would.
func (session *session) generateReply(parameters string, prefix adapter.Prefix) *sample {
	prefix.Markers = session.options.Markers
	limit := fmt.Sprintf(`,"max_tokens":%d`, max(probeTokenCount, prefix.TokenCount+2))
	spec := &request.Spec{Body: session.buildBody(adapter.ChatPath, probePrompt, limit+parameters), Continuable: true}
	input := adapter.Request{Spec: spec, Prefix: prefix, MayBeCut: true}
	if session.profile.Engine == profile.EngineVLLM && prefix.Text != "" {
		input.Seed = 1 // Its continued answers have one, which some of its backends reject.
	}
	body, err := session.getAdapter().BuildBody(input, session.post)
	if err != nil {
		return &sample{rejection: err}
	}
	result := session.generateSample(adapter.ChatPath, body.Data)
	result.parameters, result.prefixTokenCount = parameters, prefix.TokenCount
	return result
}

func (session *session) getAdapter() *adapter.Adapter { return adapter.FindForProfile(session.profile) }

// haveCommonStart reports whether one text is a non-empty prefix of the other, ignoring surrounding whitespace.
func haveCommonStart(left, right string) bool {
	left, right = strings.TrimSpace(left), strings.TrimSpace(right)
	length := min(len(left), len(right))
	return length > 0 && left[:length] == right[:length]
}

// repeatsStart reports whether continued differs from the start of original at most half as much as from remainder.
// A server that is not quite deterministic repeats its start only approximately.
func repeatsStart(continued, original, remainder string) bool {
	continued, original = strings.TrimSpace(continued), strings.TrimSpace(original)
	if remainder = strings.TrimSpace(remainder); remainder == "" {
		return haveCommonStart(continued, original)
	}
	var startDistance, remainderDistance int
	for index := range min(len(continued), len(remainder)) {
		if continued[index] != original[index] {
			startDistance++
		}
		if continued[index] != remainder[index] {
			remainderDistance++
		}
	}
	return remainderDistance > 0 && 2*startDistance <= remainderDistance
}
