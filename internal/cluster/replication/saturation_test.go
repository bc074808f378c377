package replication

import (
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// runSaturatedCluster calls test with the leader of the only shard and its followers.
func runSaturatedCluster(t *testing.T, allowance time.Duration, test func(*testCluster, *testReplica, []*testReplica)) {
	runWithStoppedCluster(t, clusterOptions{replicaCount: 3, shardCount: 1}, func(c *testCluster) {
		c.options.GetAllowance = func() time.Duration { return allowance }
		startReplicas(c.replicas...)
		c.requireProgress(c.replicas...)
		var leader *testReplica
		var followers []*testReplica
		for _, r := range c.replicas {
			if r.countLedShards() > 0 {
				leader = r
			} else {
				followers = append(followers, r)
			}
		}
		test(c, leader, followers)
	})
}

func TestLateLeaderIsReplacedOnlyWithoutSaturation(t *testing.T) {
	for allowance, expectsElection := range map[time.Duration]bool{0: true, 2 * time.Second: false} {
		runSaturatedCluster(t, allowance, func(c *testCluster, leader *testReplica, followers []*testReplica) {
			follower := followers[0].node
			_, termBefore := follower.GetLeader(0)
			leader.node.loopMutex.Lock() // Its transport still sends pings.
			time.Sleep(2 * time.Second)
			leader.node.loopMutex.Unlock()
			testutil.ExpectEqual(t, "IsCurrent of a follower", true, follower.IsCurrent(0))
			leader.node.postFunction(func() {})
			c.requireProgress(c.replicas...)
			_, term := follower.GetLeader(0)
			testutil.ExpectEqual(t, "election at an allowance of "+allowance.String(), expectsElection, term > termBefore)
		})
	}
}

func TestAllowanceEndsWithTheTransportsReport(t *testing.T) {
	runSaturatedCluster(t, 4*time.Second, func(c *testCluster, leader *testReplica, followers []*testReplica) {
		c.network.Partition(getNames(leader), getNames(followers...))
		time.Sleep(contactTimeout + 2*heartbeatInterval)
		testutil.ExpectEqual(t, "IsCurrent of the isolated leader", false, leader.node.IsCurrent(0))
		testutil.ExpectEqual(t, "new leaders", 1, followers[0].countLedShards()+followers[1].countLedShards())
	})
}
