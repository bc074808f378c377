package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lengthwise/internal/cluster/database"
	"lengthwise/internal/testing/testutil"
)

const directory = "log"

var discardLogger = slog.New(slog.DiscardHandler)

func buildValue(sequence uint64) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%08d", sequence), 1<<10)
}

// openLog returns the stored sequences, and fails if a record differs from buildValue.
func openLog(fs vfs.FS) (l *Log, sequences []uint64, err error) {
	l, err = Open(fs, directory, discardLogger, func(sequence uint64, value []byte) error {
		sequences = append(sequences, sequence)
		if !bytes.Equal(value, buildValue(sequence)) {
			return fmt.Errorf("record sequence=%d has a wrong value", sequence)
		}
		return nil
	})
	return l, sequences, err
}

func requireLog(t *testing.T, fs vfs.FS, first, last uint64) *Log {
	t.Helper()
	l, actual, err := openLog(fs)
	testutil.RequireNoError(t, err)
	var expected []uint64
	for sequence := first; sequence <= last; sequence++ {
		expected = append(expected, sequence)
	}
	if !slices.Equal(expected, actual) {
		t.Errorf("expected sequences %d to %d, actual %v", first, last, actual)
	}
	return l
}

func writeRecord(l *Log, sequence uint64) error {
	return l.WriteRecords([]Record{{Sequence: sequence, Body: buildValue(sequence)}})
}

func TestWrittenRecordsSurviveAPowerLossUntilTheyAreDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		l := requireLog(t, fs, 1, 0)
		defer l.Close()
		for sequence := uint64(1); sequence <= 5; sequence++ {
			testutil.RequireNoError(t, writeRecord(l, sequence))
			testutil.RequireNoError(t, requireLog(t, fs.CrashClone(vfs.CrashCloneCfg{}), 1, sequence).Close())
			time.Sleep(MaxSegmentAge + time.Second)
		}
		testutil.RequireNoError(t, l.DeleteRecordsBefore(4))
		testutil.RequireNoError(t, requireLog(t, fs.CrashClone(vfs.CrashCloneCfg{}), 4, 5).Close())
		reader := l.NewReader()
		defer reader.Close()
		if _, err := reader.ReadRecord(3, 1<<20); !errors.Is(err, ErrDeleted) {
			t.Errorf("sequence=3: expected ErrDeleted, actual %v", err)
		}
		if value, err := reader.ReadRecord(4, 1<<20); err != nil || !bytes.Equal(value, buildValue(4)) {
			t.Errorf("sequence=4: expected its value, actual %d bytes and error %v", len(value), err)
		}
	})
}

// pageCacheFS models Linux: a failed sync marks the pages clean, so a later sync stores nothing until the next write.
type pageCacheFS struct {
	vfs.FS
	isFailing, isClean atomic.Bool
}

type pageCacheFile struct {
	vfs.File
	fs *pageCacheFS
}

func (fs *pageCacheFS) wrapFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || !strings.HasSuffix(name, ".log") {
		return file, err
	}
	return pageCacheFile{file, fs}, nil
}

func (fs *pageCacheFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return fs.wrapFile(name, file, err)
}

func (fs *pageCacheFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category)
	return fs.wrapFile(name, file, err)
}

func (file pageCacheFile) WriteAt(data []byte, offset int64) (int, error) {
	file.fs.isClean.Store(false)
	return file.File.WriteAt(data, offset)
}

func (file pageCacheFile) SyncData() error { return file.Sync() }

func (file pageCacheFile) Sync() error {
	switch {
	case file.fs.isClean.Swap(true):
		return nil
	case file.fs.isFailing.Load():
		return syscall.EIO
	}
	return file.File.Sync()
}

func TestRestartAfterAFailedSyncStoresTheRecordsThatItReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		fs := &pageCacheFS{FS: disk}
		l := requireLog(t, fs, 1, 0)
		testutil.RequireNoError(t, writeRecord(l, 1))
		fs.isFailing.Store(true)
		if err := writeRecord(l, 2); !errors.Is(err, syscall.EIO) {
			t.Errorf("expected EIO, actual %v", err)
		}
		testutil.RequireNoError(t, l.Close())
		fs.isFailing.Store(false)
		testutil.RequireNoError(t, requireLog(t, fs, 1, 2).Close())
		testutil.RequireNoError(t, requireLog(t, disk.CrashClone(vfs.CrashCloneCfg{}), 1, 2).Close())
	})
}

// createFormat1Log stores sequences 11 to 310 in Pebble, mostly in a table, and 311 in a segment file.
func createFormat1Log(t *testing.T) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	l := requireLog(t, fs, 1, 0)
	testutil.RequireNoError(t, errors.Join(writeRecord(l, 311), l.Close(), fs.Remove(l.getPath(segmentsOnlyFileName))))
	source, err := database.Open(directory, &pebble.Options{FS: fs}, discardLogger, func(error) {})
	testutil.RequireNoError(t, err)
	for sequence := uint64(11); sequence <= 310; sequence++ {
		key := binary.BigEndian.AppendUint64(nil, sequence)
		err = errors.Join(err, source.Set(key, buildValue(sequence), pebble.Sync))
		if sequence == 300 {
			err = errors.Join(err, source.Flush())
		}
	}
	testutil.RequireNoError(t, errors.Join(err, source.Close()))
	return fs
}

func TestFormat1LogIsImportedDespiteAPowerLossAtAnySync(t *testing.T) {
	disk := createFormat1Log(t)
	crashes := make(chan *vfs.MemFS, 100)
	l := requireLog(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			crashes <- disk.CrashClone(vfs.CrashCloneCfg{})
		}
		return nil
	})), 11, 311)
	crashCount := len(crashes)
	testutil.RequireNoError(t, errors.Join(writeRecord(l, 312), l.Close()))
	for range crashCount {
		testutil.RequireNoError(t, requireLog(t, <-crashes, 11, 311).Close())
	}
	testutil.RequireNoError(t, requireLog(t, disk, 11, 312).Close())
	if names, _ := disk.List(directory); slices.ContainsFunc(names, isPebbleFile) {
		t.Errorf("expected no Pebble file, actual %v", names)
	}
	_, err := database.Open(directory, &pebble.Options{FS: disk}, discardLogger, nil)
	if err == nil || !strings.Contains(err.Error(), "format major version") {
		t.Errorf("expected the error on which the writer of format 1 refuses a directory, actual %v", err)
	}
}

func TestDamagedFormat1LogIsReportedAndKept(t *testing.T) {
	disk := createFormat1Log(t)
	names, _ := disk.List(directory)
	table := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })]
	file, err := disk.OpenReadWrite(disk.PathJoin(directory, table), vfs.WriteCategoryUnspecified)
	testutil.RequireNoError(t, err)
	content, err := io.ReadAll(file)
	testutil.RequireNoError(t, err)
	_, err = file.WriteAt([]byte{^content[len(content)/2]}, int64(len(content)/2))
	testutil.RequireNoError(t, errors.Join(err, file.Close()))
	for range 2 {
		if _, _, err := openLog(disk); !errors.Is(err, database.ErrCorrupt) {
			t.Errorf("expected ErrCorrupt, actual %v", err)
		}
	}
}
