package replication

import (
	"testing"
	"time"

	"lengthwise/internal/cluster/transport"
)

// nextClusterVersion is the version of the release that follows this one with a rolling upgrade.
const nextClusterVersion = transport.LatestVersion + 1

func (r *testReplica) getSupportedVersion() int {
	if r.isNextBuild {
		return nextClusterVersion
	}
	return transport.LatestVersion
}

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
			c.requireClusterVersion(transport.LatestVersion, r)
		}
	})
}

func (c *testCluster) replaceBuild(r *testReplica, isOldBuild bool) {
	crashReplicas(r)
	r.isNextBuild = !isOldBuild
	startReplicas(r)
	c.requireProgress(c.replicas...)
}

func TestOnlyFinalizationOfCompleteUpgradeRaisesVersion(t *testing.T) {
	runWithStoppedCluster(t, clusterOptions{replicaCount: 3, shardCount: 3}, func(c *testCluster) {
		c.options.LogRetention = 20 * time.Second
		startReplicas(c.replicas...)
		c.requireProgress(c.replicas...)
		outdated, oldDisk := c.replicas[0], c.replicas[0].disk.cloneSynced()
		finalize := func() error { return c.replicas[1].node.FinalizeUpgrade(c.createContext(time.Second)) }
		for _, r := range c.replicas {
			c.replaceBuild(r, false)
		}
		time.Sleep(time.Second)
		c.replaceBuild(outdated, true)
		c.requireError(ErrUpgradeIncomplete, finalize())
		c.replaceBuild(outdated, false)
		crashReplicas(outdated) // A member that is down may return with the old build.
		time.Sleep(time.Second)
		c.requireError(ErrUpgradeIncomplete, finalize())
		c.replaceBuild(outdated, false)
		c.requireClusterVersion(transport.LatestVersion, c.replicas...)
		for range 2 {
			c.requireError(nil, finalize())
			c.requireClusterVersion(nextClusterVersion, c.replicas...)
		}

		crashReplicas(c.replicas...)
		startReplicas(c.replicas[1])
		c.requireClusterVersion(nextClusterVersion, c.replicas[1])
		outdated.disk, outdated.isNextBuild = oldDisk, false
		startReplicas(c.replicas...)
		if time.Sleep(3 * partialPollDelay); outdated.node.IsCurrent(0) {
			c.t.Error("expected the old build to be refused")
		}
		crashReplicas(outdated)
		outdated.isNextBuild = true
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
