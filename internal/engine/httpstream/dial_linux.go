package httpstream

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// buildTimeoutControl returns a net.Dialer.Control that sets TCP_USER_TIMEOUT where the kernel has it.
func buildTimeoutControl(timeout time.Duration) func(string, string, syscall.RawConn) error {
	return func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
		})
	}
}
