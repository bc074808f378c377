package nonblocking

import (
	"syscall"
	"unsafe"
)

// suppressedLowWatermark exceeds what a stream receives between two reads, and
// is small enough that Linux does not enlarge the receive buffer.
const suppressedLowWatermark = 16 << 10

func readDescriptor(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return transferBytes(syscall.SYS_READ, descriptor, buffer)
}

func writeDescriptor(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return transferBytes(syscall.SYS_WRITE, descriptor, buffer)
}

// transferBytes does not inform the Go scheduler, which would hand the processor
// to another thread during a call that never blocks.
func transferBytes(trap, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	byteCount, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	return int(byteCount), errno
}

// SuppressWakeups sets whether small arrivals on conn leave the runtime's poller
// asleep. While they do, only TryRead sees them. It has no effect on other systems.
func SuppressWakeups(conn Conn, isSuppressed bool) {
	byteCount := 1
	if isSuppressed {
		byteCount = suppressedLowWatermark
	}
	if tcp, ok := conn.(*tcpConn); ok {
		// Both calls fail only on a closed socket, which the next read reports.
		_ = tcp.raw.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, byteCount)
		})
	}
}
