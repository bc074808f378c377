package replication

import (
	"testing"
	"time"

	"lengthwise/internal/cluster/recovery"
	"lengthwise/internal/cluster/wal"
	"lengthwise/internal/testing/testutil"
)

// runWithBareMajorities calls test with two of three replicas running, and with three of five.
func runWithBareMajorities(t *testing.T, test func(c *testCluster, running []*testReplica)) {
	for _, replicaCount := range []int{3, 5} {
		runWithCluster(t, clusterOptions{replicaCount: replicaCount, shardCount: 3}, func(c *testCluster) {
			running := c.replicas[:recovery.ComputeQuorum(replicaCount)]
			crashReplicas(c.replicas[len(running):]...)
			c.requireProgress(running...)
			test(c, running)
		})
	}
}

func TestBareMajoritySurvivesCrash(t *testing.T) {
	runWithBareMajorities(t, func(c *testCluster, running []*testReplica) {
		for round := range 6 {
			crashReplicas(running[round%len(running)])
			startReplicas(running[round%len(running)])
			c.requireWithin("recovery", c.requireProgress(running...), time.Second)
		}
	})
}

func TestBareMajoritySurvivesCrashesDuringRecovery(t *testing.T) {
	runWithBareMajorities(t, func(c *testCluster, running []*testReplica) {
		for delay := time.Duration(0); delay < 300*time.Millisecond; delay += time.Millisecond + delay/4 {
			crashReplicas(running[0])
			startReplicas(running[0])
			time.Sleep(delay)
		}
		c.requireProgress(running...)
	})
}

// lateWriter returns from a write only after its records have been on disk for a second.
type lateWriter struct{ recordWriter }

func (w lateWriter) WriteRecords(records []wal.Record) error {
	defer time.Sleep(time.Second)
	return w.recordWriter.WriteRecords(records)
}

func TestMarkerSurvivesCrashBetweenFirstSyncAndItsUpdate(t *testing.T) {
	runWithBareMajority(t, func(c *testCluster, r *testReplica) {
		for range 2 {
			crashReplicas(r)
			r.wrapWriter = func(writer recordWriter) recordWriter { return lateWriter{writer} }
			startReplicas(r)
			time.Sleep(time.Second / 2)
		}
		crashReplicas(r)
		r.wrapWriter = nil
		startReplicas(r)
		c.requireProgress(c.replicas[:3]...)
	})
}

func TestBareMajorityWaitsAfterPowerLoss(t *testing.T) {
	runWithBareMajorities(t, func(c *testCluster, running []*testReplica) {
		cutPower(running[0])
		startReplicas(running[0])
		c.requireWaitFor(c.replicas[len(running)], running[0])
		c.releaseReplicas(running[0])
		c.requireProgress(running...)
		crashReplicas(running[0]) // The released run has a marker again.
		startReplicas(running[0])
		c.requireProgress(running...)
	})
}

func TestMarkerRevealsSnapshotOfSameRun(t *testing.T) {
	runWithBareMajority(t, func(c *testCluster, r *testReplica) {
		snapshot := r.disk.cloneSynced()
		c.requireProgress(c.replicas[:3]...)
		crashReplicas(r)
		r.disk = snapshot
		startReplicas(r)
		c.requireWaitFor(c.replicas[3], r)
	})
}

// Replica 1 moves to another machine, commits entries with replica 2, and returns to its first disk and marker.
func TestMarkerIsVoidAfterRunOnAnotherMachine(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 1}, func(c *testCluster) {
		witness, moved, other := c.replicas[0], c.replicas[1], c.replicas[2]
		crashReplicas(moved)
		firstDisk, firstMarker := moved.disk.cloneSynced(), moved.marker
		cutPower(moved)
		setSyncDelay(time.Second, moved) // The witness gets its polls, but no announcement.
		startReplicas(moved)
		time.Sleep(time.Second / 2)
		c.network.Partition(getNames(witness), getNames(moved, other))
		setSyncDelay(0, moved)
		time.Sleep(3 * time.Second)
		c.requireProgress(moved, other)
		crashReplicas(moved, other)
		c.network.Heal()
		moved.disk, moved.marker = firstDisk, firstMarker
		startReplicas(moved)
		c.requireWaitFor(other, moved)
		startReplicas(other)
		c.requireProgress(c.replicas...)
	})
}

// A crash before that sync would leave a log that matches its marker, and lacks acknowledged entries.
func TestLineageIsAnnouncedOnlyAfterRecoveryIsSynced(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 1}, func(c *testCluster) {
		const syncDelay = 200 * time.Millisecond
		peer, wiped := c.replicas[0], c.replicas[1]
		getHeldLineage := func() (lineageID uint64) {
			c.requireError(nil, peer.node.callOnLoop(func() error {
				lineageID = peer.node.recovery.ConfirmLineage(wiped.node.id)
				return nil
			}))
			return lineageID
		}
		c.pauseClients()
		crashReplicas(wiped)
		setSyncDelay(syncDelay, wiped)
		c.wipeAndRestart(wiped)
		c.waitUntil("the recovery ends", func() bool { return !wiped.node.isRecovering() })
		time.Sleep(syncDelay * 3 / 4)
		testutil.ExpectEqual(c.t, "lineage during the sync", 0, getHeldLineage())
		time.Sleep(3 * syncDelay)
		testutil.ExpectEqual(c.t, "lineage after the sync", wiped.node.incarnation, getHeldLineage())
	})
}

// The token needs both peers, but the marker only one.
func TestOrderlyRestartSurvivesLossOfAnotherReplica(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 3}, func(c *testCluster) {
		stopProcess(c.replicas[0])
		crashReplicas(c.replicas[2])
		startReplicas(c.replicas[0])
		c.requireWithin("restart", c.requireProgress(c.replicas[:2]...), time.Second)
	})
}

// A copy uses the token beside replica 0, while replica 2 still holds the lineage of the first machine.
func TestTokenOfBareMajorityEndsLineage(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 1}, func(c *testCluster) {
		holder, moved, isolated := c.replicas[0], c.replicas[1], c.replicas[2]
		time.Sleep(time.Second)
		c.network.Partition(getNames(holder, moved), getNames(isolated))
		time.Sleep(3 * time.Second)
		stopProcess(moved)
		firstDisk, firstMarker := moved.disk.cloneSynced(), moved.marker
		cutPower(moved)
		startReplicas(moved)
		c.requireProgress(holder, moved)
		crashReplicas(holder, moved)
		c.network.Heal()
		moved.disk, moved.marker = firstDisk, firstMarker
		startReplicas(moved)
		c.requireWaitFor(holder, moved)
	})
}

func TestPeerThatMissedRestartLearnsLineage(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 1}, func(c *testCluster) {
		restarted, isolated := c.replicas[1], c.replicas[4]
		c.network.Partition(getNames(isolated), getNames(c.replicas[:4]...))
		cutPower(restarted)
		startReplicas(restarted)
		c.requireProgress(c.replicas[:4]...)
		c.network.Heal()
		c.requireProgress(c.replicas...)
		crashReplicas(c.replicas[1:4]...)
		startReplicas(restarted)
		c.requireProgress(c.replicas[0], restarted, isolated)
	})
}
