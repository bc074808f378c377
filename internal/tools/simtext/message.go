package simtext

import (
	"cmp"
	"fmt"
)

// The JSON object around the text of a tool call's arguments or of a reply under a schema.
const (
	ObjectKey    = "text"
	objectOpener = `{"` + ObjectKey + `":"`
	ObjectCloser = `"}`
)

// Channel is the part of a chat message that a token belongs to.
type Channel uint8

// The channels, in the order in which a reply uses them.
const (
	ChannelReasoning Channel = iota
	ChannelContent
	ChannelArguments
	ChannelCount
)

func (channel Channel) String() string {
	return [ChannelCount]string{"reasoning", "content", "tool call arguments"}[channel]
}

// MessageVerifier checks all channels of a reply incrementally: each token is on its
// own channel, the channels follow each other, and a JSON object opens and closes once.
type MessageVerifier struct {
	reasoning, answer Verifier
	sections          [ChannelCount]section
	// current is the channel of the last byte.
	current Channel
	err     error
}

// section is the unread part of one channel, except for its words.
type section struct {
	// The line feeds are optional: some engines keep those beside the reasoning markers.
	leadingLineFeedCount, trailingLineFeedCount int
	opener, closer                              string
	// endTokenCount is the token count of the channel's Verifier at the end of the section.
	endTokenCount int
}

// NewMessageVerifier returns a verifier at the start of reply. If isObject is set, the content is a JSON object.
func NewMessageVerifier(reply Reply, isObject bool) MessageVerifier {
	v := MessageVerifier{reasoning: NewVerifier(reply.GetReasoning()), answer: NewVerifier(reply)}
	content := &v.sections[ChannelContent]
	content.endTokenCount = reply.GetAnswerTokenCount() - reply.CallTokenCount
	if isObject {
		content.opener, content.closer = objectOpener, ObjectCloser
	}
	if reply.ReasoningTokenCount > 0 {
		v.sections[ChannelReasoning] = section{leadingLineFeedCount: 1, trailingLineFeedCount: 1, endTokenCount: reply.ReasoningTokenCount}
		content.leadingLineFeedCount = 2
	}
	if reply.CallTokenCount > 0 {
		v.sections[ChannelArguments] = section{opener: objectOpener, closer: ObjectCloser, endTokenCount: reply.GetAnswerTokenCount()}
	}
	return v
}

// AppendBytes verifies the next fragment of channel. An error wraps ErrCorrupt and is permanent.
func (v *MessageVerifier) AppendBytes(channel Channel, fragment []byte) error {
	if v.err != nil || len(fragment) == 0 {
		return v.err
	}
	if channel != v.current {
		if channel < v.current || v.checkSections(channel) != nil {
			v.err = fmt.Errorf("%w: %s out of order at token_index=%d", ErrCorrupt, channel, v.GetTokenCount())
			return v.err
		}
		v.current = channel
	}
	section, words := &v.sections[channel], v.getWords(channel)
	for _, actual := range fragment {
		if !section.acceptByte(words, actual) {
			v.err = fmt.Errorf("%w: unexpected byte %q in the %s at token_index=%d", ErrCorrupt, actual, channel, v.GetTokenCount())
			break
		}
	}
	return v.err
}

// CheckComplete returns nil if the fragments so far form exactly the whole reply.
func (v *MessageVerifier) CheckComplete() error { return cmp.Or(v.err, v.checkSections(ChannelCount)) }

// GetTokenCount returns the number of complete, valid tokens so far, on all channels.
func (v *MessageVerifier) GetTokenCount() int {
	return v.reasoning.GetTokenCount() + v.answer.GetTokenCount()
}

func (v *MessageVerifier) getWords(channel Channel) *Verifier {
	if channel == ChannelReasoning {
		return &v.reasoning
	}
	return &v.answer
}

// checkSections returns an error that wraps ErrIncomplete unless every channel before end is complete.
func (v *MessageVerifier) checkSections(end Channel) error {
	for channel := range end {
		if section := &v.sections[channel]; section.closer != "" || v.getWords(channel).GetTokenCount() < section.endTokenCount {
			return fmt.Errorf("%w: %s incomplete at token_count=%d", ErrIncomplete, channel, v.GetTokenCount())
		}
	}
	return nil
}

func (section *section) acceptByte(words *Verifier, actual byte) bool {
	if section.leadingLineFeedCount > 0 {
		if section.leadingLineFeedCount--; actual == '\n' {
			return true
		}
		section.leadingLineFeedCount = 0
	}
	switch {
	case section.opener != "":
		return consumeByte(&section.opener, actual)
	case words.GetTokenCount() < section.endTokenCount:
		return words.acceptByte(actual)
	case section.closer != "":
		return consumeByte(&section.closer, actual)
	}
	section.trailingLineFeedCount--
	return actual == '\n' && section.trailingLineFeedCount >= 0
}

// consumeByte removes the first byte of expected if it equals actual.
func consumeByte(expected *string, actual byte) bool {
	if (*expected)[0] != actual {
		return false
	}
	*expected = (*expected)[1:]
	return true
}
