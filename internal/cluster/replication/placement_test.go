package replication

import (
	"context"
	"testing"
	"time"

	"lengthwise/internal/cluster/placement"
	"lengthwise/internal/testing/testutil"
)

// pauseIntermittently stops the replicas' event loops for 400 ms of every 500 ms.
func pauseIntermittently(duration time.Duration, replicas ...*testReplica) {
	for range duration / (500 * time.Millisecond) {
		for _, r := range replicas {
			r.node.postFunction(func() { time.Sleep(400 * time.Millisecond) })
		}
		time.Sleep(500 * time.Millisecond)
	}
}

func (c *testCluster) getLeaderChangeCount() uint64 {
	return c.replicas[len(c.replicas)-1].node.GetStatus().LeaderChangeCount
}

func TestIntermittentlyPausedReplicaLosesLeadershipUntilItRecovers(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 20}, func(c *testCluster) {
		c.pauseClients()
		paused := c.replicas[0]
		pauseIntermittently(4*time.Second, paused)
		if count := paused.countLedShards(); count != 0 {
			c.t.Errorf("expected no leadership after 4 s, actual %d shards", count)
		}
		expected := c.getLeaderChangeCount()
		pauseIntermittently(placement.ImpairmentPenalty+2*placement.RebalanceDelay, paused)
		if actual := c.getLeaderChangeCount(); actual != expected {
			c.t.Errorf("expected the leader change count to stay %d, actual %d", expected, actual)
		}
		c.waitUntilBalanced()
	})
}

func TestPausesOfSuccessiveReplicasMoveLeadershipEachTime(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 5}, func(c *testCluster) {
		for _, paused := range c.replicas[:4] {
			if pauseIntermittently(4*time.Second, paused); paused.countLedShards() != 0 {
				c.t.Errorf("%s: expected no leadership, actual %d shards", paused.name, paused.countLedShards())
			}
		}
	})
}

func TestPausesOfMostReplicasMoveNoLeadership(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 5}, func(c *testCluster) {
		expected := c.getLeaderChangeCount()
		pauseIntermittently(10*time.Second, c.replicas[:4]...)
		if actual := c.getLeaderChangeCount(); actual != expected {
			c.t.Errorf("expected the leader change count to stay %d, actual %d", expected, actual)
		}
	})
}

func TestDrainTransfersEveryShard(t *testing.T) {
	runWithStoppedCluster(t, clusterOptions{replicaCount: 3, shardCount: 6}, func(c *testCluster) {
		startReplicas(c.replicas...)
		c.requireProgress(c.replicas...)
		c.replicas[0].node.BeginDrain()
		time.Sleep(5 * time.Second)
		testutil.ExpectEqual(c.t, "shards of the draining replica", 0, c.replicas[0].countLedShards())
	})
}

func TestRemovalWaitsForClients(t *testing.T) {
	runWithStoppedCluster(t, clusterOptions{replicaCount: 4, shardCount: 4}, func(c *testCluster) {
		startReplicas(c.replicas...)
		c.requireProgress(c.replicas...)
		removed := c.replicas[1]
		requestRemoval := func() error { return c.replicas[0].node.RemoveMember(c.createContext(5*time.Second), removed.name) }
		removed.node.SetClientLoad(1)
		c.requireError(context.DeadlineExceeded, requestRemoval())
		testutil.ExpectEqual(c.t, "the replica is being removed", true, removed.node.IsBeingRemoved())
		c.requireProgress(c.replicas...)
		removed.node.SetClientLoad(0)
		c.requireError(nil, requestRemoval())
	})
}
