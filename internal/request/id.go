// Package request defines a request's identity, output, log records and state
// transitions. It performs no I/O and starts no goroutines. Callers pass the
// current time, so every replica derives the same state from the same records.
package request

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"strings"
	"time"
)

const (
	idPrefix          = "req_"
	idPartitionOffset = 6
	idShardOffset     = 7
	idRandomOffset    = 8
)

// ID names a request: 48 bits of Unix milliseconds, an 8-bit partition number, an 8-bit shard index and
// 128 random bits. IDs sort by creation time.
type ID [24]byte

// NewID returns an unguessable ID in the given shard of partition 0.
func NewID(shard int, now time.Time) ID { return NewPartitionID(0, shard, now) }

// NewPartitionID returns an unguessable ID in the given shard of a partition.
func NewPartitionID(partition uint8, shard int, now time.Time) ID {
	var id ID
	binary.BigEndian.PutUint64(id[:], uint64(now.UnixMilli())<<16)
	id[idPartitionOffset], id[idShardOffset] = partition, uint8(shard)
	_, _ = rand.Read(id[idRandomOffset:]) // Documented never to fail.
	return id
}

// ParseID parses the text form of an ID in either letter case. It returns false for any other text.
func ParseID(text string) (ID, bool) {
	var id ID
	if len(text) != len(idPrefix)+hex.EncodedLen(len(id)) || !strings.EqualFold(text[:len(idPrefix)], idPrefix) {
		return ID{}, false
	}
	if _, err := hex.Decode(id[:], []byte(text[len(idPrefix):])); err != nil {
		return ID{}, false
	}
	return id, true
}

// String returns the text form that clients see.
func (id ID) String() string { return idPrefix + hex.EncodeToString(id[:]) }

// Partition returns the number of the partition that stores the request. It is 0 in a cluster without partitions.
func (id ID) Partition() uint8 { return id[idPartitionOffset] }

// Shard returns the index of the shard that stores the request in its partition.
func (id ID) Shard() int { return int(id[idShardOffset]) }

// ClusterShard returns an index of the request's shard that is unique among all partitions. It equals Shard in partition 0.
func (id ID) ClusterShard() int { return int(binary.BigEndian.Uint16(id[idPartitionOffset:])) }

// Time returns the creation time of the ID.
func (id ID) Time() time.Time { return time.UnixMilli(int64(binary.BigEndian.Uint64(id[:]) >> 16)) }
