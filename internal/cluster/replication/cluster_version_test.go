package replication

import (
	"testing"
	"time"
)

func (c *testCluster) requireClusterVersion(expected int, replicas ...*testReplica) {
	c.t.Helper()
	for _, r := range replicas {
		if actual := r.node.GetClusterVersion(); actual != expected {
			c.t.Fatalf("%s: expected cluster version %d, actual %d", r.name, expected, actual)
		}
	}
}

func TestNewClusterStartsAtLatestVersion(t *testing.T) {
	runWithStoppedCluster(t, clusterOptions{replicaCount: 3, shardCount: 1}, func(c *testCluster) {
		startReplicas(c.replicas...)
		for _, r := range c.replicas {
			c.waitUntil("a leader is known", func() bool { return r.node.GetStatus().Shards[0].Leader != "" })
			c.requireClusterVersion(ClusterVersion3, r)
		}
	})
}

func TestRollingRestartUpgradesCluster(t *testing.T) {
	runWithStoppedCluster(t, clusterOptions{replicaCount: 3, shardCount: 3}, func(c *testCluster) {
		c.options.LogRetention = 20 * time.Second
		for _, r := range c.replicas {
			r.isFirstRelease = true
		}
		startReplicas(c.replicas...)
		c.requireProgress(c.replicas...)
		outdated, oldDisk := c.replicas[0], c.replicas[0].disk.cloneSynced()
		for _, r := range c.replicas {
			c.requireClusterVersion(1, c.replicas...)
			crashReplicas(r)
			time.Sleep(time.Second) // A member that is down may run the first release.
			r.isFirstRelease = false
			startReplicas(r)
			c.requireProgress(c.replicas...)
			time.Sleep(2 * heartbeatInterval)
		}
		c.requireClusterVersion(ClusterVersion3, c.replicas...)

		crashReplicas(c.replicas...)
		startReplicas(c.replicas[1])
		c.requireClusterVersion(ClusterVersion3, c.replicas[1])
		outdated.disk, outdated.isFirstRelease = oldDisk, true
		startReplicas(c.replicas...)
		if time.Sleep(3 * partialPollDelay); outdated.node.IsCurrent(0) {
			c.t.Error("expected the first release to be refused")
		}
		crashReplicas(outdated)
		outdated.isFirstRelease = false
		startReplicas(outdated)
		c.requireProgress(c.replicas...)
	})
}

func TestNoClusterIsFoundedWithDiscardedData(t *testing.T) {
	for discardingIndex := range 2 {
		runWithStoppedCluster(t, clusterOptions{replicaCount: 2, shardCount: 1}, func(c *testCluster) {
			for index, r := range c.replicas {
				c.options.HasDiscardedData = index == discardingIndex
				startReplicas(r)
			}
			if time.Sleep(5 * time.Second); c.replicas[0].node.GetStatus().ClusterID != "" {
				c.t.Errorf("replica %d has discarded data: expected no cluster", discardingIndex)
			}
		})
	}
}
