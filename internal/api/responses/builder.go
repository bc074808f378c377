package responses

import (
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/openai"
)

// bodyBuilder writes a chat request. It copies the client's values without decoding them, and keeps the first error.
type bodyBuilder struct {
	body []byte
	err  *openai.Error
}

// appendItem starts an array element or an object member.
func (builder *bodyBuilder) appendItem(fragments ...string) {
	if length := len(builder.body); length > 0 && builder.body[length-1] != '{' && builder.body[length-1] != '[' {
		builder.body = append(builder.body, ',')
	}
	builder.appendRaw(fragments...)
}

func (builder *bodyBuilder) appendRaw(fragments ...string) {
	for _, fragment := range fragments {
		builder.body = append(builder.body, fragment...)
	}
}

// appendMember writes nothing for an absent or null value.
func (builder *bodyBuilder) appendMember(name string, value field) {
	if value.isSet() {
		builder.appendItem(`"`, name, `":`, value.Raw)
	}
}

func (builder *bodyBuilder) copyMembers(object field, names ...string) {
	for _, name := range names {
		builder.appendMember(name, object.getMember(name))
	}
}

// checkValue returns isValid, and records an error if it is false.
func (builder *bodyBuilder) checkValue(value field, isValid bool, expected string) bool {
	if isValid || builder.err != nil {
		return isValid
	}
	path := value.buildPath()
	if value.isSet() {
		builder.err = openai.NewInvalidRequestError(path, "invalid_value", "Invalid value for '%s': expected %s, got %.64s.", path, expected, value.Raw)
	} else {
		builder.err = openai.NewInvalidRequestError(path, "missing_required_parameter", "Missing required parameter: '%s'; expected %s.", path, expected)
	}
	return false
}

func (builder *bodyBuilder) checkObject(value field) bool {
	return builder.checkValue(value, value.IsObject(), "an object")
}

// requireString returns value's JSON text, with its quotes.
func (builder *bodyBuilder) requireString(value field) string {
	builder.checkValue(value, value.Type == gjson.String, "a string")
	return value.Raw
}

func (builder *bodyBuilder) rejectUnsupported(value field, advice string) {
	if builder.err == nil {
		path := value.buildPath()
		builder.err = openai.NewInvalidRequestError(path, "unsupported_parameter", "Unsupported value for '%s': %.64s. %s", path, value.Raw, advice)
	}
}

// visitElements calls visit for each element of an array, until the first error.
func (builder *bodyBuilder) visitElements(array field, visit func(element field)) {
	if !builder.checkValue(array, array.IsArray(), "an array") {
		return
	}
	path, index := array.buildPath(), 0
	for _, element := range array.ForEach {
		if visit(field{Result: element, parentPath: path + "[" + strconv.Itoa(index) + "]"}); builder.err != nil {
			return
		}
		index++
	}
}

// field is a JSON value and its path in the client's request.
type field struct {
	gjson.Result
	parentPath, name string
}

func (value field) isSet() bool { return value.Type != gjson.Null }

func (value field) buildPath() string {
	if value.name == "" {
		return value.parentPath
	}
	return strings.TrimPrefix(value.parentPath+"."+value.name, ".")
}

func (value field) getMember(name string) field {
	return field{Result: value.Get(name), parentPath: value.buildPath(), name: name}
}
