// Package nonblocking reads and writes connections without waiting, so that one
// goroutine can serve many streams in a row.
package nonblocking

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// Conn is non-blocking access to a connection. It is not safe for concurrent use.
type Conn interface {
	// TryRead returns os.ErrDeadlineExceeded, which TLS treats as temporary, if no data has arrived.
	TryRead(buffer []byte) (int, error)
	TryWriter
}

// Wrap returns non-blocking access to conn, or nil if conn offers none.
func Wrap(conn net.Conn) Conn {
	switch conn := conn.(type) {
	case Conn:
		return conn
	case *net.TCPConn:
		if raw, err := conn.SyscallConn(); err == nil {
			wrapped := &tcpConn{raw: raw}
			wrapped.callback = func(descriptor uintptr) {
				wrapped.byteCount, wrapped.errno = wrapped.operation(descriptor, wrapped.buffer)
			}
			return wrapped
		}
	}
	return nil
}

// HasUnreadData reports whether conn is a TCP connection on which a read would return data. It may run beside a read.
func HasUnreadData(conn net.Conn) (hasData bool) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return false
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // It fails only for a closed connection.
			byteCount, _, _ := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
			hasData = byteCount > 0
		})
	}
	return hasData
}

type tcpConn struct {
	raw syscall.RawConn
	// callback is bound once, so that a call allocates nothing. The remaining fields are its arguments and results.
	callback  func(descriptor uintptr)
	operation func(descriptor uintptr, buffer []byte) (int, syscall.Errno)
	buffer    []byte
	byteCount int
	errno     syscall.Errno
}

func (conn *tcpConn) TryRead(buffer []byte) (int, error) {
	conn.operation, conn.buffer = readDescriptor, buffer
	switch err := conn.raw.Control(conn.callback); {
	case err != nil:
		return 0, err
	case conn.errno == syscall.EAGAIN || conn.errno == syscall.EINTR:
		return 0, os.ErrDeadlineExceeded
	case conn.errno != 0:
		return 0, os.NewSyscallError("read", conn.errno)
	case conn.byteCount == 0 && len(buffer) > 0:
		return 0, io.EOF
	default:
		return conn.byteCount, nil
	}
}

func (conn *tcpConn) TryWrite(data []byte) int {
	conn.operation, conn.buffer = writeDescriptor, data
	err := conn.raw.Control(conn.callback)
	if conn.buffer = nil; err != nil || conn.errno != 0 {
		return 0
	}
	return conn.byteCount
}

func readDescriptor(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return extractErrno(syscall.Read(int(descriptor), buffer))
}

func writeDescriptor(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return extractErrno(syscall.Write(int(descriptor), buffer))
}

func extractErrno(byteCount int, err error) (int, syscall.Errno) {
	errno, _ := errors.AsType[syscall.Errno](err)
	return byteCount, errno
}
