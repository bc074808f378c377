package replication

import (
	"slices"
	"testing"
	"time"

	"lengthwise/internal/cluster/placement"
)

const slowHostDelay = 20 * time.Millisecond

// runWithSlowHosts delays each replica for which isSlow holds, for duration. It returns the number of leader changes.
func (c *testCluster) runWithSlowHosts(duration time.Duration, isSlow func(*testReplica) bool) int {
	initialCount := c.getLeaderChangeCount()
	for range duration / heartbeatInterval {
		for _, r := range c.replicas {
			if c.network.SetHostDelay(r.name, 0); isSlow(r) {
				c.network.SetHostDelay(r.name, slowHostDelay)
			}
		}
		time.Sleep(heartbeatInterval)
	}
	return int(c.getLeaderChangeCount() - initialCount)
}

func (c *testCluster) requireLeaderChanges(description string, expected, actual int) {
	c.t.Helper()
	if actual != expected {
		c.t.Fatalf("%s: expected %d leader changes, actual %d", description, expected, actual)
	}
}

func TestSlowLeaderUnderLoadShedsItsShardToTheFastestReplica(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 7, shardCount: 7}, func(c *testCluster) {
		slow, fastest := c.replicas[0], c.replicas[4]
		for _, r := range c.replicas {
			if r != fastest {
				c.network.SetHostDelay(r.name, 2*time.Millisecond)
			}
		}
		time.Sleep(placement.ShedInterval)
		c.network.SetHostDelay(slow.name, slowHostDelay)
		c.requireWithin("transfer", c.waitUntil("the shard has moved", func() bool { return fastest.countLedShards() == 2 }), 3*time.Second)
		c.requireProgress(c.replicas...)
	})
}

func TestShardStaysAwayFromReplicaThatIsSlowOnlyAsLeader(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 3}, func(c *testCluster) {
		isSlow := func(r *testReplica) bool { return r == c.replicas[0] && r.countLedShards() > 0 }
		c.requireLeaderChanges("hold", 1, c.runWithSlowHosts(4*placement.RebalanceDelay, isSlow))
	})
}

// The leaders' commits take 24 ms, and 44 ms on three of them.
func TestModeratelySlowLeadersShedToDifferentReplicasAndStayIdle(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 10, shardCount: 10}, func(c *testCluster) {
		c.network.SetLatency(9*time.Millisecond, 6*time.Millisecond)
		for _, r := range c.replicas[:3] {
			c.network.SetHostDelay(r.name, 10*time.Millisecond)
		}
		c.requireWithin("shedding", c.waitUntil("the slow replicas lead nothing", func() bool {
			return !slices.ContainsFunc(c.replicas[:3], func(r *testReplica) bool { return r.countLedShards() > 0 })
		}), 8*time.Second)
		time.Sleep(2 * placement.RebalanceDelay)
		c.waitUntilLedShardCounts(c.replicas, 1, 1, 1, 1, 2, 2, 2)
		c.requireLeaderChanges("founding and shedding", 13, int(c.getLeaderChangeCount()))
	})
}

func TestShardThatSlowsEveryReceiverStopsMoving(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 7, shardCount: 7}, func(c *testCluster) {
		leadsFirstShard := func(r *testReplica) bool { return r.node.GetStatus().Shards[0].Leader == r.name }
		c.requireLeaderChanges("moves of the first shard", 2, c.runWithSlowHosts(20*time.Second, leadsFirstShard))
		for shard, r := range c.replicas[1:] {
			if leader, _ := r.node.GetLeader(shard + 1); leader != r.name {
				c.t.Errorf("shard=%d: expected leader %s, actual %s", shard+1, r.name, leader)
			}
		}
	})
}

func TestSlowLeadersShedOneAtATime(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 7, shardCount: 7}, func(c *testCluster) {
		time.Sleep(placement.ShedInterval)
		isSlow := func(r *testReplica) bool { return slices.Contains(c.replicas[:2], r) }
		c.requireLeaderChanges("first interval", 1,
			c.runWithSlowHosts(placement.EvidenceDuration+placement.ShedInterval/2, isSlow))
		c.requireLeaderChanges("later", 1, c.runWithSlowHosts(2*placement.ShedInterval, isSlow))
	})
}

func TestBriefOrGeneralSlownessMovesNoLeadership(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 5}, func(c *testCluster) {
		time.Sleep(placement.ShedInterval)
		c.requireLeaderChanges("brief", 0,
			c.runWithSlowHosts(placement.EvidenceDuration/2, func(r *testReplica) bool { return r == c.replicas[0] }))
		c.requireLeaderChanges("general", 0,
			c.runWithSlowHosts(3*placement.EvidenceDuration, func(*testReplica) bool { return true }))
	})
}
