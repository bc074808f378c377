//go:build !linux || race

package nonblocking

import (
	"errors"
	"syscall"
)

// readDescriptor also serves the race detector, which learns only from package syscall that a write precedes its read.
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
