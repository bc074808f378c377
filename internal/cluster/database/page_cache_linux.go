package database

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// DropCachedPages syncs file and removes it from the page cache, so that the next read shows what the disk holds.
// After a failed sync Linux marks the pages clean and can keep them, also for the next process.
func DropCachedPages(file vfs.File) error {
	if err := file.SyncData(); err != nil || file.Fd() == vfs.InvalidFd {
		return err
	}
	return os.NewSyscallError("fadvise", unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}
