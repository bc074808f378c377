package replication

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/cluster/placement"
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

func TestDrainKeepsOnlyTheShardsThatCannotMoveSafely(t *testing.T) {
	runWithStoppedCluster(t, clusterOptions{replicaCount: 3, shardCount: 6}, func(c *testCluster) {
		c.options.IsTransferSafe = func(shard int) bool { return shard != 0 }
		startReplicas(c.replicas...)
		c.requireProgress(c.replicas...)
		c.replicas[0].node.BeginDrain()
		time.Sleep(5 * time.Second)
		if leader, _ := c.replicas[1].node.GetLeader(0); leader != c.replicas[0].name || c.replicas[0].countLedShards() != 1 {
			c.t.Errorf("expected only shard 0 to stay, actual leader %s and %d shards", leader, c.replicas[0].countLedShards())
		}
	})
}

func TestRemovalWaitsForGenerationsAndClients(t *testing.T) {
	runWithStoppedCluster(t, clusterOptions{replicaCount: 4, shardCount: 4}, func(c *testCluster) {
		var isSafe atomic.Bool
		c.options.IsTransferSafe = func(int) bool { return isSafe.Load() }
		startReplicas(c.replicas...)
		c.requireProgress(c.replicas...)
		removed := c.replicas[1]
		requestRemoval := func() error { return c.replicas[0].node.RemoveMember(c.createContext(5*time.Second), removed.name) }
		c.requireError(context.DeadlineExceeded, requestRemoval())
		if count := removed.countLedShards(); count != 1 || !removed.node.IsBeingRemoved() {
			c.t.Errorf("expected a leaving replica that keeps its shard, actual %d shards", count)
		}
		removed.node.SetClientLoad(1)
		isSafe.Store(true)
		c.requireError(context.DeadlineExceeded, requestRemoval())
		c.requireProgress(c.replicas...)
		removed.node.SetClientLoad(0)
		c.requireError(nil, requestRemoval())
	})
}
