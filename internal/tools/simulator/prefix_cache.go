package simulator

import "maps"

// prefixCache holds one entry per conversation. An entry expires once capacity
// tokens have been stored after its last use, which approximates LRU eviction.
type prefixCache struct {
	capacity, storedTokenCount int
	nextSweepTokenCount        int
	entries                    map[int]cacheEntry
}

type cacheEntry struct{ jobIndex, tokenCount, expiryTokenCount int }

// findPrefix returns the number of the job's input tokens that are cached.
func (cache *prefixCache) findPrefix(job *job) int {
	const bytesPerToken = 4
	entry := cache.entries[job.arrival.UserIndex]
	switch {
	case entry.expiryTokenCount <= cache.storedTokenCount:
		return 0
	case entry.jobIndex == job.arrival.Index:
		return entry.tokenCount
	default:
		return min(entry.tokenCount, job.inputTokenCount-len(job.arrival.Prompt)/bytesPerToken)
	}
}

func (cache *prefixCache) storePrefix(job *job) {
	if cache.capacity == 0 {
		return
	}
	tokenCount := job.inputTokenCount + job.tokenCount
	cache.storedTokenCount += tokenCount - cache.findPrefix(job)
	cache.entries[job.arrival.UserIndex] = cacheEntry{job.arrival.Index, tokenCount, cache.storedTokenCount + cache.capacity - tokenCount}
	if cache.storedTokenCount >= cache.nextSweepTokenCount {
		cache.nextSweepTokenCount = cache.storedTokenCount + cache.capacity
		maps.DeleteFunc(cache.entries, func(_ int, entry cacheEntry) bool { return entry.expiryTokenCount <= cache.storedTokenCount })
	}
}
