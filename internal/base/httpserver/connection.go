package httpserver

import (
	"container/list"
	"context"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
)

// connection is the value of connectionKey in a request's context.
type connection struct {
	server          *Server
	conn            net.Conn
	ctx             context.Context
	acceptTime      time.Time
	isAuthenticated atomic.Bool
	// resetsOnClose is set while an HTTP/1.0 stream is unfinished.
	resetsOnClose atomic.Bool
	// mayBeUndici describes the client of the current HTTP/1 call.
	mayBeUndici atomic.Bool

	// The other fields are guarded by server.mutex.
	state           http.ConnState
	stateChangeTime time.Time
	// element is, or was, part of server.unauthenticated.
	element *list.Element
	// isHTTP1 is set by the first call. An idle HTTP/2 connection can have unsent frames, so its own server closes it.
	isHTTP1 bool
	// isRetired is set before the server closes the connection, so that no call starts on it.
	isRetired bool
	// hasFinalCall is set by a call that begins during the shutdown. Its response tells the client to send no other.
	hasFinalCall bool
}

type connectionKey struct{}

func getConnection(request *http.Request) *connection {
	return request.Context().Value(connectionKey{}).(*connection)
}

func (tracked *connection) serveCall(handler http.Handler, writer http.ResponseWriter, request *http.Request) {
	if !tracked.beginCall(writer.Header()) {
		panic(http.ErrAbortHandler)
	}
	tracked.mayBeUndici.Store(matchesUndici(request.Header))
	defer tracked.resetIfUnfinished()
	handler.ServeHTTP(writer, request)
	if tracked.resetsOnClose.Load() && http.NewResponseController(writer).Flush() == nil {
		tracked.setResetOnClose(false)
	}
}

func (tracked *connection) beginCall(responseHeader http.Header) bool {
	server := tracked.server
	server.mutex.Lock()
	defer server.mutex.Unlock()
	if server.isShutDown || tracked.isRetired {
		return false
	}
	tracked.isHTTP1, tracked.hasFinalCall = true, server.isStopping
	if tracked.hasFinalCall {
		responseHeader.Set("Connection", "close")
	}
	return true
}

// matchesUndici reports whether a request may come directly from undici, the library behind Node's fetch. It always
// sends a Connection header. Python's clients do too, but without the Sec-Fetch-Mode of fetch.
func matchesUndici(header http.Header) bool {
	isFetch, userAgent := header.Get("Sec-Fetch-Mode") != "", header.Get("User-Agent")
	switch header.Get("Connection") {
	case "keep-alive":
		return isFetch || !strings.Contains(strings.ToLower(userAgent), "python")
	case "close":
		return isFetch || userAgent == ""
	default:
		return false
	}
}

// PrepareStream precedes the headers of a response of unknown length, and makes its abort or a crash visible.
//
// Over HTTP/1.0, which some proxies use by default, an ordinary close would complete the response, so the connection is
// reset. Undici ignores even a reset after "Connection: close", so it gets another header that prevents reuse.
func PrepareStream(writer http.ResponseWriter, request *http.Request) {
	tracked, header := getConnection(request), writer.Header()
	switch {
	case !request.ProtoAtLeast(1, 1):
		tracked.setResetOnClose(true)
	case tracked.mayBeUndici.Load() && request.Close:
		// net/http repeats the request's "close" unless the header has that word. Undici splits it only at commas.
		header.Set("Connection", "requested close")
	case tracked.mayBeUndici.Load() && header.Get("Connection") == "close":
		header.Del("Connection")
		header.Set("Keep-Alive", "timeout=0")
	}
}

func (tracked *connection) setResetOnClose(isEnabled bool) {
	lingerSeconds := -1
	if tracked.resetsOnClose.Store(isEnabled); isEnabled {
		lingerSeconds = 0
	}
	if socket, ok := tracked.getSocket().(interface{ SetLinger(seconds int) error }); ok {
		_ = socket.SetLinger(lingerSeconds)
	}
}

// resetIfUnfinished bypasses TLS, whose closing alert would also complete the response.
func (tracked *connection) resetIfUnfinished() {
	if tracked.resetsOnClose.Load() {
		_ = tracked.getSocket().Close()
	}
}

// getSocket removes every layer that has the NetConn method of tls.Conn.
func (tracked *connection) getSocket() net.Conn {
	for conn := tracked.conn; ; {
		layer, ok := conn.(interface{ NetConn() net.Conn })
		if !ok {
			return conn
		}
		conn = layer.NetConn()
	}
}
