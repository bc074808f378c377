// Package jsonwrite assembles JSON from fragments that are already valid, without decoding them.
package jsonwrite

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"unicode/utf8"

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

// EncodeCompact is Encode without the escapes of <, > and &, which make markup six times as large.
// It still escapes the Unicode line separators, at which some clients split lines.
func EncodeCompact(value any) []byte {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value)
	encoded := bytes.TrimSuffix(buffer.Bytes(), []byte("\n"))
	for _, separator := range []rune{'\u2028', '\u2029'} { // The encoder leaves them in a json.RawMessage.
		if raw := []byte(string(separator)); bytes.Contains(encoded, raw) {
			encoded = bytes.ReplaceAll(encoded, raw, fmt.Appendf(nil, `\u%x`, separator))
		}
	}
	return encoded
}

// QuoteCompact returns text as a JSON string in the form of EncodeCompact. It is for a client's text of any size.
func QuoteCompact(text string) string {
	if !utf8.ValidString(text) {
		return string(EncodeCompact(text))
	}
	var quoted strings.Builder
	quoted.Grow(len(text) + len(text)/8 + len(`""`))
	quoted.WriteByte('"')
	start := 0
	for index := range len(text) {
		switch character := text[index]; {
		case !mayNeedEscape[character]:
		case character == '"', character == '\\':
			quoted.WriteString(text[start:index])
			quoted.WriteByte('\\')
			start = index
		case character < ' ', strings.HasPrefix(text[index:], "\u2028"), strings.HasPrefix(text[index:], "\u2029"):
			return string(EncodeCompact(text))
		}
	}
	quoted.WriteString(text[start:])
	quoted.WriteByte('"')
	return quoted.String()
}

// mayNeedEscape includes the first byte of the Unicode line separators.
var mayNeedEscape = func() (table [256]bool) {
	for character := range table {
		table[character] = character < ' ' || character == '"' || character == '\\' || character == int("\u2028"[0])
	}
	return table
}()

// Encode is for types that hold only strings, integers and validated JSON, which always encode.
func Encode(value any) []byte {
	encoded, _ := json.Marshal(value)
	return encoded
}
