package httpstream

import (
	"errors"
	"math"
	"strings"
)

// maxChunkBytes bounds the declared size of one HTTP chunk.
const maxChunkBytes = 1 << 40

var errMalformedChunk = errors.New("malformed chunked transfer encoding")

type framingState uint8

const (
	stateSizeStart framingState = iota
	stateSize
	stateExtension
	stateData
	stateDataEnd
	stateTrailerStart
	stateTrailer
	stateComplete
)

// bodyDecoder removes HTTP/1.1 body framing from whatever bytes have arrived.
// net/http's chunked reader blocks inside a partial chunk, which would hold back the events before it.
type bodyDecoder struct {
	chunked bool
	state   framingState
	// remaining counts the unread bytes of the chunk, or of the body if it is not chunked.
	remaining int64
}

// newBodyDecoder takes a negative contentLength for a body that ends with the connection.
func newBodyDecoder(chunked bool, contentLength int64) bodyDecoder {
	switch {
	case chunked:
		return bodyDecoder{chunked: true}
	case contentLength == 0:
		return bodyDecoder{state: stateComplete}
	case contentLength < 0:
		return bodyDecoder{state: stateData, remaining: math.MaxInt64}
	default:
		return bodyDecoder{state: stateData, remaining: contentLength}
	}
}

func (decoder *bodyDecoder) isComplete() bool { return decoder.state == stateComplete }

// decodeFragment returns the next run of body bytes in input, which may be empty, and the unconsumed input.
func (decoder *bodyDecoder) decodeFragment(input []byte) (fragment, remainder []byte, err error) {
	for ; len(input) > 0 && decoder.state != stateData; input = input[1:] {
		if decoder.isComplete() {
			return nil, input, nil
		}
		if !decoder.consumeFramingByte(input[0]) {
			return nil, input, errMalformedChunk
		}
	}
	length := min(int64(len(input)), decoder.remaining)
	if decoder.remaining -= length; decoder.remaining == 0 && decoder.state == stateData {
		decoder.state = stateComplete
		if decoder.chunked {
			decoder.state = stateDataEnd
		}
	}
	return input[:length], input[length:], nil
}

// consumeFramingByte returns false if character is invalid in the current state.
func (decoder *bodyDecoder) consumeFramingByte(character byte) bool {
	switch {
	case character == '\r':
	case character == '\n':
		return decoder.endLine()
	case decoder.state == stateDataEnd:
		return false
	case decoder.state == stateTrailerStart:
		decoder.state = stateTrailer
	case decoder.state == stateSize && (character == ';' || character == ' ' || character == '\t'):
		decoder.state = stateExtension
	case decoder.state == stateSizeStart, decoder.state == stateSize:
		digit := strings.IndexByte("0123456789abcdefABCDEF", character)
		if digit >= 16 {
			digit -= len("abcdef")
		}
		decoder.state, decoder.remaining = stateSize, decoder.remaining*16+int64(digit)
		return digit >= 0 && decoder.remaining <= maxChunkBytes
	}
	return true
}

func (decoder *bodyDecoder) endLine() bool {
	switch {
	case decoder.state == stateSizeStart:
		return false
	case decoder.state == stateDataEnd:
		decoder.state = stateSizeStart
	case decoder.state == stateTrailerStart:
		decoder.state = stateComplete
	case decoder.remaining == 0:
		decoder.state = stateTrailerStart
	default:
		decoder.state = stateData
	}
	return true
}
