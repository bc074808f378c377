package httpstream

import (
	"errors"
	"net"
	"os"

	"lengthwise/internal/base/nonblocking"
)

// maxWakeupThreshold exceeds what a stream receives between two polls, and
// is small enough that Linux does not enlarge the receive buffer.
const maxWakeupThreshold = 16 << 10

// socket is the transport of a connection, below TLS. It adds a mode in which reads do not wait.
type socket struct {
	net.Conn
	// nonblockingConn is nil if Conn can only block.
	nonblockingConn nonblocking.Conn
	// isPolled makes Read return os.ErrDeadlineExceeded when no data is available.
	isPolled bool
	// isDrained is set after a short read, and saves the system call that would find nothing.
	isDrained bool
	// emptyReadCount is the number of polled reads since the last one that found data.
	emptyReadCount int
	// lastReadSize is the size of that read.
	lastReadSize    int
	wakeupThreshold int
}

func newSocket(conn net.Conn) *socket {
	return &socket{Conn: conn, nonblockingConn: nonblocking.Wrap(conn)}
}

func (socket *socket) Read(buffer []byte) (int, error) {
	switch {
	case !socket.isPolled:
		return socket.Conn.Read(buffer)
	case socket.isDrained:
		return 0, os.ErrDeadlineExceeded
	}
	byteCount, err := socket.nonblockingConn.TryRead(buffer)
	socket.isDrained = byteCount < len(buffer)
	if socket.emptyReadCount++; byteCount > 0 {
		socket.emptyReadCount, socket.lastReadSize = 0, byteCount
	}
	return byteCount, err
}

func (socket *socket) setPolled(isPolled bool) {
	socket.isPolled, socket.emptyReadCount, socket.lastReadSize = isPolled, 0, 0
	if isPolled {
		socket.setWakeupThreshold(maxWakeupThreshold)
	} else {
		socket.setWakeupThreshold(1)
	}
}

func (socket *socket) setWakeupThreshold(byteCount int) {
	socket.wakeupThreshold = min(byteCount, maxWakeupThreshold)
	nonblocking.SetWakeupThreshold(socket.nonblockingConn, socket.wakeupThreshold)
}

// discardUnsentOnClose makes Close reset the connection. After an orderly close, the kernel goes on retransmitting what was written.
func (socket *socket) discardUnsentOnClose() {
	if conn, ok := socket.Conn.(interface{ SetLinger(seconds int) error }); ok {
		_ = conn.SetLinger(0) // It fails only if the connection is already closed.
	}
}

// isStale reports whether the server has closed or written to an idle socket. It may consume a byte.
func (socket *socket) isStale() bool {
	if socket.nonblockingConn == nil {
		return false
	}
	_, err := socket.nonblockingConn.TryRead(make([]byte, 1))
	return !errors.Is(err, os.ErrDeadlineExceeded)
}
