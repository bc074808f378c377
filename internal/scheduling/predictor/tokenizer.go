package predictor

import (
	"unicode"
	"unicode/utf8"
)

type tokenKind uint8

const (
	tokenEnd tokenKind = iota
	tokenWord
	tokenNumber
	// tokenIdeograph is one character of a script that is written without spaces.
	tokenIdeograph
	tokenSymbol
	tokenLineBreak
	tokenBlankLine
)

// stemRuneCount is the length of the prefix that stands for a word, so that inflections share features.
const stemRuneCount = 5

// token is a unit of prompt text. It is unrelated to a language model's tokens.
type token struct {
	kind tokenKind
	// character is the rune of a tokenSymbol or a tokenIdeograph.
	character rune
	// hash identifies the case-folded text, and stemHash its first stemRuneCount runes.
	hash, stemHash uint32
	// number is the value of a tokenNumber.
	number float32
}

// tokenizer splits text into tokens without allocating.
type tokenizer struct {
	text   string
	offset int
}

func mixHash(hash, value uint32) uint32 {
	hash = (hash ^ value) * 0x9e3779b1
	return hash ^ hash>>15
}

func (t *tokenizer) peekRune() (character rune, kind tokenKind, width int) {
	if t.offset >= len(t.text) {
		return 0, tokenEnd, 0
	}
	character = rune(t.text[t.offset])
	switch {
	case character|0x20 >= 'a' && character|0x20 <= 'z':
		return character | 0x20, tokenWord, 1
	case character >= '0' && character <= '9':
		return character, tokenNumber, 1
	case character < utf8.RuneSelf:
		return character, tokenSymbol, 1
	}
	character, width = utf8.DecodeRuneInString(t.text[t.offset:])
	switch {
	case character >= '０' && character <= '９':
		return character - '０' + '0', tokenNumber, width
	case character == '‘' || character == '’':
		return '\'', tokenSymbol, width
	case character == '“' || character == '”':
		return '"', tokenSymbol, width
	case character >= 0x3040 && character <= 0xd7af: // Kana, Han and Hangul.
		return character, tokenIdeograph, width
	case unicode.IsLetter(character) || unicode.IsMark(character):
		return unicode.ToLower(character), tokenWord, width
	}
	return character, tokenSymbol, width
}

func (t *tokenizer) readToken() token {
	lineBreakCount := 0
	character, kind, width := t.peekRune()
	for kind == tokenSymbol && unicode.IsSpace(character) {
		if character == '\n' {
			lineBreakCount++
		}
		t.offset += width
		character, kind, width = t.peekRune()
	}
	switch {
	case kind == tokenEnd:
		return token{}
	case lineBreakCount > 1:
		character, kind = '\f', tokenBlankLine
	case lineBreakCount == 1:
		character, kind = '\n', tokenLineBreak
	case kind == tokenWord:
		return t.readWord()
	case kind == tokenNumber:
		return t.readNumber()
	default:
		t.offset += width
	}
	hash := mixHash(0, uint32(character))
	return token{kind: kind, character: character, hash: hash, stemHash: hash}
}

func (t *tokenizer) readWord() token {
	word := token{kind: tokenWord}
	for runeCount := 0; ; runeCount++ {
		character, kind, width := t.peekRune()
		if kind != tokenWord {
			return word
		}
		t.offset += width
		word.hash = mixHash(word.hash, uint32(character))
		if runeCount < stemRuneCount {
			word.stemHash = word.hash
		}
	}
}

// maxNumber bounds the value of a tokenNumber.
const maxNumber = 1e9

// readNumber reads forms such as 3000, 3,000, 3.000, 3 000 and 1.5. A separator followed by
// exactly three digits separates thousands. Numbers of similar magnitude share a hash.
func (t *tokenizer) readNumber() token {
	value, _ := t.readDigits()
	for {
		start := t.offset
		separator, _, width := t.peekRune()
		t.offset += width
		digits, scale := t.readDigits()
		isPunctuation := separator == ',' || separator == '.'
		isSpace := separator == ' ' || separator == '\u00a0' || separator == '\u202f'
		switch {
		case scale == 1000 && (isPunctuation || isSpace && value < 1000):
			value = min(value*1000+digits, maxNumber)
		case scale > 1 && isPunctuation:
			value += digits / scale
		default:
			t.offset = start
			hash := mixHash(mixHash(0, '0'), uint32(3*computeLog2(1+value)))
			return token{kind: tokenNumber, hash: hash, stemHash: hash, number: value}
		}
	}
}

// readDigits returns the value of a run of digits, and 10 to the power of its length.
func (t *tokenizer) readDigits() (value, scale float32) {
	for scale = 1; ; scale = min(scale*10, maxNumber) {
		character, kind, width := t.peekRune()
		if kind != tokenNumber {
			return value, scale
		}
		t.offset += width
		value = min(value*10+float32(character-'0'), maxNumber)
	}
}
