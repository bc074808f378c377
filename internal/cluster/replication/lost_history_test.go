package replication

import (
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// runWithLastCopy calls test once only holder has the data. The others are stopped, with empty disks, and holder will
// never send them the snapshot that they need. oldDisk is an early copy of its disk.
func runWithLastCopy(t *testing.T, test func(c *testCluster, holder *testReplica, oldDisk testDisk)) {
	runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 1, retentionBytes: 1}, func(c *testCluster) {
		c.options.FoundsWithoutInit = false
		holder := c.replicas[0]
		oldDisk := holder.disk.cloneSynced()
		c.waitUntil("the log is truncated", func() (isTruncated bool) {
			testutil.RequireNoError(c.t, holder.node.callOnLoop(func() error {
				isTruncated = holder.node.shards[0].log.base.Index > 0
				return nil
			}))
			return isTruncated
		})
		c.pauseClients() // Without new entries, no later history reaches the lost commit index.
		testutil.RequireNoError(c.t, holder.node.snapshotSlots.Acquire(c.t.Context(), maxConcurrentSnapshots))
		crashReplicas(c.replicas[1:]...)
		for _, r := range c.replicas[1:] {
			r.disk = c.createDisk()
		}
		test(c, holder, oldDisk)
	})
}

// loseLastCopy starts witnesses beside holder, and then restarts holder on an empty disk, with all other replicas.
func (c *testCluster) loseLastCopy(holder *testReplica, witnesses ...*testReplica) {
	c.t.Helper()
	startReplicas(witnesses...)
	time.Sleep(partialPollDelay)
	c.wipeAndRestart(holder)
	c.histories[0].clearEntries()
	startReplicas(c.replicas...)
	c.requireLostHistory()
}

func (c *testCluster) requireLostHistory() {
	c.t.Helper()
	c.requireNoProgress()
	for _, r := range c.replicas {
		r.expectWaitReason("every member has lost its data")
		testutil.ExpectEqual(c.t, "entries that "+r.name+" has applied", 0, r.disk.stateMachines[0].getLength())
	}
}

// clearEntries lets the replicas apply other entries at the indexes of the lost ones.
func (h *history) clearEntries() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.entries, h.lastProposal = nil, testEntry{}
}

func TestLossOfLastCopyDuringCatchUpStartsNoEmptyHistory(t *testing.T) {
	for _, witnessCount := range []int{1, 4} { // One replica adopts the identity, but lacks the reports to start Raft.
		runWithLastCopy(t, func(c *testCluster, holder *testReplica, _ testDisk) {
			c.loseLastCopy(holder, c.replicas[1:1+witnessCount]...)
			for _, r := range c.replicas { // The knowledge of the loss passes to each empty disk.
				c.wipeAndRestart(r)
				time.Sleep(time.Second)
			}
			cutPower(c.replicas...)
			startReplicas(c.replicas...)
			c.requireLostHistory()
		})
	}
}

func TestReplicasThatSawLostCommitIndexFollowOldCopy(t *testing.T) {
	runWithLastCopy(t, func(c *testCluster, holder *testReplica, oldDisk testDisk) {
		c.loseLastCopy(holder, c.replicas[1:]...)
		cutPower(holder)
		holder.disk = oldDisk
		startReplicas(holder)
		for _, r := range c.replicas {
			c.waitUntil(r.name+" is current", func() bool { return r.node.IsCurrent(0) })
		}
	})
}

func TestForcedMembersContinueAfterLossOfLastCopy(t *testing.T) {
	runWithLastCopy(t, func(c *testCluster, holder *testReplica, _ testDisk) {
		c.loseLastCopy(holder, c.replicas[1:]...)
		c.forceSurvivors(c.replicas...)
		c.requireProgress(c.replicas...)
	})
}
