package simserver

import (
	"container/list"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const cacheBlockBytes = 16 * bytesPerPromptToken

// Segment is a run of tokens of a text. Two segments have the same Key only if everything before them is equal
// and one is a prefix of the other.
type Segment struct {
	Key        uint64
	TokenCount int
}

// splitIntoSegments returns one segment per complete block of text, keyed by the hash of all text up to its end.
func splitIntoSegments(text string) []Segment {
	segments := make([]Segment, 0, len(text)/cacheBlockBytes)
	for digest := xxhash.New(); len(text) >= cacheBlockBytes; text = text[cacheBlockBytes:] {
		_, _ = digest.WriteString(text[:cacheBlockBytes]) // Documented never to fail.
		segments = append(segments, Segment{digest.Sum64(), cacheBlockBytes / bytesPerPromptToken})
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
// so the cached part of a text is always a prefix. It is not safe for concurrent use.
type PrefixCache struct {
	capacity, tokenCount int
	entries              map[uint64]*cacheEntry
	// recencyList holds the entries without a pin, most recently used first.
	recencyList list.List
}

type cacheEntry struct {
	Segment
	pinCount int
	element  *list.Element
}

// NewPrefixCache returns an empty cache for capacity tokens. A capacity of 0 caches nothing.
func NewPrefixCache(capacity int) *PrefixCache {
	return &PrefixCache{capacity: capacity, entries: make(map[uint64]*cacheEntry)}
}

// CountCachedTokens returns the length of the cached prefix of text.
func (cache *PrefixCache) CountCachedTokens(text []Segment) (tokenCount int) {
	for _, segment := range text {
		var cachedCount int
		if entry := cache.entries[segment.Key]; entry != nil {
			cachedCount = min(entry.TokenCount, segment.TokenCount)
		}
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
		entry := cache.entries[segment.Key]
		if entry == nil {
			entry = &cacheEntry{Segment: Segment{Key: segment.Key}}
			cache.entries[segment.Key] = entry
		}
		growth := max(0, segment.TokenCount-entry.TokenCount)
		entry.TokenCount, cache.tokenCount = entry.TokenCount+growth, cache.tokenCount+growth
		if entry.element != nil {
			cache.recencyList.Remove(entry.element)
			entry.element = nil
		}
		if entry.pinCount += pinChange; entry.pinCount == 0 {
			entry.element = cache.recencyList.PushFront(entry)
		}
	}
	cache.evictExcess()
}

func (cache *PrefixCache) evictExcess() {
	for cache.tokenCount > cache.capacity && cache.recencyList.Len() > 0 {
		entry := cache.recencyList.Back().Value.(*cacheEntry)
		evictedCount := min(entry.TokenCount, cache.tokenCount-cache.capacity)
		cache.tokenCount -= evictedCount
		if entry.TokenCount -= evictedCount; entry.TokenCount == 0 {
			cache.recencyList.Remove(entry.element)
			delete(cache.entries, entry.Key)
		}
	}
}
