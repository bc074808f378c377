package replication

import (
	"bytes"
	"errors"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"lengthwise/internal/cluster/wal"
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

func TestEntryLeavesTheDiskOnTimeAfterACatchUpOrARestart(t *testing.T) {
	for name, isWiped := range map[string]bool{"catch-up": true, "restart": false} {
		t.Run(name, func(t *testing.T) {
			runWithIdleCluster(t, 3, func(c *testCluster, leader *testReplica) {
				leader.measureDelivery(leader, true)
				data, follower := encodeProposal(leader.disk.stateMachines[0].lastProposal), c.replicas[2]
				time.Sleep(290 * time.Second)
				crashReplicas(follower)
				if isWiped {
					follower.disk = c.createDisk()
				}
				startReplicas(follower)
				time.Sleep(5 * time.Second)
				if !follower.logContains(data) {
					t.Fatal("expected the entry in the follower's log")
				}
				follower.disk.stateMachines[0].saveCheckpoint()
				time.Sleep(replayedLifetime + 5*time.Second)
				if follower.logContains(data) {
					t.Error("expected no file with the entry 7 minutes after its proposal")
				}
			})
		})
	}
}

func TestCatchUpAfterAShortOutageKeepsTheLogForOthers(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 3}, func(c *testCluster) {
		for _, r := range c.replicas {
			crashReplicas(r)
			time.Sleep(20 * time.Second)
			startReplicas(r)
			c.requireProgress(c.replicas...)
			time.Sleep(wal.MaxSegmentAge)
			testutil.ExpectEqual(t, "snapshots of "+r.name, 0, r.node.GetStatus().ReceivedSnapshotCount)
		}
	})
}

func TestLeaderWithADamagedAppliedEntrySendsASnapshot(t *testing.T) {
	runWithIdleCluster(t, 3, func(c *testCluster, leader *testReplica) {
		follower := c.replicas[2]
		crashReplicas(follower)
		leader.measureDelivery(leader, true)
		leader.disk.stateMachines[0].saveCheckpoint()
		time.Sleep(2 * heartbeatInterval)
		_ = leader.node.callOnLoop(func() error {
			leader.node.shards[0].log.evictEntries(math.MaxUint64, math.MaxUint64, 0)
			return nil
		})
		data := encodeProposal(leader.disk.stateMachines[0].lastProposal)
		leader.damageFiles("segment-0", func(content []byte) []byte {
			return bytes.ReplaceAll(content, data, make([]byte, len(data)))
		})
		startReplicas(follower)
		c.waitUntil("the follower has caught up", func() bool {
			return follower.getAppliedIndex() == leader.getAppliedIndex()
		})
		testutil.ExpectEqual(t, "snapshots", 1, follower.node.GetStatus().ReceivedSnapshotCount)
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
			leader.proposeEntry(0, proposal.Term, append(encodeProposal(proposal), make([]byte, entryBytes)...), Delivery{})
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
