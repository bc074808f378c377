package simserver

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	cacheBlockBytes = 16 * bytesPerPromptToken
	// largeCacheBlockBytes makes a cache hit at most 6.4 ms slower than one without blocks, on the reference server.
	largeCacheBlockBytes = 128 * bytesPerPromptToken
)

// Segment is a run of tokens of a text. Two segments have the same Key only if everything before them is equal
// and one is a prefix of the other.
type Segment struct {
	Key        uint64
	TokenCount int
}

// splitIntoSegments returns one segment per complete block of input followed by output, keyed by the hash of all text
// up to its end.
func splitIntoSegments(input, output string, blockBytes int) []Segment {
	segments, digest := make([]Segment, 0, (len(input)+len(output))/blockBytes), xxhash.New()
	alignedSize := len(input) - len(input)%blockBytes
	for _, text := range [...]string{input[:alignedSize], input[alignedSize:] + output} {
		for ; len(text) >= blockBytes; text = text[blockBytes:] {
			_, _ = digest.WriteString(text[:blockBytes]) // Documented never to fail.
			segments = append(segments, Segment{digest.Sum64(), blockBytes / bytesPerPromptToken})
		}
	}
	return segments
}

// truncateSegments returns the segments of the first tokenCount tokens.
func truncateSegments(segments []Segment, tokenCount int) []Segment {
	for index, segment := range segments {
		if segment.TokenCount >= tokenCount {
			return append(slices.Clip(segments[:index]), Segment{segment.Key, tokenCount})
		}
		tokenCount -= segment.TokenCount
	}
	return segments
}

// PrefixCache is a server's cache of computed tokens. It evicts from the end of the least recently used text,
// so the cached part of a text is always a prefix. Its entries have no pointers, because one process holds millions,
// and each collection would otherwise delay its tokens. It is not safe for concurrent use.
type PrefixCache struct {
	capacity, tokenCount int
	// indexes maps a segment's key to its index in entries.
	indexes map[uint64]int32
	// entries[listHead] starts the circular list of the entries without a pin, most recently used first.
	entries     []cacheEntry
	freeIndexes []int32
}

const listHead = 0

type cacheEntry struct {
	Segment
	pinCount       int
	previous, next int32
}

// NewPrefixCache returns an empty cache for capacity tokens. A capacity of 0 caches nothing.
func NewPrefixCache(capacity int) *PrefixCache {
	return &PrefixCache{capacity: capacity, indexes: map[uint64]int32{}, entries: make([]cacheEntry, 1)}
}

// CountCachedTokens returns the length of the cached prefix of text.
func (cache *PrefixCache) CountCachedTokens(text []Segment) (tokenCount int) {
	for _, segment := range text {
		cachedCount := min(cache.entries[cache.indexes[segment.Key]].TokenCount, segment.TokenCount) // The head is empty.
		if tokenCount += cachedCount; cachedCount < segment.TokenCount {
			break
		}
	}
	return tokenCount
}

// Insert caches text as the most recently used.
func (cache *PrefixCache) Insert(text []Segment) { cache.updateEntries(text, 0) }

// updateEntries inserts text and adds pinChange to its pin counts. A pinned entry belongs to a running
// generation, so it uses capacity and is never evicted.
func (cache *PrefixCache) updateEntries(text []Segment, pinChange int) {
	if cache.capacity == 0 {
		return
	}
	for _, segment := range slices.Backward(text) {
		index, isCached := cache.indexes[segment.Key]
		if !isCached {
			index = cache.addEntry(segment.Key)
		} else if cache.entries[index].pinCount == 0 {
			cache.unlinkEntry(index)
		}
		entry, head := &cache.entries[index], &cache.entries[listHead]
		growth := max(0, segment.TokenCount-entry.TokenCount)
		entry.TokenCount, cache.tokenCount = entry.TokenCount+growth, cache.tokenCount+growth
		if entry.pinCount += pinChange; entry.pinCount == 0 {
			entry.previous, entry.next = listHead, head.next
			cache.entries[entry.next].previous, head.next = index, index
		}
	}
	cache.evictExcess()
}

// addEntry returns the index of an empty entry that is not in the list.
func (cache *PrefixCache) addEntry(key uint64) (index int32) {
	if freeCount := len(cache.freeIndexes); freeCount > 0 {
		index, cache.freeIndexes = cache.freeIndexes[freeCount-1], cache.freeIndexes[:freeCount-1]
	} else {
		index, cache.entries = int32(len(cache.entries)), append(cache.entries, cacheEntry{})
	}
	cache.entries[index], cache.indexes[key] = cacheEntry{Segment: Segment{Key: key}}, index
	return index
}

func (cache *PrefixCache) unlinkEntry(index int32) {
	entry := cache.entries[index]
	cache.entries[entry.previous].next, cache.entries[entry.next].previous = entry.next, entry.previous
}

func (cache *PrefixCache) evictExcess() {
	for cache.tokenCount > cache.capacity && cache.entries[listHead].previous != listHead {
		index := cache.entries[listHead].previous
		entry := &cache.entries[index]
		evictedCount := min(entry.TokenCount, cache.tokenCount-cache.capacity)
		cache.tokenCount -= evictedCount
		if entry.TokenCount -= evictedCount; entry.TokenCount == 0 {
			cache.unlinkEntry(index)
			delete(cache.indexes, entry.Key)
			cache.freeIndexes = append(cache.freeIndexes, index)
		}
	}
}
