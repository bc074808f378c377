package workload

import "math/rand/v2"

// Prefix identifies the text of a prompt and its reply without building it, so that a simulation can model caches.
// The text has two parts. Its first SharedTokenCount tokens start every text with the same SharedKey. The rest
// belongs to one conversation: of two texts with the same Key, one is a prefix of the other.
type Prefix struct {
	SharedKey, Key   uint64
	SharedTokenCount int
}

// HashTokens returns a value that two texts have in common if their first tokenCount tokens are equal.
// It stands for a hash of the prompt up to the end of a block.
func (prefix Prefix) HashTokens(tokenCount int) uint64 {
	if tokenCount <= prefix.SharedTokenCount {
		return combineKeys(prefix.SharedKey, uint64(tokenCount))
	}
	return combineKeys(prefix.Key, uint64(tokenCount))
}

func combineKeys(first, second uint64) uint64 {
	var source rand.PCG
	source.Seed(first, second)
	return source.Uint64()
}
