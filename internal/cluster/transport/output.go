package transport

import (
	"bufio"
	"sync"
	"time"

	"lengthwise/internal/base/nonblocking"
	"lengthwise/internal/base/wakeup"
)

const (
	// MaxDeferral is the longest time that a deferred message waits.
	MaxDeferral = 30 * time.Millisecond
	// burstInterval is the time after a write in which further frames are left to the writer goroutine, which merges them.
	burstInterval = 100 * time.Microsecond
)

// output is the sending half of a connection. A sender writes to an idle socket itself, without blocking,
// because waking a goroutine costs more than the write. The writer goroutine takes bursts and what does not fit.
type output struct {
	queue         *frameQueue
	deferralTimer *time.Timer

	// mutex guards the following fields. Only the writer goroutine waits for it, or blocks while holding it.
	mutex     sync.Mutex
	buffer    *bufio.Writer
	socket    *nonblocking.DeferringConn
	writeTime time.Time
}

func (c *connection) initializeOutput() {
	o := &c.output
	o.queue, o.buffer = newFrameQueue(), bufio.NewWriterSize(c, bufferSize)
	o.socket = unwrapTLS(c.socket).(*nonblocking.DeferringConn)
	o.deferralTimer = time.AfterFunc(time.Hour, o.flushQueue)
	o.deferralTimer.Stop()
}

// Write implements io.Writer.
func (c *connection) Write(buffer []byte) (int, error) {
	size, err := c.socket.Write(buffer)
	c.peer.sentByteCount.Add(uint64(size))
	c.peer.writeCount.Add(1)
	return size, err
}

// sendFrame returns false if the queue would exceed maxSize bytes. It never blocks.
func (c *connection) sendFrame(f frame, maxSize int) bool {
	o := &c.output
	if f.isBorrowed && len(f.payload) <= bufferSize && o.tryWriteQueue(f) {
		return true
	}
	previousSize, isQueued := o.queue.push(f, maxSize)
	if !f.isDeferred || previousSize > bufferSize {
		o.flushQueue()
	} else if previousSize == 0 {
		o.deferralTimer.Reset(MaxDeferral)
	}
	return isQueued
}

func (o *output) flushQueue() {
	if !o.tryWriteQueue() {
		wakeup.Send(o.queue.ready)
	}
}

// tryWriteQueue writes the queue and then further. It returns false if the socket is busy or has failed.
func (o *output) tryWriteQueue(further ...frame) bool {
	if !o.mutex.TryLock() {
		return false
	}
	defer o.mutex.Unlock()
	if time.Since(o.writeTime) < burstInterval || o.socket.HasBacklog() {
		return false
	}
	o.socket.StartDeferring()
	isWritten := o.writeQueue(bufferSize, further...)
	if isWritten && o.socket.HasBacklog() {
		wakeup.Send(o.queue.ready)
	}
	return isWritten
}

// writeQueue returns false if the queue exceeds maxSize bytes or the socket has failed.
func (o *output) writeQueue(maxSize int, further ...frame) bool {
	o.deferralTimer.Stop()
	if !o.queue.drain(maxSize, func(f frame) { writeFrame(o.buffer, f) }) {
		return false
	}
	for _, f := range further {
		writeFrame(o.buffer, f)
	}
	isWritten := o.buffer.Flush() == nil
	o.writeTime = time.Now()
	return isWritten
}

// writeFrames is the writer goroutine. It sends all frames that were queued during the previous write in one system call.
func (c *connection) writeFrames() {
	defer c.cancel()
	o := &c.output
	o.queue.consume(c.ctx, func() bool {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		return o.socket.StopDeferring() == nil && o.writeQueue(maxQueueSize)
	})
}
