package adminclient

import (
	"fmt"
	"io"
	"reflect"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
)

// writeText is fmt.Fprintf with every string argument escaped. Servers, discovery files and
// clients choose some of them, and a control character would reach the operator's terminal.
func writeText(output io.Writer, format string, arguments ...any) {
	for index, argument := range arguments {
		if value := reflect.ValueOf(argument); value.Kind() == reflect.String {
			arguments[index] = escapeText(value.String())
		}
	}
	fmt.Fprintf(output, format, arguments...)
}

// escapeText replaces each character that is not printable with its Go escape sequence.
func escapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsPrint(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

// escapeJSON escapes what encoding/json leaves raw in strings: DEL, C1 controls and format characters.
func escapeJSON(encoded []byte) string {
	var escaped strings.Builder
	for _, character := range string(encoded) {
		if character == '\n' || unicode.IsPrint(character) {
			escaped.WriteRune(character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			fmt.Fprintf(&escaped, `\u%04x`, unit)
		}
	}
	return escaped.String()
}
