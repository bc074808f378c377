// Package fingerprint digests a JSON document so that whitespace, key order and
// the spelling of strings and numbers do not matter. Digests are stored, so the
// algorithm is part of the disk format.
package fingerprint

import (
	"bytes"
	"crypto/sha256"
	"math"
	"slices"
	"strconv"
	"strings"

	"lengthwise/internal/base/jsonindex"
)

// Size is the length of a fingerprint in bytes.
const Size = 16

// Compute returns the fingerprint of a document. Equal documents have different fingerprints in different domains.
func Compute(domain string, root jsonindex.Value) []byte {
	encoder := canonicalEncoder{input: root.NewReader(), output: make([]byte, 0, min(2*len(root.Raw)+64, 4*blockBytes))}
	encoder.output = append(append(encoder.output, domain...), 0)
	encoder.encodeValue()
	digest := sha256.Sum256(encoder.output)
	return digest[:Size]
}

const (
	// blockBytes is the length at which the encoding of a string or array is replaced by its digest.
	blockBytes = 4096
	// These tags and jsonindex.SurrogateTag are not valid in UTF-8, so they cannot occur in a string.
	digestTag    = 0xfe
	stringEndTag = 0xff
)

// canonicalEncoder converts JSON to a prefix-free encoding in one pass.
type canonicalEncoder struct {
	input  jsonindex.Reader
	output []byte
	// text is the buffer for a string that the index has not decoded.
	text []byte
	// members is a stack of the open objects' members, as ranges of output.
	members []byteRange
}

type byteRange struct{ start, keyEnd, end int }

// compactBlock replaces output[start:] with its digest once it has blockBytes.
func (encoder *canonicalEncoder) compactBlock(start int) {
	if len(encoder.output)-start >= blockBytes {
		digest := sha256.Sum256(encoder.output[start:])
		encoder.output = append(append(encoder.output[:start], digestTag), digest[:]...)
	}
}

func (encoder *canonicalEncoder) encodeValue() {
	switch encoder.input.Peek() {
	case '{':
		encoder.encodeObject()
	case '[':
		encoder.input.Enter()
		encoder.output = append(encoder.output, '[')
		for start := len(encoder.output); !encoder.input.IsAtEnd(); encoder.compactBlock(start) {
			encoder.encodeValue()
		}
		encoder.input.Leave()
		encoder.output = append(encoder.output, ']')
	case '"':
		encoder.encodeString()
	default:
		encoder.encodeLiteral()
	}
}

// encodeObject sorts members by key. Duplicate keys keep their order, which decides their value.
func (encoder *canonicalEncoder) encodeObject() {
	encoder.input.Enter()
	encoder.output = append(encoder.output, '{')
	start, stackSize := len(encoder.output), len(encoder.members)
	for !encoder.input.IsAtEnd() {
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
	encoder.input.Leave()
	encoder.output = append(encoder.output, '}')
}

// encodeString unescapes a string. Blocks end at fixed offsets of the unescaped text, whatever its spelling.
func (encoder *canonicalEncoder) encodeString() {
	encoder.output = append(encoder.output, '"')
	start := len(encoder.output)
	for text := encoder.input.ReadValue().GetExactText(&encoder.text); len(text) > 0; encoder.compactBlock(start) {
		count := min(len(text), start+blockBytes-len(encoder.output))
		encoder.output, text = append(encoder.output, text[:count]...), text[count:]
	}
	encoder.output = append(encoder.output, stringEndTag)
}

// encodeLiteral keeps integers exact, because a seed may exceed the precision of float64.
func (encoder *canonicalEncoder) encodeLiteral() {
	const maxExactInteger = 1 << 53
	literal := encoder.input.ReadValue().Raw
	if isNumber := literal[0] <= '9'; isNumber && strings.ContainsAny(literal, ".eE") {
		if number, err := strconv.ParseFloat(literal, 64); err == nil && math.Abs(number) < maxExactInteger {
			format := byte('e')
			if number == math.Trunc(number) {
				format = 'f'
			}
			encoder.output = append(strconv.AppendFloat(encoder.output, number, format, -1, 64), ',')
			return
		}
	}
	encoder.output = append(append(encoder.output, literal...), ',')
}
