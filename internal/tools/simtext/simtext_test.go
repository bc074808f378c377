package simtext

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

var testReply = Reply{Nonce: 7, TokenCount: 60}

func generateTokens(t testing.TB, prefix string, seed uint64) []string {
	t.Helper()
	generator, err := NewGenerator(testReply, prefix, seed)
	if err != nil {
		t.Fatalf("NewGenerator with prefix=%q: %v", prefix, err)
	}
	var tokens []string
	for generator.GetRemainingCount() > 0 {
		tokens = append(tokens, generator.GenerateToken())
	}
	return tokens
}

func TestWordsOfAGroupHaveDistinctInitials(t *testing.T) {
	for index := groupCount; index < len(tokenTable); index++ {
		if previous, current := tokenTable[index-groupCount][0], tokenTable[index][0]; previous[1] >= current[1] {
			t.Errorf("expected the initial of %q to precede that of %q", previous, current)
		}
	}
}

func TestEveryPrefixContinuesToADifferentValidReply(t *testing.T) {
	original := strings.Join(generateTokens(t, "", 1), "")
	for length := range len(original) + 1 {
		continued := original[:length] + strings.Join(generateTokens(t, original[:length], 2), "")
		if err := VerifyText(testReply, continued); err != nil {
			t.Fatalf("continuation after %d bytes: %v", length, err)
		}
		if length < len(original)/2 && continued == original {
			t.Fatalf("continuation after %d bytes equals the first attempt", length)
		}
	}
}

func TestVerifierResultIsIndependentOfFragmentation(t *testing.T) {
	text := strings.Join(generateTokens(t, "", 1), "")
	whole, bytewise := NewVerifier(testReply), NewVerifier(testReply)
	err := whole.AppendString(text)
	for _, character := range []byte(text) {
		err = errors.Join(err, bytewise.AppendBytes([]byte{character}))
	}
	if err != nil || whole != bytewise || whole.GetTokenCount() != testReply.TokenCount {
		t.Errorf("expected equal complete verifiers, actual %+v and %+v, error %v", whole, bytewise, err)
	}
}

func TestVerifyTextDetectsDefectsAtEveryIndex(t *testing.T) {
	tokens, otherAttempt := generateTokens(t, "", 1), generateTokens(t, "", 2)
	for index := range tokens {
		defects := map[string][]string{
			"gap":       slices.Concat(tokens[:index], tokens[index+1:]),
			"repeat":    slices.Concat(tokens[:index+1], tokens[index:]),
			"restart":   slices.Concat(tokens[:index+1], otherAttempt),
			"early end": tokens[:index],
		}
		if index < len(tokens)-2 && !slices.Equal(tokens[:index], otherAttempt[:index]) {
			defects["splice"] = slices.Concat(tokens[:index], otherAttempt[index:])
		}
		for name, defective := range defects {
			if VerifyText(testReply, strings.Join(defective, "")) == nil {
				t.Errorf("%s at token_index=%d: expected an error", name, index)
			}
		}
	}
}

func TestVerifyTextRejectsAnotherRequestsText(t *testing.T) {
	otherReply := Reply{Nonce: testReply.Nonce + 1, TokenCount: testReply.TokenCount}
	if err := VerifyText(otherReply, strings.Join(generateTokens(t, "", 1), "")); !errors.Is(err, ErrCorrupt) {
		t.Errorf("expected ErrCorrupt, actual %v", err)
	}
}

func BenchmarkGenerateAndVerifyToken(b *testing.B) {
	reply := Reply{Nonce: 1, TokenCount: 1 << 40}
	generator, _ := NewGenerator(reply, "", 1)
	verifier := NewVerifier(reply)
	b.ReportAllocs()
	for b.Loop() {
		if err := verifier.AppendString(generator.GenerateToken()); err != nil {
			b.Fatal(err)
		}
	}
}
