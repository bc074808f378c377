package engine

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
)

// maxTextPartCount bounds the parts into which calls may divide a text, and thereby the cost of finding its tokens.
const maxTextPartCount = 64

// selectTextLogprobs returns the bare logprobs field for the text of a whole response's choice, or nil. The response
// has one list for all tokens, including those of the reasoning, the calls and their markup. If the list does not
// spell the text, all of it after the reasoning remains.
func selectTextLogprobs(logprobs gjson.Result, reasoning, text string) []byte {
	if reasoning != "" { // These line feeds belong to the chat template.
		text = strings.TrimLeft(text, "\n")
	}
	entries := logprobs.Get("content").Array()
	if len(entries) == 0 || strings.TrimSpace(text) == "" {
		return nil
	}
	tokens := make([]string, len(entries))
	for index, entry := range entries {
		tokens[index] = string(readTokenBytes(entry))
	}
	_, position, _ := findTokenRun(tokens, strings.TrimSpace(reasoning))
	var selected []gjson.Result
	for count := 0; count < maxTextPartCount && strings.TrimSpace(text) != ""; count++ {
		start, end, remainder := findTokenRun(tokens[position:], text)
		if end == 0 {
			break
		}
		selected, position, text = append(selected, entries[position+start:position+end]...), position+end, remainder
	}
	if len(selected) == 0 {
		selected = entries[position:]
	}
	field := []byte(`"logprobs":{"content":[`)
	for _, entry := range selected {
		field = jsonwrite.AppendItem(field, entry.Raw)
	}
	return append(field, "]}"...)
}

// findTokenRun returns the range of tokens that spells the longest prefix of text, and the text after that prefix.
func findTokenRun(tokens []string, text string) (start, end int, remainder string) {
	remainder = text
	for index := 0; index < len(tokens) && remainder != ""; {
		count, rest := matchTokens(tokens[index:], text)
		if len(rest) < len(remainder) {
			start, end, remainder = index, index+count, rest
		}
		index += max(1, count)
	}
	return start, end, remainder
}

// matchTokens returns the number of leading tokens that spell a prefix of text, and the text after that prefix. A
// parser may have trimmed the first and the last token.
func matchTokens(tokens []string, text string) (count int, remainder string) {
	// An engine names part of a character by U+FFFD or by nothing. skippableByteCount bounds the text of such parts.
	skippableByteCount := 0
	for ; count < len(tokens) && text != ""; count++ {
		token := tokens[count]
		if count == 0 && !strings.HasPrefix(text, token) {
			if token = strings.TrimLeftFunc(token, unicode.IsSpace); token == "" {
				break
			}
		}
		rest, skippable, isMatch := matchToken(token, text, skippableByteCount)
		if !isMatch {
			break
		}
		text, skippableByteCount = rest, skippable
	}
	for ; skippableByteCount > 0 && !startsWithASCII(text); skippableByteCount-- {
		text = text[1:]
	}
	return count, text
}

// matchToken removes token from the start of text, after up to skippableByteCount bytes of divided characters.
func matchToken(token, text string, skippableByteCount int) (remainder string, skippable int, isMatch bool) {
	for index, part := range strings.Split(token, "\uFFFD") {
		if index > 0 || token == "" {
			if skippableByteCount += utf8.UTFMax; startsWithASCII(text) {
				return "", 0, false
			}
		}
		if part == "" {
			continue
		}
		for ; !strings.HasPrefix(text, part); skippableByteCount-- {
			if text != "" && strings.HasPrefix(part, text) {
				return "", 0, true
			}
			if skippableByteCount == 0 || startsWithASCII(text) {
				return "", 0, false
			}
			text = text[1:]
		}
		text, skippableByteCount = text[len(part):], 0
	}
	return text, skippableByteCount, true
}

// startsWithASCII is true for an empty text.
func startsWithASCII(text string) bool { return text == "" || text[0] < utf8.RuneSelf }
