package replication

import (
	"slices"
	"testing"
	"time"

	"lengthwise/internal/cluster/placement"
)

func (c *testCluster) setPlacementPolicy(policy PlacementPolicy, replicas ...*testReplica) {
	for _, r := range replicas {
		r.node.SetPlacementPolicy(policy)
	}
}

// waitUntilLedShardCounts waits until the replicas that lead have expectedCounts of shards, in ascending order.
func (c *testCluster) waitUntilLedShardCounts(replicas []*testReplica, expectedCounts ...int) {
	c.t.Helper()
	c.waitUntil("the leaders have the expected shard counts", func() bool {
		var counts []int
		for _, r := range replicas {
			if count := r.countLedShards(); count > 0 {
				counts = append(counts, count)
			}
		}
		slices.Sort(counts)
		return slices.Equal(counts, expectedCounts)
	})
}

func TestFewLeadersFailOverToIdleReplicas(t *testing.T) {
	runWithStoppedCluster(t, clusterOptions{replicaCount: 8, shardCount: 8}, func(c *testCluster) {
		policy := PlacementPolicy{LeaderCount: 2}
		c.idle.Store(true)
		startReplicas(c.replicas...)
		c.setPlacementPolicy(policy, c.replicas...)
		c.waitUntilLedShardCounts(c.replicas, 4, 4)
		time.Sleep(time.Second)
		c.requireLeaderChanges("founding", 8, int(c.getLeaderChangeCount()))

		crashReplicas(c.replicas[0])
		c.waitUntilLedShardCounts(c.replicas[1:], 1, 1, 1, 1, 4)
		startReplicas(c.replicas[0])
		c.setPlacementPolicy(policy, c.replicas[0])
		c.waitUntilLedShardCounts(c.replicas, 4, 4)
	})
}

func TestOneReplicaThatRequestsAllLeadersPrevails(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 4, shardCount: 4}, func(c *testCluster) {
		c.pauseClients()
		c.setPlacementPolicy(PlacementPolicy{LeaderCount: 1}, c.replicas[:3]...)
		time.Sleep(3 * placement.RebalanceDelay)
		c.requireLeaderChanges("disagreement", 4, int(c.getLeaderChangeCount()))
		c.setPlacementPolicy(PlacementPolicy{LeaderCount: 1}, c.replicas[3])
		c.waitUntilLedShardCounts(c.replicas, 4)
	})
}

func TestReplicasWithDifferentZonesDoNotPassShardsBackAndForth(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 4, shardCount: 4}, func(c *testCluster) {
		c.pauseClients()
		names := getNames(c.replicas...)
		zones := map[string]string{names[0]: "a", names[1]: "a", names[2]: "b", names[3]: "b"}
		c.setPlacementPolicy(PlacementPolicy{Zones: zones}, c.replicas[1])
		time.Sleep(4 * placement.RebalanceDelay)
		c.requireLeaderChanges("disagreement", 4, int(c.getLeaderChangeCount()))
		c.setPlacementPolicy(PlacementPolicy{Zones: zones}, c.replicas...)
		c.waitUntil("consecutive shards have leaders in different zones", func() bool {
			leader, _ := c.replicas[0].node.GetLeader(1)
			return zones[leader] == "b"
		})
	})
}
