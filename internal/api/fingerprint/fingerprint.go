// Package fingerprint digests a JSON document so that whitespace, key order and
// the spelling of strings and numbers do not matter. Digests are stored, so the
// algorithm is part of the disk format.
package fingerprint

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

// Size is the length of a fingerprint in bytes.
const Size = 16

// Compute returns the fingerprint of body, which must have passed
// openai.ValidateJSON. Equal bodies have different fingerprints in different domains.
func Compute(domain string, body []byte) []byte {
	encoder := canonicalEncoder{input: body, output: make([]byte, 0, min(2*len(body)+64, 2*blockBytes))}
	encoder.output = append(append(encoder.output, domain...), 0)
	encoder.encodeValue()
	digest := sha256.Sum256(encoder.output)
	return digest[:Size]
}

const (
	// blockBytes is the length at which the encoding of a string or array is replaced by its digest.
	blockBytes = 4096
	// These tags are not valid in UTF-8, so they cannot occur in a string.
	digestTag    = 0xfe
	stringEndTag = 0xff
	surrogateTag = 0xfd
)

// canonicalEncoder converts JSON to a prefix-free encoding in one pass.
type canonicalEncoder struct {
	input  []byte
	output []byte
	// members is a stack of the open objects' members, as ranges of output.
	members []byteRange
}

type byteRange struct{ start, keyEnd, end int }

// peekToken skips whitespace and separators, and returns the next byte.
func (encoder *canonicalEncoder) peekToken() byte {
	for encoder.input[0] <= ' ' || encoder.input[0] == ',' || encoder.input[0] == ':' {
		encoder.input = encoder.input[1:]
	}
	return encoder.input[0]
}

func (encoder *canonicalEncoder) copyBytes(count int) {
	encoder.output = append(encoder.output, encoder.input[:count]...)
	encoder.input = encoder.input[count:]
}

// compactBlock replaces output[start:] with its digest once it has blockBytes.
func (encoder *canonicalEncoder) compactBlock(start int) {
	if len(encoder.output)-start >= blockBytes {
		digest := sha256.Sum256(encoder.output[start:])
		encoder.output = append(append(encoder.output[:start], digestTag), digest[:]...)
	}
}

func (encoder *canonicalEncoder) encodeValue() {
	switch encoder.peekToken() {
	case '{':
		encoder.encodeObject()
	case '[':
		encoder.copyBytes(1)
		for start := len(encoder.output); encoder.peekToken() != ']'; encoder.compactBlock(start) {
			encoder.encodeValue()
		}
		encoder.copyBytes(1)
	case '"':
		encoder.encodeString()
	default:
		encoder.encodeLiteral()
	}
}

// encodeObject sorts members by key. Duplicate keys keep their order, which decides their value.
func (encoder *canonicalEncoder) encodeObject() {
	encoder.copyBytes(1)
	start, stackSize := len(encoder.output), len(encoder.members)
	for encoder.peekToken() != '}' {
		member := byteRange{start: len(encoder.output)}
		encoder.encodeString()
		member.keyEnd = len(encoder.output)
		encoder.encodeValue()
		member.end = len(encoder.output)
		encoder.members = append(encoder.members, member)
	}
	output, members := encoder.output, encoder.members[stackSize:]
	slices.SortFunc(members, func(left, right byteRange) int {
		if order := bytes.Compare(output[left.start:left.keyEnd], output[right.start:right.keyEnd]); order != 0 {
			return order
		}
		return left.start - right.start
	})
	for _, member := range members {
		encoder.output = append(encoder.output, output[member.start:member.end]...)
	}
	encoder.output = append(encoder.output[:start], encoder.output[len(output):]...)
	encoder.members = encoder.members[:stackSize]
	encoder.compactBlock(start)
	encoder.copyBytes(1)
}

// encodeString unescapes a string. Blocks end at fixed offsets of the unescaped text, whatever its spelling.
func (encoder *canonicalEncoder) encodeString() {
	encoder.copyBytes(1)
	start := len(encoder.output)
	for quoteIndex := -1; ; {
		if quoteIndex < 0 {
			quoteIndex = bytes.IndexByte(encoder.input, '"')
		}
		escapeIndex := bytes.IndexByte(encoder.input[:quoteIndex], '\\')
		if escapeIndex < 0 {
			encoder.appendText(start, encoder.input[:quoteIndex])
			encoder.input = encoder.input[quoteIndex+1:]
			encoder.output = append(encoder.output, stringEndTag)
			return
		}
		encoder.appendText(start, encoder.input[:escapeIndex])
		var scratch [utf8.UTFMax]byte
		text, size := decodeEscape(scratch[:0], encoder.input[escapeIndex:])
		encoder.appendText(start, text)
		encoder.input = encoder.input[escapeIndex+size:]
		quoteIndex -= escapeIndex + size
	}
}

func (encoder *canonicalEncoder) appendText(start int, text []byte) {
	for len(text) > 0 {
		count := min(len(text), start+blockBytes-len(encoder.output))
		encoder.output, text = append(encoder.output, text[:count]...), text[count:]
		encoder.compactBlock(start)
	}
}

// decodeEscape appends the character of the escape sequence that starts input, and returns the sequence's length.
func decodeEscape(output, input []byte) ([]byte, int) {
	if input[1] != 'u' {
		return append(output, "\"\\/\b\f\n\r\t"[bytes.IndexByte([]byte(`"\/bfnrt`), input[1])]), 2
	}
	unit := parseCodeUnit(input)
	if !utf16.IsSurrogate(unit) {
		return utf8.AppendRune(output, unit), 6
	}
	if bytes.HasPrefix(input[6:], []byte(`\u`)) {
		if character := utf16.DecodeRune(unit, parseCodeUnit(input[6:])); character != utf8.RuneError {
			return utf8.AppendRune(output, character), 12
		}
	}
	return binary.BigEndian.AppendUint16(append(output, surrogateTag), uint16(unit)), 6
}

func parseCodeUnit(escape []byte) (unit rune) {
	for _, digit := range escape[2:6] {
		unit = unit<<4 | rune(digit&15+9*(digit>>6))
	}
	return unit
}

// encodeLiteral keeps integers exact, because a seed may exceed the precision of float64.
func (encoder *canonicalEncoder) encodeLiteral() {
	const maxExactInteger = 1 << 53
	length, isFloat := 0, false
	for ; encoder.input[length] > ' ' && encoder.input[length] != ',' && encoder.input[length] != ']' && encoder.input[length] != '}'; length++ {
		isFloat = isFloat || encoder.input[length] == '.' || (encoder.input[length] > '9' && encoder.input[0] <= '9')
	}
	literal := encoder.input[:length]
	encoder.input = encoder.input[length:]
	if isFloat {
		var scratch [32]byte
		if number, err := strconv.ParseFloat(string(literal), 64); err == nil && math.Abs(number) < maxExactInteger {
			format := byte('e')
			if number == math.Trunc(number) {
				format = 'f'
			}
			literal = strconv.AppendFloat(scratch[:0], number, format, -1, 64)
		}
	}
	encoder.output = append(append(encoder.output, literal...), ',')
}
