package engine

import (
	"bytes"

	"lengthwise/internal/engine/adapter"
)

// setStopScope tells the buffer in which parts of the reply it matches the stop strings of body.
func (buffer *outputBuffer) setStopScope(plan *attemptPlan, body *adapter.Body) {
	buffer.isOnlyMatcher, buffer.isAnswerOnly = body.OmitsStops, body.StopsOnlyAnswer
	buffer.matchesReasoning = body.OmitsStops && !body.StopsOnlyAnswer
	if !buffer.isAnswerOnly || plan.prefix.Reasoning == "" {
		return
	}
	answer := bytes.TrimLeft([]byte(plan.prefix.Text), "\n")
	if buffer.skipsLineFeeds = len(answer) == 0; buffer.channel == channelText && len(answer) < len(buffer.recentText) {
		buffer.recentText = answer
	}
}

// recordReasoning precedes the events of a chunk with the given reasoning, which may be empty.
func (buffer *outputBuffer) recordReasoning(reasoning []byte) {
	buffer.skipsLineFeeds = buffer.skipsLineFeeds || buffer.isAnswerOnly && len(reasoning) > 0
}

// selectMatchedText returns the end of text in which a stop string counts.
func (buffer *outputBuffer) selectMatchedText(channel channel, text []byte) []byte {
	if buffer.skipsLineFeeds && channel == channelText {
		return bytes.TrimLeft(text, "\n")
	}
	return text
}
