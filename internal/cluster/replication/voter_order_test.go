package replication

import (
	"testing"

	"lengthwise/internal/testing/testutil"
)

func TestShardsOfACrashedLeaderMoveToDifferentReplicas(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 7, shardCount: 14}, func(c *testCluster) {
		c.waitUntilBalanced()
		crashReplicas(c.replicas[0])
		c.requireProgress(c.replicas[1:]...)
		for _, r := range c.replicas[1:] {
			testutil.ExpectInRange(t, "shards of "+r.name, 2, 3, r.countLedShards())
		}
	})
}
