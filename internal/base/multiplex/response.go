package multiplex

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// Header implements http.ResponseWriter. "Connection: close" ends the connection once its open streams have ended.
func (stream *Stream) Header() http.Header { return stream.header }

// WriteHeader implements http.ResponseWriter. It does not block.
func (stream *Stream) WriteHeader(status int) {
	if stream.status != 0 {
		return
	}
	connection := stream.connection
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	stream.writeHeadersLocked(status, stream.header)
	if status >= http.StatusOK {
		stream.status = status
	}
	if stream.header.Get("Connection") == "close" {
		connection.beginShutdownLocked()
	}
}

func (stream *Stream) writeHeadersLocked(status int, header http.Header) {
	if stream.closeError != nil {
		return
	}
	stream.connection.encodeHeadersLocked(status, header)
	stream.writeHeaderBlockLocked(status)
}

// Respond sends a whole response, for Options.Screen. The names in fields must be in lower case.
func (stream *Stream) Respond(status int, fields []hpack.HeaderField, body []byte) {
	connection := stream.connection
	connection.mutex.Lock()
	if stream.status, stream.isScreened = status, true; stream.closeError == nil {
		connection.encodeHeadersLocked(status, nil)
		for _, field := range fields {
			_ = connection.headerEncoder.WriteField(field) // It writes to memory.
		}
		stream.writeHeaderBlockLocked(status)
	}
	connection.mutex.Unlock()
	_, _ = stream.Write(body) // A failed write resets the stream.
}

func (stream *Stream) writeHeaderBlockLocked(status int) {
	connection := stream.connection
	takeFragment := func() ([]byte, bool) {
		fragment := connection.headerBlock.Next(maxFrameBytes)
		return fragment, connection.headerBlock.Len() == 0
	}
	fragment, isLast := takeFragment()
	_ = connection.writer.WriteHeaders(
		http2.HeadersFrameParam{StreamID: stream.id, BlockFragment: fragment, EndHeaders: isLast})
	for !isLast {
		fragment, isLast = takeFragment()
		_ = connection.writer.WriteContinuation(stream.id, isLast, fragment)
	}
	if status < http.StatusOK {
		connection.flushLocked()
	} else {
		connection.scheduleFlushLocked()
	}
}

func (connection *connection) encodeHeadersLocked(status int, header http.Header) {
	connection.headerBlock.Reset()
	encodeField := func(name, value string) {
		_ = connection.headerEncoder.WriteField(hpack.HeaderField{Name: name, Value: value}) // It writes to memory.
	}
	encodeField(":status", strconv.Itoa(status))
	encodeField("date", time.Now().UTC().Format(http.TimeFormat))
	for name, values := range header {
		name = strings.ToLower(name)
		for _, value := range values {
			if httpguts.ValidHeaderFieldValue(value) && !isConnectionSpecific(name, value) {
				encodeField(name, value)
			}
		}
	}
}

// SetWriteDeadline limits the wait in each later Write. http.ResponseController calls it.
func (stream *Stream) SetWriteDeadline(deadline time.Time) error {
	stream.writeDeadline = deadline
	return nil
}

// TryWrite passes the part of data that flow control and the connection's buffer allow, and returns its size. It does
// not block. The client is sent that part within FlushDelay.
func (stream *Stream) TryWrite(data []byte) int {
	stream.WriteHeader(http.StatusOK)
	stream.connection.mutex.Lock()
	defer stream.connection.mutex.Unlock()
	return stream.writeDataLocked(data)
}

func (stream *Stream) writeDataLocked(data []byte) (writtenCount int) {
	connection := stream.connection
	if stream.closeError != nil {
		return 0
	}
	if stream.isHead {
		return len(data)
	}
	for {
		size := min(len(data)-writtenCount, maxFrameBytes, int(stream.sendWindow), connection.getRoomLocked())
		if size <= 0 {
			break
		}
		_ = connection.writer.WriteData(stream.id, false, data[writtenCount:][:size])
		stream.sendWindow, connection.sendWindow = stream.sendWindow-int64(size), connection.sendWindow-int64(size)
		writtenCount += size
	}
	if writtenCount < len(data) { // The client returns credit only for what it has received.
		connection.flushLocked()
	} else {
		connection.scheduleFlushLocked()
	}
	return writtenCount
}

// Write implements http.ResponseWriter. It blocks until TryWrite could have taken all of data. A write that times out
// resets the stream.
func (stream *Stream) Write(data []byte) (int, error) {
	stream.WriteHeader(http.StatusOK)
	connection := stream.connection
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	writtenCount := 0
	for {
		writtenCount += stream.writeDataLocked(data[writtenCount:])
		connection.wakeBlockedStreamLocked() // Not earlier: the next stream would lose its turn if no room were left.
		if writtenCount == len(data) || stream.closeError != nil {
			return writtenCount, stream.closeError
		}
		if err := stream.waitForRoomLocked(); err != nil && stream.closeError == nil {
			stream.closeLocked(err)
			_ = connection.writer.WriteRSTStream(stream.id, http2.ErrCodeInternal)
			connection.flushLocked()
		}
	}
}

// waitForRoomLocked takes a turn among the connection's blocked streams, unless the stream lacks its own credit.
func (stream *Stream) waitForRoomLocked() error {
	if connection := stream.connection; stream.sendWindow > 0 {
		defer connection.blockedStreams.Remove(connection.blockedStreams.PushBack(stream))
	}
	return stream.waitLocked(stream.writeDeadline)
}

// Flush implements http.Flusher. It does not block.
func (stream *Stream) Flush() {
	stream.WriteHeader(http.StatusOK)
	stream.connection.mutex.Lock()
	defer stream.connection.mutex.Unlock()
	stream.connection.flushLocked()
}

// CountOpenStreams returns the number of handlers on the stream's connection, including its own.
func (stream *Stream) CountOpenStreams() int { return int(stream.connection.handlerCount.Load()) }
