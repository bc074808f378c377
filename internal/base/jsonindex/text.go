package jsonindex

import (
	"encoding/binary"
	"math/bits"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// SurrogateTag precedes the two bytes of a lone surrogate in the result of Value.GetExactText. It is not valid in UTF-8.
const SurrogateTag = 0xfd

const wordBytes = 8

// escapedBytes maps the character after a backslash to its meaning. It has 0 for u and for the invalid ones.
var escapedBytes = [256]byte{'"': '"', '\\': '\\', '/': '/', 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t'}

// hexadecimalValues has -1 for a character that is no hexadecimal digit.
var hexadecimalValues = func() (values [256]int8) {
	for character := range values {
		values[character] = int8(max(strings.IndexByte("0123456789abcdef", byte(character)),
			strings.IndexByte("0123456789ABCDEF", byte(character))))
	}
	return values
}()

func loadWord(source string, position int) uint64 {
	word := source[position : position+wordBytes]
	return uint64(word[0]) | uint64(word[1])<<8 | uint64(word[2])<<16 | uint64(word[3])<<24 |
		uint64(word[4])<<32 | uint64(word[5])<<40 | uint64(word[6])<<48 | uint64(word[7])<<56
}

// markSpecialBytes returns 0 if word has no quote, backslash or control character. Otherwise its lowest set bit is in
// the first such byte: a subtraction sets the high bit of a byte that is too small, and borrows only from later ones.
func markSpecialBytes(word uint64) uint64 {
	const ones = 0x0101010101010101
	return (((word ^ '"'*ones) - ones) | ((word ^ '\\'*ones) - ones) | (word - ' '*ones)) &^ word & (0x80 * ones)
}

func isSpecialByte(character byte) bool {
	return character == '"' || character == '\\' || character < ' '
}

// skipPlainText returns the position of the next special byte, or len(source).
func skipPlainText(source string, position int) int {
	for ; position+wordBytes <= len(source); position += wordBytes {
		if marks := markSpecialBytes(loadWord(source, position)); marks != 0 {
			return position + bits.TrailingZeros64(marks)/8
		}
	}
	for position < len(source) && !isSpecialByte(source[position]) {
		position++
	}
	return position
}

// decodeText appends the rest of a string, from position, and returns the position after its closing quote.
// text must have the capacity for len(source)-position more bytes.
func decodeText(text []byte, source string, position int) (_ []byte, end int, hasLoneSurrogate bool) {
	length := len(text)
	text = text[:cap(text)]
	for {
		for position+wordBytes <= len(source) {
			word := loadWord(source, position)
			binary.LittleEndian.PutUint64(text[length:length+wordBytes], word)
			if marks := markSpecialBytes(word); marks != 0 {
				plainCount := bits.TrailingZeros64(marks) / 8
				position, length = position+plainCount, length+plainCount
				break
			}
			position, length = position+wordBytes, length+wordBytes
		}
		switch character := getByte(source, position); {
		case character == '\\':
			if decoded := escapedBytes[getByte(source, position+1)]; decoded != 0 {
				text[length] = decoded
				position, length = position+2, length+1
				continue
			}
			start, isLone := position, false
			if position, length, isLone = decodeCodeUnits(text, length, source, position); position == start {
				return text[:length], invalid, false
			}
			hasLoneSurrogate = hasLoneSurrogate || isLone
		case character == '"':
			return text[:length], position + 1, hasLoneSurrogate
		case character < ' ':
			return text[:length], invalid, false
		default:
			text[length] = character
			position, length = position+1, length+1
		}
	}
}

// decodeCodeUnits decodes consecutive \u sequences into text[length:], and returns the new position and length.
func decodeCodeUnits(text []byte, length int, source string, position int) (_, _ int, hasLoneSurrogate bool) {
	const escapeBytes = len(`\u0000`)
	for {
		character := parseCodeUnit(source, position)
		if character < 0 {
			return position, length, hasLoneSurrogate
		}
		if position += escapeBytes; utf16.IsSurrogate(character) {
			pair := utf16.DecodeRune(character, parseCodeUnit(source, position))
			if pair == utf8.RuneError {
				text[length], text[length+1], text[length+2] = SurrogateTag, byte(character>>8), byte(character)
				length, hasLoneSurrogate = length+3, true
				continue
			}
			character, position = pair, position+escapeBytes
		}
		length += utf8.EncodeRune(text[length:], character)
	}
}

// parseCodeUnit returns a negative number unless a \u sequence starts at position.
func parseCodeUnit(source string, position int) rune {
	escape := source[position:]
	if len(escape) < 6 || escape[:2] != `\u` {
		return -1
	}
	return rune(hexadecimalValues[escape[2]])<<12 | rune(hexadecimalValues[escape[3]])<<8 |
		rune(hexadecimalValues[escape[4]])<<4 | rune(hexadecimalValues[escape[5]])
}

// skipString returns the position after the quote that closes the string at start, or len(source).
func skipString(source string, start int) (end int) {
	for end = start + 1; ; {
		offset := strings.IndexByte(source[end:], '"')
		if offset < 0 {
			return len(source)
		}
		end += offset + 1
		backslashCount := 0
		for source[end-2-backslashCount] == '\\' {
			backslashCount++
		}
		if backslashCount%2 == 0 {
			return end
		}
	}
}
