package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"syscall"

	"lengthwise/internal/base/nonblocking"
)

// peerSocket is a connection below TLS that can write without blocking. Its reads
// are not announced to the Go scheduler, which would wake its monitor thread for each.
type peerSocket struct {
	*nonblocking.DeferringConn
	poller syscall.RawConn // nil without a descriptor
	reader nonblocking.Conn
}

func newPeerSocket(socket net.Conn) *peerSocket {
	wrapped := &peerSocket{DeferringConn: nonblocking.NewDeferringConn(socket), reader: nonblocking.Wrap(socket)}
	if tcp, ok := socket.(*net.TCPConn); ok && wrapped.reader != nil {
		wrapped.poller, _ = tcp.SyscallConn() // Wrap has succeeded with the same call.
	}
	return wrapped
}

// Read implements net.Conn.
func (socket *peerSocket) Read(buffer []byte) (size int, err error) {
	if socket.poller == nil {
		return socket.DeferringConn.Read(buffer)
	}
	if pollError := socket.poller.Read(func(uintptr) bool {
		size, err = socket.reader.TryRead(buffer)
		return !errors.Is(err, os.ErrDeadlineExceeded)
	}); pollError != nil {
		return 0, pollError
	}
	return size, err
}

// unwrapTLS returns the connection that carries socket.
func unwrapTLS(socket net.Conn) net.Conn {
	if secured, ok := socket.(*tls.Conn); ok {
		return secured.NetConn()
	}
	return socket
}

// abortSocket closes socket without the TLS closure alert, whose write can block.
func abortSocket(socket net.Conn) { _ = unwrapTLS(socket).Close() }
