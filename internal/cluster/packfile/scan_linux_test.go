package packfile

import (
	"errors"
	"os"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"lengthwise/internal/cluster/database"
	"lengthwise/internal/testing/testutil"
)

func isFirstPageCached(t *testing.T, file vfs.File) bool {
	mapping, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	testutil.RequireNoError(t, err)
	var residency byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&residency)))
	testutil.ExpectEqual(t, "error number of mincore", 0, errno)
	testutil.RequireNoError(t, unix.Munmap(mapping))
	return residency&1 != 0
}

// cacheCheckingFS opens files whose reads fail if the page cache would answer them.
type cacheCheckingFS struct {
	vfs.FS
	t *testing.T
}

type cacheCheckingFile struct {
	vfs.File
	t *testing.T
}

func (files cacheCheckingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := files.FS.Open(name, options...)
	return cacheCheckingFile{file, files.t}, err
}

func (file cacheCheckingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if isFirstPageCached(file.t, file.File) {
		return 0, errors.New("the read came from the page cache")
	}
	return file.File.ReadAt(buffer, offset)
}

// After a failed sync, the page cache can hold records that are not on the disk.
func TestScanBypassesPageCache(t *testing.T) {
	directory := Directory{vfs.Default, t.TempDir()}
	writer := NewWriter(directory, 0)
	addTexts(t, writer, "one")
	probe, err := directory.FS.Open(directory.buildPath(1))
	testutil.RequireNoError(t, err)
	defer probe.Close()
	if testutil.RequireNoError(t, database.DropCachedPages(probe)); isFirstPageCached(t, probe) {
		t.Skip("the temporary directory's file system keeps every page in memory")
	}
	addTexts(t, writer, "two")
	texts, _ := scanTexts(t, Directory{cacheCheckingFS{vfs.Default, t}, directory.Path}, 1)
	testutil.ExpectEqual(t, "scanned records", "onetwo", texts)
}
