// Package prefix describes a prompt by the hashes of its prefixes, so that the scheduler can
// tell how much two prompts have in common without seeing their text.
//
// Prefixes end at fixed positions, which divide a prompt into blocks. The first blocks have MinBlockTokenCount tokens.
// Later ones grow with their position, so a prompt of 128,000 tokens has only 63 hashes, and a common prefix is
// underestimated by at most an eighth.
package prefix

import (
	"sort"

	"github.com/cespare/xxhash/v2"
)

const (
	// MinBlockTokenCount is the shortest prefix that has a hash. A shorter one is not worth a choice of server.
	MinBlockTokenCount = 128
	// LongPromptTokenCount is the size from which a prompt is taken for a part of a conversation, whose prefix is
	// worth a round trip or more.
	LongPromptTokenCount = 2048
	// BytesPerToken converts the length of text to an estimate of its tokens.
	BytesPerToken = 4
	// blocksPerDoubling is the number of equal blocks between one power of two and the next.
	blocksPerDoubling = 8
)

// Hashes holds the hash of a prompt's first block, of its first two blocks, and so on. An incomplete block has none.
type Hashes []uint64

// CountTokens returns the number of tokens in the first blockCount blocks.
func CountTokens(blockCount int) int {
	if blockCount <= blocksPerDoubling {
		return blockCount * MinBlockTokenCount
	}
	return (blocksPerDoubling + blockCount%blocksPerDoubling) * MinBlockTokenCount << (blockCount/blocksPerDoubling - 1)
}

// CountCommonTokens returns the number of tokens in the blocks with which both prompts begin.
func (hashes Hashes) CountCommonTokens(other Hashes) int {
	if len(hashes) == 0 || len(other) == 0 || hashes[0] != other[0] {
		return 0
	}
	return CountTokens(sort.Search(min(len(hashes), len(other)), func(index int) bool {
		return hashes[index] != other[index]
	}))
}

// WithScope returns hashes that match only those of the same scope.
func (hashes Hashes) WithScope(scope uint64) Hashes {
	if len(hashes) == 0 {
		return nil
	}
	scoped := make(Hashes, len(hashes))
	for index, hash := range hashes {
		scoped[index] = hash ^ scope
	}
	return scoped
}

// Hasher computes the Hashes of a prompt from its parts, in the order in which a chat template renders them.
// The zero value describes an empty prompt.
type Hasher struct {
	digest *xxhash.Digest
	// position is the size of the parts so far, in bytes of text.
	position int
	hashes   Hashes
}

// AddText appends text, which may be divided among blocks.
func (hasher *Hasher) AddText(text string) {
	for len(text) > 0 {
		byteCount := min(len(text), hasher.getBlockEnd()-hasher.position)
		hasher.addPart(text[:byteCount], byteCount)
		text = text[byteCount:]
	}
}

// AddOpaque appends an indivisible part of tokenCount tokens that data identifies, such as an image or a role marker.
func (hasher *Hasher) AddOpaque(data string, tokenCount int) {
	hasher.addPart(data, tokenCount*BytesPerToken)
}

// GetHashes returns the hashes of the complete blocks.
func (hasher *Hasher) GetHashes() Hashes { return hasher.hashes }

func (hasher *Hasher) getBlockEnd() int { return CountTokens(len(hasher.hashes)+1) * BytesPerToken }

func (hasher *Hasher) addPart(data string, byteCount int) {
	if hasher.digest == nil {
		hasher.digest = xxhash.New()
	}
	_, _ = hasher.digest.WriteString(data) // Documented never to fail.
	for hasher.position += byteCount; hasher.position >= hasher.getBlockEnd(); {
		hasher.hashes = append(hasher.hashes, hasher.digest.Sum64())
		_, _ = hasher.digest.WriteString("\xff") // Blocks within one opaque part must have distinct hashes.
	}
}
