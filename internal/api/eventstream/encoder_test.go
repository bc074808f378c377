package eventstream

import (
	"bytes"
	"encoding/json"
	"testing"
	"unicode/utf8"
)

func FuzzAppendQuoted(f *testing.F) {
	f.Add("plain \"quoted\" \\ \r\n\t\x00 é 😀 \u2028\u0085")
	f.Add("cut \xf0\x9f")
	f.Fuzz(func(t *testing.T, text string) {
		var encoder Encoder
		encoder.AppendQuoted([]byte(text))
		var actual string
		if err := json.Unmarshal(encoder.buffer, &actual); err != nil || actual != string([]rune(text)) {
			t.Errorf("expected %q, actual %q with error %v", text, actual, err)
		}
		if !utf8.Valid(encoder.buffer) || bytes.ContainsAny(encoder.buffer, "\r\n\u0085\u2028\u2029") {
			t.Errorf("expected one line of UTF-8, actual %q", encoder.buffer)
		}
	})
}
