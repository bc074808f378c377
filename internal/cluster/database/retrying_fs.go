package database

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/base/descriptor"
)

const (
	// descriptorTimeout bounds the wait of one file operation for a free descriptor.
	descriptorTimeout       = time.Minute
	descriptorRetryInterval = 10 * time.Millisecond
)

// RetryingFS waits for a free file descriptor. A storage error stops a replica, and a burst of connections must not.
type RetryingFS struct{ vfs.FS }

func retryWhileExhausted[Result any](operation func() (Result, error)) (Result, error) {
	for start := time.Now(); ; time.Sleep(descriptorRetryInterval) {
		if result, err := operation(); !descriptor.IsExhaustionError(err) || time.Since(start) >= descriptorTimeout {
			return result, err
		}
	}
}

// Create implements vfs.FS.
func (fs RetryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return retryWhileExhausted(func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

// Open implements vfs.FS.
func (fs RetryingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return retryWhileExhausted(func() (vfs.File, error) { return fs.FS.Open(name, options...) })
}

// OpenReadWrite implements vfs.FS.
func (fs RetryingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return retryWhileExhausted(func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, options...) })
}

// OpenDir implements vfs.FS.
func (fs RetryingFS) OpenDir(name string) (vfs.File, error) {
	return retryWhileExhausted(func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

// List implements vfs.FS.
func (fs RetryingFS) List(directory string) ([]string, error) {
	return retryWhileExhausted(func() ([]string, error) { return fs.FS.List(directory) })
}

// Unwrap implements vfs.FS.
func (fs RetryingFS) Unwrap() vfs.FS { return fs.FS }
