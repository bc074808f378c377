package replication

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/cluster/wal"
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
	for _, pattern := range []string{"segment-0", "marker"} {
		for name, damage := range damages {
			t.Run(pattern+" "+name, func(t *testing.T) {
				runWithStoppedCluster(t, clusterOptions{replicaCount: 3, shardCount: 3, retentionBytes: 32 << 10}, func(c *testCluster) {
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
		"other shard count":   {func(r *testReplica) { r.disk.stateMachines = r.disk.stateMachines[:1] }, ErrIncompatible},
		"other replica":       {func(r *testReplica) { r.disk = r.cluster.replicas[1].disk.cloneSynced() }, ErrIncompatible},
		"lost state":          {func(r *testReplica) { r.disk.stateMachines = r.cluster.createDisk().stateMachines }, ErrCorrupt},
		"lost log":            {func(r *testReplica) { r.disk.fs = vfs.NewCrashableMem() }, ErrCorrupt},
		"unknown record type": {func(r *testReplica) { r.replaceLog(formatVersion, recordReplica+1) }, ErrIncompatible},
		"later format":        {func(r *testReplica) { r.replaceLog(transport.LatestVersion + 1) }, ErrIncompatible},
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

// replaceLog gives the replica a new disk whose log has one record.
func (r *testReplica) replaceLog(value ...byte) {
	r.disk = r.cluster.createDisk()
	disk, err := wal.Open(r.disk.fs, logDirectory, slog.New(slog.DiscardHandler), nil)
	testutil.RequireNoError(r.cluster.t, err)
	err = disk.WriteRecords([]wal.Record{{Sequence: 1, Body: value}})
	testutil.RequireNoError(r.cluster.t, errors.Join(err, disk.Close()))
}

func TestRetentionExpiresByAgeUpToRequiredSequence(t *testing.T) {
	r := retention{maxAge: time.Minute, maxBytes: 1 << 20}
	for sequence := range uint64(10) {
		r.addRecord(sequence, 100, time.Duration(sequence)*10*time.Second)
	}
	for _, step := range []struct{ requiredSequence, expected uint64 }{{0, 0}, {2, 2}, {9, 4}, {9, 0}} {
		if actual := r.expireSpans(100*time.Second, step.requiredSequence, 1); actual != step.expected {
			t.Errorf("requiredSequence=%d: expected first sequence %d, actual %d", step.requiredSequence, step.expected, actual)
		}
	}
}
