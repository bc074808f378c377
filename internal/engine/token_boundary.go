package engine

import (
	"bytes"
	"unicode"
	"unicode/utf8"

	"github.com/tidwall/gjson"
)

// hasUnsentToken reports whether the last token in the payload's logprobs is missing from its text, as are a marker and
// the start of a character. A continuation would generate that token again.
func (payload *payload) hasUnsentToken() bool {
	entries := gjson.GetBytes(payload.chunk, "choices.0.logprobs.content").Array()
	if len(entries) == 0 {
		return false
	}
	text := payload.text
	if len(text) == 0 {
		text = payload.reasoning
	}
	token := readTokenBytes(entries[len(entries)-1])
	return len(text) == 0 || len(entries) > 1 && (len(token) == 0 || !bytes.HasSuffix(text, token))
}

func endsInPunctuation(text []byte) bool {
	character, _ := utf8.DecodeLastRune(text)
	return unicode.IsPunct(character)
}
