package replication

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/testing/testutil"
)

// damageFiles rewrites the log files whose name contains pattern, or removes
// them if damage returns nil.
func (r *testReplica) damageFiles(pattern string, damage func([]byte) []byte) {
	c, fs := r.cluster, r.disk.fs
	names, err := fs.List(logDirectory)
	testutil.RequireNoError(c.t, err)
	for _, name := range names {
		if !strings.Contains(name, pattern) {
			continue
		}
		path := fs.PathJoin(logDirectory, name)
		file, err := fs.Open(path)
		testutil.RequireNoError(c.t, err)
		content, err := io.ReadAll(file)
		testutil.RequireNoError(c.t, errors.Join(err, file.Close(), fs.Remove(path)))
		if content = damage(content); content != nil {
			file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
			testutil.RequireNoError(c.t, err)
			_, err = file.Write(content)
			testutil.RequireNoError(c.t, errors.Join(err, file.Sync(), file.Close()))
		}
	}
}

func TestDamagedLogRecoversOrReportsCorruption(t *testing.T) {
	damages := map[string]func([]byte) []byte{
		"removed":   func([]byte) []byte { return nil },
		"truncated": func(content []byte) []byte { return content[:len(content)/2] },
		"overwritten": func(content []byte) []byte {
			copy(content[len(content)/2:], bytes.Repeat([]byte{0xA5}, 64))
			return content
		},
	}
	firstReleaseByPattern := map[string]bool{"segment-0": false, "marker": false, ".log": true, ".sst": true, "MANIFEST": true, "OPTIONS": true}
	for pattern, isFirstRelease := range firstReleaseByPattern {
		for name, damage := range damages {
			t.Run(pattern+" "+name, func(t *testing.T) {
				runWithStoppedCluster(t, clusterOptions{replicaCount: 3, shardCount: 3, retentionBytes: 32 << 10}, func(c *testCluster) {
					c.replicas[1].isFirstRelease = isFirstRelease
					startReplicas(c.replicas...)
					r := c.replicas[0]
					time.Sleep(3 * time.Second)
					crashReplicas(r)
					r.damageFiles(pattern, damage)
					if err := r.startNode(); err != nil {
						c.requireError(ErrCorrupt, err)
						c.wipeAndRestart(r)
					}
					c.requireProgress(c.replicas...)
				})
			})
		}
	}
}

func TestOpenRefusesMismatchedDirectory(t *testing.T) {
	testCases := map[string]struct {
		modify   func(*testReplica)
		expected error
	}{
		"other shard count": {func(r *testReplica) { r.disk.stateMachines = r.disk.stateMachines[:1] }, ErrIncompatible},
		"other replica":     {func(r *testReplica) { r.disk = r.cluster.replicas[1].disk.cloneSynced() }, ErrIncompatible},
		"lost state":        {func(r *testReplica) { r.disk.stateMachines = r.cluster.createDisk().stateMachines }, ErrCorrupt},
		"lost log":          {func(r *testReplica) { r.disk.fs = vfs.NewCrashableMem() }, ErrCorrupt},
		"unknown record type": {func(r *testReplica) {
			r.disk = r.cluster.createDisk()
			disk := openTestDiskLog(r.cluster.t, r.disk.fs)
			testutil.RequireNoError(r.cluster.t, errors.Join(disk.writeRecords([]record{{1, []byte{formatVersion, recordReplica + 1}, nil}}), disk.close()))
		}, ErrIncompatible},
		"later format": {func(r *testReplica) {
			r.disk = r.cluster.createDisk()
			disk := openTestDiskLog(r.cluster.t, r.disk.fs)
			testutil.RequireNoError(r.cluster.t, errors.Join(disk.writeRecords([]record{{1, []byte{transport.LatestVersion + 1}, nil}}), disk.close()))
		}, ErrIncompatible},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, clusterOptions{replicaCount: 2, shardCount: 2, retentionBytes: 4 << 10}, func(c *testCluster) {
				time.Sleep(2 * time.Second)
				crashReplicas(c.replicas[0])
				testCase.modify(c.replicas[0])
				c.requireError(testCase.expected, c.replicas[0].startNode())
			})
		})
	}
}

func openTestDiskLog(t *testing.T, fs vfs.FS) *diskLog {
	disk, err := openDiskLog(Options{Directory: logDirectory, FS: fs, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	return disk
}

func TestFailedSyncIsReturnedAsError(t *testing.T) {
	var failing atomic.Bool
	disk := openTestDiskLog(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if failing.Load() && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
			return errorfs.ErrInjected
		}
		return nil
	})))
	testutil.RequireNoError(t, disk.writeRecords([]record{{sequence: 1}}))
	failing.Store(true)
	if err := disk.writeRecords([]record{{sequence: 2}}); err == nil {
		t.Error("expected an error, actual nil")
	}
	_ = disk.close() // repeats the injected error
}

func TestDeletedRecordsFreeDiskSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount, recordSize = 48, 1 << 20
		disk := openTestDiskLog(t, vfs.NewMem())
		var err error
		for sequence := uint64(1); sequence <= recordCount; sequence++ {
			err = errors.Join(err, disk.writeRecords([]record{{sequence: sequence, body: make([]byte, recordSize)}}))
			// A delayed flush would merge several memtables into the one table that the last record retains.
			synctest.Wait()
		}
		err = errors.Join(err, disk.deleteRecordsBefore(context.Background(), recordCount))
		metrics := disk.pebble.database.Metrics()
		if err := errors.Join(err, disk.close()); err != nil {
			t.Fatal(err)
		}
		if actual := metrics.Table.Local.LiveSize; actual > memTableBytes || metrics.Compact.Count != 0 {
			t.Errorf("expected at most %d table bytes and no compaction, actual %d bytes and %d", memTableBytes, actual, metrics.Compact.Count)
		}
	})
}

func TestRetentionExpiresByAgeUpToRequiredSequence(t *testing.T) {
	r := retention{maxAge: time.Minute, maxBytes: 1 << 20}
	for sequence := range uint64(10) {
		r.addRecord(sequence, 100, time.Duration(sequence)*10*time.Second)
	}
	for _, step := range []struct{ requiredSequence, expected uint64 }{{0, 0}, {2, 2}, {9, 4}, {9, 0}} {
		if actual := r.expireSegments(100*time.Second, step.requiredSequence, 1); actual != step.expected {
			t.Errorf("requiredSequence=%d: expected first sequence %d, actual %d", step.requiredSequence, step.expected, actual)
		}
	}
}
