package replication

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"lengthwise/internal/cluster/database"
	"lengthwise/internal/testing/testutil"
)

func (c *testCluster) requireClusterVersion(expected int, replicas ...*testReplica) {
	c.t.Helper()
	for _, r := range replicas {
		if actual := r.node.GetClusterVersion(); actual != expected {
			c.t.Fatalf("%s: expected cluster version %d, actual %d", r.name, expected, actual)
		}
	}
}

func (r *testReplica) hasLogFile(pattern string) bool {
	names, err := r.disk.fs.List(logDirectory)
	testutil.RequireNoError(r.cluster.t, err)
	return slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, pattern) })
}

func TestNewClusterStartsAtLatestVersion(t *testing.T) {
	runWithStoppedCluster(t, clusterOptions{replicaCount: 3, shardCount: 1}, func(c *testCluster) {
		startReplicas(c.replicas...)
		for _, r := range c.replicas {
			c.waitUntil("a leader is known", func() bool { return r.node.GetStatus().Shards[0].Leader != "" })
			if c.requireClusterVersion(ClusterVersion3, r); r.hasLogFile("MANIFEST") {
				c.t.Errorf("%s: expected no Pebble log", r.name)
			}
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
			if slices.ContainsFunc(c.replicas, func(r *testReplica) bool { return r.hasLogFile("segment-0") }) {
				c.t.Fatal("expected no segment file in version 1")
			}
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
		startReplicas(outdated) // It catches up from both log formats.
		c.requireProgress(c.replicas...)

		c.waitUntil("the Pebble log is removed", func() bool { return !outdated.hasLogFile("MANIFEST") })
		crashReplicas(outdated)
		if _, err := database.Open(logDirectory, &pebble.Options{FS: outdated.disk.fs}, c.replicas[1].node.options.Logger, nil); err == nil ||
			!strings.Contains(err.Error(), "format major version") {
			c.t.Errorf("expected the error on which the first release refuses a directory, actual %v", err)
		}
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
