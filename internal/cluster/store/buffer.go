package store

import (
	"math"
	"math/bits"

	"lengthwise/internal/request"
)

const (
	minBufferCount = 64
	// maxBufferedBytes is the capacity of an outputBuffer. See journal/follower-cost.md.
	maxBufferedBytes = 512
	// blockStride is an odd number of cache lines, so that equal offsets of many blocks do not share a few cache sets.
	blockStride = maxBufferedBytes + 64
	// prefetchCount is the number of fragments whose buffers are loaded together.
	prefetchCount = 64
)

// outputBuffer combines consecutive fragments of one attempt.
type outputBuffer struct {
	serial uint64
	// outputTime is request.View.OutputTime, including the buffered fragments.
	outputTime int64
	// attempt is 0 while the buffer is closed.
	attempt uint32
	// blockOffset is the start of the events in bufferTable.blocks.
	blockOffset uint32
	tokenCount  uint16
	length      uint16
}

// bufferTable holds the output buffers of the requests that nobody reads on this replica, which are nearly all.
// Updating a request costs several dependent cache misses and an allocation, and appending to its buffer one miss.
// It has no pointers, so the garbage collector skips it.
//
// It is an open-addressing table without deletion, emptied at each checkpoint.
type bufferTable struct {
	buffers   []outputBuffer
	usedCount int
	// blocks has maxBufferedBytes for each open buffer. freeOffsets lists those of the closed ones.
	blocks      []byte
	freeOffsets []uint32
	// prefetchSum keeps the compiler from removing the loads of prefetch.
	prefetchSum uint64
}

func (table *bufferTable) computeHomeIndex(serial uint64) uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	index, _ := bits.Mul64(serial*goldenRatio, uint64(len(table.buffers)))
	return index
}

// prefetch loads the buffers of fragments into the cache. No branch depends on the loads, so their misses overlap.
func (table *bufferTable) prefetch(fragments []request.Fragment) {
	var sum uint64
	for index := range fragments {
		buffer := &table.buffers[table.computeHomeIndex(fragments[index].Serial)]
		sum += uint64(table.blocks[:cap(table.blocks)][buffer.blockOffset+uint32(buffer.length%maxBufferedBytes)])
	}
	table.prefetchSum = sum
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

// tryAppend returns false if fragment's attempt has no open buffer with enough space, or if fragment ends a silence.
func (table *bufferTable) tryAppend(fragment *request.Fragment, wallTime int64) bool {
	buffer := table.find(fragment.Serial)
	tokenCount, length := int(buffer.tokenCount)+fragment.TokenCount, int(buffer.length)+len(fragment.Events)
	if buffer.attempt != fragment.Attempt || fragment.Pinned || tokenCount > math.MaxUint16 || length > maxBufferedBytes ||
		length+tokenCount == 0 || request.IsSilence(buffer.outputTime, wallTime) {
		return false
	}
	copy(table.blocks[buffer.blockOffset+uint32(buffer.length):], fragment.Events)
	buffer.tokenCount, buffer.length, buffer.outputTime = uint16(tokenCount), uint16(length), wallTime
	return true
}

// open lets the following fragments of the attempt be buffered. Its buffer must be closed, and the table not full.
func (table *bufferTable) open(serial uint64, attempt uint32, outputTime int64) {
	buffer := table.find(serial)
	if buffer.serial == 0 {
		table.usedCount++
	}
	*buffer = outputBuffer{serial: serial, attempt: attempt, outputTime: outputTime, blockOffset: uint32(len(table.blocks))}
	if last := len(table.freeOffsets) - 1; last >= 0 {
		buffer.blockOffset, table.freeOffsets = table.freeOffsets[last], table.freeOffsets[:last]
	} else {
		table.blocks = append(table.blocks, make([]byte, blockStride)...)
	}
}

// close returns the buffered output of serial as one fragment, valid until the next open.
// It returns false if serial has no open buffer.
func (table *bufferTable) close(serial uint64) (_ request.Fragment, outputTime int64, isOpen bool) {
	buffer := table.find(serial)
	if buffer.attempt == 0 {
		return request.Fragment{}, 0, false
	}
	fragment := request.Fragment{
		Serial: serial, Attempt: buffer.attempt, TokenCount: int(buffer.tokenCount),
		Events: table.blocks[buffer.blockOffset:][:buffer.length],
	}
	buffer.attempt, table.freeOffsets = 0, append(table.freeOffsets, buffer.blockOffset)
	return fragment, buffer.outputTime, true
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
		table.buffers, table.blocks = make([]outputBuffer, size+size/4), make([]byte, 0, blockStride)
	} else {
		clear(table.buffers)
	}
	table.usedCount, table.blocks, table.freeOffsets = 0, table.blocks[:0], table.freeOffsets[:0]
}
