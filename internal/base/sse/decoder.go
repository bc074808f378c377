// Package sse decodes server-sent events incrementally. It performs no I/O and,
// once its buffers have grown, no allocation.
package sse

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
)

// DefaultMaxEventBytes is the default of Decoder.MaxEventBytes.
const DefaultMaxEventBytes = 1 << 20

// ErrEventTooLarge reports an event or a line over Decoder.MaxEventBytes.
var ErrEventTooLarge = errors.New("server-sent event too large")

// Event is one event. Its slices are valid until the next call of Feed or Next.
type Event struct {
	// ID is this event's id field. It is empty if the event has none.
	ID []byte
	// Type is the event field. A non-standard `error:` line yields the type "error".
	Type []byte
	// Data is the data fields, joined by line feeds.
	Data []byte
}

// Decoder splits a byte stream into events, wherever its fragments end. Lines
// may end in LF, CRLF or CR. Comments and events without data are skipped. The zero value is ready:
//
//	decoder.Feed(fragment)
//	for decoder.Next() {
//		handle(decoder.Event())
//	}
//	if err := decoder.Err(); err != nil { ... }
type Decoder struct {
	// MaxEventBytes bounds one line and one event's data. 0 means DefaultMaxEventBytes.
	MaxEventBytes int

	input       []byte
	partialLine []byte
	dataBuffer  []byte
	event       Event
	err         error

	hasData bool
	// dataBorrowed is set while event.Data aliases input or partialLine instead of dataBuffer.
	dataBorrowed        bool
	dispatched          bool
	pastFirstLine       bool
	hasCarriageReturn   bool
	afterCarriageReturn bool
}

// Feed supplies the next fragment. The caller may reuse it, and call Feed again, once Next has returned false.
func (decoder *Decoder) Feed(fragment []byte) {
	decoder.input = fragment
	decoder.hasCarriageReturn = bytes.IndexByte(fragment, '\r') >= 0
}

// Next advances to the next complete event. It returns false when the fragment is consumed or after an error.
func (decoder *Decoder) Next() bool {
	if decoder.dispatched {
		decoder.resetEvent()
	}
	for decoder.err == nil {
		line, ok := decoder.readLine()
		switch {
		case !ok:
			return false
		case len(line) > 0:
			decoder.parseField(line)
		case decoder.hasData:
			decoder.dispatched = true
			return true
		default:
			decoder.resetEvent()
		}
	}
	return false
}

// Event returns the event that the last call of Next found.
func (decoder *Decoder) Event() *Event { return &decoder.event }

// Err returns an error that wraps ErrEventTooLarge, or nil.
func (decoder *Decoder) Err() error { return decoder.err }

func (decoder *Decoder) resetEvent() {
	decoder.event.ID, decoder.event.Type = decoder.event.ID[:0], decoder.event.Type[:0]
	decoder.hasData, decoder.dataBorrowed, decoder.dispatched = false, false, false
}

func (decoder *Decoder) readLine() ([]byte, bool) {
	if decoder.afterCarriageReturn && len(decoder.input) > 0 {
		decoder.afterCarriageReturn = false
		decoder.input = bytes.TrimPrefix(decoder.input, []byte("\n"))
	}
	end := decoder.findLineEnd()
	if end < 0 {
		decoder.copyBorrowedData()
		if decoder.checkSize(len(decoder.partialLine) + len(decoder.input)) {
			decoder.partialLine = append(decoder.partialLine, decoder.input...)
		}
		decoder.input = nil
		return nil, false
	}
	line := decoder.input[:end]
	decoder.afterCarriageReturn = decoder.input[end] == '\r'
	decoder.input = decoder.input[end+1:]
	if len(decoder.partialLine) > 0 {
		decoder.partialLine = append(decoder.partialLine, line...)
		line, decoder.partialLine = decoder.partialLine, decoder.partialLine[:0]
	}
	withinLimit := decoder.checkSize(len(line))
	if !decoder.pastFirstLine {
		decoder.pastFirstLine = true
		line = bytes.TrimPrefix(line, []byte("\xef\xbb\xbf"))
	}
	return line, withinLimit
}

func (decoder *Decoder) findLineEnd() int {
	if decoder.hasCarriageReturn {
		return bytes.IndexAny(decoder.input, "\r\n")
	}
	return bytes.IndexByte(decoder.input, '\n')
}

func (decoder *Decoder) parseField(line []byte) {
	name, value, _ := bytes.Cut(line, []byte(":"))
	value = bytes.TrimPrefix(value, []byte(" "))
	switch string(name) {
	case "data":
		decoder.addData(value)
	case "id":
		decoder.event.ID = append(decoder.event.ID[:0], value...)
	case "event":
		decoder.event.Type = append(decoder.event.Type[:0], value...)
	case "error": // Sent by llama.cpp before September 2025.
		decoder.event.Type = append(decoder.event.Type[:0], name...)
		decoder.addData(value)
	}
}

func (decoder *Decoder) addData(value []byte) {
	if !decoder.hasData {
		decoder.event.Data, decoder.hasData, decoder.dataBorrowed = value, true, true
		return
	}
	decoder.copyBorrowedData()
	if decoder.checkSize(len(decoder.dataBuffer) + 1 + len(value)) {
		decoder.dataBuffer = append(append(decoder.dataBuffer, '\n'), value...)
		decoder.event.Data = decoder.dataBuffer
	}
}

func (decoder *Decoder) copyBorrowedData() {
	if decoder.dataBorrowed {
		decoder.dataBuffer = append(decoder.dataBuffer[:0], decoder.event.Data...)
		decoder.event.Data, decoder.dataBorrowed = decoder.dataBuffer, false
	}
}

func (decoder *Decoder) checkSize(size int) bool {
	if limit := cmp.Or(decoder.MaxEventBytes, DefaultMaxEventBytes); size > limit {
		decoder.err = fmt.Errorf("%w: limit is %d bytes", ErrEventTooLarge, limit)
	}
	return decoder.err == nil
}
