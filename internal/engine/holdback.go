package engine

import (
	"bytes"
	"unicode"

	"lengthwise/internal/request"
)

// maxHeldEventCount bounds the delay of a long run of whitespace or partial stop strings.
const maxHeldEventCount = 16

// heldEvent locates one event that is not yet released.
type heldEvent struct{ encodedLength, textLength, tokenCount int }

// outputBuffer collects an attempt's events and releases them only up to a
// position from which a continuation is exact. It holds back whole events while
// the text ends in whitespace, which a chat template may trim, or in the start
// of a stop string, which the next server would not match.
type outputBuffer struct {
	// events holds the released events, in the first releasedLength bytes, and then the held ones.
	events             request.Output
	releasedLength     int
	releasedTokenCount int
	held               []heldEvent

	holdsBack bool
	// spacesLeadWords is set once the server has attached a space to the start of a
	// word. Servers that attach it to the end would otherwise have every event held.
	spacesLeadWords bool
	// prefixWhitespace ends the committed text. It is removed if the continuation starts by repeating it.
	prefixWhitespace []byte

	stops [][]byte
	// matchesStops is set in a continuation, where a stop string may start in text that the server did not generate.
	matchesStops bool
	// recentText is the last maxStopLength bytes of released text, and then the held text. It is empty without stops.
	recentText    []byte
	maxStopLength int
}

func newOutputBuffer(prefix string, stops []string, continuable bool) outputBuffer {
	buffer := outputBuffer{holdsBack: continuable, matchesStops: prefix != ""}
	for _, stop := range stops {
		buffer.stops = append(buffer.stops, []byte(stop))
		buffer.maxStopLength = max(buffer.maxStopLength, len(stop))
	}
	text := []byte(prefix)
	buffer.recentText = bytes.Clone(text[max(0, len(text)-buffer.maxStopLength):])
	buffer.prefixWhitespace = bytes.Clone(text[len(trimTrailingWhitespace(text)):])
	return buffer
}

// addPayload adds one event. It returns true if the text has reached a stop string, which ends the reply.
func (buffer *outputBuffer) addPayload(payload payload, tokenCount int) (stopped bool) {
	if len(buffer.prefixWhitespace) > 0 && payload.chunk == nil {
		if payload.text = buffer.removeRepeatedWhitespace(payload.text); len(payload.text) == 0 {
			return false
		}
	}
	previousLength := len(buffer.events)
	if payload.chunk != nil {
		buffer.events = buffer.events.Append(request.ChunkEvent, payload.chunk)
	} else {
		buffer.events = buffer.events.Append(request.TextEvent, payload.text)
	}
	buffer.held = append(buffer.held, heldEvent{len(buffer.events) - previousLength, len(payload.text), tokenCount})
	if len(buffer.stops) > 0 {
		buffer.recentText = append(buffer.recentText, payload.text...)
		if buffer.matchesStops && buffer.truncateAtStop(len(payload.text)) {
			return true
		}
	}
	buffer.holdsBack = buffer.holdsBack && !payload.pinned
	if !buffer.holdsBack || len(buffer.held) > maxHeldEventCount || buffer.isSafeCut(payload.text) {
		buffer.releaseAll()
	}
	return false
}

// removeRepeatedWhitespace handles a template that trimmed whitespace which was committed despite the holdback.
func (buffer *outputBuffer) removeRepeatedWhitespace(text []byte) []byte {
	if remainder, ok := bytes.CutPrefix(buffer.prefixWhitespace, text); ok {
		buffer.prefixWhitespace = remainder
		return nil
	}
	text = bytes.TrimPrefix(text, buffer.prefixWhitespace)
	buffer.prefixWhitespace = nil
	return text
}

func (buffer *outputBuffer) isSafeCut(text []byte) bool {
	switch trimmedLength := len(trimTrailingWhitespace(text)); {
	case len(text) == 0:
		return len(buffer.held) == 1
	case trimmedLength == len(text):
		buffer.spacesLeadWords = buffer.spacesLeadWords || text[0] == ' '
	case trimmedLength == 0 || buffer.spacesLeadWords:
		return false
	}
	return !buffer.endsInPartialStop()
}

func (buffer *outputBuffer) endsInPartialStop() bool {
	for _, stop := range buffer.stops {
		for start := max(0, len(buffer.recentText)-len(stop)+1); start < len(buffer.recentText); start++ {
			if buffer.recentText[start] == stop[0] && bytes.HasPrefix(stop, buffer.recentText[start:]) {
				return true
			}
		}
	}
	return false
}

// truncateAtStop looks for a stop string that ends in the last newLength bytes of text.
// If there is one, it releases the held text before it and discards the remainder.
func (buffer *outputBuffer) truncateAtStop(newLength int) bool {
	text := buffer.recentText
	stopStart := len(text)
	for _, stop := range buffer.stops {
		searchStart := max(0, len(text)-newLength-len(stop)+1)
		if index := bytes.Index(text[searchStart:], stop); index >= 0 {
			stopStart = min(stopStart, searchStart+index)
		}
	}
	if stopStart == len(text) {
		return false
	}
	textEnd := len(text)
	for len(buffer.held) > 0 && textEnd > stopStart {
		last := buffer.held[len(buffer.held)-1]
		buffer.held = buffer.held[:len(buffer.held)-1]
		buffer.events = buffer.events[:len(buffer.events)-last.encodedLength]
		textEnd -= last.textLength
	}
	if textEnd < stopStart {
		buffer.events = buffer.events.Append(request.TextEvent, text[textEnd:stopStart])
		buffer.releasedTokenCount++
	}
	buffer.releaseAll()
	return true
}

func (buffer *outputBuffer) releaseAll() {
	for _, event := range buffer.held {
		buffer.releasedTokenCount += event.tokenCount
	}
	buffer.held, buffer.releasedLength = buffer.held[:0], len(buffer.events)
	if excess := len(buffer.recentText) - buffer.maxStopLength; excess > 0 {
		buffer.recentText = append(buffer.recentText[:0], buffer.recentText[excess:]...)
	}
}

// getReleased returns the released events, valid until discardReleased, and their token count.
func (buffer *outputBuffer) getReleased() (request.Output, int) {
	return buffer.events[:buffer.releasedLength], buffer.releasedTokenCount
}

func (buffer *outputBuffer) discardReleased() {
	buffer.events = append(buffer.events[:0], buffer.events[buffer.releasedLength:]...)
	buffer.releasedLength, buffer.releasedTokenCount = 0, 0
}

func trimTrailingWhitespace(text []byte) []byte { return bytes.TrimRightFunc(text, unicode.IsSpace) }
