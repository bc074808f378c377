// Package multiplex serves HTTP/2 connections that carry thousands of slow responses.
//
// net/http passes each write of each response through three goroutines, and then scans all streams of the connection
// for the next frame. Here a write appends its frame to the connection's buffer, which any goroutine can do without
// blocking, and one system call sends the frames of many streams. golang.org/x/net/http2 parses and validates the
// frames and the header blocks; this package adds the stream states and the flow control of RFC 9113. It has no server
// push, ignores priorities, and discards trailers. See journal/http2.md.
package multiplex

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2/hpack"
)

// Options configures a Server. Every field but Screen and MaxSmallBodyBytes is required.
type Options struct {
	// Handler receives a *Stream as its http.ResponseWriter.
	Handler http.Handler
	// Screen precedes Handler on the stream's goroutine, and returns true if it has called Stream.Respond instead. The
	// framer has validated each field, but nothing has checked that the fields form a request.
	Screen func(stream *Stream, fields []hpack.HeaderField) bool
	// MaxStreams bounds the running handlers of one connection, including those whose streams have been reset.
	MaxStreams int
	// MaxHandlers bounds those of all connections. A stream past either limit is refused before it has a goroutine.
	MaxHandlers int
	// MaxSmallBodyBytes is the Content-Length up to which an unread body takes no part of its connection's window, so
	// that calls which wait cannot block the uploads of others. MaxHandlers bounds the memory of those bodies.
	MaxSmallBodyBytes int64
	// MaxHeaderBytes bounds the header list of one request.
	MaxHeaderBytes int
	// PrefaceTimeout bounds the wait for the client's preface, WriteTimeout one blocked write to the connection, and
	// IdleTimeout the time without a stream.
	PrefaceTimeout, WriteTimeout, IdleTimeout time.Duration
	Logger                                    *slog.Logger
}

// Server tracks the connections that ServeConnection serves.
type Server struct {
	options Options
	// handlerCount counts the running handlers, and discardCount the streams whose upload outlasts their response.
	handlerCount, discardCount atomic.Int64

	mutex          sync.Mutex
	connections    map[*connection]struct{}
	isShuttingDown bool
}

// NewServer returns a server without connections.
func NewServer(options Options) *Server {
	return &Server{options: options, connections: map[*connection]struct{}{}}
}

// ServeConnection serves socket until it fails, the client closes it, or ctx ends. input yields the client's bytes from
// the start of its preface. The call closes socket, and returns once all of its handlers have returned.
func (server *Server) ServeConnection(ctx context.Context, socket net.Conn, input io.Reader) {
	served := newConnection(ctx, server, socket, input)
	server.mutex.Lock()
	server.connections[served] = struct{}{}
	if server.isShuttingDown {
		served.beginShutdown()
	}
	server.mutex.Unlock()

	served.serve()

	server.mutex.Lock()
	defer server.mutex.Unlock()
	delete(server.connections, served)
}

// Shutdown tells every client to open no further stream, and waits until the connections have ended or ctx ends.
func (server *Server) Shutdown(ctx context.Context) {
	server.mutex.Lock()
	server.isShuttingDown = true
	var endSignals []<-chan struct{}
	for served := range server.connections {
		served.beginShutdown()
		endSignals = append(endSignals, served.ctx.Done())
	}
	server.mutex.Unlock()
	for _, ended := range endSignals {
		select {
		case <-ended:
		case <-ctx.Done():
		}
	}
}
