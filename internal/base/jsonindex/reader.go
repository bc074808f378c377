package jsonindex

// Reader passes over the tokens of a document in order. A key is a value of its own.
type Reader struct {
	document  *document
	position  int
	nodeIndex uint32
}

// NewReader returns a reader that stands before value, which must not be absent.
func (value Value) NewReader() Reader {
	return Reader{value.document, int(value.start), value.nodeIndex}
}

// Peek skips whitespace and separators, and returns the next byte, or 0 at the end of the document.
func (reader *Reader) Peek() byte {
	for source := reader.document.source; reader.position < len(source); reader.position++ {
		if character := source[reader.position]; character > ' ' && character != ',' && character != ':' {
			return character
		}
	}
	return 0
}

// IsAtEnd reports whether the current array or object has no further child.
func (reader *Reader) IsAtEnd() bool {
	character := reader.Peek()
	return character == '}' || character == ']' || character == 0
}

// Enter passes the opening bracket that Peek has returned.
func (reader *Reader) Enter() {
	if reader.getValue().findNode() != nil {
		reader.nodeIndex++
	}
	reader.position++
}

// Leave passes the closing bracket that IsAtEnd has found.
func (reader *Reader) Leave() { reader.position++ }

// getValue returns the value at the reader's position, without Raw.
func (reader *Reader) getValue() Value {
	return Value{document: reader.document, start: uint32(reader.position), nodeIndex: reader.nodeIndex}
}

// ReadValue passes the next value.
func (reader *Reader) ReadValue() Value {
	first, source := reader.Peek(), reader.document.source
	value := reader.getValue()
	switch indexed := value.findNode(); {
	case indexed != nil && first == '"':
		reader.position, reader.nodeIndex = int(indexed.end), reader.nodeIndex+1
	case indexed != nil:
		reader.position, reader.nodeIndex = int(indexed.end), indexed.link
	case first == '"':
		reader.position = skipString(source, reader.position)
	case first == '{' || first == '[': // Nothing in a container without a node has one.
		reader.position = skipContainer(source, reader.position)
	default:
		reader.position = skipLiteral(source, reader.position)
	}
	value.Raw = source[value.start:reader.position]
	return value
}

func skipContainer(source string, position int) (end int) {
	for depth := 0; position < len(source); position++ {
		switch source[position] {
		case '"':
			position = skipString(source, position) - 1
		case '{', '[':
			depth++
		case '}', ']':
			if depth--; depth == 0 {
				return position + 1
			}
		}
	}
	return position
}

func skipLiteral(source string, position int) (end int) {
	for ; position < len(source); position++ {
		if character := source[position]; character <= ' ' || character == ',' || character == ']' || character == '}' {
			break
		}
	}
	return position
}

// ExceedsDepth reports whether source nests more than maxDepth levels. It accepts malformed input.
func ExceedsDepth(source string, maxDepth int) bool {
	for position, depth := 0, 0; position < len(source); position++ {
		switch source[position] {
		case '"':
			position = skipString(source, position) - 1
		case '{', '[':
			if depth++; depth > maxDepth {
				return true
			}
		case '}', ']':
			depth--
		}
	}
	return false
}
