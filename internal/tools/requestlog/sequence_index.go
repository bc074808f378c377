package requestlog

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

const (
	pageLength = 256
	// idBucketCount keeps a bucket at about 1,000 hashes for each billion requests.
	idBucketCount = 1 << 20
)

type pageKey struct{ shard, index int64 }

// sequenceIndex finds the repeated and the missing lines of usage logs, with about 16 bytes for each request.
// Its zero value is empty.
type sequenceIndex struct {
	// pages holds a nonzero checksum of the request ID at each known sequence number.
	pages map[pageKey]*[pageLength]uint32
	// idHashes holds the hashes of all request IDs, in sorted buckets. A map of them would take three times the memory.
	idHashes map[uint64][]uint64
	// conflictingIDs holds the requests that have two numbers, or whose number another has: one of another cluster,
	// or one that a forced recovery lost.
	conflictingIDs map[string]struct{}
}

// addLine reports whether the line is the first one of its request.
func (index *sequenceIndex) addLine(reader *fieldReader) bool {
	shard, sequence := reader.requireInteger(1<<16, "shard"), reader.requireInteger(1<<53, "sequence")
	id := reader.line.Get("id")
	if id.Str == "" {
		reader.rejectField("id", "a request ID", id)
	}
	if index.pages == nil {
		index.pages, index.conflictingIDs = map[pageKey]*[pageLength]uint32{}, map[string]struct{}{}
		index.idHashes = map[uint64][]uint64{}
	}
	if sequence == 0 { // Only the replica that forwards an embedding or rerank call logs it.
		return index.addID(id.Str)
	}
	key := pageKey{shard, sequence / pageLength}
	if index.pages[key] == nil {
		index.pages[key] = new([pageLength]uint32)
	}
	entry, checksum := &index.pages[key][sequence%pageLength], max(1, crc32.ChecksumIEEE([]byte(id.Str)))
	isNewID, isNewNumber := index.addID(id.Str), *entry == 0
	if isNewNumber {
		*entry = checksum
	}
	if isNewID != isNewNumber || *entry != checksum {
		index.conflictingIDs[strings.Clone(id.Str)] = struct{}{}
	}
	return isNewID
}

// addID reports whether id is new.
func (index *sequenceIndex) addID(id string) bool {
	hash := xxhash.Sum64String(id)
	bucket := index.idHashes[hash%idBucketCount]
	position, isKnown := slices.BinarySearch(bucket, hash)
	if !isKnown {
		index.idHashes[hash%idBucketCount] = slices.Insert(bucket, position, hash)
	}
	return !isKnown
}

// checkCompleteness returns an error if a shard lacks a number between its first and its last one.
func (index *sequenceIndex) checkCompleteness() error {
	keys := slices.SortedFunc(maps.Keys(index.pages), func(left, right pageKey) int {
		return cmp.Or(cmp.Compare(left.shard, right.shard), cmp.Compare(left.index, right.index))
	})
	var missingCount int64
	firstGap, previousShard, previousSequence := "", int64(-1), int64(0)
	for _, key := range keys {
		for offset, checksum := range index.pages[key] {
			if checksum == 0 {
				continue
			}
			sequence := key.index*pageLength + int64(offset)
			if key.shard == previousShard && sequence > previousSequence+1 {
				if missingCount == 0 {
					firstGap = fmt.Sprintf("sequence %d to %d of shard %d", previousSequence+1, sequence-1, key.shard)
				}
				missingCount += sequence - previousSequence - 1
			}
			previousShard, previousSequence = key.shard, sequence
		}
	}
	switch {
	case missingCount > 0:
		return fmt.Errorf("the usage log lacks %d requests, first %s; add the files of the other replicas",
			missingCount, firstGap)
	case len(index.conflictingIDs) > 0:
		return fmt.Errorf("%d requests have another's sequence number or two numbers, so completeness is unknown; "+
			"the files are from several clusters, or span a forced recovery", len(index.conflictingIDs))
	}
	return nil
}
