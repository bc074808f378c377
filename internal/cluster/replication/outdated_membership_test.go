package replication

import (
	"testing"
	"time"

	"lengthwise/internal/cluster/recovery"
	"lengthwise/internal/testing/testutil"
)

func (c *testCluster) removeReplicas(replicas ...*testReplica) {
	for _, r := range replicas {
		testutil.RequireNoError(c.t, c.replicas[0].node.RemoveMember(c.createContext(waitTimeout), r.name))
	}
}

func (c *testCluster) replaceReplicas(replicas ...*testReplica) {
	for _, r := range replicas {
		c.wipeAndRestart(r)
		testutil.RequireNoError(c.t, c.replicas[0].node.AddMember(c.createContext(waitTimeout), r.getMember()))
	}
}

func TestStalledCatchUpElectsNobodyUnderPastMembership(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 1}, func(c *testCluster) {
		r := c.replicas[0]
		c.removeReplicas(c.replicas[1:]...)
		c.pauseClients()
		m := r.disk.stateMachines[0]
		for range 2 * maxInflightBytes / maxAppendBytes { // The period as the only member takes several round trips.
			m.mutex.Lock()
			m.lastProposal.Counter++
			data := append(encodeProposal(m.lastProposal), make([]byte, maxAppendBytes)...)
			r.proposeEntry(0, m.lastProposal.Term, data, Delivery{})
			m.mutex.Unlock()
		}
		time.Sleep(time.Second)
		c.replaceReplicas(c.replicas[1:]...)
		c.network.SetLatency(20*time.Millisecond, 0)
		c.wipeAndRestart(r)
		c.waitUntil("the replica has replayed the removals", func() bool { return len(r.node.GetMembers()) == 1 })
		c.network.SetSilent(r.name, true)
		c.requireStillRecovering(r)
		c.network.SetSilent(r.name, false)
		c.idle.Store(false)
		c.requireMembers(c.replicas...)
	})
}

func TestReportedMembersAreAwaitedAfterTheReporterStops(t *testing.T) {
	for _, usesOldCopies := range []bool{false, true} {
		runWithCluster(t, clusterOptions{replicaCount: 2, shardCount: 2}, func(c *testCluster) {
			founders := c.options.Members
			oldDisks := []testDisk{c.replicas[0].disk.cloneSynced(), c.replicas[1].disk.cloneSynced()}
			c.addReplicas(3)
			crashReplicas(c.replicas[3:]...)
			members := c.options.Members
			c.options.Members = founders
			for index, r := range c.replicas[:2] {
				if usesOldCopies {
					crashReplicas(r)
					r.disk = oldDisks[index]
					startReplicas(r)
				} else {
					c.wipeAndRestart(r)
				}
				c.requireStillRecovering(r)
			}
			crashReplicas(c.replicas[2])
			c.requireStillRecovering(c.replicas[0])
			c.options.Members = members
			startReplicas(c.replicas...)
			c.requireMembers(c.replicas...)
		})
	}
}

func TestEmptySoleMemberDoesNotContinueFromRemovedReplica(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 2, shardCount: 2}, func(c *testCluster) {
		c.removeReplicas(c.replicas[1])
		c.requireMembers(c.replicas[0])
		c.wipeAndRestart(c.replicas[0])
		c.requireStillRecovering(c.replicas[0])
	})
}

func TestSoleMemberRestartsWithoutConfiguredReplicas(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 2, shardCount: 2}, func(c *testCluster) {
		r := c.replicas[0]
		c.removeReplicas(c.replicas[1])
		crashReplicas(c.replicas[1])
		stopReplica(r)
		startReplicas(r)
		c.requireMembers(r)

		stopReplica(r)
		time.Sleep(recovery.SoleVoterTokenLifetime)
		startReplicas(r)
		c.requireStillRecovering(r)

		crashReplicas(r)
		c.options.AssumeIntactLog = true
		startReplicas(r)
		c.requireMembers(r)
	})
}
