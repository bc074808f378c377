package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"time"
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

// MaxDeferral is the longest time that a deferred message waits.
const MaxDeferral = 30 * time.Millisecond

type frame struct {
	frameType  frameType
	kind       Kind
	callID     uint32
	payload    []byte
	isDeferred bool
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
}

func newFrameQueue() *frameQueue { return &frameQueue{ready: make(chan struct{}, 1)} }

// push appends f unless it is oversized or the queue would then exceed maxSize bytes.
func (q *frameQueue) push(f frame, maxSize int) bool {
	q.mutex.Lock()
	size := q.size + len(f.payload) + frameOverhead
	if size > maxSize || len(f.payload) > MaxPayloadSize {
		q.mutex.Unlock()
		return false
	}
	if f.isDeferred && len(q.frames) == 0 {
		time.AfterFunc(MaxDeferral, func() { signal(q.ready) })
	}
	q.frames, q.size = append(q.frames, f), size
	q.mutex.Unlock()
	if !f.isDeferred {
		signal(q.ready)
	}
	return true
}

// consume passes batches of queued frames to process until it returns false or ctx ends.
func (q *frameQueue) consume(ctx context.Context, process func([]frame) bool) {
	defer context.AfterFunc(ctx, func() { signal(q.ready) })()
	var batch []frame
	for range q.ready {
		q.mutex.Lock()
		batch, q.frames, q.size = q.frames, batch[:0], 0
		q.mutex.Unlock()
		if ctx.Err() != nil || !process(batch) {
			return
		}
		clear(batch)
	}
}
