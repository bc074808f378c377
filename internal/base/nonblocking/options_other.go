//go:build !linux

package nonblocking

// SetWakeupThreshold does nothing: only Linux returns less than SO_RCVLOWAT from a non-blocking read.
func SetWakeupThreshold(Conn, int) {}

// WaitForWakeup returns false, because no connection has a threshold.
func WaitForWakeup(Conn) bool { return false }

// DelayAcknowledgement has an effect only on Linux.
func DelayAcknowledgement(Conn) {}
