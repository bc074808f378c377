package partition

import (
	"cmp"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// BucketCount is the number of parts in which a pool's servers pass between partitions.
const BucketCount = 256

// headerBucket is the bucket whose owner writes a pool's Header.
const headerBucket = 0

// FindBucket returns the bucket of a server's URL in a Pool, or of a model in Layout.Registry. It is part of the stored
// format. Ownership thus needs no list of the servers, on which partitions could disagree.
func FindBucket(name string) int { return int(xxhash.Sum64String(name) % BucketCount) }

// Bucket is the right to use the servers whose URLs hash to it. Only its owner changes it, until that has left.
type Bucket struct {
	Owner Number `json:"o,omitzero"`
	// Epoch counts the changes of Owner, and Revision the other changes since the last of them.
	Epoch    uint64 `json:"e,omitzero"`
	Revision uint64 `json:"r,omitzero"`
	// IsReleasing is set while the owner drains the servers in order to pass them to Successor.
	IsReleasing bool   `json:"releasing,omitzero"`
	Successor   Number `json:"successor,omitzero"`
	// Overrides holds the operators' changes by URL, so that they reach the next owner even if this one is lost.
	Overrides map[string]Override `json:"overrides,omitempty"`
}

// Override is what operators have changed of one server. The fields are those of its entry in the catalog.
type Override struct {
	IsAdded          bool `json:"is_added,omitzero"`
	AddedSlots       int  `json:"added_slots,omitzero"`
	WasListed        bool `json:"was_listed,omitzero"`
	IsRemoved        bool `json:"is_removed,omitzero"`
	IsDraining       bool `json:"is_draining,omitzero"`
	IsRemovalPending bool `json:"is_removal_pending,omitzero"`
	// UnprovenLabel is a revision label that the next owner must not bind to the server's process.
	UnprovenLabel string `json:"unproven_label,omitzero"`
}

func (bucket *Bucket) supersedes(other *Bucket) bool { return bucket.compare(other) > 0 }

// compare needs Owner only for a partition that was restored from a backup, and has repeated an Epoch.
func (bucket *Bucket) compare(other *Bucket) int {
	return cmp.Or(cmp.Compare(bucket.Epoch, other.Epoch), cmp.Compare(bucket.Owner, other.Owner),
		cmp.Compare(bucket.Revision, other.Revision))
}

func (bucket *Bucket) transferTo(owner Number) {
	*bucket = Bucket{Owner: owner, Epoch: bucket.Epoch + 1, Overrides: bucket.Overrides}
}

// getFutureOwner returns the owner after the current release.
func (bucket *Bucket) getFutureOwner() Number {
	if bucket.IsReleasing {
		return bucket.Successor
	}
	return bucket.Owner
}

// Table holds one Bucket for each value of FindBucket.
type Table [BucketCount]Bucket

func (table *Table) merge(other *Table) {
	for index := range table {
		if other[index].supersedes(&table[index]) {
			table[index] = other[index]
		}
	}
}

func (table *Table) equals(other *Table) bool {
	for index := range table {
		if table[index].compare(&other[index]) != 0 {
			return false
		}
	}
	return true
}

// Pool is the division of one model's servers.
type Pool struct {
	Header
	Buckets Table `json:"buckets"`
}

// Header holds the facts about a whole pool. It changes with the Revision of the pool's headerBucket.
type Header struct {
	// Holders lists, in ascending order, the partitions among which the buckets are being divided.
	Holders []Number `json:"holders"`
	// IsBalancing is set from a large difference between two holders until only a small one remains.
	IsBalancing bool `json:"is_balancing,omitzero"`
	// ServedModel is the model name that the pool's servers must report, or empty.
	ServedModel string `json:"served_model,omitzero"`
}

// FindOwner returns the partition that may use the server at url.
func (pool *Pool) FindOwner(url string) Number { return pool.Buckets[FindBucket(url)].Owner }

// IsHolder reports whether a partition is meant to have servers of the pool. It is false for a nil pool.
func (pool *Pool) IsHolder(number Number) bool {
	return pool != nil && slices.Contains(pool.Holders, number)
}

// setHeader does nothing unless writer owns the header.
func (pool *Pool) setHeader(writer Number, header Header) {
	bucket := &pool.Buckets[headerBucket]
	if bucket.Owner == writer && (header.ServedModel != pool.ServedModel || header.IsBalancing != pool.IsBalancing ||
		!slices.Equal(header.Holders, pool.Holders)) {
		pool.Header = header
		bucket.Revision++
	}
}

// FindOverride returns the zero value for a server that operators have not changed.
func (pool *Pool) FindOverride(url string) Override {
	return pool.Buckets[FindBucket(url)].Overrides[url]
}

// ListOverrides iterates over the overrides of all buckets by URL. A nil pool has none.
func (pool *Pool) ListOverrides() iter.Seq2[string, Override] {
	return func(yield func(string, Override) bool) {
		for index := 0; pool != nil && index < BucketCount; index++ {
			for url, override := range pool.Buckets[index].Overrides {
				if !yield(url, override) {
					return
				}
			}
		}
	}
}

// SetOverride changes a pool of a Clone. Only the owner of url may call it.
func (pool *Pool) SetOverride(url string, override Override) {
	bucket := &pool.Buckets[FindBucket(url)]
	overrides := map[string]Override{url: override}
	for other, kept := range bucket.Overrides {
		if other != url {
			overrides[other] = kept
		}
	}
	if override == (Override{}) {
		delete(overrides, url)
	}
	bucket.Overrides = overrides
	bucket.Revision++
}

// Reset changes a pool of a Clone after a partition has deleted it from its catalog. The buckets keep their owners.
func (pool *Pool) Reset(owner Number) {
	pool.setHeader(owner, Header{Holders: pool.Holders})
	for index := range pool.Buckets {
		if bucket := &pool.Buckets[index]; bucket.Owner == owner && len(bucket.Overrides) > 0 {
			bucket.Overrides = nil
			bucket.Revision++
		}
	}
}
