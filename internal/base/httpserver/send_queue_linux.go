package httpserver

import (
	"net"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes bounds what the kernel holds for a client that does not read, apart from one segment of up to 64 KiB.
// Unlike the size of the send buffer, it does not bound the data in flight, and so the throughput of a distant client.
const maxUnsentBytes = 64 << 10

// limitSendQueue fails only on a closed socket, which the next read reports.
func limitSendQueue(socket net.Conn) {
	if tcp, ok := socket.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
			})
		}
	}
}
