package replication

import (
	"slices"
	"testing"
	"time"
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
		pauseIntermittently(impairmentPenalty+2*rebalanceDelay, paused)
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

func TestBusyReplicasHandTheirShardsToTheLeastLoadedOnce(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 10, shardCount: 10}, func(c *testCluster) {
		c.pauseClients()
		setLoads := func(highestLoad int) {
			for index, r := range c.replicas {
				r.node.SetClientLoad(highestLoad / (index + 1) / (1 + index/2))
			}
		}
		initialCount := c.getLeaderChangeCount()
		for _, highestLoad := range []int{minBusyLoad - 1, 3000, 10, 3000, 1000} {
			setLoads(highestLoad)
			time.Sleep(10 * time.Second)
		}
		var actual []int
		for _, r := range c.replicas {
			actual = append(actual, r.countLedShards())
		}
		if expected := []int{0, 0, 1, 1, 1, 1, 1, 1, 2, 2}; !slices.Equal(expected, actual) || c.getLeaderChangeCount() != initialCount+2 {
			c.t.Errorf("expected shard counts %v after 2 changes, actual %v after %d", expected, actual, c.getLeaderChangeCount()-initialCount)
		}
		setLoads(0)
		time.Sleep(busyHoldDuration)
		c.waitUntilBalanced()
	})
}
