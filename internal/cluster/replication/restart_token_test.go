package replication

import (
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// stopReplica stops r in order, and leaves it what a power loss after the exit would.
func stopReplica(r *testReplica) {
	stopProcess(r)
	cutPower(r)
}

// stopProcess stops r in order, on a machine that keeps running.
func stopProcess(r *testReplica) {
	if r.node != nil {
		r.node.PrepareRestart(r.cluster.createContext(time.Second))
		testutil.RequireNoError(r.cluster.t, r.node.Close())
		crashReplicas(r)
	}
}

// runWithBareMajority calls test with three of five replicas running. Replica 2 is the one to restart.
func runWithBareMajority(t *testing.T, test func(c *testCluster, restarted *testReplica)) {
	runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 3}, func(c *testCluster) {
		crashReplicas(c.replicas[3:]...)
		c.requireProgress(c.replicas[:3]...)
		test(c, c.replicas[2])
	})
}

func (c *testCluster) requireStillRecovering(r *testReplica) {
	c.t.Helper()
	time.Sleep(3 * partialPollDelay)
	for shard, status := range r.node.GetStatus().Shards {
		if !status.Recovering {
			c.t.Fatalf("%s shard=%d: expected it to wait for more peers", r.name, shard)
		}
	}
}

func TestBareMajoritySurvivesOrderlyRestarts(t *testing.T) {
	runWithBareMajority(t, func(c *testCluster, _ *testReplica) {
		for round := range 5 {
			stopReplica(c.replicas[round%3])
			time.Sleep(time.Duration(round) * time.Second)
			startReplicas(c.replicas[round%3])
			c.requireWithin("restart", c.requireProgress(c.replicas[:3]...), time.Second)
		}
	})
}

func TestCopyFromBeforeTheStopGetsNoConfirmation(t *testing.T) {
	runWithBareMajority(t, func(c *testCluster, r *testReplica) {
		r.node.PrepareRestart(c.createContext(time.Second))
		time.Sleep(heartbeatInterval)
		oldDisk := r.disk.cloneSynced()
		c.requireProgress(c.replicas[:3]...)
		testutil.RequireNoError(c.t, r.node.Close())
		crashReplicas(r)
		r.disk = oldDisk
		startReplicas(r)
		c.requireStillRecovering(r)
	})
}

func TestCopyWithUsedTokenGetsNoConfirmation(t *testing.T) {
	for name, stop := range map[string]func(*testReplica){
		"crash": func(r *testReplica) { crashReplicas(r) }, "orderly stop": stopReplica,
	} {
		t.Run(name, func(t *testing.T) {
			runWithBareMajority(t, func(c *testCluster, r *testReplica) {
				stopReplica(r)
				oldDisk := r.disk.cloneSynced()
				startReplicas(r)
				c.requireProgress(c.replicas[:3]...)
				stop(r)
				r.disk = oldDisk
				startReplicas(r)
				c.requireStillRecovering(r)
				startReplicas(c.replicas...)
				c.requireProgress(c.replicas...)
			})
		})
	}
}

// If two of four holders sufficed, one copy of the disk could use the token with each pair.
func TestTokenNeedsAllHolders(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 1}, func(c *testCluster) {
		stopReplica(c.replicas[2])
		c.network.Partition(getNames(c.replicas[:3]...), getNames(c.replicas[3:]...))
		startReplicas(c.replicas[2])
		c.requireStillRecovering(c.replicas[2])
	})
}

// A start that hears only the three other replicas would not void the token at its single holder.
func TestTokenOfMinorityIsNotUsed(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 1}, func(c *testCluster) {
		c.network.Partition(getNames(c.replicas[:2]...), getNames(c.replicas[2:]...))
		time.Sleep(2 * time.Second)
		stopReplica(c.replicas[0])
		startReplicas(c.replicas[0])
		c.requireStillRecovering(c.replicas[0])
	})
}

func TestTokenEndsWithMembershipChange(t *testing.T) {
	runWithBareMajority(t, func(c *testCluster, r *testReplica) {
		stopReplica(r)
		startReplicas(c.replicas[3:]...)
		c.requireProgress(c.replicas[0], c.replicas[1], c.replicas[3], c.replicas[4])
		changed := c.replicas[4]
		c.requireError(nil, c.replicas[0].node.RemoveMember(c.createContext(waitTimeout), changed.name))
		c.requireError(nil, c.replicas[0].node.AddMember(c.createContext(waitTimeout), changed.getMember()))
		time.Sleep(time.Second)
		crashReplicas(c.replicas[3:]...)
		startReplicas(r)
		c.requireStillRecovering(r)
	})
}
