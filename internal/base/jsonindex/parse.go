// Package jsonindex validates a JSON document in one pass, which also decodes its long strings and records where its
// long values end. Later reads then cost as much as the document's structure, however long its strings are.
// See journal/request-parsing.md.
package jsonindex

import (
	"math"
	"strings"
)

const (
	// minIndexedBytes is the size of the shortest value with a node. Scanning a shorter one again costs as little.
	minIndexedBytes = 48
	// bytesPerNode bounds the index to half of the document's size. The values past that bound are scanned when read.
	bytesPerNode = 32
)

// document is a JSON text and its index.
type document struct {
	source string
	// nodes is sorted by start.
	nodes []node
	// texts holds the decoded content of the strings that have a node and an escape sequence.
	texts []byte
}

// node describes source[start:end].
type node struct {
	start, end uint32
	// For a string, the content is texts[textStart:link], or needs no decoding if that is empty.
	// For an array or object, link is the index of the first node after it.
	textStart, link uint32
}

// Parse returns the root of source, or false unless source is one JSON value that nests at most maxDepth levels.
// It does not check that source is UTF-8.
func Parse(source string, maxDepth int) (root Value, isValid bool) {
	if len(source) > math.MaxUint32 {
		return Value{}, false
	}
	parsed := &document{source: source, nodes: make([]node, 0, 4+len(source)/512)}
	start := skipSpace(source, 0)
	end := parsed.parseValue(start, maxDepth)
	if end == invalid || skipSpace(source, end) != len(source) {
		return Value{}, false
	}
	return Value{Raw: source[start:end], document: parsed, start: uint32(start)}, true
}

// invalid is the end of a malformed value.
const invalid = -1

func skipSpace(source string, position int) int {
	for ; position < len(source); position++ {
		if character := source[position]; character > ' ' ||
			character != ' ' && character != '\n' && character != '\t' && character != '\r' {
			break
		}
	}
	return position
}

// getByte returns 0 past the end of source.
func getByte(source string, position int) byte {
	if uint(position) < uint(len(source)) {
		return source[position]
	}
	return 0
}

func (parsed *document) hasFreeNode() bool {
	return len(parsed.nodes) < 4+len(parsed.source)/bytesPerNode
}

// parseValue returns the end of the value at start.
func (parsed *document) parseValue(start, maxDepth int) (end int) {
	switch getByte(parsed.source, start) {
	case '"':
		return parsed.parseString(start)
	case '{':
		return parsed.parseContainer(start, maxDepth, '}')
	case '[':
		return parsed.parseContainer(start, maxDepth, ']')
	case 't':
		return parseWord(parsed.source, start, "true")
	case 'f':
		return parseWord(parsed.source, start, "false")
	case 'n':
		return parseWord(parsed.source, start, "null")
	default:
		return parseNumber(parsed.source, start)
	}
}

func (parsed *document) parseContainer(start, maxDepth int, closing byte) (end int) {
	if maxDepth == 0 {
		return invalid
	}
	nodeIndex, hasNode := len(parsed.nodes), parsed.hasFreeNode()
	if hasNode {
		parsed.nodes = append(parsed.nodes, node{start: uint32(start)})
	}
	if end = parsed.parseChildren(start+1, maxDepth-1, closing); end == invalid {
		return invalid
	}
	if end-start < minIndexedBytes {
		parsed.nodes = parsed.nodes[:nodeIndex]
	} else if hasNode {
		parsed.nodes[nodeIndex].end, parsed.nodes[nodeIndex].link = uint32(end), uint32(len(parsed.nodes))
	}
	return end
}

// parseChildren returns the position after closing.
func (parsed *document) parseChildren(position, maxDepth int, closing byte) (end int) {
	source := parsed.source
	if position = skipSpace(source, position); getByte(source, position) == closing {
		return position + 1
	}
	for {
		if closing == '}' {
			if position = parsed.parseKey(position); position == invalid {
				return invalid
			}
		}
		if position = parsed.parseValue(position, maxDepth); position == invalid {
			return invalid
		}
		switch position = skipSpace(source, position); getByte(source, position) {
		case closing:
			return position + 1
		case ',':
			position = skipSpace(source, position+1)
		default:
			return invalid
		}
	}
}

// parseKey returns the start of the member's value.
func (parsed *document) parseKey(position int) (valueStart int) {
	if getByte(parsed.source, position) != '"' {
		return invalid
	}
	if position = parsed.parseString(position); position == invalid {
		return invalid
	}
	if position = skipSpace(parsed.source, position); getByte(parsed.source, position) != ':' {
		return invalid
	}
	return skipSpace(parsed.source, position+1)
}

func (parsed *document) parseString(start int) (end int) {
	source, textStart, hasLoneSurrogate := parsed.source, len(parsed.texts), false
	switch end = skipPlainText(source, start+1); getByte(source, end) {
	case '"':
		end++
	case '\\':
		if parsed.texts == nil {
			parsed.texts = make([]byte, 0, len(source)-start)
		}
		parsed.texts, end, hasLoneSurrogate = decodeText(append(parsed.texts, source[start+1:end]...), source, end)
	default:
		return invalid
	}
	if end-start < minIndexedBytes || hasLoneSurrogate || !parsed.hasFreeNode() {
		parsed.texts = parsed.texts[:textStart]
	} else {
		parsed.nodes = append(parsed.nodes, node{uint32(start), uint32(end), uint32(textStart), uint32(len(parsed.texts))})
	}
	return end
}

func parseWord(source string, start int, word string) (end int) {
	if !strings.HasPrefix(source[start:], word) {
		return invalid
	}
	return start + len(word)
}

func parseNumber(source string, position int) (end int) {
	if getByte(source, position) == '-' {
		position++
	}
	if getByte(source, position) == '0' {
		position++
	} else {
		position = parseDigits(source, position)
	}
	if getByte(source, position) == '.' {
		position = parseDigits(source, position+1)
	}
	if marker := getByte(source, position); marker == 'e' || marker == 'E' {
		if sign := getByte(source, position+1); sign == '+' || sign == '-' {
			position++
		}
		position = parseDigits(source, position+1)
	}
	return position
}

func parseDigits(source string, start int) (end int) {
	for end = start; getByte(source, end)-'0' <= 9; {
		end++
	}
	if end == start {
		return invalid
	}
	return end
}
