package simtext

import (
	"errors"
	"fmt"
)

var (
	// ErrCorrupt reports a gap, a repeat, a splice, another request's text or text past the end.
	ErrCorrupt = errors.New("text is not a valid reply")
	// ErrIncomplete reports a valid text that ends early.
	ErrIncomplete = errors.New("text ends early")
)

// Verifier checks a reply incrementally. The text may be split at any byte.
// A Verifier is a small value, and a copy is an independent checkpoint.
type Verifier struct {
	chain chain
	// remainder is the unread part of the current token.
	remainder string
	// needsSpace is true when the next token's leading space is still unread.
	needsSpace bool
	err        error
}

// NewVerifier returns a Verifier at the start of reply.
func NewVerifier(reply Reply) Verifier {
	return Verifier{chain: newChain(reply)}
}

// VerifyText checks that text is a complete, valid reply.
func VerifyText(reply Reply, text string) error {
	verifier := NewVerifier(reply)
	if err := verifier.AppendString(text); err != nil {
		return err
	}
	return verifier.CheckComplete()
}

// AppendBytes verifies the next fragment. An error wraps ErrCorrupt and is permanent.
func (v *Verifier) AppendBytes(fragment []byte) error { return appendFragment(v, fragment) }

// AppendString is AppendBytes for a string.
func (v *Verifier) AppendString(fragment string) error { return appendFragment(v, fragment) }

// CheckComplete returns nil if the fragments so far form exactly the whole reply.
func (v *Verifier) CheckComplete() error {
	if v.err == nil && v.GetTokenCount() < v.chain.expectedCount {
		return fmt.Errorf("%w: token_count=%d, expected %d", ErrIncomplete, v.GetTokenCount(), v.chain.expectedCount)
	}
	return v.err
}

// GetTokenCount returns the number of complete, valid tokens so far.
func (v *Verifier) GetTokenCount() int {
	if v.remainder != "" {
		return v.chain.tokenCount - 1
	}
	return v.chain.tokenCount
}

// GetChecksum returns a 64-bit hash of the valid tokens so far. It
// distinguishes two attempts at the same reply.
func (v *Verifier) GetChecksum() uint64 { return v.chain.hash }

func appendFragment[Text string | []byte](v *Verifier, fragment Text) error {
	for index := 0; index < len(fragment) && v.err == nil; index++ {
		if !v.acceptByte(fragment[index]) {
			v.err = fmt.Errorf("%w: unexpected byte %q at token_index=%d of %d tokens",
				ErrCorrupt, fragment[index], v.GetTokenCount(), v.chain.expectedCount)
		}
	}
	return v.err
}

func (v *Verifier) acceptByte(actual byte) bool {
	if v.remainder == "" {
		if v.chain.tokenCount >= v.chain.expectedCount {
			return false
		}
		if v.needsSpace {
			v.needsSpace = false
			return actual == ' '
		}
		if !v.startWord(actual) {
			return false
		}
	}
	return consumeByte(&v.remainder, actual)
}

// startWord selects the next word by its initial letter, ignoring case.
func (v *Verifier) startWord(initial byte) bool {
	const lowercaseBit = 0x20
	for variant := range variantCount {
		if wordIndex := v.chain.getWordIndex(variant); tokenTable[wordIndex][0][1] == initial|lowercaseBit {
			v.remainder, v.needsSpace = v.chain.appendWord(wordIndex)[1:], true
			return true
		}
	}
	return false
}
