package bodystore

import (
	"fmt"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/request"
)

// A delta is a payload with a record for each chunk of a body, in order: a reference if the body store has the chunk,
// and otherwise the chunk itself. A small one enters the log as Spec.Body, where it is as durable as a small body, and
// Spec.BodyChunks lists only the chunks that it lacks. The turn of a conversation then needs no sync of its own.
//
// Each replica later copies the new chunks to its body store, for the next turn. No request depends on those copies
// before a majority has confirmed them for it.

const (
	// maxDeltaExpansion bounds the new content of a delta, as a multiple of its size limit.
	maxDeltaExpansion = 4
	// copyDelay lets the chunks of many deltas share a sync. It is well below the time between two turns.
	copyDelay = 100 * time.Millisecond
	// maxQueuedDeltaBytes bounds the deltas that wait for a slow disk.
	maxQueuedDeltaBytes = 8 << 20
)

// encodeDelta returns the delta and the chunks that it lacks, or a nil delta if that would exceed maxBytes.
func encodeDelta(chunks []preparedChunk, maxBytes int) (delta []byte, stored []preparedChunk) {
	isListed, records := make(map[digest]bool, len(chunks)), make([]record, 0, len(chunks))
	size, newByteCount := 0, 0
	for _, chunk := range chunks {
		if !chunk.record.isReference() {
			newByteCount += len(chunk.content)
		} else if !isListed[chunk.name] {
			stored = append(stored, chunk)
		}
		isListed[chunk.name], records = true, append(records, chunk.record)
		if size += chunk.record.getEncodedSize(); size > maxBytes || newByteCount > maxDeltaExpansion*maxBytes {
			return nil, nil
		}
	}
	return joinRecords(records), stored
}

// decodeDelta returns the digests of the body's chunks in order, and the records that delta has itself.
func decodeDelta(delta []byte) (digests []byte, included []record, err error) {
	records, err := splitRecords(delta)
	if err != nil || len(records) == 0 {
		return nil, nil, fmt.Errorf("%w: the delta of %d bytes is malformed", ErrLost, len(delta))
	}
	for _, listed := range records {
		if digests = append(digests, listed[:digestSize]...); !listed.isReference() {
			included = append(included, listed)
		}
	}
	return digests, included, nil
}

// deltaQueue holds the deltas whose chunks have yet to be copied.
type deltaQueue struct {
	// added has a value while deltas is not empty.
	added chan struct{}

	mutex     sync.Mutex
	deltas    [][]byte
	byteCount int
}

func (queue *deltaQueue) add(delta []byte) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.byteCount += len(delta); queue.byteCount <= maxQueuedDeltaBytes {
		queue.deltas = append(queue.deltas, delta)
	}
	select {
	case queue.added <- struct{}{}:
	default:
	}
}

func (queue *deltaQueue) takeAll() (deltas [][]byte) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	select {
	case <-queue.added:
	default:
	}
	deltas, queue.deltas, queue.byteCount = queue.deltas, nil, 0
	return deltas
}

// RecordAcceptance follows the application of a request's record in shard. It does not block. It ignores the records
// with which the replica catches up, because a copy would postpone the erasure of a prompt that ended long ago.
func (store *Store) RecordAcceptance(shard int, spec *request.Spec) {
	if spec.IsBodyDelta && store.isRepaired.Load() && store.options.Cluster.IsCurrent(shard) {
		store.deltas.add(spec.Body)
	}
}

// copyDeltas stores the new chunks of the accepted deltas, and renews the others, until the store is closed.
func (store *Store) copyDeltas() {
	for {
		select {
		case <-store.deltas.added:
		case <-store.ctx.Done():
		}
		if !timing.Sleep(store.ctx, copyDelay) {
			return
		}
		var copied []record
		for _, delta := range store.deltas.takeAll() {
			records, _ := splitRecords(delta) // A malformed delta has none.
			for index, listed := range records {
				// The last chunk ends with the body and not at a boundary, so no longer turn has it.
				if index < len(records)-1 || listed.isReference() {
					copied = append(copied, listed)
				}
			}
		}
		_, _ = store.chunks.writes.submit(store.ctx, joinRecords(copied)) // After an error the next turn has the chunks again.
	}
}
