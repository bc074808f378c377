//go:build !linux

package nonblocking

import (
	"errors"
	"syscall"
)

func readDescriptor(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return extractErrno(syscall.Read(int(descriptor), buffer))
}

func writeDescriptor(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return extractErrno(syscall.Write(int(descriptor), buffer))
}

func extractErrno(byteCount int, err error) (int, syscall.Errno) {
	errno, _ := errors.AsType[syscall.Errno](err)
	return byteCount, errno
}

// SetWakeupThreshold does nothing: only Linux returns less than SO_RCVLOWAT from a non-blocking read.
func SetWakeupThreshold(Conn, int) {}

// WaitForWakeup returns false, because no connection has a threshold.
func WaitForWakeup(Conn) bool { return false }

// DelayAcknowledgement has an effect only on Linux.
func DelayAcknowledgement(Conn) {}
