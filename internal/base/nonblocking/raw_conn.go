package nonblocking

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// rawConn is a TCP connection whose Read and Write wait in the runtime's poller as usual, but do not announce
// their non-blocking system calls to the Go scheduler, which would wake its monitor thread. See journal/runtime-tuning.md.
type rawConn struct {
	net.Conn
	raw syscall.RawConn
}

// UseRawSystemCalls returns a connection that behaves like conn at fewer thread wake-ups, or conn itself unless it is TCP.
func UseRawSystemCalls(conn net.Conn) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &rawConn{Conn: conn, raw: raw}
		}
	}
	return conn
}

func (conn *rawConn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	var byteCount int
	var errno syscall.Errno
	err := conn.raw.Read(func(descriptor uintptr) bool {
		for errno = syscall.EINTR; errno == syscall.EINTR; {
			byteCount, errno = readDescriptor(descriptor, buffer)
		}
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil || errno != 0:
		return 0, conn.buildError("read", err, errno)
	case byteCount == 0:
		return 0, io.EOF
	default:
		return byteCount, nil
	}
}

func (conn *rawConn) Write(data []byte) (int, error) {
	var writtenCount int
	var errno syscall.Errno
	err := conn.raw.Write(func(descriptor uintptr) bool {
		for errno = 0; writtenCount < len(data) && (errno == 0 || errno == syscall.EINTR); {
			var byteCount int
			if byteCount, errno = writeDescriptor(descriptor, data[writtenCount:]); errno == 0 {
				writtenCount += byteCount
			}
		}
		return errno != syscall.EAGAIN
	})
	if err != nil || errno != 0 {
		return writtenCount, conn.buildError("write", err, errno)
	}
	return writtenCount, nil
}

// buildError returns what net.TCPConn would, because net/http inspects the operation's name. pollError takes precedence.
func (conn *rawConn) buildError(operation string, pollError error, errno syscall.Errno) error {
	cause := errors.Unwrap(pollError)
	if cause == nil {
		cause = os.NewSyscallError(operation, errno)
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: conn.LocalAddr(), Addr: conn.RemoteAddr(), Err: cause}
}
