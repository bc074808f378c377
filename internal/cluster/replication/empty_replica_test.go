package replication

import (
	"testing"
	"time"

	"lengthwise/internal/cluster/recovery"
	"lengthwise/internal/testing/testutil"
)

func TestReportWithoutIdentityEndsNoRecovery(t *testing.T) {
	for seed := range uint64(5) { // The new replica must answer a poll before it adopts the identity.
		runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 1, seed: seed}, func(c *testCluster) {
			intact, lagging, wiped := c.replicas[0], c.replicas[1], c.replicas[2]
			c.network.SetSilent(lagging.name, true)
			c.requireProgress(intact, wiped)
			c.wipeAndRestart(wiped)
			c.requireStillRecovering(wiped)
			crashReplicas(intact)
			time.Sleep(partialPollDelay)
			startReplicas(c.configureReplica())
			c.requireStillRecovering(wiped)
			c.network.SetSilent(lagging.name, false)
			c.requireNoProgress()
			startReplicas(intact)
			c.requireProgress(intact, lagging, wiped)
		})
	}
}

func TestReportWithoutVotersIsInsufficient(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 1}, func(c *testCluster) {
		node, isSufficient := c.replicas[0].node, make(chan bool, 1)
		node.postFunction(func() {
			isSufficient <- node.recovery.Advance(0, &recovery.View{Own: recovery.Report{ID: node.id}}).IsSufficient
		})
		testutil.ExpectEqual(c.t, "IsSufficient", false, <-isSufficient)
	})
}

func TestCrashedAndEmptyReplicasRecoverWithoutFifthMember(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 1}, func(c *testCluster) {
		crashReplicas(c.replicas[2:]...)
		startReplicas(c.replicas[2])
		c.wipeAndRestart(c.replicas[3])
		c.requireWithin("recovery", c.requireProgress(c.replicas[:4]...), partialPollDelay+time.Second)
	})
}

// The running replicas cannot distinguish this history from that of TestEmptyDiskDoesNotRelyOnOldDisk.
func TestEmptyReplicaAndPowerLossAwaitFifthMemberOrRelease(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 1}, func(c *testCluster) {
		cutPower(c.replicas[2:]...)
		startReplicas(c.replicas[2])
		c.wipeAndRestart(c.replicas[3])
		c.requireWaitFor(c.replicas[4], c.replicas[2:4]...)
		c.releaseReplicas(c.replicas[2:4]...)
		c.requireProgress(c.replicas[:4]...)
	})
}
