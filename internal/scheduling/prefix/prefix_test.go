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

func TestSelectAffinityBlock(t *testing.T) {
	testCases := []struct {
		name                             string
		systemTokenCount, userTokenCount int
		isFirstTurn                      bool
		expectedTokenCount               int
	}{
		{"a short opening counts as a whole", 200, 100, true, 0},
		{"a first turn goes by its long system text", 6000, 100, true, 5632},
		{"later turns on one system text are spread", 6000, 100, false, 0},
		{"a document counts without the question", 0, 12000, true, 4096},
		{"its later turns agree", 0, 12000, false, 4096},
		{"the block extends past the system text", 16000, 8000, false, 16384},
	}
	for _, testCase := range testCases {
		openingTokenCount := testCase.systemTokenCount + testCase.userTokenCount
		index := SelectAffinityBlock(testCase.systemTokenCount, openingTokenCount, testCase.isFirstTurn)
		if actual := CountTokens(index + 1); actual != testCase.expectedTokenCount {
			t.Errorf("%s: expected a prefix of %d tokens, actual %d", testCase.name, testCase.expectedTokenCount, actual)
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
