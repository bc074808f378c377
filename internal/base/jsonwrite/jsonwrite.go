// Package jsonwrite assembles JSON from fragments that are already valid, without decoding them.
package jsonwrite

import (
	"encoding/json"

	"github.com/tidwall/gjson"
)

// AppendSeparator appends a comma unless data is empty or ends at the start of an object or array.
func AppendSeparator(data []byte) []byte {
	if len(data) == 0 || data[len(data)-1] == '{' || data[len(data)-1] == '[' {
		return data
	}
	return append(data, ',')
}

// AppendRaw appends fragments unchanged.
func AppendRaw(data []byte, fragments ...string) []byte {
	for _, fragment := range fragments {
		data = append(data, fragment...)
	}
	return data
}

// AppendItem starts an array element or an object member with fragments.
func AppendItem(data []byte, fragments ...string) []byte {
	return AppendRaw(AppendSeparator(data), fragments...)
}

// AppendKey starts a field of an unclosed object or of a bare field list. rawKey includes its quotes.
func AppendKey(data []byte, rawKey string) []byte { return AppendItem(data, rawKey, ":") }

// AppendField appends a whole field. rawKey includes its quotes.
func AppendField(data []byte, rawKey, rawValue string) []byte {
	return AppendItem(data, rawKey, ":", rawValue)
}

// AppendList appends a bare list of fields or elements, which may be empty.
func AppendList(data, list []byte) []byte {
	if len(list) == 0 {
		return data
	}
	return append(AppendSeparator(data), list...)
}

// Quote returns text as a JSON string.
func Quote(text string) string { return string(gjson.AppendJSONString(nil, text)) }

// Encode is for types that hold only strings, integers and validated JSON, which always encode.
func Encode(value any) []byte {
	encoded, _ := json.Marshal(value)
	return encoded
}
