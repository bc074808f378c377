package replication

import (
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// runSaturatedCluster calls test with the leader of the only shard and its followers.
func runSaturatedCluster(t *testing.T, allowance time.Duration, test func(*testCluster, *testReplica, []*testReplica)) {
	runWithStoppedCluster(t, clusterOptions{replicaCount: 3, shardCount: 1}, func(c *testCluster) {
		c.options.GetAllowance = func() time.Duration { return allowance }
		startReplicas(c.replicas...)
		leader, followers := c.waitForRoles()
		test(c, leader, followers)
	})
}

func (c *testCluster) waitForRoles() (leader *testReplica, followers []*testReplica) {
	c.requireProgress(c.replicas...)
	for _, r := range c.replicas {
		if r.countLedShards() > 0 {
			leader = r
		} else {
			followers = append(followers, r)
		}
	}
	return leader, followers
}

// runWithShortage is runSaturatedCluster for replicas that are not saturated, but may be short of CPU time.
func runWithShortage(t *testing.T, isShortOfCPU func(*testReplica) bool, test func(*testCluster, *testReplica, []*testReplica)) {
	runWithStoppedCluster(t, clusterOptions{replicaCount: 3, shardCount: 1}, func(c *testCluster) {
		for _, r := range c.replicas {
			c.options.IsShortOfCPU = func() bool { return isShortOfCPU(r) }
			startReplicas(r)
		}
		c.requireProgress(c.replicas...)
		time.Sleep(10 * time.Second) // The leadership settles.
		leader, followers := c.waitForRoles()
		test(c, leader, followers)
	})
}

// runAfterShortageOfLeader calls test when idleDuration has passed since the leader, and no follower, was short of CPU time.
func runAfterShortageOfLeader(t *testing.T, idleDuration time.Duration, test func(*testCluster, *testReplica, []*testReplica)) {
	var shortReplica atomic.Pointer[testReplica]
	isShortOfCPU := func(r *testReplica) bool { return shortReplica.Load() == r }
	runWithShortage(t, isShortOfCPU, func(c *testCluster, leader *testReplica, followers []*testReplica) {
		shortReplica.Store(leader)
		time.Sleep(3 * heartbeatInterval)
		shortReplica.Store(nil)
		time.Sleep(idleDuration)
		test(c, leader, followers)
	})
}

func TestFollowersWithSpareCPUWaitForCollectionOfLeader(t *testing.T) {
	for idleDuration, expectsElection := range map[time.Duration]bool{0: false, shortageHoldTime / 2: false, shortageHoldTime: true} {
		runAfterShortageOfLeader(t, idleDuration, func(c *testCluster, leader *testReplica, followers []*testReplica) {
			follower := followers[0].node
			_, termBefore := follower.GetLeader(0)
			leader.node.loopMutex.Lock() // Its transport still sends pings.
			time.Sleep(2500 * time.Millisecond)
			testutil.ExpectEqual(t, "IsCurrent of a follower", true, follower.IsCurrent(0))
			leader.node.loopMutex.Unlock()
			leader.node.postFunction(func() {})
			c.requireProgress(c.replicas...)
			_, term := follower.GetLeader(0)
			testutil.ExpectEqual(t, "election "+idleDuration.String()+" after the shortage", expectsElection, term > termBefore)
		})
	}
}

// The other follower is late too, so no election can end the wait.
func TestFollowerWithSpareCPUStaysCurrentWhileItsPeersCollect(t *testing.T) {
	runAfterShortageOfLeader(t, 0, func(c *testCluster, leader *testReplica, followers []*testReplica) {
		for _, r := range []*testReplica{leader, followers[1]} {
			r.node.loopMutex.Lock()
			defer r.node.postFunction(func() {})
			defer r.node.loopMutex.Unlock()
		}
		time.Sleep(5 * time.Second)
		testutil.ExpectEqual(t, "IsCurrent after 5 s", true, followers[0].node.IsCurrent(0))
		time.Sleep(5 * time.Second)
		testutil.ExpectEqual(t, "IsCurrent after 10 s", false, followers[0].node.IsCurrent(0))
	})
}

func TestShortageExcusesNoLostLinkToLeader(t *testing.T) {
	runWithShortage(t, func(*testReplica) bool { return true }, func(c *testCluster, leader *testReplica, followers []*testReplica) {
		c.network.Partition(getNames(leader), getNames(followers[0]))
		time.Sleep(contactTimeout + 2*heartbeatInterval)
		testutil.ExpectEqual(t, "IsCurrent without a link to the leader", false, followers[0].node.IsCurrent(0))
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

func TestSyncsThatWaitForProcessorAreNoSlowDisk(t *testing.T) {
	for syncDelay, isDiskSlow := range map[time.Duration]bool{400 * time.Millisecond: false, time.Minute: true} {
		runSaturatedCluster(t, 4*time.Second, func(c *testCluster, leader *testReplica, followers []*testReplica) {
			setSyncDelay(syncDelay, leader)
			for range 50 {
				c.requireProgress(followers...)
				time.Sleep(heartbeatInterval)
			}
			testutil.ExpectEqual(t, "slow disk with syncs of "+syncDelay.String(), isDiskSlow, leader.node.GetStatus().DiskSlow)
		})
	}
}

func TestLateLeaderStaysEligibleOnlyWhileMostReplicasAreShortOfCPU(t *testing.T) {
	for _, isShortOfCPU := range []bool{false, true} {
		runWithShortage(t, func(*testReplica) bool { return isShortOfCPU }, func(_ *testCluster, leader *testReplica, _ []*testReplica) {
			for range 5 {
				leader.node.loopMutex.Lock()
				time.Sleep(500 * time.Millisecond)
				leader.node.loopMutex.Unlock()
				leader.node.postFunction(func() {})
				time.Sleep(heartbeatInterval)
			}
			time.Sleep(3 * time.Second)
			testutil.ExpectEqual(t, "leadership after the pauses", isShortOfCPU, leader.countLedShards() == 1)
		})
	}
}
