// Package httpserver adds connection handling to net/http's server, so that an aborted stream never looks complete,
// and connections without a credential cannot use up a limit.
//
// An abort is visible only through the missing last chunk of HTTP/1.1. HTTP/1.0 has no chunks, and Node's fetch ignores
// the missing chunk of a response with "Connection: close", which net/http adds to every response during its shutdown.
package httpserver

import (
	"container/list"
	"context"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/base/multiplex"
	"lengthwise/internal/base/timing"
)

const (
	// shutdownIdleTimeout is the idle timeout during a shutdown. A busy client sends its next call right after a
	// response, and cannot repeat a POST that coincides with the close.
	shutdownIdleTimeout  = 500 * time.Millisecond
	shutdownPollInterval = 50 * time.Millisecond
)

// Server wraps an http.Server. It is safe for concurrent use.
type Server struct {
	// Handler answers the calls.
	Handler http.Handler
	// MaxConnections, if positive, makes a further connection evict another or wait. It must be set before Serve.
	MaxConnections int
	inner          *http.Server
	// http2 is nil without EnableHTTP2.
	http2 *multiplex.Server

	mutex sync.Mutex
	// changed is signalled when a connection ends or isStopping is set.
	changed     sync.Cond
	listeners   []net.Listener
	connections map[net.Conn]*connection
	// unauthenticated holds each *connection without an authenticated call, oldest first.
	unauthenticated list.List
	// isStopping is set once the listeners are closed, and isShutDown once net/http's shutdown may begin.
	isStopping, isShutDown bool
}

// New extends the Handler, ConnContext and ConnState of inner, which the caller must not use afterwards.
func New(inner *http.Server) *Server {
	server := &Server{Handler: inner.Handler, inner: inner, connections: map[net.Conn]*connection{}}
	server.changed.L = &server.mutex
	buildContext, observeState := inner.ConnContext, inner.ConnState
	inner.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case server.http2 != nil && isHTTP2Preface(request):
			server.serveHTTP2(writer)
		case request.ProtoMajor >= 2:
			server.Handler.ServeHTTP(writer, request)
		default:
			getConnection(request).serveCall(server.Handler, writer, request)
		}
	})
	inner.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if buildContext != nil {
			ctx = buildContext(ctx, conn)
		}
		added := server.addConnection(conn)
		limitSendQueue(added.getSocket())
		added.ctx = context.WithValue(ctx, connectionKey{}, added)
		return added.ctx
	}
	inner.ConnState = func(conn net.Conn, state http.ConnState) {
		if server.recordState(conn, state) {
			_ = conn.Close()
		}
		if observeState != nil {
			observeState(conn, state)
		}
	}
	return server
}

// addConnection runs on the goroutine that accepts connections.
func (server *Server) addConnection(conn net.Conn) *connection {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.waitForCapacityLocked()
	added := &connection{server: server, conn: conn, acceptTime: time.Now()}
	server.connections[conn], added.element = added, server.unauthenticated.PushBack(added)
	return added
}

func (server *Server) removeConnectionLocked(removed *connection) {
	delete(server.connections, removed.conn)
	server.unauthenticated.Remove(removed.element)
	server.changed.Broadcast()
}

func (server *Server) signalChange() {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.changed.Broadcast()
}

// recordState returns true if the caller must close conn.
func (server *Server) recordState(conn net.Conn, state http.ConnState) bool {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	tracked := server.connections[conn]
	if tracked == nil {
		return false
	}
	if tracked.state = state; state == http.StateClosed {
		server.removeConnectionLocked(tracked)
	}
	tracked.stateChangeTime = time.Now()
	isFinished := tracked.hasFinalCall && state == http.StateIdle
	tracked.isRetired = tracked.isRetired || isFinished
	return isFinished
}

// Serve accepts connections until Shutdown or Close, and then returns nil. It closes listener.
func (server *Server) Serve(listener net.Listener) error {
	server.mutex.Lock()
	server.listeners = append(server.listeners, listener)
	server.mutex.Unlock()
	err := server.inner.Serve(listener)
	server.mutex.Lock()
	defer server.mutex.Unlock()
	if server.isStopping {
		return nil
	}
	return err
}

// Shutdown closes the listeners, and lets each HTTP/1 connection begin one more call within shutdownIdleTimeout. It
// returns when all calls have ended or ctx ends.
func (server *Server) Shutdown(ctx context.Context) {
	server.stopAccepting()
	for !server.closeIdleConnections() {
		if !timing.Sleep(ctx, shutdownPollInterval) {
			return
		}
	}
	if server.http2 != nil {
		server.http2.Shutdown(ctx)
	}
	_ = server.inner.Shutdown(ctx) // Close aborts the calls that remain.
}

// stopAccepting closes the listeners, and returns the open connections.
func (server *Server) stopAccepting() []*connection {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.isStopping = true
	server.changed.Broadcast()
	for _, listener := range server.listeners {
		_ = listener.Close()
	}
	return slices.Collect(maps.Values(server.connections))
}

// closeIdleConnections returns true once no HTTP/1 connection remains, and no other is about to send its first call.
func (server *Server) closeIdleConnections() bool {
	var expired []net.Conn
	isDrained := true
	server.mutex.Lock()
	for conn, tracked := range server.connections {
		if tracked.isHTTP1 && tracked.state == http.StateIdle && time.Since(tracked.stateChangeTime) >= shutdownIdleTimeout {
			tracked.isRetired, expired = true, append(expired, conn)
		} else if tracked.isHTTP1 || time.Since(tracked.acceptTime) < shutdownIdleTimeout {
			isDrained = false
		}
	}
	server.isShutDown = isDrained
	server.mutex.Unlock()
	for _, conn := range expired {
		_ = conn.Close()
	}
	return isDrained
}

// Close closes the listeners and aborts every connection.
func (server *Server) Close() {
	for _, open := range server.stopAccepting() {
		open.resetIfUnfinished()
	}
	_ = server.inner.Close() // Its only error would be that the listeners are already closed.
}
