package replication

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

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
