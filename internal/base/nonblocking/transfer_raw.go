//go:build linux && !race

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
