package request

import (
	"bytes"
	"errors"
	"slices"
)

var (
	// ErrObjectChanged reports that an object does not have the version of a transaction's write. Either the
	// transaction had no effect, or a later one has replaced its version.
	ErrObjectChanged = errors.New("the object was changed by another transaction")
	// ErrStorageFull reports that an upload was refused for lack of space.
	ErrStorageFull = errors.New("the storage for files is full")
)

// DigestCaller returns the digest whose shard stores caller's objects in each partition.
func DigestCaller(caller string) KeyDigest { return DigestKey(caller, "") }

// GetShard returns the shard of a valid transaction.
func (transaction *ObjectTransaction) GetShard() int { return ID(transaction.Writes[0].Id).Shard() }

// GetPartition returns the partition of a valid transaction.
func (transaction *ObjectTransaction) GetPartition() uint8 {
	return ID(transaction.Writes[0].Id).Partition()
}

// IsValid reports whether the transaction writes at least one object, only in the caller's shard, and names no chunks.
func (transaction *ObjectTransaction) IsValid(shardCount int) bool {
	shard := DigestCaller(transaction.GetCaller()).Shard(shardCount)
	return len(transaction.GetWrites()) > 0 && !slices.ContainsFunc(transaction.Writes, func(write *ObjectWrite) bool {
		return len(write.Id) != len(ID{}) || ID(write.Id).Shard() != shard || len(write.Chunks)+len(write.ChunkSizes) > 0
	})
}

// Matches reports whether write applies to stored, which is nil if the object does not exist.
func (write *ObjectWrite) Matches(caller string, stored *Object) bool {
	return stored.GetVersion() == write.ExpectedVersion && (stored == nil || stored.Caller == caller)
}

// ApplyTo returns the successor of stored, or nil for a removal. It may be called only once for each stored value,
// because the successor shares its arrays.
func (write *ObjectWrite) ApplyTo(caller string, stored *Object, clock int64) *Object {
	if write.Version == 0 {
		return nil
	}
	next := &Object{
		Id: bytes.Clone(write.Id), Caller: caller, Version: write.Version, Kind: write.Kind,
		State: bytes.Clone(write.State), ExpiryClock: stored.GetExpiryClock(), ByteCount: stored.GetByteCount(),
		Chunks: append(stored.GetChunks(), write.Chunks...), ChunkEnds: stored.GetChunkEnds(),
	}
	if next.KeyDigest = stored.GetKeyDigest(); stored == nil {
		next.KeyDigest = bytes.Clone(write.KeyDigest)
	}
	if write.Retention != 0 {
		next.ExpiryClock = clock + write.Retention
	}
	for _, size := range write.ChunkSizes {
		next.ByteCount += uint64(size)
		next.ChunkEnds = append(next.ChunkEnds, next.ByteCount)
	}
	return next
}

// WithoutChunks returns a shallow copy of object for the result of a query.
func (object *Object) WithoutChunks() *Object {
	return &Object{
		Id: object.Id, Caller: object.Caller, Version: object.Version, Kind: object.Kind, State: object.State,
		ExpiryClock: object.ExpiryClock, ByteCount: object.ByteCount,
	}
}

// FindChunks returns the digests of the chunks that hold the content from start to end, and the offset of the first.
// It requires start < end <= ByteCount.
func (object *Object) FindChunks(start, end uint64) (digests []byte, offset uint64) {
	first, _ := slices.BinarySearch(object.ChunkEnds, start+1)
	last, _ := slices.BinarySearch(object.ChunkEnds, end)
	if first > 0 {
		offset = object.ChunkEnds[first-1]
	}
	digestSize := len(object.Chunks) / len(object.ChunkEnds)
	return object.Chunks[first*digestSize : (last+1)*digestSize], offset
}

// SelectPage returns the result of a listing from candidates, which it overwrites.
func (query *ObjectQuery) SelectPage(candidates []*Object) []*Object {
	compareIDs := bytes.Compare
	if query.IsDescending {
		compareIDs = func(left, right []byte) int { return bytes.Compare(right, left) }
	}
	// selected shares the array of candidates. Once it has been cut to a page, only IDs before lastID can enter it.
	selected, limit := candidates[:0], int(query.Limit)
	var lastID []byte
	cutToPage := func() {
		slices.SortFunc(selected, func(left, right *Object) int { return compareIDs(left.Id, right.Id) })
		selected = selected[:min(len(selected), limit)]
	}
	for _, object := range candidates {
		if lastID != nil && compareIDs(object.Id, lastID) > 0 || len(query.AfterId) > 0 && compareIDs(object.Id, query.AfterId) <= 0 ||
			object.Caller != query.Caller || !slices.Contains(query.Kinds, object.Kind) {
			continue
		}
		if selected = append(selected, object); len(selected) == 2*limit {
			cutToPage()
			lastID = selected[limit-1].Id
		}
	}
	cutToPage()
	return selected
}
