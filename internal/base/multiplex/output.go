package multiplex

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"lengthwise/internal/base/wakeup"
)

const (
	// FlushDelay is the longest time for which a frame waits for those of other streams.
	FlushDelay = 2 * time.Millisecond
	// A connection buffers baseOutputBytes, and outputBytesPerStream for each handler, so that every stream can have a
	// few events in one flush. The goroutine that writes holds as much again.
	baseOutputBytes      = 64 << 10
	outputBytesPerStream = 512
	// maxControlBytes ends the connection of a client that causes headers or acknowledgements and does not read them.
	// To pause its input instead would deadlock with net/http's client, which cannot read while a write is blocked.
	maxControlBytes = 1 << 20
	// maxWriteBytes is the most that one WriteTimeout covers, and the largest buffer that is used again.
	maxWriteBytes = 256 << 10
)

type flushState int

const (
	flushIdle flushState = iota
	flushDelayed
	flushSignaled
)

// outputBuffers lets connections that write rarely share their memory.
var outputBuffers = sync.Pool{New: func() any { return new([]byte) }}

func takeOutputBuffer() *[]byte { return outputBuffers.Get().(*[]byte) }

// outputWriter is the destination of a connection's framer. It never fails, so neither does writing a valid frame.
type outputWriter struct{ connection *connection }

func (writer outputWriter) Write(frame []byte) (int, error) {
	connection := writer.connection
	if len(frame) == frameHeaderBytes || http2.FrameType(frame[3]) != http2.FrameData {
		connection.controlByteCount += len(frame)
	}
	if connection.controlByteCount > maxControlBytes {
		connection.isFinished = true
		connection.cancel()
	} else if !connection.isFinished {
		*connection.output = append(*connection.output, frame...)
	}
	return len(frame), nil
}

func (connection *connection) getOutputLimit() int {
	return baseOutputBytes + outputBytesPerStream*int(connection.handlerCount.Load())
}

// getRoomLocked returns the number of bytes of data that the connection can take now.
func (connection *connection) getRoomLocked() int {
	return min(int(connection.sendWindow), connection.getOutputLimit()-len(*connection.output))
}

// wakeBlockedStreamLocked wakes only one stream, which calls it again. A window update of a few kilobytes would
// otherwise wake thousands.
func (connection *connection) wakeBlockedStreamLocked() {
	if oldest := connection.blockedStreams.Front(); oldest != nil && connection.getRoomLocked() > 0 {
		wakeup.Send(oldest.Value.(*Stream).signals)
	}
}

func (connection *connection) signalFlush() { wakeup.Send(connection.flushSignals) }

// flushLocked has the output sent at once.
func (connection *connection) flushLocked() {
	if connection.flushState != flushSignaled {
		connection.flushState = flushSignaled
		connection.signalFlush()
	}
}

// scheduleFlushLocked has the output sent within FlushDelay.
func (connection *connection) scheduleFlushLocked() {
	if connection.getRoomLocked() < baseOutputBytes/2 { // Waiting could block a stream.
		connection.flushLocked()
	} else if connection.flushState == flushIdle {
		connection.flushState = flushDelayed
		connection.flushTimer.Reset(FlushDelay)
	}
}

// writeOutput runs until the connection has ended or sent its last frame.
func (connection *connection) writeOutput() {
	for isFinished := false; !isFinished; {
		select {
		case <-connection.flushSignals:
		case <-connection.ctx.Done():
			return
		}
		var output *[]byte
		output, isFinished = connection.takeOutput()
		for piece := range slices.Chunk(*output, maxWriteBytes) {
			_ = connection.socket.SetWriteDeadline(time.Now().Add(connection.options.WriteTimeout))
			if _, err := connection.socket.Write(piece); err != nil {
				connection.cancel()
				return
			}
		}
		if *output = (*output)[:0]; cap(*output) <= maxWriteBytes {
			outputBuffers.Put(output)
		}
	}
	if socket, canHalfClose := connection.socket.(interface{ CloseWrite() error }); canHalfClose {
		_ = socket.CloseWrite()
	}
	_ = connection.socket.SetReadDeadline(time.Now().Add(lingerDuration))
}

func (connection *connection) takeOutput() (output *[]byte, isFinished bool) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	output, connection.output, connection.flushState = connection.output, takeOutputBuffer(), flushIdle
	connection.controlByteCount = 0
	connection.flushTimer.Stop()
	connection.wakeBlockedStreamLocked()
	return output, connection.isFinished
}
