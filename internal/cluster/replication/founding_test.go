package replication

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// runWithGrownCluster calls test with a cluster of three whose founder's configuration lists only itself.
func runWithGrownCluster(t *testing.T, test func(c *testCluster, founder *testReplica)) {
	runWithCluster(t, clusterOptions{replicaCount: 1, shardCount: 2}, func(c *testCluster) {
		founders := c.options.Members
		c.addReplicas(2)
		c.requireMembers(c.replicas...)
		c.options.Members = founders
		test(c, c.replicas[0])
	})
}

// restartWithSeparateHistory restarts r empty, and lets it commit entries that the other replicas do not have.
func (c *testCluster) restartWithSeparateHistory(r *testReplica) *testCluster {
	crashReplicas(r)
	separate := &testCluster{t: c.t, network: c.network, options: c.options, replicas: []*testReplica{r}}
	separate.options.Members = []Member{r.getMember()}
	for range c.histories {
		separate.histories = append(separate.histories, &history{leaders: make(map[uint64]string)})
	}
	r.cluster, r.disk = separate, separate.createDisk()
	startReplicas(r)
	return separate
}

func TestEmptyFounderWithoutConfiguredPeersRejoins(t *testing.T) {
	for _, downtime := range []time.Duration{0, 5 * time.Second} {
		runWithGrownCluster(t, func(c *testCluster, founder *testReplica) {
			crashReplicas(founder)
			time.Sleep(downtime)
			c.wipeAndRestart(founder)
			c.requireMembers(c.replicas...)
		})
	}
}

func TestFounderOfSecondClusterStopsServingAtFirstContact(t *testing.T) {
	runWithGrownCluster(t, func(c *testCluster, founder *testReplica) {
		c.network.SetSilent(founder.name, true)
		c.restartWithSeparateHistory(founder).requireProgress(founder)
		c.network.SetSilent(founder.name, false)
		c.waitUntil("the founder has stopped serving", func() bool { return !founder.node.IsCurrent(0) })
		c.requireProgress(c.replicas[1:]...)
		crashReplicas(founder)
		founder.cluster = c
		c.wipeAndRestart(founder)
		c.requireMembers(c.replicas...)
	})
}

// Neither another cluster's replica that lists the sole member, nor the lost members of a forced one, may stop it.
func TestSoleMemberServesBesideOtherCluster(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 1, shardCount: 1}, func(c *testCluster) {
		other := c.configureReplica()
		separate := c.restartWithSeparateHistory(other)
		separate.requireProgress(other)
		crashReplicas(other)
		separate.options.Members = c.options.Members
		startReplicas(other)
		time.Sleep(firstReportTimeout)
		c.requireProgress(c.replicas[0])
	})
	runWithGrownCluster(t, func(c *testCluster, founder *testReplica) {
		for _, r := range c.replicas[1:] {
			c.options.Members = append(c.options.Members, r.getMember())
		}
		c.forceSurvivors(founder)
		startReplicas(c.replicas[1])
		time.Sleep(firstReportTimeout)
		testutil.ExpectEqual(c.t, "IsCurrent", true, founder.node.IsCurrent(0))
	})
}

func (r *testReplica) expectWaitReason(expected string) {
	r.cluster.t.Helper()
	if actual := r.node.GetWaitReason(); !strings.Contains(actual, expected) {
		r.cluster.t.Errorf("%s: expected a wait reason with %q, actual %q", r.name, expected, actual)
	}
}

func (r *testReplica) expectFounding(expectedIsNew bool, expectedError error) {
	r.cluster.t.Helper()
	isNew, err := r.node.FoundCluster(r.cluster.createContext(10 * time.Second))
	if isNew != expectedIsNew || !errors.Is(err, expectedError) {
		r.cluster.t.Errorf("FoundCluster on %s: expected %t and %v, actual %t and %v",
			r.name, expectedIsNew, expectedError, isNew, err)
	}
}

func (c *testCluster) expectNoCluster(replicas ...*testReplica) {
	c.t.Helper()
	time.Sleep(2 * firstReportTimeout)
	for _, r := range replicas {
		testutil.ExpectEqual(c.t, "cluster ID of "+r.name, "", r.node.GetStatus().ClusterID)
	}
}

func TestUnreachableEmptyFounderFoundsNoSecondCluster(t *testing.T) {
	runWithGrownCluster(t, func(c *testCluster, founder *testReplica) {
		c.options.FoundsWithoutInit = false
		c.network.SetSilent(founder.name, true)
		c.wipeAndRestart(founder)
		c.expectNoCluster(founder)
		founder.expectWaitReason("lengthwise init")
		c.network.SetSilent(founder.name, false)
		c.requireMembers(c.replicas...)
	})
}

func runWithoutAutomaticFounding(t *testing.T, replicaCount int, test func(*testCluster)) {
	runWithStoppedCluster(t, clusterOptions{replicaCount: replicaCount, shardCount: 2}, func(c *testCluster) {
		c.options.FoundsWithoutInit = false
		test(c)
	})
}

func TestAnyReplicaFoundsOnRequestAndRepetitionChangesNothing(t *testing.T) {
	for _, replicaCount := range []int{1, 3} {
		runWithoutAutomaticFounding(t, replicaCount, func(c *testCluster) {
			startReplicas(c.replicas...)
			c.expectNoCluster(c.replicas...)
			target := c.replicas[replicaCount-1]
			target.expectWaitReason("lengthwise init")
			target.expectFounding(true, nil)
			expectedID := target.node.GetStatus().ClusterID
			for range 2 {
				c.requireProgress(c.replicas...)
				for _, r := range c.replicas {
					r.expectFounding(false, nil)
					testutil.ExpectEqual(c.t, "cluster ID", expectedID, r.node.GetStatus().ClusterID)
					testutil.ExpectEqual(c.t, "wait reason", "", r.node.GetWaitReason())
				}
				cutPower(c.replicas...)
				startReplicas(c.replicas...)
			}
		})
	}
}

func TestFoundingSurvivesPowerLossOnceItHasReturned(t *testing.T) {
	runWithoutAutomaticFounding(t, 3, func(c *testCluster) {
		setSyncDelay(300*time.Millisecond, c.replicas...)
		startReplicas(c.replicas...)
		c.replicas[1].expectFounding(true, nil)
		cutPower(c.replicas...)
		startReplicas(c.replicas...)
		c.requireProgress(c.replicas...)
	})
}

func TestConcurrentCallsFoundOneCluster(t *testing.T) {
	runWithoutAutomaticFounding(t, 3, func(c *testCluster) {
		startReplicas(c.replicas...)
		var calls sync.WaitGroup
		for _, r := range c.replicas {
			calls.Go(func() { r.expectFounding(true, nil) })
		}
		calls.Wait()
		c.requireProgress(c.replicas...)
	})
}

func TestFoundingAwaitsEveryReplicaAndEndsWithItsCall(t *testing.T) {
	runWithoutAutomaticFounding(t, 3, func(c *testCluster) {
		startReplicas(c.replicas[:2]...)
		var call sync.WaitGroup
		call.Go(func() { c.replicas[1].expectFounding(false, ErrFoundingPending) })
		time.Sleep(5 * time.Second)
		c.replicas[1].expectWaitReason(c.replicas[2].name)
		call.Wait()
		time.Sleep(time.Second)
		startReplicas(c.replicas[2])
		c.expectNoCluster(c.replicas...)
	})
}

func TestFoundingIsRefusedBesideReplicaWithData(t *testing.T) {
	runWithGrownCluster(t, func(c *testCluster, founder *testReplica) {
		c.options.FoundsWithoutInit = false
		c.wipeAndRestart(founder) // Its configuration lists no peer, so it must wait until one dials it.
		founder.expectFounding(false, ErrFoundingRefused)
		c.requireMembers(c.replicas...)
		founder.expectFounding(false, ErrFoundingRefused)
	})
}

func TestFoundingIsRefusedAfterDiscardedData(t *testing.T) {
	runWithoutAutomaticFounding(t, 3, func(c *testCluster) {
		startReplicas(c.replicas[:2]...)
		c.options.HasDiscardedData = true
		startReplicas(c.replicas[2])
		c.replicas[0].expectFounding(false, ErrFoundingRefused)
		c.expectNoCluster(c.replicas...)
	})
}
