package multiplex

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"

	"lengthwise/internal/base/wakeup"
)

// receiveWindowBytes bounds the request data that no handler has read, for each stream and for the large bodies of
// a whole connection.
const receiveWindowBytes = 1 << 20

// receiveWindow is the flow-control credit of the client.
type receiveWindow struct {
	// available is what the client may still send, and consumed what it has not got back yet.
	available, consumed int
}

// take returns false if the client has exceeded the window.
func (window *receiveWindow) take(byteCount int) bool {
	window.available -= byteCount
	return window.available >= 0
}

// refundLocked returns credit only once that at least doubles the window, so an ordinary request causes no frame.
func (connection *connection) refundLocked(streamID uint32, window *receiveWindow, byteCount int) {
	if window.consumed += byteCount; window.consumed > 0 && window.consumed >= window.available {
		_ = connection.writer.WriteWindowUpdate(streamID, uint32(window.consumed))
		window.available, window.consumed = window.available+window.consumed, 0
		connection.flushLocked()
	}
}

// isConnectionSpecific reports whether HTTP/2 forbids a field, whose name is in lower case.
func isConnectionSpecific(name, value string) bool {
	switch name {
	case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
		return true
	default:
		return name == "te" && value != "trailers"
	}
}

// parseContentLength returns -1 if the length of the request's body is unknown.
func parseContentLength(frame *http2.MetaHeadersFrame) (contentLength int64, isValid bool) {
	contentLength = -1
	for _, field := range frame.RegularFields() {
		if field.Name == "content-length" {
			length, err := strconv.ParseUint(field.Value, 10, 63)
			if err != nil || contentLength >= 0 && contentLength != int64(length) {
				return 0, false
			}
			contentLength = int64(length)
		}
	}
	if frame.StreamEnded() {
		return 0, true
	}
	return contentLength, true
}

// buildRequest returns a request without its body and context, or false if frame is malformed.
func buildRequest(frame *http2.MetaHeadersFrame, contentLength int64) (_ http.Request, isValid bool) {
	fields := frame.RegularFields()
	request := http.Request{
		Method: frame.PseudoValue("method"), RequestURI: frame.PseudoValue("path"),
		Host: frame.PseudoValue("authority"), Proto: "HTTP/2.0", ProtoMajor: 2,
		Header: make(http.Header, len(fields)), ContentLength: contentLength,
	}
	for _, field := range fields {
		if isConnectionSpecific(field.Name, field.Value) {
			return request, false
		}
		request.Header.Add(field.Name, field.Value)
	}
	if request.Host == "" {
		request.Host = request.Header.Get("Host")
	}
	var err error
	request.URL, err = url.ParseRequestURI(request.RequestURI)
	scheme := frame.PseudoValue("scheme")
	hasValidTarget := err == nil && (scheme == "http" || scheme == "https") && !strings.Contains(request.Host, "@")
	hasValidMethod := httpguts.ValidHeaderFieldName(request.Method) && frame.PseudoValue("protocol") == ""
	return request, hasValidTarget && hasValidMethod
}

// requestState is the receiving half of a Stream.
type requestState struct {
	unread        bytes.Buffer
	receiveWindow receiveWindow
	// remainingByteCount is what Content-Length still announces. It is negative without that header.
	remainingByteCount int64
	readDeadline       time.Time
	// isRequestComplete is set once the client has ended its half, and expectsContinue until it has been told to go on.
	isRequestComplete, expectsContinue bool
	// isSmall is set for a body within Options.MaxSmallBodyBytes.
	isSmall bool
}

// countWindowBytes returns the part of the connection's window that byteCount unread bytes take.
func (state *requestState) countWindowBytes(byteCount int) int {
	if state.isSmall {
		return 0
	}
	return byteCount
}

// applyDataLocked returns the number of bytes of the connection's window that the stream keeps.
func (stream *Stream) applyDataLocked(frame *http2.DataFrame) (int, error) {
	data := frame.Data()
	switch {
	case stream.isRequestComplete:
		return 0, newStreamError(stream.id, http2.ErrCodeStreamClosed)
	case !stream.receiveWindow.take(int(frame.Length)):
		return 0, newStreamError(stream.id, http2.ErrCodeFlowControl)
	case stream.remainingByteCount >= 0 && int64(len(data)) > stream.remainingByteCount:
		return 0, newStreamError(stream.id, http2.ErrCodeProtocol)
	}
	stream.remainingByteCount -= int64(len(data))
	stream.unread.Write(data)
	stream.isRequestComplete = frame.StreamEnded()
	stream.refundLocked(int(frame.Length) - len(data))
	wakeup.Send(stream.signals)
	return stream.countWindowBytes(len(data)), nil
}

func (stream *Stream) applyTrailersLocked(frame *http2.MetaHeadersFrame) error {
	switch {
	case stream.isRequestComplete:
		return newStreamError(stream.id, http2.ErrCodeStreamClosed)
	case !frame.StreamEnded() || len(frame.PseudoFields()) > 0:
		return newStreamError(stream.id, http2.ErrCodeProtocol)
	}
	stream.isRequestComplete = true
	wakeup.Send(stream.signals)
	return nil
}

func (stream *Stream) refundLocked(byteCount int) {
	if !stream.isRequestComplete {
		stream.connection.refundLocked(stream.id, &stream.receiveWindow, byteCount)
	}
}

// SetReadDeadline limits the wait in each later read of the request's body. http.ResponseController calls it.
func (stream *Stream) SetReadDeadline(deadline time.Time) error {
	stream.readDeadline = deadline
	return nil
}

// GetBody returns the body of the stream's request, for Options.Screen.
func (stream *Stream) GetBody() io.Reader { return requestBody{stream} }

// requestBody is the body of a stream's request.
type requestBody struct{ stream *Stream }

func (requestBody) Close() error { return nil }

func (body requestBody) Read(buffer []byte) (int, error) {
	stream, connection := body.stream, body.stream.connection
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if stream.expectsContinue && stream.status == 0 {
		stream.expectsContinue = false
		stream.writeHeadersLocked(http.StatusContinue, nil)
	}
	for stream.closeError == nil && stream.unread.Len() == 0 && !stream.isRequestComplete {
		if err := stream.waitLocked(stream.readDeadline); err != nil {
			return 0, err
		}
	}
	if stream.closeError != nil {
		return 0, stream.closeError
	}
	byteCount, _ := stream.unread.Read(buffer)
	stream.refundLocked(byteCount)
	connection.refundLocked(0, &connection.receiveWindow, stream.countWindowBytes(byteCount))
	if stream.unread.Len() > 0 {
		return byteCount, nil
	}
	stream.unread = bytes.Buffer{} // Only the connection's window bounds the memory, so an empty buffer must hold none.
	switch {
	case !stream.isRequestComplete:
		return byteCount, nil
	case stream.remainingByteCount > 0:
		return byteCount, fmt.Errorf("%w: %d bytes before Content-Length",
			io.ErrUnexpectedEOF, stream.remainingByteCount)
	default:
		return byteCount, io.EOF
	}
}
