package api

import (
	"bytes"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"

	"lengthwise/internal/request"
)

// writerPool sends the tokens of many streams from a few goroutines, which saves a
// switch to a cold goroutine stack for each token. See journal/stream-write-path.md.
type writerPool struct {
	queue   chan *pooledWriter
	workers sync.WaitGroup
}

func startWriterPool(ctx context.Context, maxStreamCount int) *writerPool {
	pool := &writerPool{queue: make(chan *pooledWriter, maxStreamCount)}
	for range runtime.GOMAXPROCS(0) {
		pool.workers.Go(func() {
			buffer := make([]byte, chunkHeaderBytes, 4096)
			for {
				select {
				case writer := <-pool.queue:
					writer.isQueued.Store(false)
					if !writer.tryWriteUpdate(buffer) {
						writer.wakeHandler()
					}
				case <-ctx.Done():
					return
				}
			}
		})
	}
	return pool
}

// pooledWriter is one stream's entry in a writerPool. A worker never blocks: it
// leaves a full socket, the stream's end and every error to the stream's handler.
type pooledWriter struct {
	pool         *writerPool
	stream       *stream
	subscription request.Subscription
	isQueued     atomic.Bool
	// handoffs receives a value when the handler must write unsent and the next update.
	handoffs chan struct{}
	// mutex guards stream and the fields below. The handler holds it except while it waits.
	mutex       sync.Mutex
	socket      syscall.RawConn
	writeUnsent func(descriptor uintptr) (isDone bool)
	unsent      []byte
}

func (writer *pooledWriter) enqueueUpdate() {
	if writer.isQueued.Swap(true) {
		return
	}
	select {
	case writer.pool.queue <- writer:
	default:
		writer.isQueued.Store(false)
		writer.wakeHandler()
	}
}

func (writer *pooledWriter) wakeHandler() {
	select {
	case writer.handoffs <- struct{}{}:
	default:
	}
}

func (writer *pooledWriter) tryWriteUpdate(buffer []byte) bool {
	if !writer.mutex.TryLock() {
		return false
	}
	defer writer.mutex.Unlock()
	view, err := writer.subscription.Read()
	if err != nil || view.Result != nil || len(writer.unsent) > 0 {
		return false
	}
	writer.stream.recordView(view)
	batch, hasMore := writer.stream.cursor.Advance(buffer, view)
	if len(batch) == chunkHeaderBytes {
		return true
	}
	writer.stream.isActive, writer.unsent = true, frameChunk(batch)
	_ = writer.socket.Write(writer.writeUnsent)
	writer.unsent = bytes.Clone(writer.unsent)
	return len(writer.unsent) == 0 && !hasMore
}
