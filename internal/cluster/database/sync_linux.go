package database

import (
	"os"
	"syscall"
	_ "unsafe" // for go:linkname

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The runtime keeps these two functions available to other packages. See go.dev/issue/67401.

//go:linkname enterBlockingSystemCall runtime.entersyscallblock
func enterBlockingSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()

// SyncData is file.SyncData for frequent calls. It tells the Go scheduler that the call blocks.
// Otherwise the runtime's monitor thread polls it every 20 µs, which costs more CPU time than the sync.
func SyncData(file vfs.File) error {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd {
		return file.SyncData()
	}
	for {
		switch errno := syncDescriptor(descriptor); errno {
		case 0:
			return nil
		case syscall.EINTR:
		default:
			return os.NewSyscallError("fdatasync", errno)
		}
	}
}

//go:nosplit
//go:norace
func syncDescriptor(descriptor uintptr) syscall.Errno {
	enterBlockingSystemCall()
	_, _, errno := syscall.RawSyscall6(syscall.SYS_FDATASYNC, descriptor, 0, 0, 0, 0, 0)
	exitSystemCall()
	return errno
}
