package cell

// maxLiveCountPerKey is the number of a shard leader's live requests up to which one key selects their cell. The turns
// of a conversation follow each other, and a rare prefix seldom has three requests on one leader. A more common
// one could overload a cell, and is used often enough to be worth a copy in each.
const maxLiveCountPerKey = 2

// AffinityKeys holds the keys that a request shares with others: that of its prefix, and that of its conversation.
// Either may be 0.
type AffinityKeys [2]uint64

// KeyCounter counts a shard leader's live requests by key. The zero value is empty.
type KeyCounter struct{ counts map[uint64]int }

// Add counts a request until Remove.
func (counter *KeyCounter) Add(keys AffinityKeys) {
	if counter.counts == nil {
		counter.counts = map[uint64]int{}
	}
	for _, key := range keys {
		counter.counts[key]++
	}
}

// Remove reverts Add.
func (counter *KeyCounter) Remove(keys AffinityKeys) {
	for _, key := range keys {
		if counter.counts[key] > 1 {
			counter.counts[key]--
		} else {
			delete(counter.counts, key)
		}
	}
}

// SelectKey returns the first of a counted request's keys that is not too common, or 0.
func (counter *KeyCounter) SelectKey(keys AffinityKeys) uint64 {
	for _, key := range keys {
		if key != 0 && counter.counts[key] <= maxLiveCountPerKey {
			return key
		}
	}
	return 0
}
