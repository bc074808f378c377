// Package api serves the client API over HTTP/1.1 and HTTP/2. It holds no
// request state: every response is rendered from a Backend's committed state, so
// any replica or front end can answer any call and resume any stream.
package api

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lengthwise/internal/base/httpserver"
	"lengthwise/internal/base/overload"
	"lengthwise/internal/request"
)

// Server is one replica's client API.
type Server struct {
	options       Options
	httpServer    *httpserver.Server
	mux           *http.ServeMux
	authenticator atomic.Pointer[authenticator]
	results       *resultRenderer
	// ctx ends at Close.
	ctx          context.Context
	cancelCalls  context.CancelFunc
	goroutines   sync.WaitGroup
	idleScanner  *idleScanner
	batchBuffers sync.Pool
	uploadGate   *uploadGate
	bodies       overload.Budget
	readers      readerBudget
	handshakeLog rate.Sometimes

	// refusalCount counts the open connections over a limit.
	refusalCount atomic.Int64

	isDraining           atomic.Bool
	connectionCount      atomic.Int64
	streamCount          atomic.Int64
	multiplexedCallCount atomic.Int64
}

// NewServer returns a server that is not yet listening.
func NewServer(options Options) *Server {
	options.applyDefaults()
	ctx, cancel := context.WithCancel(context.Background())
	server := &Server{
		options: options, ctx: ctx, cancelCalls: cancel, uploadGate: newUploadGate(),
		handshakeLog: rate.Sometimes{Interval: time.Second},
	}
	server.bodies.Limit, server.readers.Limit = options.Limits.MaxBufferedBodyBytes, options.Limits.MaxReaderBytes
	server.readers.outputs = map[request.ID]*sharedOutput{}
	server.results = newResultRenderer(&server.readers.Budget)
	server.SetAPIKeys(options.APIKeys)
	server.batchBuffers.New = func() any { return new(make([]byte, chunkHeaderBytes, 4096)) }
	server.idleScanner = newIdleScanner(options.KeepAliveInterval)
	server.goroutines.Go(func() { server.idleScanner.run(ctx) })
	server.mux = server.buildMux()
	httpServer := &http.Server{
		Handler:           http.HandlerFunc(server.routeRequest),
		MaxHeaderBytes:    headerParsingFactor * options.Limits.MaxHeaderBytes,
		ReadHeaderTimeout: options.Limits.HeaderTimeout,
		IdleTimeout:       options.Limits.IdleTimeout,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       server.registerConnection,
		ConnState:         server.trackConnection,
		ErrorLog:          slog.NewLogLogger(options.Logger.Handler(), slog.LevelWarn),
	}
	server.httpServer = httpserver.New(httpServer)
	server.httpServer.EnableHTTP2(server.newHTTP2Server())
	return server
}

// Serve accepts connections until Close, and then returns nil. It closes listener.
func (server *Server) Serve(listener net.Listener) error {
	config := server.options.TLS.Clone()
	if config != nil {
		config.NextProtos = []string{"h2", "http/1.1"}
		config.DynamicRecordSizingDisabled = true // Otherwise a batch over 1.2 KB takes several writes.
	}
	return server.httpServer.Serve(clientListener{Listener: listener, server: server, tlsConfig: config})
}

// BeginDrain makes each later response end the reuse of its connection, so that clients use another replica.
func (server *Server) BeginDrain() { server.isDraining.Store(true) }

// StopAccepting closes the listener and the idle connections, and waits until all calls have ended or ctx ends.
func (server *Server) StopAccepting(ctx context.Context) { server.httpServer.Shutdown(ctx) }

// Close aborts every connection, so that clients resume elsewhere, and waits for all calls to return.
func (server *Server) Close() error {
	server.httpServer.Close()
	server.cancelCalls()
	server.goroutines.Wait()
	return nil
}

// GetStatus returns the current resource use.
func (server *Server) GetStatus() Status {
	return Status{
		ConnectionCount: server.connectionCount.Load(),
		StreamCount:     server.streamCount.Load(),
		ReaderByteCount: server.readers.GetReservedBytes(),
	}
}
