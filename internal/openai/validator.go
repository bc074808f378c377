package openai

import (
	"math"
	"slices"
	"strconv"

	"github.com/tidwall/gjson"
)

const maxQuotedBytes = 64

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
	if validator.err == nil {
		validator.err = NewInvalidRequestError(value.BuildPath(), code, format, arguments...)
	}
}

// RejectUnsupported records that value is valid in the API but that the gateway cannot honour it.
func (validator *Validator) RejectUnsupported(value Field, advice string) {
	if validator.err == nil {
		validator.Reject(value, "unsupported_parameter", "Unsupported value for '%s': %s. %s",
			value.BuildPath(), truncateText(value.Raw, maxQuotedBytes), advice)
	}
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
	array.locate()
	for _, element := range array.position.VisitChildren {
		if visit(newField(element, "", array.rootName)); validator.err != nil {
			return
		}
	}
}

// ReadObject refuses duplicate keys, because the gateway and the server could each use a different value.
func (validator *Validator) ReadObject(value Field) *Object {
	object := &Object{}
	validator.ReadObjectInto(object, value)
	return object
}

// ReadObjectInto is ReadObject with the memory of an object that is no longer needed.
func (validator *Validator) ReadObjectInto(object *Object, value Field) {
	value.locate()
	if object.field, object.Members = value, slices.Grow(object.Members[:0], 4); !validator.CheckObject(value) {
		return
	}
	for key, child := range value.position.VisitChildren {
		member := newField(child, key.GetText(), value.rootName)
		for index := range object.Members {
			if object.Members[index].Name == member.Name {
				validator.Reject(member, "duplicate_parameter", "Duplicate parameter: '%s'.", member.BuildPath())
				return
			}
		}
		if len(object.Members) == MaxFieldCount {
			validator.Reject(value, "invalid_value", "An object has more than %d fields.", MaxFieldCount)
			return
		}
		object.Members = append(object.Members, member)
	}
}

// objectReader validates the members of one object by name.
type objectReader struct {
	Validator
	Object
}

func readObject(value Field) *objectReader {
	object := &objectReader{}
	object.ReadObjectInto(&object.Object, value)
	return object
}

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
