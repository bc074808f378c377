package api

import (
	"net/http"

	"lengthwise/internal/base/httpserver"
)

// chunkHeaderBytes is the space before a batch's events: up to 8 hexadecimal digits and CRLF.
const chunkHeaderBytes = 10

// writeBatch sends batch[chunkHeaderBytes:]. Unless isUrgent is set, it may wait for multiplex.FlushDelay.
//
// Over HTTP/1.1, the first batch shares net/http's write of the headers, and the last its write
// of the terminating chunk. In between, net/http's buffers are empty, so a batch
// goes straight to the connection as one HTTP chunk in one system call. Unlike
// hijacking, this keeps connection reuse and disconnect detection. See
// journal/stream-write-path.md.
func (stream *stream) writeBatch(batch []byte, isUrgent bool) error {
	isFirst := stream.observation.Status == 0
	if isFirst {
		header := stream.writer.Header()
		header.Set("Content-Type", "text/event-stream")
		header.Set("X-Accel-Buffering", "no")
		if len(batch) > chunkHeaderBytes || !stream.cursor.HasEnded() { // An empty stream has a Content-Length.
			httpserver.PrepareStream(stream.writer, stream.request)
		}
		stream.endHeaderHold()
		stream.writeHeader(http.StatusOK)
	} else if len(batch) == chunkHeaderBytes {
		return nil
	}
	stream.activity.recordWrite()
	switch {
	case stream.isMultiplexed():
		return stream.writeMultiplexed(batch[chunkHeaderBytes:], isUrgent || isFirst)
	case stream.isChunked && !isFirst && !stream.cursor.HasEnded():
		_, err := stream.connection.Write(frameChunk(batch))
		return err
	}
	if err := stream.writeData(batch[chunkHeaderBytes:]); err != nil || stream.cursor.HasEnded() {
		return err
	}
	return http.NewResponseController(stream.writer).Flush()
}

// frameChunk adds HTTP/1.1 chunk framing around batch[chunkHeaderBytes:], in place.
func frameChunk(batch []byte) []byte {
	start := chunkHeaderBytes - len("\r\n")
	copy(batch[start:], "\r\n")
	for size := len(batch) - chunkHeaderBytes; size > 0; size >>= 4 {
		start--
		batch[start] = "0123456789abcdef"[size&15]
	}
	return append(batch[start:], "\r\n"...)
}
