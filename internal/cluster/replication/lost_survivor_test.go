package replication

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/testing/testutil"
)

// One survivor never stores the identity that the first one has drawn. The delay selects how far the others get.
func TestForceCompletesAfterLossOfFirstSurvivor(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Millisecond, 150 * time.Millisecond, 3 * time.Second} {
		for laggingIndex := 1; laggingIndex <= 3; laggingIndex++ {
			t.Run(fmt.Sprintf("delay=%s/lagging=%d", delay, laggingIndex), func(t *testing.T) {
				runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 2}, func(c *testCluster) {
					survivors, lagging := c.replicas[:4], c.replicas[laggingIndex]
					clusterID := lagging.node.clusterID.Load()
					c.crashIdleCluster()
					lagging.syncDelay.Store(int64(time.Minute))
					c.startForced(getNames(survivors...), survivors...)
					c.waitUntil("the identity is drawn", func() bool { return survivors[0].node.clusterID.Load() != clusterID })
					time.Sleep(delay)
					crashReplicas(survivors...)

					survivors = survivors[1:]
					c.startForced(getNames(survivors...), survivors...) // A power loss interrupts this attempt too.
					time.Sleep(2 * firstReportTimeout)
					crashReplicas(survivors...)
					lagging.syncDelay.Store(0)
					c.startForced(getNames(survivors...), survivors...)
					c.requireMembers(survivors...)
				})
			})
		}
	}
}

func TestEmptyReplicaJoinsAfterRepeatedForce(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 2, shardCount: 2}, func(c *testCluster) {
		survivor, added := c.replicas[0], c.replicas[1]
		c.forceSurvivors(survivor)
		c.wipeAndRestart(added)
		time.Sleep(firstReportTimeout)
		crashReplicas(survivor)
		c.startForced(getNames(survivor), survivor)
		c.requireMembers(survivor)
		testutil.RequireNoError(c.t, survivor.node.AddMember(c.createContext(waitTimeout), added.getMember()))
		c.requireMembers(c.replicas...)
	})
}

// The second restore has the generation of the first, or a lower one if the first backup followed a forced membership.
func TestEmptyReplicaJoinsAfterRepeatedRestore(t *testing.T) {
	for _, forceCount := range []int{1, 2} {
		t.Run(fmt.Sprint(forceCount), func(t *testing.T) { addAfterRepeatedRestore(t, forceCount, false) })
	}
}

func TestRestartedEmptyReplicaJoinsAfterRestoreOfOlderBackup(t *testing.T) {
	addAfterRepeatedRestore(t, 2, true)
}

func addAfterRepeatedRestore(t *testing.T, forceCount int, restartsEmptyReplica bool) {
	runWithCluster(t, clusterOptions{replicaCount: 2, shardCount: 1}, func(c *testCluster) {
		survivor, added := c.replicas[0], c.replicas[1]
		c.pauseClients()
		crashReplicas(c.replicas...)
		backup, entryCount := survivor.disk.cloneSynced(), c.getHistoryLengths()[0]
		for range forceCount - 1 {
			c.startForced(getNames(survivor), survivor)
			time.Sleep(2 * firstReportTimeout)
			crashReplicas(survivor)
		}
		c.startForced(getNames(survivor), survivor)
		time.Sleep(2 * firstReportTimeout)
		c.wipeAndRestart(added)
		time.Sleep(firstReportTimeout)
		crashReplicas(survivor)
		if restartsEmptyReplica {
			crashReplicas(added)
			startReplicas(added)
		}
		survivor.disk = backup
		c.restoreAndAdd(survivor, entryCount, added)
	})
}

// restoreAndAdd forces survivor, whose disk is a backup with entryCount entries, and adds the empty replicas.
func (c *testCluster) restoreAndAdd(survivor *testReplica, entryCount int, added ...*testReplica) {
	c.histories[0].mutex.Lock()
	c.histories[0].entries = c.histories[0].entries[:entryCount]
	clear(c.histories[0].leaders)
	c.histories[0].mutex.Unlock()
	c.idle.Store(false)
	c.startForced(getNames(survivor), survivor)
	c.requireMembers(survivor)
	for _, r := range added {
		testutil.RequireNoError(c.t, survivor.node.AddMember(c.createContext(waitTimeout), r.getMember()))
	}
	c.requireMembers(c.replicas...)
}

// Two restores of one cluster run at once. The empty replica receives only their reports, so it stays without entries.
func TestEmptyReplicaStaysWithOneOfTwoRestores(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 1}, func(c *testCluster) {
		restores, added := c.replicas[:2], c.replicas[2]
		c.pauseClients()
		crashReplicas(c.replicas...)
		c.network.Partition(getNames(restores[0]), getNames(restores[1]))
		second := &testCluster{t: c.t, network: c.network, options: c.options, histories: []*history{
			{entries: slices.Clone(c.histories[0].entries), leaders: map[uint64]string{}},
		}}
		restores[1].cluster, restores[1].disk.stateMachines[0].history = second, second.histories[0]
		for _, r := range restores {
			r.cluster.startForced(getNames(r), r)
		}
		time.Sleep(2 * firstReportTimeout)
		c.wipeAndRestart(added)
		time.Sleep(firstReportTimeout)
		c.network.Partition(getNames(added), getNames(restores...))
		time.Sleep(firstReportTimeout)
		expected := added.node.clusterID.Load()
		deliverReports := func() {
			for _, r := range slices.Concat(restores, restores) {
				r.deliverReport(added)
				testutil.ExpectEqual(c.t, "cluster ID after a report of "+r.name, expected, added.node.clusterID.Load())
			}
		}
		deliverReports()
		expected = restores[0].node.clusterID.Load()
		for _, r := range restores {
			c.requireError(context.DeadlineExceeded, r.node.AddMember(c.createContext(time.Second), added.getMember()))
			deliverReports()
		}
	})
}

// deliverReport bypasses the network.
func (r *testReplica) deliverReport(recipient *testReplica) {
	var payload []byte
	testutil.RequireNoError(r.cluster.t, r.node.callOnLoop(func() error {
		payload = r.node.encodeEnvelope(nil, r.node.getPeer(recipient.name))
		payload = append(payload, transport.MustMarshal(r.node.buildReport())...)
		return nil
	}))
	testutil.RequireNoError(r.cluster.t, recipient.node.callOnLoop(func() error {
		recipient.node.handlePeerMessage(recipient.node.getPeer(r.name), transport.KindRecoveryReport, payload)
		return nil
	}))
}

// The empty replica has met a restore that was then finalized. The second restore must still be able to roll back.
func TestEmptyReplicaFinalizesNoRestoreOfOlderBackup(t *testing.T) {
	runWithStoppedCluster(t, clusterOptions{replicaCount: 2, shardCount: 1}, func(c *testCluster) {
		survivor, added := c.replicas[0], c.replicas[1]
		startReplicas(c.replicas...)
		c.requireProgress(c.replicas...)
		c.pauseClients()
		crashReplicas(c.replicas...)
		survivor.isNextBuild, added.isNextBuild = true, true
		backup, entryCount := survivor.disk.cloneSynced(), c.getHistoryLengths()[0]
		c.startForced(getNames(survivor), survivor)
		time.Sleep(2 * firstReportTimeout)
		c.wipeAndRestart(added)
		time.Sleep(firstReportTimeout)
		c.requireError(nil, survivor.node.FinalizeUpgrade(c.createContext(time.Second)))
		crashReplicas(survivor)
		startReplicas(survivor)
		time.Sleep(4 * firstReportTimeout)
		c.requireClusterVersion(nextClusterVersion, c.replicas...)
		crashReplicas(survivor)

		survivor.disk = backup
		c.restoreAndAdd(survivor, entryCount, added)
		c.requireClusterVersion(transport.LatestVersion, c.replicas...)
		crashReplicas(added)
		startReplicas(added)
		time.Sleep(firstReportTimeout)
		c.requireClusterVersion(transport.LatestVersion, c.replicas...)
	})
}

func TestReplicaWithoutIdentityKeepsNoVersionOfAnotherCluster(t *testing.T) {
	runWithStoppedCluster(t, clusterOptions{replicaCount: 2, shardCount: 1}, func(c *testCluster) {
		empty := c.replicas[1]
		startReplicas(empty)
		for _, version := range []uint64{nextClusterVersion, transport.LatestVersion} {
			flags := uint64(nextClusterVersion) << supportedVersionShift
			header := envelope{clusterVersion: version, clusterID: version, flags: flags}
			c.requireError(nil, empty.node.callOnLoop(func() error { return empty.node.exchangeClusterVersion(header) }))
			c.requireClusterVersion(int(version), empty)
		}
	})
}

func TestTwoRestartedEmptyReplicasJoinAfterRepeatedRestore(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 1}, func(c *testCluster) {
		survivor, added := c.replicas[0], c.replicas[1:]
		c.pauseClients()
		crashReplicas(c.replicas...)
		backup, entryCount := survivor.disk.cloneSynced(), c.getHistoryLengths()[0]
		c.startForced(getNames(survivor), survivor)
		time.Sleep(2 * firstReportTimeout)
		for _, r := range added {
			c.wipeAndRestart(r)
		}
		time.Sleep(firstReportTimeout)
		crashReplicas(c.replicas...)
		startReplicas(added...)
		survivor.disk = backup
		c.restoreAndAdd(survivor, entryCount, added...)
	})
}
