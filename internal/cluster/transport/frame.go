package transport

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"sync"

	"lengthwise/internal/base/wakeup"
)

type frameType uint8

const (
	frameMessage frameType = iota
	frameCall
	frameReply
	frameError
	frameCancel
	// framePing reports that the sender receives data; frameStarvedPing that it has recently received none.
	framePing
	frameStarvedPing
	// frameDeferral precedes a late reply, and has the delay in nanoseconds.
	frameDeferral
)

const (
	// headerSize covers the type (1 byte), kind (1), call ID (4) and payload size (4).
	headerSize = 10
	// frameOverhead approximates the memory of a queued frame apart from its payload.
	frameOverhead = 64
	// maxQueueSize bounds the bytes queued for a Connected peer, maxSilentQueueSize for any other.
	maxQueueSize       = MaxPayloadSize + 32<<20
	maxSilentQueueSize = 1 << 20
)

type frame struct {
	frameType  frameType
	kind       Kind
	callID     uint32
	payload    []byte
	isDeferred bool
	// isBorrowed is set while payload belongs to the sender.
	isBorrowed bool
}

// writeFrame buffers f. A write error is reported by the writer's next Flush.
func writeFrame(writer *bufio.Writer, f frame) {
	header := append(writer.AvailableBuffer(), byte(f.frameType), byte(f.kind))
	header = binary.BigEndian.AppendUint32(header, f.callID)
	header = binary.BigEndian.AppendUint32(header, uint32(len(f.payload)))
	_, _ = writer.Write(header)
	_, _ = writer.Write(f.payload)
}

func readFrame(reader *bufio.Reader) (frame, error) {
	header, err := reader.Peek(headerSize)
	if err != nil {
		return frame{}, err
	}
	f := frame{frameType: frameType(header[0]), kind: Kind(header[1]), callID: binary.BigEndian.Uint32(header[2:])}
	size := int(binary.BigEndian.Uint32(header[6:]))
	if err := checkPayloadSize(size); err != nil {
		return frame{}, err
	}
	_, _ = reader.Discard(headerSize) // Cannot fail after Peek.
	f.payload = make([]byte, size)
	_, err = io.ReadFull(reader, f.payload)
	return f, err
}

func checkPayloadSize(size int) error {
	if size < 0 || size > MaxPayloadSize {
		return fmt.Errorf("payload size=%d, expected at most %d bytes", size, MaxPayloadSize)
	}
	return nil
}

// frameQueue is a FIFO queue, bounded in bytes, with many producers and one consumer.
type frameQueue struct {
	ready chan struct{}

	mutex  sync.Mutex
	frames []frame
	size   int
	spare  []frame
}

func newFrameQueue() *frameQueue { return &frameQueue{ready: make(chan struct{}, 1)} }

// push appends f unless it is oversized or the queue would then exceed maxSize bytes.
func (q *frameQueue) push(f frame, maxSize int) (previousSize int, isQueued bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	previousSize, size := q.size, q.size+len(f.payload)+frameOverhead
	if size > maxSize || len(f.payload) > MaxPayloadSize {
		return previousSize, false
	}
	if f.isBorrowed {
		f.payload, f.isBorrowed = bytes.Clone(f.payload), false
	}
	q.frames, q.size = append(q.frames, f), size
	return previousSize, true
}

// drain passes the queued frames to process, unless they exceed maxSize bytes. Calls must not overlap.
func (q *frameQueue) drain(maxSize int, process func(frame)) bool {
	q.mutex.Lock()
	if q.size > maxSize {
		q.mutex.Unlock()
		return false
	}
	batch := q.frames
	q.frames, q.spare, q.size = q.spare[:0], batch, 0
	q.mutex.Unlock()
	for _, f := range batch {
		process(f)
	}
	clear(batch)
	return true
}

// consume calls process after each signal of ready, until it returns false or ctx ends.
func (q *frameQueue) consume(ctx context.Context, process func() bool) {
	defer context.AfterFunc(ctx, func() { wakeup.Send(q.ready) })()
	for range q.ready {
		if ctx.Err() != nil || !process() {
			return
		}
	}
}
