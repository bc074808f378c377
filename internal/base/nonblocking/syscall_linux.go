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
	byteCount := int32(1)
	if isSuppressed {
		byteCount = suppressedLowWatermark
	}
	setSocketOption(conn, func(descriptor uintptr) { setOption(descriptor, syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, byteCount) })
}

// DelayAcknowledgement keeps the next read of conn from sending a TCP acknowledgement, so that one covers
// two segments. Linux resets the option when its timer sends that one. It has no effect on other systems.
func DelayAcknowledgement(conn Conn) {
	setSocketOption(conn, func(descriptor uintptr) { setOption(descriptor, syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 0) })
}

func setSocketOption(conn Conn, set func(descriptor uintptr)) {
	if tcp, ok := conn.(*tcpConn); ok {
		_ = tcp.raw.Control(set)
	}
}

// setOption fails only on a closed socket, which the next read reports.
func setOption(descriptor, level, name uintptr, value int32) {
	_, _, _ = syscall.RawSyscall6(syscall.SYS_SETSOCKOPT, descriptor, level, name, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}
