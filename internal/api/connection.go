package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/nonblocking"
	"lengthwise/internal/base/overload"
)

// clientConnection is the value of connectionKey in a request's context.
type clientConnection struct {
	net.Conn
	// socket is the layer below TLS.
	socket       *nonblocking.DeferringConn
	exceedsLimit bool
}

type connectionKey struct{}

// clientListener adds the layers between the socket and net/http to each connection.
type clientListener struct {
	net.Listener
	server *Server
	// tlsConfig is nil without TLS.
	tlsConfig *tls.Config
}

// Accept leaves the connections in the kernel's queue while the gate has no CPU time for them.
func (listener clientListener) Accept() (net.Conn, error) {
	connection, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	gate, socket := listener.server.options.Gate, nonblocking.NewDeferringConn(connection)
	gate.WaitForIntake(overload.Connection)
	accepted := &intakeConn{Conn: socket, socket: socket, server: listener.server}
	if listener.tlsConfig != nil {
		accepted.Conn = tls.Server(&pacedHandshakeConn{DeferringConn: socket, gate: gate}, listener.tlsConfig)
	}
	return accepted, nil
}

// intakeConn controls the reading of a request's headers. It screens them on a saturated replica, and it answers
// a timeout within them: net/http would parse the truncated line and answer 400, which no client retries.
type intakeConn struct {
	// Conn is socket, or TLS over it.
	net.Conn
	socket *nonblocking.DeferringConn
	server *Server
	// exceedsLimit is set before the first Read.
	exceedsLimit bool
	// isReleased is set once the connection no longer counts toward a limit.
	isReleased atomic.Bool
	// hasRead is set by the first Read, and isHTTP2 if that begins the preface of HTTP/2.
	hasRead, isHTTP2 bool
	// held is the data that has been read from Conn, and not yet by net/http.
	held heldBytes
	// isActive is set from the end of a request's headers to the end of its response.
	isActive atomic.Bool
	// hasPartialHeaders is set if data has arrived while isActive was not set.
	hasPartialHeaders atomic.Bool
}

const headerTimeoutResponse = "HTTP/1.1 408 Request Timeout\r\nConnection: close\r\nContent-Length: 0\r\n\r\n"

func (conn *intakeConn) Read(buffer []byte) (int, error) {
	if len(conn.held) > 0 {
		return conn.held.take(buffer), nil
	}
	isFirst := !conn.hasRead
	if encrypted, ok := conn.Conn.(*tls.Conn); ok && isFirst {
		if err := conn.performHandshake(encrypted); err != nil {
			return 0, err
		}
	}
	byteCount, err := conn.Conn.Read(buffer)
	if isFirst {
		conn.hasRead, conn.isHTTP2 = true, bytes.HasPrefix(buffer[:byteCount], []byte("PRI "))
	}
	switch {
	case conn.isHTTP2, conn.isActive.Load():
	case byteCount > 0:
		if !conn.hasPartialHeaders.Swap(true) && conn.server.options.Gate.IsSaturated() {
			err = conn.screenRequests(buffer[:byteCount])
			return conn.held.take(buffer), err
		}
	case errors.Is(err, os.ErrDeadlineExceeded) && conn.hasPartialHeaders.Load():
		_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
		_, _ = io.WriteString(conn, headerTimeoutResponse)
		_ = conn.Close()
	}
	return byteCount, err
}

// NetConn returns the wrapped connection.
func (conn *intakeConn) NetConn() net.Conn { return conn.Conn }

// CloseWrite half-closes the connection, which net/http does so that a client can still read a refusal.
func (conn *intakeConn) CloseWrite() error {
	return conn.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// heldBytes is data that a layer has read ahead of its reader.
type heldBytes []byte

func (held *heldBytes) take(buffer []byte) int {
	byteCount := copy(buffer, *held)
	if *held = (*held)[byteCount:]; len(*held) == 0 {
		*held = nil
	}
	return byteCount
}

func (server *Server) registerConnection(ctx context.Context, connection net.Conn) context.Context {
	server.goroutines.Add(1)
	server.connectionCount.Add(1)
	exceedsLimit := !server.tryAdmitConnection()
	if exceedsLimit && server.evictConnection(false) {
		exceedsLimit = !server.tryAdmitConnection()
	}
	if exceedsLimit && server.refusalCount.Add(1) > int64(server.options.Descriptors.GetRefusalLimit()) &&
		!server.evictConnection(true) {
		_ = connection.Close()
	}
	accepted := connection.(*intakeConn)
	accepted.exceedsLimit = exceedsLimit
	return context.WithValue(ctx, connectionKey{}, clientConnection{
		Conn: connection, socket: accepted.socket, exceedsLimit: exceedsLimit,
	})
}

// tryAdmitConnection takes a descriptor for a connection that connectionCount already includes.
func (server *Server) tryAdmitConnection() bool {
	admittedCount := server.connectionCount.Load() - server.refusalCount.Load()
	return admittedCount <= int64(server.options.Limits.MaxConnections) && server.options.Descriptors.TryAcquire()
}

// evictConnection closes an unauthenticated connection with the given exceedsLimit, and reports whether it found one.
func (server *Server) evictConnection(exceedsLimit bool) bool {
	evicted := server.httpServer.EvictConnection(func(connection net.Conn) bool {
		return connection.(*intakeConn).exceedsLimit == exceedsLimit
	})
	if evicted != nil {
		server.releaseConnection(evicted.(*intakeConn))
	}
	return evicted != nil
}

func (server *Server) releaseConnection(closed *intakeConn) {
	if closed.isReleased.Swap(true) {
		return
	}
	if server.connectionCount.Add(-1); closed.exceedsLimit {
		server.refusalCount.Add(-1)
	} else {
		server.options.Descriptors.Release()
	}
}

func (server *Server) trackConnection(connection net.Conn, state http.ConnState) {
	accepted := connection.(*intakeConn)
	accepted.isActive.Store(state == http.StateActive)
	accepted.hasPartialHeaders.Store(false)
	if state == http.StateClosed {
		server.releaseConnection(accepted)
		server.goroutines.Done()
	}
}
