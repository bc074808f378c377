package openai

import (
	"math"
	"slices"
	"strconv"

	"github.com/tidwall/gjson"
)

const maxQuotedBytes = 64

// Field is a JSON value and its path in the client's request. A null value counts as absent.
type Field struct {
	gjson.Result
	// Name is the member's name, or empty for an array element or the root.
	Name       string
	parentPath string
}

// IsSet reports whether the value is present and not null.
func (value Field) IsSet() bool { return value.Type != gjson.Null }

// BuildPath returns a path such as "messages[0].content".
func (value Field) BuildPath() string {
	if value.Name == "" || value.parentPath == "" {
		return value.parentPath + truncateText(value.Name, maxQuotedBytes)
	}
	return value.parentPath + "." + truncateText(value.Name, maxQuotedBytes)
}

// GetMember returns a member of an object. name must contain no gjson path syntax.
func (value Field) GetMember(name string) Field {
	return Field{Result: value.Get(name), Name: name, parentPath: value.BuildPath()}
}

// Object holds the members of one JSON object, for repeated lookups.
type Object struct {
	Members []Field
	path    string
}

// GetMember returns the member with the given name, which may be absent.
func (object Object) GetMember(name string) Field {
	for index := range object.Members {
		if member := &object.Members[index]; member.Name == name && member.IsSet() {
			return *member
		}
	}
	return Field{Name: name, parentPath: object.path}
}

// Validator checks the fields of a request body and keeps the first error. Its zero value is ready for use.
type Validator struct{ err *Error }

// GetError returns the first error, which is of type *Error, or nil.
func (validator *Validator) GetError() error {
	if validator.err == nil {
		return nil
	}
	return validator.err
}

// RecordError keeps err, which may be nil, unless there is an earlier error.
func (validator *Validator) RecordError(err *Error) {
	if validator.err == nil {
		validator.err = err
	}
}

// Reject records a 400 error about value.
func (validator *Validator) Reject(value Field, code, format string, arguments ...any) {
	validator.RecordError(NewInvalidRequestError(value.BuildPath(), code, format, arguments...))
}

// RejectUnsupported records that value is valid in the API but that the gateway cannot honour it.
func (validator *Validator) RejectUnsupported(value Field, advice string) {
	validator.Reject(value, "unsupported_parameter", "Unsupported value for '%s': %s. %s",
		value.BuildPath(), truncateText(value.Raw, maxQuotedBytes), advice)
}

// Check returns isValid, and records an error if it is false.
func (validator *Validator) Check(value Field, isValid bool, expected string) bool {
	switch {
	case isValid || validator.err != nil:
	case value.IsSet():
		validator.Reject(value, "invalid_value", "Invalid value for '%s': expected %s, got %s.",
			value.BuildPath(), expected, truncateText(value.Raw, maxQuotedBytes))
	default:
		validator.Reject(value, "missing_required_parameter", "Missing required parameter: '%s'; expected %s.", value.BuildPath(), expected)
	}
	return isValid
}

// CheckObject reports whether value is an object.
func (validator *Validator) CheckObject(value Field) bool {
	return validator.Check(value, value.IsObject(), "an object")
}

// RequireRawString returns a string's JSON text, with its quotes.
func (validator *Validator) RequireRawString(value Field) string {
	if !validator.Check(value, value.Type == gjson.String, "a string") {
		return `""`
	}
	return value.Raw
}

// GetBool returns false for an absent or invalid value.
func (validator *Validator) GetBool(value Field) bool {
	validator.Check(value, !value.IsSet() || value.IsBool(), "a boolean")
	return value.Type == gjson.True
}

// GetInteger returns 0 for an absent or invalid value.
func (validator *Validator) GetInteger(value Field, minimum, maximum int) int {
	if value.IsSet() && (!isNumberInRange(value, minimum, maximum) || value.Num != math.Trunc(value.Num)) {
		validator.Check(value, false, "an integer from "+strconv.Itoa(minimum)+" to "+strconv.Itoa(maximum))
		return 0
	}
	return int(value.Num)
}

func (validator *Validator) checkNumber(value Field, minimum, maximum int) {
	if value.IsSet() && !isNumberInRange(value, minimum, maximum) {
		validator.Check(value, false, "a number from "+strconv.Itoa(minimum)+" to "+strconv.Itoa(maximum))
	}
}

func isNumberInRange(value Field, minimum, maximum int) bool {
	return value.Type == gjson.Number && value.Num >= float64(minimum) && value.Num <= float64(maximum)
}

// VisitElements calls visit for each element of an array, until the first error.
func (validator *Validator) VisitElements(array Field, visit func(element Field)) {
	if !validator.Check(array, array.IsArray(), "an array") {
		return
	}
	path, index := array.BuildPath(), 0
	for _, element := range array.ForEach {
		if visit(Field{Result: element, parentPath: path + "[" + strconv.Itoa(index) + "]"}); validator.err != nil {
			return
		}
		index++
	}
}

// ReadObject refuses duplicate keys, because the gateway and the server could each use a different value.
func (validator *Validator) ReadObject(value Field) Object {
	object := Object{path: value.BuildPath()}
	if !validator.CheckObject(value) {
		return object
	}
	object.Members = make([]Field, 0, 2)
	for key, result := range value.ForEach {
		member := Field{Result: result, Name: key.Str, parentPath: object.path}
		if slices.ContainsFunc(object.Members, func(other Field) bool { return other.Name == key.Str }) {
			validator.Reject(member, "duplicate_parameter", "Duplicate parameter: '%s'.", member.BuildPath())
			break
		}
		if len(object.Members) == MaxFieldCount {
			validator.Reject(value, "invalid_value", "An object has more than %d fields.", MaxFieldCount)
			break
		}
		object.Members = append(object.Members, member)
	}
	return object
}

// objectReader validates the members of one object by name.
type objectReader struct {
	Validator
	Object
}

func readObject(path string, value gjson.Result) *objectReader {
	object := &objectReader{}
	object.Object = object.ReadObject(Field{Result: value, parentPath: path})
	return object
}

func (object *objectReader) getValue(name string) gjson.Result { return object.GetMember(name).Result }

func (object *objectReader) hasField(name string) bool { return object.GetMember(name).IsSet() }

func (object *objectReader) getBool(name string) bool { return object.GetBool(object.GetMember(name)) }

func (object *objectReader) rejectField(name, expected string) {
	object.Check(object.GetMember(name), false, expected)
}

func (object *objectReader) getString(name string) string {
	value := object.GetMember(name)
	object.Check(value, !value.IsSet() || value.Type == gjson.String, "a string")
	return value.Str
}

func (object *objectReader) requireString(name string) string {
	value := object.GetMember(name)
	object.Check(value, value.Str != "", "a non-empty string")
	return value.Str
}
