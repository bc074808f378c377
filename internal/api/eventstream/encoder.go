// Package eventstream renders a request's committed output as numbered server-sent
// events. It performs no I/O. Event numbers and bytes depend only on the
// committed state, so they are identical on every replica and in every replay.
package eventstream

import (
	"slices"
	"strconv"
	"unicode/utf8"
)

// KeepAlive is a comment line. It has no blank line after it, because the
// Python SDK fails on an event that has no data once it has seen an ID.
const KeepAlive = ": ping\n"

// Encoder numbers events, appends them to a buffer and omits those that the client already has.
type Encoder struct {
	buffer      []byte
	eventOffset int
	nextNumber  int
	resumeAfter int
}

// BeginEvent starts an event and its data line, and returns the event's number. name may be empty.
func (encoder *Encoder) BeginEvent(name string) int {
	encoder.eventOffset = len(encoder.buffer)
	encoder.AppendString("id: ")
	encoder.AppendInt(encoder.nextNumber)
	if name != "" {
		encoder.AppendString("\nevent: ")
		encoder.AppendString(name)
	}
	encoder.AppendString("\ndata: ")
	return encoder.nextNumber
}

// IsOmitting reports whether the current event will be dropped, so that costly data can be left out.
func (encoder *Encoder) IsOmitting() bool { return encoder.nextNumber <= encoder.resumeAfter }

// EndEvent completes the current event.
func (encoder *Encoder) EndEvent() {
	if encoder.IsOmitting() {
		encoder.buffer = encoder.buffer[:encoder.eventOffset]
	} else {
		encoder.AppendString("\n\n")
	}
	encoder.nextNumber++
}

// AppendBytes appends data, which must not contain a line break.
func (encoder *Encoder) AppendBytes(data []byte) { encoder.buffer = append(encoder.buffer, data...) }

// AppendString appends data, which must not contain a line break.
func (encoder *Encoder) AppendString(data string) { encoder.buffer = append(encoder.buffer, data...) }

// Reserve makes room for byteCount further bytes.
func (encoder *Encoder) Reserve(byteCount int) {
	encoder.buffer = slices.Grow(encoder.buffer, byteCount)
}

// AppendInt appends value in decimal.
func (encoder *Encoder) AppendInt(value int) {
	encoder.buffer = strconv.AppendInt(encoder.buffer, int64(value), 10)
}

// AppendQuoted appends text as a JSON string. It replaces invalid UTF-8, and
// escapes the Unicode line separators, at which some clients split lines.
func (encoder *Encoder) AppendQuoted(text []byte) {
	const hexDigits = "0123456789abcdef"
	buffer := encoder.buffer
	buffer = append(buffer, '"')
	for len(text) > 0 {
		character, size := utf8.DecodeRune(text)
		text = text[size:]
		switch {
		case character == '"' || character == '\\':
			buffer = append(buffer, '\\', byte(character))
		case character == '\n':
			buffer = append(buffer, '\\', 'n')
		case character < ' ' || character == '\u0085' || character == '\u2028' || character == '\u2029':
			buffer = append(buffer, '\\', 'u', hexDigits[character>>12], hexDigits[character>>8&15],
				hexDigits[character>>4&15], hexDigits[character&15])
		default:
			buffer = utf8.AppendRune(buffer, character)
		}
	}
	buffer = append(buffer, '"')
	encoder.buffer = buffer
}
