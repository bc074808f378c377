package openai

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"
	"unicode/utf8"
	"unsafe"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonindex"
)

// Limits on the structure of a request body.
const (
	// MaxNestingDepth bounds the nesting of JSON arrays and objects.
	MaxNestingDepth = 64
	// MaxFieldCount bounds the fields of the request object, a message or a content part.
	MaxFieldCount = 256
)

// Document is a request body that has passed ValidateJSON.
type Document struct {
	// Body has no byte order mark and no surrounding whitespace.
	Body []byte
	Root jsonindex.Value
}

// ValidateJSON checks that body is one UTF-8 JSON object within MaxNestingDepth. The Document aliases body, which must
// not change afterwards. Its errors are of type *Error.
func ValidateJSON(body []byte) (Document, error) {
	body = bytes.Trim(bytes.TrimPrefix(body, []byte("\xef\xbb\xbf")), " \t\r\n")
	if len(body) == 0 {
		return Document{}, NewInvalidRequestError("", "invalid_json", "The request body is empty; expected a JSON object.")
	}
	if !utf8.Valid(body) {
		return Document{}, NewInvalidRequestError("", "invalid_json", "The request body is not valid UTF-8.")
	}
	switch root, isValid := jsonindex.Parse(aliasString(body), MaxNestingDepth); {
	case isValid && body[0] == '{':
		return Document{Body: body, Root: root}, nil
	case isValid:
		return Document{}, NewInvalidRequestError("", "invalid_json", "The request body must be a JSON object.")
	case ExceedsNestingDepth(body):
		return Document{}, NewInvalidRequestError("", "invalid_json",
			"The request body exceeds the JSON nesting limit of %d levels.", MaxNestingDepth)
	default:
		return Document{}, describeSyntaxError(body)
	}
}

// GetRootField returns the request object.
func (document Document) GetRootField() Field { return newField(document.Root, "", "") }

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
	return jsonindex.ExceedsDepth(aliasString(body), MaxNestingDepth)
}

// ParseBody returns the root of a body that passed ValidateJSON earlier. It reads nothing yet, and its strings alias
// body, which must not change afterwards.
func ParseBody(body []byte) Field { return newField(jsonindex.View(aliasString(body)), "", "") }

// GetParameter returns a top-level field of a body that passed ValidateJSON. The result does not alias body.
func GetParameter(body []byte, name string) gjson.Result {
	return gjson.Parse(strings.Clone(jsonindex.View(aliasString(body)).GetMember(name).Raw))
}

func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
