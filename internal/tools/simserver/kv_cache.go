package simserver

import (
	"slices"
	"sync"
)

// kvCache counts the tokens of a server's running attempts. When it is full it evicts the
// youngest attempt, which stays silent until it fits again, as in vLLM and SGLang.
type kvCache struct {
	// capacity is in tokens, and 0 for no limit.
	capacity int

	mutex sync.Mutex
	// allocations is ordered from oldest to youngest.
	allocations                   []*kvAllocation
	usedTokenCount, evictionCount int
}

// kvAllocation is the memory of one attempt. tokenCount is 0 while the attempt waits for memory.
type kvAllocation struct{ tokenCount int }

// kvUsage is a snapshot of a kvCache.
type kvUsage struct{ usedTokenCount, evictionCount, waitingCount int }

func (cache *kvCache) addAllocation() *kvAllocation {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	added := &kvAllocation{}
	cache.allocations = append(cache.allocations, added)
	return added
}

func (cache *kvCache) removeAllocation(removed *kvAllocation) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.usedTokenCount -= removed.tokenCount
	cache.allocations = slices.DeleteFunc(cache.allocations, func(allocation *kvAllocation) bool { return allocation == removed })
}

// resizeAllocation returns false if the attempt has to wait. An attempt that is alone always fits.
func (cache *kvCache) resizeAllocation(resized *kvAllocation, tokenCount int) bool {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	fits := func() bool {
		otherTokenCount := cache.usedTokenCount - resized.tokenCount
		return cache.capacity == 0 || otherTokenCount == 0 || otherTokenCount+tokenCount <= cache.capacity
	}
	if resized.tokenCount == 0 && cache.capacity > 0 {
		oldestWaitingIndex := slices.IndexFunc(cache.allocations, func(allocation *kvAllocation) bool { return allocation.tokenCount == 0 })
		if cache.allocations[oldestWaitingIndex] != resized || !fits() {
			return false
		}
	}
	for index := len(cache.allocations) - 1; !fits(); index-- {
		if evicted := cache.allocations[index]; evicted.tokenCount > 0 {
			cache.usedTokenCount -= evicted.tokenCount
			cache.evictionCount++
			if evicted.tokenCount = 0; evicted == resized {
				return false
			}
		}
	}
	cache.usedTokenCount += tokenCount - resized.tokenCount
	resized.tokenCount = tokenCount
	return true
}

func (cache *kvCache) getUsage() kvUsage {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	usage := kvUsage{usedTokenCount: cache.usedTokenCount, evictionCount: cache.evictionCount}
	for _, allocation := range cache.allocations {
		if allocation.tokenCount == 0 {
			usage.waitingCount++
		}
	}
	return usage
}
