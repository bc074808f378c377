package nonblocking

import (
	"syscall"
	"unsafe"
)

// suppressedLowWatermark exceeds what a stream receives between two reads, and
// is small enough that Linux does not enlarge the receive buffer.
const suppressedLowWatermark = 16 << 10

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
