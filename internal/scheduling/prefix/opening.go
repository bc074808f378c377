package prefix

import "math/bits"

// minSharedTokenCount is the shortest shared prefix for which requests are sent to the same cell.
// A shorter one is cheap to cache in every cell.
const minSharedTokenCount = 1024

// SelectKey returns the hash of the prefix that other conversations are likely to share, or 0 if there is no long one.
// The prompt's first user message starts at systemTokenCount and ends at openingTokenCount. The prefix depends
// on nothing after that, so all turns of a conversation agree. It is the system text, and up to half of
// a long first message, so that questions on one document meet although their lengths differ.
func (hashes Hashes) SelectKey(systemTokenCount, openingTokenCount int) uint64 {
	tokenCount := systemTokenCount
	if userTokenCount := openingTokenCount - systemTokenCount; userTokenCount >= 2*minSharedTokenCount {
		tokenCount += 1 << (bits.Len(uint(userTokenCount)) - 2)
	}
	if blockCount := min(len(hashes), countBlocks(tokenCount)); CountTokens(blockCount) >= minSharedTokenCount {
		return hashes[blockCount-1]
	}
	return 0
}

// countBlocks returns the number of complete blocks in tokenCount tokens.
func countBlocks(tokenCount int) (blockCount int) {
	for CountTokens(blockCount+1) <= tokenCount {
		blockCount++
	}
	return blockCount
}
