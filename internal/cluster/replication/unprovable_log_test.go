package replication

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// setCampaignsBlocked uses the flag of a snapshot installation.
func setCampaignsBlocked(isBlocked bool, replicas ...*testReplica) {
	for _, r := range replicas {
		r.node.postFunction(func() { r.node.shards[0].installing = isBlocked })
	}
}

func TestLeaderWithStoppedClockDiscardsAcknowledgementsOfLostEntries(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 1}, func(c *testCluster) {
		const suspension = 2 * partialPollDelay
		c.pauseClients()
		leader, forgetful, slow := c.replicas[0], c.replicas[1], c.replicas[2]
		setCampaignsBlocked(true, c.replicas[2:]...)
		c.replicas[3].syncDelay.Store(int64(time.Minute))
		c.replicas[4].syncDelay.Store(int64(time.Minute))
		slow.syncDelay.Store(int64(suspension - time.Second))
		expected := c.histories[0].getLength()
		leader.proposeIfLeader(0, Delivery{IsUrgent: true})
		time.Sleep(50 * time.Millisecond)
		leader.node.postFunction(func() {
			time.Sleep(suspension)
			leader.node.openTime = leader.node.openTime.Add(suspension)
		})
		crashReplicas(forgetful)
		c.network.Partition(getNames(leader), getNames(forgetful))
		forgetful.syncDelay.Store(int64(time.Minute))
		c.wipeAndRestart(forgetful)
		time.Sleep(suspension + time.Second)
		testutil.ExpectEqual(c.t, "committed entries with one on 2 of 5 disks", expected, c.histories[0].getLength())
	})
}

// commitWithoutLastTwo commits entries on replicas 0 to 2 of five, and crashes those. Replicas 1 and 2 then have
// copies of their disks from before.
func (c *testCluster) commitWithoutLastTwo() {
	oldDisks := []testDisk{c.replicas[1].disk.cloneSynced(), c.replicas[2].disk.cloneSynced()}
	c.network.Partition(getNames(c.replicas[:3]...), getNames(c.replicas[3:]...))
	time.Sleep(3 * time.Second)
	c.requireProgress(c.replicas[:3]...)
	crashReplicas(c.replicas[:3]...)
	c.network.Heal()
	c.replicas[1].disk, c.replicas[2].disk = oldDisks[0], oldDisks[1]
}

func TestEmptyDiskDoesNotRelyOnOldDisk(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 1}, func(c *testCluster) {
		c.commitWithoutLastTwo()
		startReplicas(c.replicas[1])
		c.wipeAndRestart(c.replicas[2])
		c.requireNoProgress()
		startReplicas(c.replicas[0])
		c.requireProgress(c.replicas...)
	})
}

// requireWaitFor requires that nothing is committed, and that each of waiting is recovering and names missing.
func (c *testCluster) requireWaitFor(missing *testReplica, waiting ...*testReplica) {
	c.t.Helper()
	c.requireNoProgress()
	for _, r := range waiting {
		reason := r.node.GetWaitReason()
		if !strings.Contains(reason, missing.name) || !strings.Contains(reason, "lengthwise replica release") ||
			slices.ContainsFunc(r.node.GetStatus().Shards, func(status ShardStatus) bool { return !status.Recovering }) {
			c.t.Fatalf("%s: expected it to wait for %s in all shards, actual reason %q", r.name, missing.name, reason)
		}
	}
}

// callRelease calls ReleaseRecovery on all replicas at once.
func (c *testCluster) callRelease(replicas ...*testReplica) []ReleaseResult {
	results := make([]ReleaseResult, len(replicas))
	var calls sync.WaitGroup
	for index, r := range replicas {
		calls.Go(func() {
			var err error
			if results[index], err = r.node.ReleaseRecovery(c.createContext(5 * time.Second)); err != nil {
				c.t.Errorf("release %s: %v", r.name, err)
			}
		})
	}
	calls.Wait()
	return results
}

func (c *testCluster) releaseReplicas(replicas ...*testReplica) {
	c.t.Helper()
	for index, result := range c.callRelease(replicas...) {
		testutil.ExpectEqual(c.t, "release of "+replicas[index].name, ReleaseResult{WasWaiting: true}, result)
	}
}

// requireWaitUntilLastMember starts all replicas but the first, and that one once the others have been seen to wait.
func (c *testCluster) requireWaitUntilLastMember() {
	c.t.Helper()
	startReplicas(c.replicas[1:]...)
	c.requireWaitFor(c.replicas[0], c.replicas[1:]...)
	startReplicas(c.replicas[0])
	c.requireProgress(c.replicas...)
}

func TestDirectoriesFromBeforeUpgradeKeepCommittedEntries(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 1}, func(c *testCluster) {
		c.requireProgress(c.replicas...)
		time.Sleep(time.Second)
		crashReplicas(c.replicas...)
		oldDisks := []testDisk{c.replicas[1].disk.cloneSynced(), c.replicas[2].disk.cloneSynced()}
		for _, r := range c.replicas {
			r.isNextBuild = true
		}
		startReplicas(c.replicas...)
		c.requireProgress(c.replicas...)
		time.Sleep(time.Second)
		c.requireError(nil, c.replicas[0].node.FinalizeUpgrade(c.createContext(time.Second)))
		time.Sleep(2 * time.Second)
		c.commitWithoutLastTwo()
		crashReplicas(c.replicas...)
		c.replicas[1].disk, c.replicas[2].disk = oldDisks[0], oldDisks[1]
		c.requireWaitUntilLastMember()
		c.requireClusterVersion(nextClusterVersion, c.replicas...)
	})
}

func TestTwoOldDisksKeepCommittedEntries(t *testing.T) {
	for name, stop := range map[string]func(...*testReplica){"crash": crashReplicas, "power loss": cutPower} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 1}, func(c *testCluster) {
				c.commitWithoutLastTwo()
				stop(c.replicas[1:3]...)
				startReplicas(c.replicas[1:3]...)
				c.requireWaitFor(c.replicas[0], c.replicas[1:3]...)
				startReplicas(c.replicas[0])
				c.requireProgress(c.replicas...)
			})
		})
	}
}

func TestTwoCopiedDirectoriesKeepCommittedEntries(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 1}, func(c *testCluster) {
		c.commitWithoutLastTwo()
		for range 2 {
			crashReplicas(c.replicas[1:3]...)
			startReplicas(c.replicas[1:3]...)
			c.requireWaitFor(c.replicas[0], c.replicas[1:3]...)
		}
		startReplicas(c.replicas[0])
		c.requireProgress(c.replicas...)
		crashReplicas(c.replicas...)
		c.requireWaitUntilLastMember()
	})
}

// Replicas 1 and 2 run on other directories for a time, and then return to their first ones.
func TestTwoReplacedDirectoriesKeepCommittedEntries(t *testing.T) {
	for _, isReplacementEmpty := range []bool{false, true} {
		t.Run(fmt.Sprint("empty=", isReplacementEmpty), func(t *testing.T) {
			runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 1}, func(c *testCluster) {
				var oldDisks []testDisk
				for _, r := range c.replicas[1:3] {
					crashReplicas(r)
					if oldDisks = append(oldDisks, r.disk.cloneSynced()); isReplacementEmpty {
						r.disk = c.createDisk()
					}
					startReplicas(r)
					c.requireProgress(c.replicas...)
				}
				c.commitWithoutLastTwo()
				crashReplicas(c.replicas...)
				c.replicas[1].disk, c.replicas[2].disk = oldDisks[0], oldDisks[1]
				c.requireWaitUntilLastMember()
			})
		})
	}
}

// The old copy is not released, and recovers from the three replicas that are.
func TestCrashedReplicaReliesOnAtMostOneCopy(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 1}, func(c *testCluster) {
		oldDisk := c.replicas[1].disk.cloneSynced()
		c.requireProgress(c.replicas...)
		time.Sleep(time.Second)
		crashReplicas(c.replicas...)
		c.replicas[1].disk = oldDisk
		startReplicas(c.replicas[1:]...)
		c.requireWaitFor(c.replicas[0], c.replicas[1:]...)
		c.releaseReplicas(c.replicas[1:]...)
		c.requireProgress(c.replicas[1:]...)
	})
}

func TestPowerLossAfterRecoveryOutdatesNoDirectory(t *testing.T) {
	const syncDelay = 200 * time.Millisecond
	for delay := syncDelay / 2; delay < 4*syncDelay; delay += syncDelay / 2 {
		runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 1}, func(c *testCluster) {
			restarted := c.replicas[1:3]
			crashReplicas(restarted...)
			setSyncDelay(syncDelay, restarted...)
			startReplicas(restarted...)
			c.waitUntil("the recovery ends", func() bool { return !restarted[0].node.isRecovering() })
			time.Sleep(delay)
			cutPower(c.replicas...)
			setSyncDelay(0, restarted...)
			startReplicas(c.replicas[1:]...)
			c.requireWaitFor(c.replicas[0], c.replicas[1:]...)
			c.releaseReplicas(c.replicas[1:]...)
			c.requireProgress(c.replicas[1:]...)
		})
	}
}

func TestReleaseSkipsLogThatMarkerShowsToBeOld(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 1}, func(c *testCluster) {
		c.restoreOldDiskOfOnlyReachableHolder()
		startReplicas(c.replicas[1])
		results := c.callRelease(c.replicas[1:]...)
		if !strings.Contains(results[0].WaitReason, "old copy") || results[1] != (ReleaseResult{}) {
			c.t.Errorf("expected a refusal and a replica that was not waiting, actual %+v", results)
		}
		c.requireWaitFor(c.replicas[0], c.replicas[1])
	})
}

// Replayed records expire during the wait, and a truncation would replace the marker with that of the old copy.
func TestReleaseSkipsOldLogAfterLongWaitAndRestart(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 1}, func(c *testCluster) {
		restored := c.replicas[1]
		c.pauseClients()
		restored.disk.stateMachines[0].saveCheckpoint()
		time.Sleep(restored.node.options.LogRetention + time.Minute) // The copy holds no entry, so all of it can expire.
		c.idle.Store(false)
		c.restoreOldDiskOfOnlyReachableHolder()
		startReplicas(restored)
		time.Sleep(replayedLifetime + time.Minute)
		crashReplicas(restored)
		startReplicas(restored)
		time.Sleep(partialPollDelay)
		if result := c.callRelease(restored)[0]; !strings.Contains(result.WaitReason, "it is an old copy") {
			c.t.Errorf("expected a refusal, actual %+v", result)
		}
	})
}

// An entry may have been committed on only the lost disk and the stopped replica.
func TestReleaseDoesNotCountEmptyReplica(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 1}, func(c *testCluster) {
		cutPower(c.replicas...)
		c.replicas[2].disk = c.createDisk()
		startReplicas(c.replicas[1:]...)
		time.Sleep(time.Second)
		for _, result := range c.callRelease(c.replicas[1:]...) {
			testutil.ExpectEqual(c.t, "still waits", true, strings.Contains(result.WaitReason, c.replicas[0].name))
		}
		c.requireNoProgress()
	})
}

// All five have reported, so the others vote for no log without the entry that only the stopped replica has.
func TestReplicasBelowFloorOfStoppedPeerReportTheirWait(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 1}, func(c *testCluster) {
		c.pauseClients()
		leader := c.replicas[0]
		c.network.Partition(getNames(leader), getNames(c.replicas[1:]...))
		leader.proposeIfLeader(0, Delivery{IsUrgent: true})
		time.Sleep(heartbeatInterval)
		cutPower(c.replicas...)
		c.network.Heal()
		startReplicas(c.replicas...)
		setCampaignsBlocked(true, leader)
		time.Sleep(time.Second)
		cutPower(leader)
		c.idle.Store(false)
		c.requireWaitFor(leader, c.replicas[1:]...)
		c.releaseReplicas(c.replicas[1:]...)
		c.requireProgress(c.replicas[1:]...)
	})
}
