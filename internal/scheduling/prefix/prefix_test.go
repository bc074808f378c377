package prefix

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func hashTexts(texts ...string) Hashes {
	var hasher Hasher
	for _, text := range texts {
		hasher.AddText(text)
	}
	return hasher.GetHashes()
}

func TestCommonPrefixIsUnderestimatedByAtMostOneBlock(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		tokenCount := random.IntN(1 << random.IntN(18))
		common, suffix := strings.Repeat("word", tokenCount), strings.Repeat("tail", 20000)
		splitIndex := random.IntN(len(common) + 1)
		left, right := hashTexts(common, "a", suffix), hashTexts(common[:splitIndex], common[splitIndex:], "b", suffix)
		minCount := tokenCount - max(MinBlockTokenCount, tokenCount/blocksPerDoubling)
		if actual := left.CountCommonTokens(right); actual < minCount || actual > tokenCount {
			t.Fatalf("expected %d to %d common tokens, actual %d", minCount, tokenCount, actual)
		}
	}
}

func TestOpaquePartCountsItsTokensAndNotItsBytes(t *testing.T) {
	var left, right Hasher
	left.AddOpaque(strings.Repeat("A", 1<<20), 512)
	right.AddOpaque(strings.Repeat("B", 1<<20), 512)
	if actual := len(slices.Compact(slices.Clone(left.GetHashes()))); actual != 4 {
		t.Errorf("expected 4 distinct hashes for 512 tokens, actual %d", actual)
	}
	if actual := left.GetHashes().CountCommonTokens(right.GetHashes()); actual != 0 {
		t.Errorf("expected no common tokens of different parts, actual %d", actual)
	}
}

func TestSelectKey(t *testing.T) {
	hashes := hashTexts(strings.Repeat("word", 40000))
	testCases := []struct {
		name                                                 string
		systemTokenCount, userTokenCount, expectedTokenCount int
	}{
		{"a short opening has none", 200, 1500, 0},
		{"a long system text counts without the question", 6000, 100, 5632},
		{"so does a document", 0, 12000, 4096},
		{"a document after a system text", 6000, 9000, 9216},
	}
	for _, testCase := range testCases {
		key := hashes.SelectKey(testCase.systemTokenCount, testCase.systemTokenCount+testCase.userTokenCount)
		if actual := CountTokens(slices.Index(hashes, key) + 1); actual != testCase.expectedTokenCount {
			t.Errorf("%s: expected a prefix of %d tokens, actual %d",
				testCase.name, testCase.expectedTokenCount, actual)
		}
	}
}

func BenchmarkHashPromptOf12000Tokens(b *testing.B) {
	text := strings.Repeat("word", 12000)
	b.SetBytes(int64(len(text)))
	for b.Loop() {
		hashTexts(text)
	}
}
