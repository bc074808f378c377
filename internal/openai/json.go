package openai

import (
	"bytes"
	"encoding/json"
	"errors"
	"unicode/utf8"
	"unsafe"

	"github.com/tidwall/gjson"
)

// Limits on the structure of a request body.
const (
	// MaxNestingDepth bounds the nesting of JSON arrays and objects.
	MaxNestingDepth = 64
	// MaxFieldCount bounds the fields of the request object, a message or a content part.
	MaxFieldCount = 256
)

// ValidateJSON checks that body is one UTF-8 JSON object within MaxNestingDepth.
// It returns body without a byte order mark and surrounding whitespace. Its errors are of type *Error.
func ValidateJSON(body []byte) ([]byte, error) {
	body = bytes.Trim(bytes.TrimPrefix(body, []byte("\xef\xbb\xbf")), " \t\r\n")
	switch {
	case len(body) == 0:
		return nil, NewInvalidRequestError("", "invalid_json", "The request body is empty; expected a JSON object.")
	case !utf8.Valid(body):
		return nil, NewInvalidRequestError("", "invalid_json", "The request body is not valid UTF-8.")
	case ExceedsNestingDepth(body):
		return nil, NewInvalidRequestError("", "invalid_json",
			"The request body exceeds the JSON nesting limit of %d levels.", MaxNestingDepth)
	case !gjson.ValidBytes(body):
		return nil, describeSyntaxError(body)
	case body[0] != '{':
		return nil, NewInvalidRequestError("", "invalid_json", "The request body must be a JSON object.")
	}
	return body, nil
}

func describeSyntaxError(body []byte) *Error {
	if syntaxError, ok := errors.AsType[*json.SyntaxError](json.Unmarshal(body, &struct{}{})); ok {
		return NewInvalidRequestError("", "invalid_json",
			"The request body is not valid JSON: %v at byte %d.", syntaxError, syntaxError.Offset)
	}
	return NewInvalidRequestError("", "invalid_json", "The request body is not valid JSON.")
}

// ExceedsNestingDepth reports whether body nests deeper than MaxNestingDepth.
// It runs before any recursive parser, so it accepts malformed input.
func ExceedsNestingDepth(body []byte) bool {
	depth := 0
	for index := 0; index < len(body); index++ {
		switch body[index] {
		case '{', '[':
			if depth++; depth > MaxNestingDepth {
				return true
			}
		case '}', ']':
			depth--
		case '"':
			index = findStringEnd(body, index)
		}
	}
	return false
}

// findStringEnd returns the index of the quote that closes the string at start, or len(body).
func findStringEnd(body []byte, start int) int {
	for index := start; ; {
		offset := bytes.IndexByte(body[index+1:], '"')
		if offset < 0 {
			return len(body)
		}
		index += 1 + offset
		if backslashCount := index - len(bytes.TrimRight(body[:index], `\`)); backslashCount%2 == 0 {
			return index
		}
	}
}

// ParseBody returns the root of a body that passed ValidateJSON. Its strings alias body, which must not change afterwards.
func ParseBody(body []byte) Field {
	return Field{Result: gjson.Parse(unsafe.String(unsafe.SliceData(body), len(body)))}
}
