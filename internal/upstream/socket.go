package upstream

import (
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// suppressedLowWatermark exceeds what a stream receives in one coalescing
// interval, and is small enough that Linux does not enlarge the receive buffer.
const suppressedLowWatermark = 16 << 10

// socket is the transport of a connection, below TLS. On a TCP socket it adds
// non-blocking reads and control over wake-ups; any other net.Conn is read as it is.
type socket struct {
	net.Conn
	// raw is nil unless Conn is a TCP socket.
	raw syscall.RawConn
	// nonBlocking makes Read return os.ErrDeadlineExceeded, which TLS treats as temporary, when no data is available.
	nonBlocking       bool
	wakeupsSuppressed bool
	// filledBuffer is set if the last Read filled its buffer, so that more data may be waiting.
	filledBuffer bool
	// While detached is set, Conn is closed and detachedDescriptor is the socket.
	detached           bool
	detachedDescriptor int

	// readCallback is readDescriptor, bound once. The remaining fields are its argument and results.
	readCallback func(descriptor uintptr) bool
	buffer       []byte
	byteCount    int
	readError    error
}

func newSocket(conn net.Conn) *socket {
	socket := &socket{}
	socket.setConn(conn)
	return socket
}

func (socket *socket) setConn(conn net.Conn) {
	socket.Conn, socket.raw = conn, nil
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			socket.raw, socket.readCallback = raw, socket.readDescriptor
		}
	}
}

func (socket *socket) Read(buffer []byte) (byteCount int, err error) {
	switch {
	case socket.nonBlocking && (socket.raw == nil || !socket.filledBuffer):
		return 0, os.ErrDeadlineExceeded
	case socket.raw == nil:
		byteCount, err = socket.Conn.Read(buffer)
	default:
		byteCount, err = socket.readRaw(buffer)
	}
	socket.filledBuffer = byteCount == len(buffer)
	return byteCount, err
}

func (socket *socket) readRaw(buffer []byte) (int, error) {
	socket.buffer = buffer
	if socket.detached {
		socket.readDescriptor(uintptr(socket.detachedDescriptor))
	} else if err := socket.raw.Read(socket.readCallback); err != nil {
		return 0, err
	}
	switch {
	case socket.byteCount > 0:
		return socket.byteCount, nil
	case socket.readError == nil:
		return 0, io.EOF
	case errors.Is(socket.readError, syscall.EAGAIN):
		return 0, os.ErrDeadlineExceeded
	default:
		return 0, os.NewSyscallError("read", socket.readError)
	}
}

// readDescriptor returns false to wait until the socket is readable.
func (socket *socket) readDescriptor(descriptor uintptr) bool {
	for {
		socket.byteCount, socket.readError = syscall.Read(int(descriptor), socket.buffer)
		if !errors.Is(socket.readError, syscall.EINTR) {
			break
		}
	}
	if socket.nonBlocking || !errors.Is(socket.readError, syscall.EAGAIN) {
		return true
	}
	socket.readError = socket.restoreWakeups(descriptor)
	return socket.readError != nil
}

func (socket *socket) restoreWakeups(descriptor uintptr) error {
	if !socket.wakeupsSuppressed {
		return nil
	}
	socket.wakeupsSuppressed = false
	return setLowWatermark(descriptor, 1)
}

// suppressWakeups stops arriving tokens from waking the network poller, until a
// Read has to wait. It relies on Linux returning less than SO_RCVLOWAT from a non-blocking read.
func (socket *socket) suppressWakeups() {
	if runtime.GOOS != "linux" || socket.raw == nil || socket.wakeupsSuppressed {
		return
	}
	// Control fails only on a closed socket, which the next Read reports.
	_ = socket.raw.Control(func(descriptor uintptr) {
		socket.wakeupsSuppressed = setLowWatermark(descriptor, suppressedLowWatermark) == nil
	})
}

func setLowWatermark(descriptor uintptr, byteCount int) error {
	return syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, byteCount)
}

// detachFromRuntime replaces Conn with a duplicate descriptor. Closing is the only way
// to remove a socket from the runtime's poller, which would otherwise wake for each token.
func (socket *socket) detachFromRuntime() bool {
	// Control fails only on a closed socket, which the next Read reports.
	_ = socket.raw.Control(func(descriptor uintptr) {
		if socket.restoreWakeups(descriptor) == nil {
			duplicate, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
			socket.detachedDescriptor, socket.detached = duplicate, err == nil
		}
	})
	if socket.detached {
		_ = socket.Close()
	}
	return socket.detached
}

// attachToRuntime reverses detachFromRuntime. After an error the socket is closed.
func (socket *socket) attachToRuntime() error {
	file := os.NewFile(uintptr(socket.detachedDescriptor), "socket")
	defer file.Close()
	socket.detached = false
	conn, err := net.FileConn(file)
	if err == nil {
		socket.setConn(conn)
	}
	return err
}

// isStale reports whether the server has closed or written to an idle socket. It may consume a byte.
func (socket *socket) isStale() bool {
	if socket.raw == nil {
		return false
	}
	socket.nonBlocking = true
	_, err := socket.readRaw(make([]byte, 1))
	socket.nonBlocking = false
	return !errors.Is(err, os.ErrDeadlineExceeded)
}
