package store

import (
	"math"
	"math/bits"

	"lengthwise/internal/request"
)

const (
	minBufferCount = 64
	// maxBufferedBytes is the capacity of an outputBuffer.
	maxBufferedBytes = 112
)

// outputBuffer combines consecutive fragments of one attempt. It fills two cache lines.
type outputBuffer struct {
	serial uint64
	// attempt is 0 while the buffer is closed.
	attempt    uint32
	tokenCount uint16
	length     uint16
	events     [maxBufferedBytes]byte
}

// bufferTable holds the output buffers of the requests that nobody reads on this
// replica, which are nearly all. Updating a request costs several dependent
// cache misses, and appending to its buffer one. See journal/state-store.md.
//
// It is an open-addressing table without deletion, emptied at each checkpoint.
type bufferTable struct {
	buffers   []outputBuffer
	usedCount int
	// prefetchIndexes is scratch space.
	prefetchIndexes []uint64
}

func (table *bufferTable) computeHomeIndex(serial uint64) uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	index, _ := bits.Mul64(serial*goldenRatio, uint64(len(table.buffers)))
	return index
}

// prefetch loads the buffers of outputs into the cache. No branch depends on the loads, so their misses overlap.
func (table *bufferTable) prefetch(outputs *request.Outputs) {
	indexes := table.prefetchIndexes[:0]
	for fragment := range outputs.All() {
		indexes = append(indexes, table.computeHomeIndex(fragment.Serial))
	}
	for position, index := range indexes {
		// Storing the values keeps the compiler from removing the loads.
		buffer := &table.buffers[index]
		indexes[position] = buffer.serial + uint64(buffer.events[len(buffer.events)-1])
	}
	table.prefetchIndexes = indexes
}

// find returns the buffer of serial, or the unused one where it belongs. The table must not be empty.
func (table *bufferTable) find(serial uint64) *outputBuffer {
	for index := table.computeHomeIndex(serial); ; {
		if buffer := &table.buffers[index]; buffer.serial == serial || buffer.serial == 0 {
			return buffer
		}
		if index++; index == uint64(len(table.buffers)) {
			index = 0
		}
	}
}

// tryAppend returns false if fragment's attempt has no open buffer with enough space.
func (table *bufferTable) tryAppend(fragment request.Fragment) bool {
	buffer := table.find(fragment.Serial)
	tokenCount := int(buffer.tokenCount) + fragment.TokenCount
	if buffer.attempt != fragment.Attempt || fragment.Pinned ||
		tokenCount > math.MaxUint16 || int(buffer.length)+len(fragment.Events) > len(buffer.events) {
		return false
	}
	buffer.length += uint16(copy(buffer.events[buffer.length:], fragment.Events))
	buffer.tokenCount = uint16(tokenCount)
	return true
}

// open lets the following fragments of the attempt be buffered. The table must not be full.
func (table *bufferTable) open(serial uint64, attempt uint32) {
	buffer := table.find(serial)
	if buffer.serial == 0 {
		table.usedCount++
	}
	buffer.serial, buffer.attempt, buffer.tokenCount, buffer.length = serial, attempt, 0, 0
}

// close returns the buffered output of serial as one fragment, valid until the next open.
// It returns false if serial has no open buffer.
func (table *bufferTable) close(serial uint64) (request.Fragment, bool) {
	buffer := table.find(serial)
	fragment := request.Fragment{Serial: serial, Attempt: buffer.attempt, TokenCount: int(buffer.tokenCount), Events: buffer.events[:buffer.length]}
	buffer.attempt = 0
	return fragment, fragment.Attempt != 0
}

// listFilled iterates over the serials of the open buffers that hold output.
func (table *bufferTable) listFilled(yield func(serial uint64) bool) {
	for index := range table.buffers {
		buffer := &table.buffers[index]
		if buffer.attempt != 0 && (buffer.length > 0 || buffer.tokenCount > 0) && !yield(buffer.serial) {
			return
		}
	}
}

func (table *bufferTable) isFull() bool { return 3*table.usedCount >= 2*len(table.buffers) }

// reset discards every buffer and makes room for liveCount requests.
func (table *bufferTable) reset(liveCount int) {
	size := max(minBufferCount, 2*liveCount, 2*table.usedCount)
	if size > len(table.buffers) || 4*size < len(table.buffers) {
		table.buffers = make([]outputBuffer, size+size/4)
	} else {
		clear(table.buffers)
	}
	table.usedCount = 0
}
