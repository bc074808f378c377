package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lengthwise/internal/testing/memnet"
)

// productionShardCount is the default of the configuration key shards.
const productionShardCount = 20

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
			runWithStoppedCluster(t, clusterOptions{replicaCount: replicaCount, shardCount: productionShardCount}, func(c *testCluster) {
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
			c.t.Errorf("expected no leadership before RebalanceDelay, actual %d shards", count)
		}
		c.waitUntilBalanced()
	})
}

func TestWholeClusterPowerLossRecovers(t *testing.T) {
	for _, replicaCount := range []int{1, 3} {
		runWithCluster(t, clusterOptions{replicaCount: replicaCount, shardCount: 3, retentionBytes: 16 << 10}, func(c *testCluster) {
			for range 3 {
				time.Sleep(2 * time.Second)
				cutPower(c.replicas...)
				startReplicas(c.replicas...)
				c.requireProgress(c.replicas...)
			}
		})
	}
}

func TestPermanentPartitionFailsOver(t *testing.T) {
	testCases := map[string]func(network *memnet.Network, isolated, others []string){
		"two-way":  (*memnet.Network).Partition,
		"outbound": (*memnet.Network).PartitionOneWay,
		"inbound":  func(network *memnet.Network, isolated, others []string) { network.PartitionOneWay(others, isolated) },
	}
	for name, partition := range testCases {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, clusterOptions{replicaCount: 5, shardCount: 5}, func(c *testCluster) {
				isolated, others := c.replicas[0], c.replicas[1:]
				partition(c.network, getNames(isolated), getNames(others...))
				failover := c.requireProgress(others...)
				c.requireWithin("failover", failover, 1200*time.Millisecond)
				detection := failover + c.waitUntil("the isolated replica has no current shard", func() bool {
					return !slices.ContainsFunc(isolated.node.GetStatus().Shards, func(status ShardStatus) bool { return status.Current })
				})
				c.requireWithin("detection of isolation", detection, contactTimeout+2*tickInterval)
				c.network.Heal()
				c.requireProgress(c.replicas...)
			})
		})
	}
}

func TestShardStaysCurrentThroughSilentLeaderFailure(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 1}, func(c *testCluster) {
		c.network.SetSilent(c.replicas[0].name, true)
		for elapsed := time.Duration(0); elapsed < 5*time.Second; elapsed += tickInterval {
			if time.Sleep(tickInterval); !c.replicas[1].node.IsCurrent(0) || !c.replicas[2].node.IsCurrent(0) {
				c.t.Fatalf("a survivor is not current %s after the failure", elapsed)
			}
		}
	})
}

func TestNineOfTwentyReplicasFail(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 20, shardCount: 20}, func(c *testCluster) {
		crashReplicas(c.replicas[:9]...)
		c.requireWithin("failover", c.requireProgress(c.replicas[9:]...), time.Second)
	})
}

func TestFollowerCutOffFromLeaderCausesNoElection(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 1}, func(c *testCluster) {
		c.network.Partition(getNames(c.replicas[0]), getNames(c.replicas[1]))
		time.Sleep(20 * time.Second)
		if leader, term := c.replicas[2].node.GetLeader(0); leader != c.replicas[0].name || term != 1 || c.replicas[1].node.IsCurrent(0) {
			c.t.Errorf("expected the first leader in term 1 and a stale follower, actual %s in term %d", leader, term)
		}
	})
}

func TestIneligibleReplicaTransfersLeadership(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 9}, func(c *testCluster) {
		c.replicas[0].node.SetLeadershipEligible(false)
		duration := c.waitUntil("leadership has moved", func() bool { return c.replicas[0].countLedShards() == 0 })
		c.requireWithin("transfer", duration+c.requireProgress(c.replicas...), 300*time.Millisecond)
	})
}

func TestIneligibleReplicaLeadsIfNoOtherCan(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 3}, func(c *testCluster) {
		c.replicas[1].node.SetLeadershipEligible(false)
		c.replicas[2].node.SetLeadershipEligible(false)
		c.waitUntil("one replica leads all shards", func() bool { return c.replicas[0].countLedShards() == 3 })
		crashReplicas(c.replicas[0])
		c.requireProgress(c.replicas[1:]...)
	})
}

func TestAbortedTransferKeepsProposalOrder(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 1}, func(c *testCluster) {
		leader, successor := c.replicas[0], c.replicas[1]
		c.network.SetSilent(successor.name, true)
		leader.node.postFunction(func() { leader.node.shards[0].transferLeadership(computeRaftID(successor.name)) })
		stall := c.requireProgress(leader) // history rejects a gap in the proposals
		if _, term := leader.node.GetLeader(0); term != 1 || stall < electionTimeout/2 {
			c.t.Errorf("expected a transfer that times out within term 1, actual term %d after %s", term, stall)
		}
	})
}

func TestSlowDiskNeitherStallsCommitsNorKeepsLeadership(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, time.Minute} {
		runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 3}, func(c *testCluster) {
			c.replicas[0].syncDelay.Store(int64(delay))
			c.requireWithin("progress", c.requireProgress(c.replicas...), 150*time.Millisecond)
			c.requireWithin("transfer", c.waitUntil("leadership has moved", func() bool { return c.replicas[0].countLedShards() == 0 }), 4*time.Second)
		})
	}
}

func TestSlowDisksOnAllReplicasKeepLeadersAndAllowElections(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 3}, func(c *testCluster) {
		for _, r := range c.replicas {
			r.syncDelay.Store(int64(500 * time.Millisecond))
		}
		time.Sleep(10 * time.Second)
		if status := c.replicas[0].node.GetStatus(); status.LeaderChangeCount != 3 || !status.DiskSlow {
			c.t.Errorf("expected a slow disk and only the 3 initial leaders, actual %+v", status)
		}
		crashReplicas(c.replicas[0])
		c.requireWithin("failover", c.requireProgress(c.replicas[1:]...), 4*time.Second)
	})
}
