package engine

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"lengthwise/internal/request"
)

// wouldMatchStop reports whether adding text to channel would complete a stop string.
func (buffer *outputBuffer) wouldMatchStop(channel channel, text []byte) bool {
	text = buffer.selectMatchedText(channel, text)
	if len(text) == 0 || len(buffer.stops) == 0 || channel != channelText && !buffer.matchesReasoning {
		return false
	}
	if channel == buffer.channel {
		text = slices.Concat(buffer.recentText, text)
	}
	return slices.ContainsFunc(buffer.stops, func(stop []byte) bool { return bytes.Contains(text, stop) })
}

func (buffer *outputBuffer) containsStop(text string) bool {
	return slices.ContainsFunc(buffer.stops, func(stop []byte) bool { return strings.Contains(text, string(stop)) })
}

// splitChunkAtStop reduces a chunk with several kinds of output to its reasoning and text, if a stop string ends the
// reply in them. They then become separate events, and the reply's first call, which follows them, is discarded.
func (stream *stream) splitChunkAtStop(payload *payload) {
	continuesCalls := payload.hasToolCalls && stream.hasToolCalls
	stream.hasToolCalls = stream.hasToolCalls || payload.hasToolCalls
	isMixed := payload.hasToolCalls || payload.chunk != nil && len(payload.reasoning) > 0 && len(payload.text) > 0
	if !isMixed || continuesCalls || payload.isOpaque {
		return
	}
	if stream.buffer.wouldMatchStop(channelReasoning, payload.reasoning) || stream.buffer.wouldMatchStop(channelText, payload.text) {
		if payload.hasToolCalls {
			stream.parser.toolCallIndexers, stream.parser.hasFunctionCall[0] = nil, false
		}
		payload.chunk, payload.hasToolCalls = nil, false
		payload.reasoningKind = cmp.Or(payload.reasoningKind, request.ReasoningContentEvent)
	}
}
