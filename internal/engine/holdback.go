package engine

import (
	"bytes"
	"slices"
	"unicode"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/request"
)

// maxHeldEventCount bounds the delay of a run of events with visible text that each end in whitespace or a partial stop string.
const maxHeldEventCount = 16

// channel is the part of a reply that an event adds to.
type channel uint8

const (
	channelText channel = iota
	channelReasoning
	channelOther
)

// outputEvent is an event with its meaning.
type outputEvent struct {
	request.Event
	channel channel
	// text is what the event adds to its channel.
	text       []byte
	tokenCount int
	// isIncomplete holds the event until the next one, which comes from the same chunk or may make it obsolete.
	isIncomplete bool
	// mayEndInsideToken is set if the event's text may lack the end of its last token.
	mayEndInsideToken bool
}

// heldEvent locates one event that is not yet released.
type heldEvent struct{ encodedLength, textLength, tokenCount int }

// outputBuffer collects an attempt's events and releases them only up to a position from which a continuation is
// exact. It holds back whole events while the text ends in whitespace, which a chat template may trim, or in the
// start of a stop string, which the next server would not match. It also removes the stop string from the text.
type outputBuffer struct {
	// events holds the released events, in the first releasedLength bytes, and then the held ones.
	events             request.Output
	releasedLength     int
	releasedTokenCount int
	held               []heldEvent
	heldTokenCount     int
	// heldVisibleCount counts the held events that have more than whitespace.
	heldVisibleCount int

	holdsWhitespace bool
	// holdsAll stops every release until releaseAll.
	holdsAll bool
	// delaysRelease holds a releasable event until the next one shows that no stop string has cut it short.
	delaysRelease, isReleaseDue bool
	// isChat is set if a template renders the continued text.
	isChat bool
	// spacesLeadWords is set once the server has attached a space to the start of a
	// word. Servers that attach it to the end would otherwise have every event held.
	spacesLeadWords bool
	// keepsWhitespaceHeld holds all trailing whitespace, also past maxHeldEventCount. It is for an engine that merges
	// tokens and whose template may trim, until a single token shows that its tokens end with their spaces.
	keepsWhitespaceHeld bool
	// trimmedWhitespace ends the committed text, and the template may have removed it. The continuation must not repeat it.
	trimmedWhitespace []byte

	// editEvent, if set, changes each event before it is stored.
	editEvent func(request.Event) request.Event

	channel channel
	stops   [][]byte
	// isOnlyMatcher is set if the server has not received the stop strings.
	isOnlyMatcher bool
	// matchesReasoning is set if the buffer looks for stop strings in reasoning, and isAnswerOnly if nobody does.
	matchesReasoning, isAnswerOnly bool
	// skipsLineFeeds is set between the reasoning and the answer if isAnswerOnly is. Those line feeds are the template's.
	skipsLineFeeds bool
	// matchedStop is the stop string at which the text was truncated, or nil.
	matchedStop []byte
	// recentText is the channel's last maxStopLength bytes of released text, and then its held text. It is empty without stops.
	recentText    []byte
	maxStopLength int
}

func newOutputBuffer(plan *attemptPlan, stops []string, isChat bool) outputBuffer {
	buffer := outputBuffer{holdsWhitespace: true, isChat: isChat, delaysRelease: len(stops) > 0 && plan.adapter.CutsTokenAtStop}
	buffer.keepsWhitespaceHeld = isChat && plan.adapter.MayTrimPrefix
	for _, stop := range stops {
		buffer.stops = append(buffer.stops, []byte(stop))
		buffer.maxStopLength = max(buffer.maxStopLength, len(stop))
	}
	text := []byte(plan.prefix.Text)
	if plan.prefix.Reasoning != "" && !plan.prefix.HasAnswer() {
		text, buffer.channel = []byte(plan.prefix.Reasoning), channelReasoning
	}
	buffer.recentText = bytes.Clone(text[max(0, len(text)-buffer.maxStopLength):])
	if isChat && plan.adapter.MayTrimPrefix {
		buffer.trimmedWhitespace = bytes.Clone(text[len(trimTrailingWhitespace(text)):])
	}
	return buffer
}

// addEvent must not be called once matchedStop is set.
func (buffer *outputBuffer) addEvent(event outputEvent) {
	if buffer.isReleaseDue {
		buffer.releaseAll()
	}
	if event.channel != buffer.channel && (len(event.text) > 0 || event.tokenCount > 0) {
		buffer.switchChannel(event.channel)
	}
	if len(buffer.trimmedWhitespace) > 0 && event.Kind != request.ChunkEvent {
		if event.text = buffer.removeRepeatedWhitespace(event.text); len(event.text) == 0 {
			return
		}
		event.Data = event.text
	}
	held := event
	if buffer.editEvent != nil {
		held.Event = buffer.editEvent(event.Event)
	}
	held.text = buffer.selectMatchedText(event.channel, event.text)
	if event.channel == channelText && len(held.text) > 0 {
		buffer.skipsLineFeeds = false
	}
	buffer.holdEvent(held)
	if len(buffer.stops) > 0 {
		buffer.recentText = append(buffer.recentText, held.text...)
		if buffer.channel == channelText || buffer.matchesReasoning {
			buffer.truncateAtStop(len(held.text))
		}
	}
	if buffer.holdsAll || event.isIncomplete || buffer.matchedStop != nil {
		return
	}
	if buffer.keepsWhitespaceHeld && buffer.holdsWhitespace && len(trimTrailingWhitespace(event.text)) < len(event.text) {
		isToken := event.tokenCount == 1 && !event.mayEndInsideToken
		if !isToken || isBlank(event.text) || !bytes.HasSuffix(event.text, []byte(" ")) {
			return
		}
		buffer.keepsWhitespaceHeld = false
	}
	partialStopLength := buffer.measurePartialStop()
	switch isSafe := !buffer.holdsWhitespace || buffer.hasSafeEnding(event.text) && !event.mayEndInsideToken; {
	case isSafe && partialStopLength == 0 && buffer.delaysRelease && buffer.holdsWhitespace:
		buffer.isReleaseDue = true
	case isSafe && partialStopLength == 0:
		buffer.releaseAll()
	case buffer.heldVisibleCount > maxHeldEventCount:
		buffer.releaseBefore(partialStopLength)
	}
}

// switchChannel starts matching afresh, because the model's markers separate the channels.
func (buffer *outputBuffer) switchChannel(channel channel) {
	buffer.channel, buffer.recentText, buffer.trimmedWhitespace = channel, buffer.recentText[:0], nil
	for index := range buffer.held {
		buffer.held[index].textLength = 0
	}
}

func (buffer *outputBuffer) holdEvent(event outputEvent) {
	previousLength := len(buffer.events)
	buffer.events = buffer.events.Append(event.Kind, event.Data)
	buffer.held = append(buffer.held, heldEvent{len(buffer.events) - previousLength, len(event.text), event.tokenCount})
	buffer.heldTokenCount += event.tokenCount
	if len(buffer.held) == 1 || !isBlank(event.text) {
		buffer.heldVisibleCount++
	}
}

func (buffer *outputBuffer) removeRepeatedWhitespace(text []byte) []byte {
	if remainder, ok := bytes.CutPrefix(buffer.trimmedWhitespace, text); ok {
		buffer.trimmedWhitespace = remainder
		return nil
	}
	text = bytes.TrimPrefix(text, buffer.trimmedWhitespace)
	buffer.trimmedWhitespace = nil
	return text
}

// hasSafeEnding reports whether the last event's whitespace allows a cut after it.
func (buffer *outputBuffer) hasSafeEnding(text []byte) bool {
	switch trimmedLength := len(trimTrailingWhitespace(text)); {
	case len(text) == 0:
		return len(buffer.held) == 1
	case trimmedLength == len(text):
		buffer.spacesLeadWords = buffer.spacesLeadWords || text[0] == ' '
		return true
	default:
		return trimmedLength > 0 && !buffer.spacesLeadWords && (!buffer.isChat || string(text[trimmedLength:]) == " ")
	}
}

// measurePartialStop returns the length of the longest end of the text with which a stop string starts.
func (buffer *outputBuffer) measurePartialStop() (length int) {
	text := buffer.recentText
	for _, stop := range buffer.stops {
		for start := max(0, len(text)-len(stop)); start < len(text)-length; start++ {
			if text[start] == stop[0] && bytes.HasPrefix(stop, text[start:]) {
				length = len(text) - start
			}
		}
	}
	return length
}

// removeFinalStop removes a stop string at which the server has ended the reasoning. Not every engine matches them there.
func (buffer *outputBuffer) removeFinalStop() {
	if buffer.channel == channelReasoning && buffer.matchedStop == nil && !buffer.isAnswerOnly {
		buffer.truncateAtStop(1)
	}
}

// truncateAtStop looks for a stop string that ends in the last newLength bytes of text, and discards the held text from its start.
func (buffer *outputBuffer) truncateAtStop(newLength int) {
	text := buffer.recentText
	stopStart := len(text)
	for _, stop := range buffer.stops {
		searchStart := max(0, len(text)-newLength-len(stop)+1)
		if index := bytes.Index(text[searchStart:], stop); index >= 0 && searchStart+index < stopStart {
			stopStart, buffer.matchedStop = searchStart+index, stop
		}
	}
	textEnd, last := len(text), heldEvent{}
	var event request.Event
	for len(buffer.held) > 0 && textEnd > stopStart {
		last, buffer.held = buffer.held[len(buffer.held)-1], buffer.held[:len(buffer.held)-1]
		start := len(buffer.events) - last.encodedLength
		event, _ = buffer.events[start:].DecodeEvent()
		buffer.events = buffer.events[:start]
		textEnd, buffer.heldTokenCount = textEnd-last.textLength, buffer.heldTokenCount-last.tokenCount
	}
	if textEnd < stopStart {
		buffer.holdEvent(outputEvent{Event: buffer.encodeRemainder(event, text[textEnd:stopStart]), tokenCount: last.tokenCount})
	}
}

// channelPaths locates a channel's text in a ChunkEvent.
var channelPaths = map[channel][]string{
	channelText:      {"choices.0.delta.content", "choices.0.text"},
	channelReasoning: {"choices.0.delta.reasoning_content", "choices.0.delta.reasoning"},
}

// encodeRemainder returns event with only the text that precedes a stop string. A chunk keeps its logprobs.
func (buffer *outputBuffer) encodeRemainder(event request.Event, text []byte) request.Event {
	if event.Kind != request.ChunkEvent {
		return request.Event{Kind: event.Kind, Data: text}
	}
	chunk := string(event.Data)
	for _, path := range channelPaths[buffer.channel] {
		if value := gjson.Get(chunk, path); value.Exists() {
			chunk = chunk[:value.Index] + jsonwrite.Quote(string(text)) + chunk[value.Index+len(value.Raw):]
		}
	}
	return request.Event{Kind: event.Kind, Data: []byte(chunk)}
}

// discardTrailingMetadata removes the held events without tokens that follow the last one with a token.
func (buffer *outputBuffer) discardTrailingMetadata() {
	for index, event := range slices.Backward(buffer.held) {
		if event.textLength > 0 || event.tokenCount > 0 {
			return
		}
		buffer.held, buffer.events = buffer.held[:index], buffer.events[:len(buffer.events)-event.encodedLength]
	}
}

func (buffer *outputBuffer) releaseAll() { buffer.releaseBefore(0) }

// releaseBefore releases the held events that end before the last keptLength bytes of text.
func (buffer *outputBuffer) releaseBefore(keptLength int) {
	count, heldTextLength := len(buffer.held), 0
	for ; count > 0 && heldTextLength < keptLength; count-- {
		heldTextLength += buffer.held[count-1].textLength
	}
	for _, event := range buffer.held[:count] {
		buffer.releasedLength += event.encodedLength
		buffer.releasedTokenCount += event.tokenCount
		buffer.heldTokenCount -= event.tokenCount
	}
	buffer.held = append(buffer.held[:0], buffer.held[count:]...)
	buffer.heldVisibleCount, buffer.isReleaseDue = len(buffer.held), false
	if excess := len(buffer.recentText) - heldTextLength - buffer.maxStopLength; excess > 0 {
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

func isBlank(text []byte) bool { return len(trimTrailingWhitespace(text)) == 0 }
