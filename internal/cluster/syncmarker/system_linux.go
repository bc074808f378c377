package syncmarker

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

func getDefaultDirectory() string { return "/dev/shm" }

// checkFileSystem refuses a volume, which could be rolled back to a snapshot together with the data directory.
func checkFileSystem(path string) error {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return &os.PathError{Op: "statfs", Path: path, Err: err}
	}
	if fileSystemType := uint32(status.Type); fileSystemType != unix.TMPFS_MAGIC && fileSystemType != unix.RAMFS_MAGIC {
		return fmt.Errorf("directory %s is on a file system of type=%#x, expected tmpfs", path, fileSystemType)
	}
	return nil
}
