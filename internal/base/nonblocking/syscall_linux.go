package nonblocking

import (
	"syscall"
	"unsafe"
)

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

// SetWakeupThreshold leaves the runtime's poller asleep while conn has fewer than byteCount
// unread bytes. Only TryRead sees those. The default is 1. It has no effect on other systems.
func SetWakeupThreshold(conn Conn, byteCount int) {
	setSocketOption(conn, syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, int32(byteCount))
}

// WaitForWakeup blocks until an arrival reaches the threshold, or conn ends. It returns
// false at the read deadline, and at once if conn has no threshold. TryRead may run meanwhile.
func WaitForWakeup(conn Conn) bool {
	tcp, ok := conn.(*tcpConn)
	callCount := 0
	return ok && tcp.raw.Read(func(uintptr) bool {
		callCount++
		return callCount > 1
	}) == nil
}

// DelayAcknowledgement keeps the next read of conn from sending a TCP acknowledgement, so that one covers
// two segments. Linux resets the option when its timer sends that one. It has no effect on other systems.
func DelayAcknowledgement(conn Conn) {
	setSocketOption(conn, syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 0)
}

// setSocketOption fails only on a closed socket, which the next read reports.
func setSocketOption(conn Conn, level, name uintptr, value int32) {
	if tcp, ok := conn.(*tcpConn); ok {
		_ = tcp.raw.Control(func(descriptor uintptr) { setOption(descriptor, level, name, value) })
	}
}

func setOption(descriptor, level, name uintptr, value int32) {
	_, _, _ = syscall.RawSyscall6(syscall.SYS_SETSOCKOPT, descriptor, level, name, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}
