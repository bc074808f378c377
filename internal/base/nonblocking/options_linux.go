package nonblocking

import "syscall"

// SetWakeupThreshold leaves the runtime's poller asleep while conn has fewer than byteCount
// unread bytes. Only TryRead sees those. The default is 1. It has no effect on other systems.
func SetWakeupThreshold(conn Conn, byteCount int) {
	setSocketOption(conn, syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, byteCount)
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
func setSocketOption(conn Conn, level, name, value int) {
	if tcp, ok := conn.(*tcpConn); ok {
		_ = tcp.raw.Control(func(descriptor uintptr) { _ = syscall.SetsockoptInt(int(descriptor), level, name, value) })
	}
}
