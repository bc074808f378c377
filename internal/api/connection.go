package api

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"lengthwise/internal/base/nonblocking"
)

// clientConnection is the value of connectionKey in a request's context.
type clientConnection struct {
	net.Conn
	// coalescer and socket are the layers below TLS. HTTP/2 controls the first, and HTTP/1 the second.
	coalescer    *coalescingConn
	socket       *nonblocking.DeferringConn
	exceedsLimit bool
}

type connectionKey struct{}

// clientListener adds the layers below TLS to each connection.
type clientListener struct{ net.Listener }

func (listener clientListener) Accept() (net.Conn, error) {
	connection, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &coalescingConn{DeferringConn: nonblocking.NewDeferringConn(connection)}, nil
}

func (server *Server) registerConnection(ctx context.Context, connection net.Conn) context.Context {
	server.goroutines.Add(1)
	admittedCount := server.connectionCount.Add(1) - server.refusalCount.Load()
	exceedsLimit := admittedCount > int64(server.options.Limits.MaxConnections) || !server.options.Descriptors.TryAcquire()
	if exceedsLimit {
		server.refusedConnections.Store(connection, nil)
		if server.refusalCount.Add(1) > int64(server.options.Descriptors.GetRefusalLimit()) {
			_ = connection.Close()
		}
	}
	accepted := connection
	if encrypted, ok := connection.(*tls.Conn); ok {
		accepted = encrypted.NetConn()
	}
	coalescer := accepted.(*coalescingConn)
	return context.WithValue(ctx, connectionKey{}, clientConnection{
		Conn: connection, coalescer: coalescer, socket: coalescer.DeferringConn, exceedsLimit: exceedsLimit,
	})
}

func (server *Server) trackConnection(connection net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		if _, wasRefused := server.refusedConnections.LoadAndDelete(connection); wasRefused {
			server.refusalCount.Add(-1)
		} else {
			server.options.Descriptors.Release()
		}
		server.connectionCount.Add(-1)
		server.goroutines.Done()
	}
}
