package store

import (
	"encoding/binary"
	"math"
	"slices"

	"lengthwise/internal/request"
)

// The database has these keys. Integers are big-endian.
//
//	v                                       format version
//	g shard                                 the shard's current generation
//	s shard generation b id                 the chunk digests that a finished request needs
//	s shard generation c                    Checkpoint
//	s shard generation e clock index table  ExpiryList
//	s shard generation k digest             KeyRecord of a finished request or a claim
//	s shard generation l key                a row of the catalog
//	s shard generation o id                 request.Object
//	s shard generation p                    PackState
//	s shard generation r id segment         Segment; in format 1, segment bodySegment is the request body
const (
	keptBodyTable   = 'b'
	packTable       = 'p'
	checkpointTable = 'c'
	expiryTable     = 'e'
	keyTable        = 'k'
	catalogTable    = 'l'
	objectsTable    = 'o'
	requestTable    = 'r'

	// transientList replaces requestTable in the key of an ExpiryList whose requests are erased.
	transientList = 't'
	// responseList replaces it for stored Responses, and tombstoneList for deleted requests. Each has its own retention.
	responseList, tombstoneList = 'R', 'd'

	bodySegment = math.MaxUint32 - 1
)

var versionKey = []byte{'v'}

func buildGenerationKey(shard int) []byte {
	return binary.BigEndian.AppendUint16([]byte{'g'}, uint16(shard))
}

// keyspace is one generation of a shard's keys. A snapshot is restored into
// the next generation, so that a single write replaces the whole state.
type keyspace struct {
	shard      int
	generation uint32
}

func (space keyspace) buildPrefix() []byte {
	prefix := append(make([]byte, 0, 40), 's')
	prefix = binary.BigEndian.AppendUint16(prefix, uint16(space.shard))
	return binary.BigEndian.AppendUint32(prefix, space.generation)
}

func (space keyspace) withGeneration(generation uint32) keyspace {
	return keyspace{shard: space.shard, generation: generation}
}

func (space keyspace) buildBounds() (lower, upper []byte) {
	return space.buildPrefix(), space.withGeneration(space.generation + 1).buildPrefix()
}

func (space keyspace) buildTableKey(table byte) []byte { return append(space.buildPrefix(), table) }

func (space keyspace) buildKeptBodyKey(id request.ID) []byte {
	return append(space.buildTableKey(keptBodyTable), id[:]...)
}

func (space keyspace) buildExpiryPrefix(clock int64) []byte {
	return binary.BigEndian.AppendUint64(append(space.buildPrefix(), expiryTable), uint64(clock))
}

func (space keyspace) buildExpiryKey(clock int64, appliedIndex uint64, table byte) []byte {
	return append(binary.BigEndian.AppendUint64(space.buildExpiryPrefix(clock), appliedIndex), table)
}

func (space keyspace) buildKeyRecordKey(digest request.KeyDigest) []byte {
	return append(append(space.buildPrefix(), keyTable), digest[:]...)
}

func (space keyspace) buildSegmentKey(id request.ID, segment uint32) []byte {
	return binary.BigEndian.AppendUint32(append(append(space.buildPrefix(), requestTable), id[:]...), segment)
}

func (space keyspace) buildRequestBounds(id request.ID) (lower, upper []byte) {
	return space.buildSegmentKey(id, 0), space.buildSegmentKey(id, bodySegment+1)
}

func (space keyspace) buildKey(suffix []byte) []byte {
	return slices.Concat(space.buildPrefix(), suffix)
}

func isBodyKey(key []byte) bool {
	return binary.BigEndian.Uint32(key[len(key)-4:]) == bodySegment
}

// isSegmentKey takes a key without the keyspace prefix.
func isSegmentKey(suffix []byte) bool { return suffix[0] == requestTable && !isBodyKey(suffix) }

type segmentName struct {
	id    request.ID
	index uint32
}

// parseSegmentKey takes a key for which isSegmentKey is true.
func parseSegmentKey(suffix []byte) segmentName {
	return segmentName{request.ID(suffix[1:]), binary.BigEndian.Uint32(suffix[len(suffix)-4:])}
}

// parseResultListKey returns the clock of an ExpiryList of requests. It takes a key without the keyspace prefix.
func parseResultListKey(suffix []byte) (clock int64, isResultList bool) {
	if suffix[0] != expiryTable || suffix[len(suffix)-1] == keyTable || suffix[len(suffix)-1] == tombstoneList {
		return 0, false
	}
	return int64(binary.BigEndian.Uint64(suffix[1:])), true
}
