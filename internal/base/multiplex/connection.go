package multiplex

import (
	"bufio"
	"bytes"
	"container/list"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// These are the protocol's initial values. Every peer accepts frames of maxFrameBytes, and none may exceed it.
	initialWindowBytes = 65535
	headerTableBytes   = 4096
	maxFrameBytes      = 16 << 10

	frameHeaderBytes = 9
	maxWindowBytes   = 1<<31 - 1
	// readBufferBytes holds the frames of several ordinary requests.
	readBufferBytes = 8 << 10
	// lingerDuration is the time for which a connection is still read after its last frame. Closing a socket with
	// unread data resets it, which can discard the frames that the client has not read yet.
	lingerDuration = time.Second
)

// connection is one client's connection. One goroutine reads it, one writes it, and each stream has a handler.
type connection struct {
	server  *Server
	options *Options
	socket  net.Conn
	// ctx ends when the connection does.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	input      *bufio.Reader
	// reader belongs to the goroutine that reads.
	reader *http2.Framer
	// flushSignals wakes the goroutine that writes.
	flushSignals chan struct{}
	// handlerCount changes only under mutex.
	handlerCount atomic.Int64

	// mutex guards the remaining fields, and the mutable fields of every Stream.
	mutex sync.Mutex
	// output holds the frames that the goroutine that writes has not taken. writer appends to it.
	output *[]byte
	writer *http2.Framer
	// controlByteCount is the size of the frames in output that carry no data.
	controlByteCount int
	// flushTimer runs while flushState is flushDelayed.
	flushTimer    *time.Timer
	flushState    flushState
	headerEncoder *hpack.Encoder
	headerBlock   bytes.Buffer
	// sendWindow is the connection's flow-control credit, and initialSendWindow that of a new stream.
	sendWindow, initialSendWindow int64
	// blockedStreams holds each *Stream that waits for sendWindow or for room in output, oldest first.
	blockedStreams list.List
	receiveWindow  receiveWindow
	// streams holds the streams that are not closed.
	streams      map[uint32]*Stream
	lastStreamID uint32
	idleTimer    *time.Timer
	// isShuttingDown is set once a GOAWAY frame is in output, and isFinished once output has the last frame.
	isShuttingDown, isFinished bool
}

func newConnection(ctx context.Context, server *Server, socket net.Conn, input io.Reader) *connection {
	options := &server.options
	connection := &connection{
		server: server, options: options, socket: socket, input: bufio.NewReaderSize(input, readBufferBytes),
		flushSignals: make(chan struct{}, 1), output: takeOutputBuffer(),
		sendWindow: initialWindowBytes, initialSendWindow: initialWindowBytes,
		receiveWindow: receiveWindow{available: receiveWindowBytes}, streams: map[uint32]*Stream{},
	}
	connection.ctx, connection.cancel = context.WithCancel(ctx)
	connection.reader = http2.NewFramer(nil, connection.input)
	connection.reader.SetReuseFrames()
	connection.reader.SetMaxReadFrameSize(maxFrameBytes)
	connection.reader.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	connection.reader.MaxHeaderListSize = uint32(options.MaxHeaderBytes)
	connection.writer = http2.NewFramer(outputWriter{connection}, nil)
	connection.headerEncoder = hpack.NewEncoder(&connection.headerBlock)

	connection.mutex.Lock() // The timers' functions read these fields.
	defer connection.mutex.Unlock()
	connection.flushTimer = time.AfterFunc(time.Hour, connection.signalFlush)
	connection.idleTimer = time.AfterFunc(options.IdleTimeout, connection.beginShutdown)
	_ = connection.writer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(options.MaxStreams)},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: uint32(options.MaxHeaderBytes)},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindowBytes},
	)
	_ = connection.writer.WriteWindowUpdate(0, receiveWindowBytes-initialWindowBytes)
	connection.flushLocked()
	return connection
}

func (connection *connection) serve() {
	_ = connection.socket.SetReadDeadline(time.Now().Add(connection.options.PrefaceTimeout))
	connection.goroutines.Go(func() {
		<-connection.ctx.Done()
		_ = connection.socket.Close()
	})
	connection.goroutines.Go(connection.writeOutput)

	err := connection.readFrames()
	code, isProtocolError := errors.AsType[http2.ConnectionError](err)
	if errors.Is(err, http2.ErrFrameTooLarge) {
		code, isProtocolError = http2.ConnectionError(http2.ErrCodeFrameSize), true
	}
	connection.mutex.Lock()
	for _, stream := range connection.streams {
		stream.closeLocked(net.ErrClosed)
	}
	if isProtocolError {
		connection.sendGoAwayLocked(http2.ErrCode(code))
		connection.finishLocked()
	}
	connection.mutex.Unlock()
	if isProtocolError {
		connection.options.Logger.Warn("HTTP/2 client violated the protocol",
			"client", connection.socket.RemoteAddr(), "error", err, "detail", connection.reader.ErrorDetail())
		_, _ = io.Copy(io.Discard, connection.input) // writeOutput limits this to lingerDuration.
	}
	connection.cancel()
	connection.goroutines.Wait()
	connection.flushTimer.Stop()
	connection.idleTimer.Stop()
}

// beginShutdown lets the open streams end, and then closes the connection.
func (connection *connection) beginShutdown() {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.beginShutdownLocked()
}

func (connection *connection) beginShutdownLocked() {
	if !connection.isShuttingDown {
		connection.sendGoAwayLocked(http2.ErrCodeNo)
	}
	if connection.handlerCount.Load() == 0 {
		connection.finishLocked()
	}
}

func (connection *connection) sendGoAwayLocked(code http2.ErrCode) {
	connection.isShuttingDown = true
	_ = connection.writer.WriteGoAway(connection.lastStreamID, code, nil)
	connection.flushLocked()
}

func (connection *connection) finishLocked() {
	connection.isFinished = true
	connection.flushLocked()
}

func (connection *connection) endHandlerLocked() {
	switch {
	case connection.handlerCount.Add(-1) > 0:
	case connection.isShuttingDown:
		connection.finishLocked()
	default:
		connection.idleTimer.Reset(connection.options.IdleTimeout)
	}
}
