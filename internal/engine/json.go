package engine

import (
	"strings"

	"github.com/tidwall/gjson"
)

// appendSeparator appends a comma unless data is empty or ends at the start of an object or array.
func appendSeparator(data []byte) []byte {
	if len(data) == 0 || data[len(data)-1] == '{' || data[len(data)-1] == '[' {
		return data
	}
	return append(data, ',')
}

// appendKey starts a field of an unclosed object or of a bare field list. rawKey includes its quotes.
func appendKey(data []byte, rawKey string) []byte {
	return append(append(appendSeparator(data), rawKey...), ':')
}

func appendField(data []byte, rawKey, rawValue string) []byte {
	return append(appendKey(data, rawKey), rawValue...)
}

// appendList appends a bare list of fields or elements, which may be empty.
func appendList(data, list []byte) []byte {
	if len(list) == 0 {
		return data
	}
	return append(appendSeparator(data), list...)
}

// isEmptyValue reports whether value is absent, null, or an empty string, array or object.
func isEmptyValue(value gjson.Result) bool {
	if value.Type == gjson.JSON {
		return strings.TrimSpace(value.Raw[1:len(value.Raw)-1]) == ""
	}
	return value.Type == gjson.Null || value.Raw == `""`
}
