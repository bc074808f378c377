package multiplex

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"runtime/debug"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"

	"lengthwise/internal/base/wakeup"
)

// An upload may go on after its response for maxDiscardDuration, on maxDiscardCount streams of a server at a time.
const (
	maxDiscardDuration = 5 * time.Second
	maxDiscardCount    = 256
)

// Stream is one exchange. It implements http.ResponseWriter and http.Flusher. Neither its methods nor the reads of its
// request's body are safe for concurrent use.
type Stream struct {
	// The fields that TryWrite uses come first, to share a cache line.
	connection *connection
	id         uint32
	isHead     bool
	// isScreened is set by Respond, whose frames can wait for those of other streams.
	isScreened bool
	// status is 0 until the final headers are in the connection's output.
	status     int
	sendWindow int64
	// closeError is nil until the stream is closed.
	closeError error

	header        http.Header
	writeDeadline time.Time
	// signals wakes the handler from waitLocked.
	signals chan struct{}
	// cancel is nil until the stream has a request.
	cancel context.CancelFunc
	requestState
}

func (connection *connection) startStreamLocked(frame *http2.MetaHeadersFrame, contentLength int64) {
	stream := &Stream{
		connection: connection, id: frame.StreamID, sendWindow: connection.initialSendWindow,
		signals: make(chan struct{}, 1),
		requestState: requestState{
			receiveWindow: receiveWindow{available: receiveWindowBytes}, remainingByteCount: contentLength,
			isRequestComplete: frame.StreamEnded(),
			isSmall:           contentLength >= 0 && contentLength <= connection.options.MaxSmallBodyBytes,
		},
	}
	connection.streams[stream.id] = stream
	connection.server.handlerCount.Add(1)
	if connection.handlerCount.Add(1) == 1 {
		connection.idleTimer.Stop()
	}
	connection.goroutines.Go(func() { stream.runHandler(frame, contentLength) })
}

// prepareRequest returns nil if frame is malformed.
func (stream *Stream) prepareRequest(frame *http2.MetaHeadersFrame, contentLength int64) *http.Request {
	connection := stream.connection
	request, isValid := buildRequest(frame, contentLength)
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if !isValid {
		if stream.closeError == nil {
			connection.rejectStreamLocked(newStreamError(stream.id, http2.ErrCodeProtocol))
		}
		return nil
	}
	var ctx context.Context
	if ctx, stream.cancel = context.WithCancel(connection.ctx); stream.closeError != nil {
		stream.cancel()
	}
	stream.header, stream.isHead, request.Body = http.Header{}, request.Method == http.MethodHead, requestBody{stream}
	stream.expectsContinue = httpguts.HeaderValuesContainsToken(request.Header["Expect"], "100-continue")
	return request.WithContext(ctx)
}

// growStack takes the stack to 8 KiB while it has few frames to adjust. Doubling it twice in deeper calls costs a
// tenth of a response that Options.Screen sends.
//
//go:noinline
func growStack(index int) byte {
	var frame [5 << 10]byte
	return frame[index]
}

// runHandler resets the stream if the handler panics, so that the client cannot take a part of a response for the whole.
func (stream *Stream) runHandler(frame *http2.MetaHeadersFrame, contentLength int64) {
	growStack(0)
	isComplete := false
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // As in net/http.
			stream.connection.options.Logger.Error("HTTP/2 handler panicked",
				"cause", cause, "stack", string(debug.Stack()))
		}
		stream.connection.server.handlerCount.Add(-1)
		stream.endResponse(isComplete)
	}()
	options := stream.connection.options
	if frame.Truncated {
		stream.WriteHeader(http.StatusRequestHeaderFieldsTooLarge)
	} else if options.Screen == nil || !options.Screen(stream, frame.Fields) {
		if request := stream.prepareRequest(frame, contentLength); request != nil {
			options.Handler.ServeHTTP(stream, request)
			stream.WriteHeader(http.StatusOK)
		}
	}
	isComplete = true
}

// discardUploadLocked reads on after the end of the response. Python's httpx reads no response until its upload ends,
// and curl 7.88 drops one that a reset follows at once.
func (stream *Stream) discardUploadLocked() {
	discardCount := &stream.connection.server.discardCount
	defer discardCount.Add(-1)
	if discardCount.Add(1) > maxDiscardCount {
		return
	}
	stream.connection.flushLocked()
	stream.readDeadline = time.Now().Add(maxDiscardDuration)
	stream.connection.mutex.Unlock()
	defer stream.connection.mutex.Lock()
	for buffer := make([]byte, maxFrameBytes); time.Now().Before(stream.readDeadline); {
		if _, err := (requestBody{stream}).Read(buffer); err != nil {
			return
		}
	}
}

func (stream *Stream) endResponse(isComplete bool) {
	connection := stream.connection
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	defer connection.endHandlerLocked()
	if stream.closeError != nil {
		return
	}
	code := http2.ErrCodeInternal
	if isComplete {
		_ = connection.writer.WriteData(stream.id, true, nil)
		if code = http2.ErrCodeNo; !stream.isRequestComplete {
			stream.discardUploadLocked()
		}
	}
	if stream.closeError != nil {
		return
	}
	if !isComplete || !stream.isRequestComplete {
		_ = connection.writer.WriteRSTStream(stream.id, code)
	}
	stream.closeLocked(os.ErrClosed)
	if stream.isScreened {
		connection.scheduleFlushLocked()
	} else {
		connection.flushLocked()
	}
}

func (stream *Stream) closeLocked(cause error) {
	connection := stream.connection
	delete(connection.streams, stream.id)
	connection.refundLocked(0, &connection.receiveWindow, stream.countWindowBytes(stream.unread.Len()))
	stream.closeError, stream.unread = cause, bytes.Buffer{}
	if stream.cancel != nil {
		stream.cancel()
	}
	wakeup.Send(stream.signals)
}

// waitLocked releases the connection's mutex until the stream's state may have changed. A zero deadline means none.
func (stream *Stream) waitLocked(deadline time.Time) error {
	stream.connection.mutex.Unlock()
	defer stream.connection.mutex.Lock()
	var timeout <-chan time.Time
	if !deadline.IsZero() {
		if !time.Now().Before(deadline) {
			return os.ErrDeadlineExceeded
		}
		timer := time.NewTimer(time.Until(deadline))
		defer timer.Stop()
		timeout = timer.C
	}
	select {
	case <-stream.signals:
		return nil
	case <-timeout:
		return os.ErrDeadlineExceeded
	}
}
