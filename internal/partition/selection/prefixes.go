package selection

import (
	"maps"
	"strings"
	"sync"

	"lengthwise/internal/request"
)

const (
	// decayCount is the number of counted requests at which all counts are halved. It bounds the number of entries.
	decayCount = 2048
	// A prefix is common once it has 1/commonShareDivisor of one partition's requests, and until it has half of that.
	commonShareDivisor = 16
)

// Prefixes counts the prefixes of each pool. It is safe for concurrent use, and the zero value is empty.
type Prefixes struct {
	mutex    sync.Mutex
	counters map[string]*prefixCounter
}

// maxModelCount bounds the counters of a process that does not know which models exist.
const maxModelCount = 1024

// SelectKey counts a request, and returns the key by which it meets the others that have its prefix.
func (prefixes *Prefixes) SelectKey(spec *request.Spec, partitionCount int) uint64 {
	prefixes.mutex.Lock()
	defer prefixes.mutex.Unlock()
	counter := prefixes.counters[spec.Model]
	if counter == nil {
		if prefixes.counters == nil || len(prefixes.counters) >= maxModelCount {
			prefixes.counters = map[string]*prefixCounter{}
		}
		counter = &prefixCounter{}
		prefixes.counters[strings.Clone(spec.Model)] = counter
	}
	return counter.selectKey(spec.PrefixKey, spec.AffinityKey, partitionCount)
}

// prefixCounter finds the prefixes that so many conversations share that one partition could not take them all.
// Such a prefix is also used often enough to be worth a copy in each. The zero value is empty.
type prefixCounter struct {
	entries    map[uint64]*prefixEntry
	totalCount int
}

type prefixEntry struct {
	// count omits a request of the same conversation as the last, so the prefix of a single one is never common.
	count            int
	lastConversation uint64
	isCommon         bool
}

// selectKey is Prefixes.SelectKey for one pool. prefixKey may be 0.
func (counter *prefixCounter) selectKey(prefixKey, conversationKey uint64, partitionCount int) uint64 {
	if counter.totalCount++; counter.totalCount >= decayCount {
		counter.totalCount /= 2
		maps.DeleteFunc(counter.entries, func(_ uint64, entry *prefixEntry) bool {
			entry.count /= 2
			return entry.count == 0
		})
	}
	if prefixKey == 0 {
		return conversationKey
	}
	entry := counter.entries[prefixKey]
	if entry == nil {
		if counter.entries == nil {
			counter.entries = map[uint64]*prefixEntry{}
		}
		entry = &prefixEntry{count: 1, lastConversation: conversationKey}
		counter.entries[prefixKey] = entry
	}
	if entry.lastConversation != conversationKey {
		entry.count, entry.lastConversation = entry.count+1, conversationKey
	}
	weight := entry.count * commonShareDivisor * partitionCount
	if entry.isCommon {
		weight *= 2
	}
	if entry.isCommon = entry.count > 1 && weight >= counter.totalCount; entry.isCommon {
		return conversationKey
	}
	return prefixKey
}
