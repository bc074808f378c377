package prefix

import "math/bits"

// minSharedTokenCount is the shortest shared prefix for which requests are sent to the same cell.
// A shorter one is cheap to cache in every cell, and is often common to so many requests that one cell cannot take them.
const minSharedTokenCount = 1024

// SelectAffinityBlock returns the index in Hashes of the prefix that selects a prompt's cell, or -1 if the whole
// opening does. The opening is the prompt up to the end of its first user message, and systemTokenCount the part before
// that message.
//
// All turns of a conversation must agree without any shared state, so the choice depends only on the opening. A long
// first message counts with at most its first half, so that questions on one document meet too. A first turn that
// is mostly system text goes by that text alone: its second turn then loses only the short message.
func SelectAffinityBlock(systemTokenCount, openingTokenCount int, isFirstTurn bool) int {
	switch userTokenCount := openingTokenCount - systemTokenCount; {
	case userTokenCount >= max(2*minSharedTokenCount, systemTokenCount/2):
		return countBlocks(systemTokenCount+1<<(bits.Len(uint(userTokenCount))-2)) - 1
	case isFirstTurn && systemTokenCount >= minSharedTokenCount:
		return countBlocks(systemTokenCount) - 1
	default:
		return -1
	}
}

// countBlocks returns the number of complete blocks in tokenCount tokens.
func countBlocks(tokenCount int) (blockCount int) {
	for CountTokens(blockCount+1) <= tokenCount {
		blockCount++
	}
	return blockCount
}
