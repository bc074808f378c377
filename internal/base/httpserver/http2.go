package httpserver

import (
	"io"
	"net/http"
	"strings"

	"lengthwise/internal/base/multiplex"
)

// prefaceRequest is the part of HTTP/2's preface that net/http reads as an HTTP/1 request.
const prefaceRequest = "PRI * HTTP/2.0\r\n\r\n"

// EnableHTTP2 has http2Server serve each connection that starts with the preface of HTTP/2. It must precede Serve,
// whose listener must hide any tls.Conn from net/http. ConnState sees such a connection as active until it closes.
func (server *Server) EnableHTTP2(http2Server *multiplex.Server) { server.http2 = http2Server }

// isHTTP2Preface reports whether request is the start of a connection that uses HTTP/2.
func isHTTP2Preface(request *http.Request) bool {
	return request.Method == "PRI" && request.RequestURI == "*" && request.Proto == "HTTP/2.0" &&
		len(request.Header) == 0
}

// serveHTTP2 takes the connection from net/http.
func (server *Server) serveHTTP2(writer http.ResponseWriter) {
	conn, buffered, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer server.inner.ConnState(conn, http.StateClosed) // net/http does not report that after a hijack.
	defer conn.Close()
	unread := io.LimitReader(buffered, int64(buffered.Reader.Buffered()))
	input := io.MultiReader(strings.NewReader(prefaceRequest), unread, conn)
	server.inner.ConnState(conn, http.StateActive)
	server.mutex.Lock()
	tracked := server.connections[conn]
	if tracked != nil {
		tracked.isHTTP1 = false // The preface can follow an HTTP/1 call.
	}
	server.mutex.Unlock()
	if tracked != nil { // Otherwise it has been evicted.
		server.http2.ServeConnection(tracked.ctx, conn, input)
	}
}
