package jsonindex

import (
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"github.com/tidwall/gjson"
)

// Value is a part of a document. The zero value is absent.
type Value struct {
	// Raw is the value's JSON text.
	Raw      string
	document *document
	// start is the position of Raw, and nodeIndex the index of the first node at or after it.
	start, nodeIndex uint32
}

// View returns the root of source, which is valid JSON, without an index. A read then scans what it passes, but
// searches a string only for its quotes.
func View(source string) Value {
	start := skipSpace(source, 0)
	return Value{Raw: strings.TrimRight(source[start:], " \t\r\n"), document: &document{source: source}, start: uint32(start)}
}

// GetRoot returns the root of the value's document.
func (value Value) GetRoot() Value {
	root := View(value.document.source)
	root.document = value.document
	return root
}

// Contains reports whether other, of the same document, is value or a part of it.
func (value Value) Contains(other Value) bool {
	return value.start <= other.start && int(other.start-value.start) < len(value.Raw)
}

// findNode returns nil for a value without a node.
func (value Value) findNode() *node {
	if nodes := value.document.nodes; int(value.nodeIndex) < len(nodes) && nodes[value.nodeIndex].start == value.start {
		return &nodes[value.nodeIndex]
	}
	return nil
}

// findText returns the content of a string, unless that has yet to be decoded.
func (value Value) findText() (text string, isFound bool) {
	indexed := value.findNode()
	if indexed != nil && indexed.link > indexed.textStart {
		return unsafe.String(&value.document.texts[indexed.textStart], indexed.link-indexed.textStart), true
	}
	text = value.Raw[1:max(1, len(value.Raw)-1)]
	return text, indexed != nil || strings.IndexByte(text, '\\') < 0
}

// GetText returns the content of a string, with U+FFFD for a lone surrogate. It may alias the document.
func (value Value) GetText() string {
	if text, isFound := value.findText(); isFound {
		return text
	}
	text, _, hasLoneSurrogate := decodeText(make([]byte, 0, len(value.Raw)), value.Raw, 1)
	if hasLoneSurrogate {
		return gjson.Parse(value.Raw).Str
	}
	return unsafe.String(unsafe.SliceData(text), len(text))
}

// GetExactText is GetText with SurrogateTag and the code unit for a lone surrogate. The result may also alias *buffer.
func (value Value) GetExactText(buffer *[]byte) string {
	if text, isFound := value.findText(); isFound {
		return text
	}
	*buffer, _, _ = decodeText(slices.Grow((*buffer)[:0], len(value.Raw)), value.Raw, 1)
	return unsafe.String(unsafe.SliceData(*buffer), len(*buffer))
}

// BuildResult returns what gjson.Parse would return for Raw.
func (value Value) BuildResult() gjson.Result {
	switch getByte(value.Raw, 0) {
	case '"':
		return gjson.Result{Type: gjson.String, Raw: value.Raw, Str: value.GetText()}
	case '{', '[':
		return gjson.Result{Type: gjson.JSON, Raw: value.Raw}
	case 't':
		return gjson.Result{Type: gjson.True, Raw: value.Raw}
	case 'f':
		return gjson.Result{Type: gjson.False, Raw: value.Raw}
	case 'n', 0:
		return gjson.Result{Raw: value.Raw}
	default:
		number, _ := strconv.ParseFloat(value.Raw, 64) // A number that is out of range is infinite.
		return gjson.Result{Type: gjson.Number, Raw: value.Raw, Num: number}
	}
}

// GetMember returns the first member of an object that has the given name. It is absent for any other value.
func (value Value) GetMember(name string) Value {
	if getByte(value.Raw, 0) == '{' {
		for key, member := range value.VisitChildren {
			if rawName := key.Raw[1:max(1, len(key.Raw)-1)]; len(rawName) >= len(name) && key.GetText() == name {
				return member
			}
		}
	}
	return Value{}
}

// VisitChildren iterates over the members of an object, or over the elements of an array with absent keys.
func (value Value) VisitChildren(yield func(key, child Value) bool) {
	opening := getByte(value.Raw, 0)
	if opening != '{' && opening != '[' {
		return
	}
	reader := value.NewReader()
	for reader.Enter(); !reader.IsAtEnd(); {
		var key Value
		if opening == '{' {
			key = reader.ReadValue()
		}
		if !yield(key, reader.ReadValue()) {
			return
		}
	}
}
