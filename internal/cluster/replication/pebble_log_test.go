package replication

import (
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lengthwise/internal/testing/testutil"
)

func TestTruncationAfterFailedSyncReturnsError(t *testing.T) {
	var isFailing atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileSyncData {
			return syscall.EIO
		}
		return nil
	}))
	disk, err := openPebbleLog(Options{Directory: logDirectory, FS: fs, Logger: slog.New(slog.DiscardHandler)})
	testutil.RequireNoError(t, err)
	defer func() { _ = disk.close() }() // It repeats the sync error.
	isFailing.Store(true)
	if disk.writeRecords([]record{{sequence: 1, header: []byte{formatVersion}}}) == nil {
		t.Fatal("writeRecords returned nil, expected the sync error")
	}
	if disk.deleteRecordsBefore(t.Context(), 2) == nil {
		t.Error("deleteRecordsBefore returned nil, expected the sync error")
	}
}
