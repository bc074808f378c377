//go:build !linux

package nonblocking

// SuppressWakeups does nothing: only Linux returns less than SO_RCVLOWAT from a non-blocking read.
func SuppressWakeups(Conn, bool) {}

// DelayAcknowledgement has an effect only on Linux.
func DelayAcknowledgement(Conn) {}
