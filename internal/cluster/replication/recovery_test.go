package replication

import (
	"errors"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// restoreOldDiskOfOnlyReachableHolder commits entries on replicas 0 and 1 only,
// stops both, and gives replica 1 a disk from before those entries.
func (c *testCluster) restoreOldDiskOfOnlyReachableHolder() {
	oldDisk := c.replicas[1].disk.cloneSynced()
	c.network.SetSilent(c.replicas[2].name, true)
	time.Sleep(3 * time.Second)
	c.requireProgress(c.replicas[:2]...)
	crashReplicas(c.replicas[:2]...)
	c.network.SetSilent(c.replicas[2].name, false)
	c.replicas[1].disk = oldDisk
}

func TestOldDiskLosesCommittedEntriesWithoutRecoveryRule(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 1}, func(c *testCluster) {
		c.restoreOldDiskOfOnlyReachableHolder()
		c.options.AssumeIntactLog = true
		startReplicas(c.replicas[1])
		time.Sleep(10 * time.Second)
		var err error
		for _, r := range c.replicas[1:] {
			if len(r.node.Failed()) > 0 {
				err = <-r.node.Failed()
			}
		}
		if !errors.Is(err, errDiverged) {
			c.t.Errorf("expected error %q, actual %v", errDiverged, err)
		}
	})
}

func TestOldDiskKeepsCommittedEntriesWithRecoveryRule(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 1}, func(c *testCluster) {
		c.restoreOldDiskOfOnlyReachableHolder()
		startReplicas(c.replicas[1])
		c.requireNoProgress()
		startReplicas(c.replicas[0])
		c.requireProgress(c.replicas...)
	})
}

func TestWipedReplicaRefusesCandidateBehindReports(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 1}, func(c *testCluster) {
		wiped, holder, lagging := c.replicas[1], c.replicas[2], c.replicas[3:]
		c.network.Partition(getNames(c.replicas[:3]...), getNames(lagging...))
		time.Sleep(3 * time.Second)
		c.requireProgress(c.replicas[:3]...)
		// The holder reports its position but cannot become leader, so the lagging
		// replicas would form a majority with the wiped one.
		holder.node.postFunction(func() { holder.node.shards[0].installing = true })
		crashReplicas(c.replicas[:2]...)
		c.network.Heal()
		wiped.disk = c.createDisk()
		startReplicas(wiped)
		c.requireNoProgress()
		holder.node.postFunction(func() { holder.node.shards[0].installing = false })
		c.requireProgress(c.replicas[1:]...)
	})
}

func TestLeaderDiscardsAcknowledgementsOfLostEntries(t *testing.T) {
	for name, leaderSeesRestart := range map[string]bool{"restart is seen": true, "acknowledgement expires": false} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 1}, func(c *testCluster) {
				c.pauseClients()
				leader, forgetful, slow := c.replicas[0], c.replicas[1], c.replicas[2]
				// Replicas with stalled disks answer heartbeats, so the leader keeps its term.
				c.replicas[3].syncDelay.Store(int64(time.Minute))
				c.replicas[4].syncDelay.Store(int64(time.Minute))
				slow.syncDelay.Store(int64(partialPollDelay))
				if leaderSeesRestart {
					slow.syncDelay.Store(int64(acknowledgementLifetime / 2))
				}
				expected := c.histories[0].getLength()
				leader.proposeIfLeader(0, Delivery{IsUrgent: true})
				time.Sleep(50 * time.Millisecond)
				crashReplicas(forgetful)
				forgetful.disk = c.createDisk()
				forgetful.syncDelay.Store(int64(time.Minute))
				if leaderSeesRestart {
					startReplicas(forgetful)
				}
				time.Sleep(2 * partialPollDelay)
				if actual := c.histories[0].getLength(); actual != expected {
					c.t.Errorf("an entry on 2 of 5 disks was committed: expected %d entries, actual %d", expected, actual)
				}
			})
		})
	}
}

func TestWipedReplicaRelearnsTermAndCastsNoVoteInIt(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 1}, func(c *testCluster) {
		r := c.replicas[2]
		c.wipeAndRestart(r)
		c.requireProgress(r)
		testutil.RequireNoError(c.t, r.node.callOnLoop(func() error {
			if log := r.node.shards[0].log; log.term != 1 || log.vote != reservedRaftID {
				c.t.Errorf("expected an abstention in term 1, actual vote=%d in term %d", log.vote, log.term)
			}
			return nil
		}))
	})
}

func (c *testCluster) wipeAndRestart(replicas ...*testReplica) {
	crashReplicas(replicas...)
	for _, r := range replicas {
		r.disk = c.createDisk()
	}
	startReplicas(replicas...)
}

func (c *testCluster) pauseClients() {
	c.idle.Store(true)
	time.Sleep(time.Second)
}

func TestWipedMajorityFoundsNoSecondCluster(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 3}, func(c *testCluster) {
		expected := c.replicas[2].node.GetStatus().ClusterID
		c.pauseClients()
		crashReplicas(c.replicas[2])
		c.wipeAndRestart(c.replicas[:2]...)
		c.idle.Store(false)
		c.requireNoProgress()
		startReplicas(c.replicas[2])
		c.requireProgress(c.replicas...)
		if actual := c.replicas[0].node.GetStatus().ClusterID; actual != expected {
			c.t.Errorf("expected cluster ID %q, actual %q", expected, actual)
		}
	})
}

func TestInterruptedFoundingCompletes(t *testing.T) {
	for delay := time.Duration(0); delay < 140*time.Millisecond; delay += 2*time.Millisecond + delay/5 {
		for crashCount := 1; crashCount <= 3; crashCount += 2 {
			runWithStoppedCluster(t, clusterOptions{replicaCount: 3, shardCount: 2}, func(c *testCluster) {
				c.replicas[0].syncDelay.Store(int64(10 * time.Millisecond))
				startReplicas(c.replicas...)
				time.Sleep(delay)
				crashReplicas(c.replicas[:crashCount]...)
				startReplicas(c.replicas...)
				c.requireProgress(c.replicas...)
			})
		}
	}
}

// The running replicas cannot distinguish this history from that of TestTwoOldDisksKeepCommittedEntries.
func TestPowerLossRecoversWithoutOneOfFiveReplicas(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 5}, func(c *testCluster) {
		cutPower(c.replicas...)
		startReplicas(c.replicas[1:]...)
		c.requireWaitFor(c.replicas[0], c.replicas[1:]...)
		startTime := time.Now()
		c.releaseReplicas(c.replicas[1:]...)
		c.requireProgress(c.replicas[1:]...)
		c.requireWithin("recovery", time.Since(startTime), time.Second)
	})
}

func TestAssumeIntactLogRestartsBareMajority(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 3}, func(c *testCluster) {
		cutPower(c.replicas...)
		c.options.AssumeIntactLog = true
		startReplicas(c.replicas[1:]...)
		c.requireProgress(c.replicas[1:]...)
	})
}

func TestCatchUpUsesSnapshotOnlyAfterTruncation(t *testing.T) {
	for retentionBytes, expectedCount := range map[int64]uint64{1 << 20: 0, 16 << 10: 3} {
		runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 3, retentionBytes: retentionBytes}, func(c *testCluster) {
			time.Sleep(10 * time.Second)
			c.wipeAndRestart(c.replicas[2])
			c.requireWithin("catch-up", c.requireProgress(c.replicas...), time.Second)
			if actual := c.replicas[2].node.GetStatus().ReceivedSnapshotCount; actual != expectedCount {
				c.t.Errorf("retentionBytes=%d: expected %d snapshots, actual %d", retentionBytes, expectedCount, actual)
			}
			if actual := c.replicas[0].node.GetStatus().LogBytes; actual > 2*retentionBytes {
				c.t.Errorf("expected at most %d log bytes, actual %d", 2*retentionBytes, actual)
			}
		})
	}
}

func TestLeaderWithStateAheadOfCommitIndexSendsSnapshot(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 2, shardCount: 1, retentionBytes: 16 << 10}, func(c *testCluster) {
		time.Sleep(5 * time.Second)
		c.pauseClients()
		c.replicas[0].proposeIfLeader(0, Delivery{IsUrgent: true}) // no later record stores this entry's commit
		time.Sleep(10 * time.Millisecond)
		c.replicas[0].disk.stateMachines[0].saveCheckpoint()
		crashReplicas(c.replicas...)
		c.replicas[1].disk = c.createDisk()
		c.idle.Store(false)
		startReplicas(c.replicas...)
		c.requireProgress(c.replicas...)
	})
}

// While it is paused, the follower's connections fill with heartbeats, which it then answers all at once.
func TestResumedFollowerReceivesMissedEntriesOnce(t *testing.T) {
	runWithIdleCluster(t, 3, func(c *testCluster, leader *testReplica) {
		const entryBytes = 200 << 10
		paused := c.replicas[2]
		c.network.SetSilent(paused.name, true)
		time.Sleep(time.Second)
		proposal := leader.disk.stateMachines[0].lastProposal
		proposal.Counter++
		leader.proposeEntry(0, proposal.Term, append(encodeProposal(proposal), make([]byte, entryBytes)...), Delivery{})
		time.Sleep(heartbeatInterval)
		c.network.SetSilent(paused.name, false)
		c.waitUntil("the follower has caught up", func() bool { return paused.getAppliedIndex() == leader.getAppliedIndex() })
		time.Sleep(time.Second)
		if actual := leader.transport.GetStatus()[1].SentByteCount; actual > 5*entryBytes/2 {
			c.t.Errorf("expected at most two copies of %d bytes, actual %d bytes", entryBytes, actual)
		}
	})
}

func TestStalledDiskKeepsShardStaleAfterSnapshot(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 1, retentionBytes: 4 << 10}, func(c *testCluster) {
		stalled := c.replicas[2]
		stalled.syncDelay.Store(int64(20 * time.Second))
		c.network.SetSilent(stalled.name, true)
		time.Sleep(5 * time.Second)
		c.network.SetSilent(stalled.name, false)
		for range 10 * time.Second / tickInterval {
			if time.Sleep(tickInterval); stalled.node.IsCurrent(0) {
				c.t.Fatal("expected a stale shard while the disk is stalled")
			}
		}
		testutil.ExpectEqual(c.t, "received snapshots", 1, stalled.node.GetStatus().ReceivedSnapshotCount)
		stalled.syncDelay.Store(0)
		c.requireProgress(c.replicas...)
	})
}
