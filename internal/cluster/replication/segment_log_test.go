package replication

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lengthwise/internal/testing/testutil"
)

func TestDamagedSegmentIsCorruptUnlessOnlyItsLastBatchIsLost(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var content bytes.Buffer
		var values [][]byte
		written, writer := &segmentFile{marker: 0x1122334455667788}, bufio.NewWriter(&content)
		var lastBatchOffset, earlierRecordCount int
		for _, batch := range rapid.SliceOfN(rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 40), 1, 3), 1, 4).Draw(t, "batches") {
			lastBatchOffset, earlierRecordCount, values = content.Len(), len(values), append(values, batch...)
			var records []record
			for _, value := range batch {
				records = append(records, record{header: value[:1], body: value[1:]})
			}
			written.encodeBatch(writer, int64(content.Len()), records)
			_ = writer.Flush()
		}
		offset := rapid.IntRange(0, content.Len()-1).Draw(t, "offset")
		content.Bytes()[offset] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		var actual [][]byte
		err := written.scanRecords(append(content.Bytes(), make([]byte, 100)...), func(_ uint64, value []byte) error {
			actual = append(actual, value)
			return nil
		})
		if offset < lastBatchOffset && !errors.Is(err, ErrCorrupt) {
			t.Fatalf("expected ErrCorrupt, actual %v", err)
		}
		if expected := values[:earlierRecordCount]; offset >= lastBatchOffset && (err != nil || !slices.EqualFunc(expected, actual, bytes.Equal)) {
			t.Fatalf("expected %v, actual %v and error %v", expected, actual, err)
		}
	})
}

func (r *testReplica) logContains(data []byte) bool {
	t, fs := r.cluster.t, r.disk.fs
	names, err := fs.List(logDirectory)
	testutil.RequireNoError(t, err)
	return slices.ContainsFunc(names, func(name string) bool {
		file, err := fs.Open(fs.PathJoin(logDirectory, name))
		testutil.RequireNoError(t, err)
		content, err := io.ReadAll(file)
		testutil.RequireNoError(t, errors.Join(err, file.Close()))
		return bytes.Contains(content, data)
	})
}

func TestEntryLeavesTheDiskOfAnIdleReplica(t *testing.T) {
	runWithIdleCluster(t, 1, func(c *testCluster, leader *testReplica) {
		leader.measureDelivery(leader, true)
		stateMachine := leader.disk.stateMachines[0]
		data := encodeProposal(stateMachine.lastProposal)
		if stateMachine.saveCheckpoint(); !leader.logContains(data) {
			c.t.Fatal("expected the entry in the log")
		}
		if time.Sleep(7 * time.Minute); leader.logContains(data) {
			c.t.Error("expected no file with the entry after 7 minutes")
		}
	})
}

func TestCatchUpCachesBoundedBytesAheadOfTheStateMachine(t *testing.T) {
	runWithIdleCluster(t, 3, func(c *testCluster, leader *testReplica) {
		const entryBytes = 256 << 10
		lagging, resume := c.replicas[2].node.shards[0], make(chan struct{})
		lagging.applier.queueFunction(func() { <-resume })
		proposal := leader.disk.stateMachines[0].lastProposal
		for range 3 * maxCacheBytes / entryBytes {
			proposal.Counter++
			leader.node.ProposeEntry(0, proposal.Term, append(encodeProposal(proposal), make([]byte, entryBytes)...), Delivery{})
		}
		time.Sleep(time.Second)
		_ = lagging.node.callOnLoop(func() error {
			if lagging.log.cacheBytes > maxCacheBytes {
				c.t.Errorf("expected at most %d cached bytes, actual %d", maxCacheBytes, lagging.log.cacheBytes)
			}
			return nil
		})
		close(resume)
		c.waitUntil("the entries are applied from disk", func() bool { return c.replicas[2].getAppliedIndex() == leader.getAppliedIndex() })
	})
}
