package openai

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"strconv"
	"unicode/utf8"

	"github.com/tidwall/gjson"
)

// Limits on the structure of a request body.
const (
	// MaxNestingDepth bounds the nesting of JSON arrays and objects.
	MaxNestingDepth = 64
	// MaxFieldCount bounds the fields of the request object, a message or a content part.
	MaxFieldCount = 256

	maxQuotedBytes = 64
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
			for index++; index < len(body) && body[index] != '"'; index++ {
				if body[index] == '\\' {
					index++
				}
			}
		}
	}
	return false
}

type field struct {
	name  string
	value gjson.Result
}

// objectReader reads the typed fields of one JSON object and keeps the first error.
// A null field is treated as absent.
type objectReader struct {
	path   string
	fields []field
	err    *Error
}

// readObject refuses duplicate keys, because the gateway and the server could each use a different value.
func readObject(path string, value gjson.Result) *objectReader {
	object := &objectReader{path: path}
	if !value.IsObject() {
		object.err = newValueError(path, "an object", value)
		return object
	}
	for key, member := range value.ForEach {
		if object.find(key.Str).Exists() {
			param := object.buildPath(truncateText(key.Str, maxQuotedBytes))
			object.err = NewInvalidRequestError(param, "duplicate_parameter", "Duplicate parameter: '%s'.", param)
			break
		}
		if len(object.fields) == MaxFieldCount {
			object.err = NewInvalidRequestError(path, "invalid_value", "An object has more than %d fields.", MaxFieldCount)
			break
		}
		object.fields = append(object.fields, field{key.Str, member})
	}
	return object
}

func newValueError(param, expected string, actual gjson.Result) *Error {
	if !actual.Exists() {
		return NewInvalidRequestError(param, "missing_required_parameter",
			"Missing required parameter: '%s'; expected %s.", param, expected)
	}
	return NewInvalidRequestError(param, "invalid_value",
		"Invalid value for '%s': expected %s, got %s.", param, expected, truncateText(actual.Raw, maxQuotedBytes))
}

func (object *objectReader) buildPath(name string) string {
	if object.path == "" {
		return name
	}
	return object.path + "." + name
}

func buildElementPath(path string, index int) string { return path + "[" + strconv.Itoa(index) + "]" }

func (object *objectReader) find(name string) gjson.Result {
	for index := range object.fields {
		if object.fields[index].name == name {
			return object.fields[index].value
		}
	}
	return gjson.Result{}
}

func (object *objectReader) getValue(name string) gjson.Result {
	if value := object.find(name); value.Type != gjson.Null {
		return value
	}
	return gjson.Result{}
}

func (object *objectReader) hasField(name string) bool { return object.getValue(name).Exists() }

func (object *objectReader) recordError(err *Error) {
	if object.err == nil {
		object.err = err
	}
}

func (object *objectReader) rejectField(name, expected string) {
	object.recordError(newValueError(object.buildPath(name), expected, object.getValue(name)))
}

func (object *objectReader) getBool(name string) bool {
	value := object.getValue(name)
	if value.Exists() && !value.IsBool() {
		object.rejectField(name, "a boolean")
	}
	return value.Type == gjson.True
}

func (object *objectReader) getString(name string) string {
	value := object.getValue(name)
	if value.Exists() && value.Type != gjson.String {
		object.rejectField(name, "a string")
	}
	return value.Str
}

func (object *objectReader) requireString(name string) string {
	text := object.getValue(name).Str
	if text == "" {
		object.rejectField(name, "a non-empty string")
	}
	return text
}

// getInteger returns 0 for an absent or invalid field.
func (object *objectReader) getInteger(name string, minimum, maximum int) int {
	value := object.getValue(name)
	if value.Exists() && (!isNumberInRange(value, minimum, maximum) || value.Num != math.Trunc(value.Num)) {
		object.rejectField(name, "an integer from "+strconv.Itoa(minimum)+" to "+strconv.Itoa(maximum))
		return 0
	}
	return int(value.Num)
}

func (object *objectReader) checkNumber(name string, minimum, maximum int) {
	if value := object.getValue(name); value.Exists() && !isNumberInRange(value, minimum, maximum) {
		object.rejectField(name, "a number from "+strconv.Itoa(minimum)+" to "+strconv.Itoa(maximum))
	}
}

func isNumberInRange(value gjson.Result, minimum, maximum int) bool {
	return value.Type == gjson.Number && value.Num >= float64(minimum) && value.Num <= float64(maximum)
}
