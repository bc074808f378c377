package replication

import (
	"fmt"
	"testing"
	"time"
)

func (c *testCluster) requireWithin(description string, actual, limit time.Duration) {
	c.t.Helper()
	c.t.Logf("%s took %s of virtual time", description, actual)
	if actual > limit {
		c.t.Errorf("%s: expected at most %s, actual %s", description, limit, actual)
	}
}

func TestFoundingSpreadsLeadersEvenly(t *testing.T) {
	for _, replicaCount := range []int{1, 2, 5, 20} {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			runWithStoppedCluster(t, clusterOptions{replicaCount: replicaCount, shardCount: DefaultShardCount}, func(c *testCluster) {
				startReplicas(c.replicas...)
				c.requireWithin("founding", c.waitUntilBalanced(), time.Second)
				c.requireProgress(c.replicas...)
			})
		})
	}
}

func TestCrashFailsOverAndRestartRebalances(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 20}, func(c *testCluster) {
		crashReplicas(c.replicas[0])
		c.requireWithin("failover", c.requireProgress(c.replicas[1:]...), 300*time.Millisecond)
		startReplicas(c.replicas[0])
		c.requireWithin("catch-up", c.requireProgress(c.replicas...), time.Second)
		if count := c.replicas[0].countLedShards(); count != 0 {
			c.t.Errorf("expected no leadership before rebalanceDelay, actual %d shards", count)
		}
		c.waitUntilBalanced()
	})
}

func TestWholeClusterPowerLossRecovers(t *testing.T) {
	for _, replicaCount := range []int{1, 3} {
		runWithCluster(t, clusterOptions{replicaCount: replicaCount, shardCount: 3, retentionBytes: 16 << 10}, func(c *testCluster) {
			for range 3 {
				time.Sleep(2 * time.Second)
				crashReplicas(c.replicas...)
				startReplicas(c.replicas...)
				c.requireProgress(c.replicas...)
			}
		})
	}
}
