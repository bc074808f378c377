package replication

import (
	"slices"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// One replica leads five shards, and proposes 20 urgent entries per round trip.
func TestBusyLeaderSendsOneRoundPerRoundTripToAQuorumAndOneSpare(t *testing.T) {
	const replicaCount, shardCount, proposalCount = 20, 5, 4000
	runWithCluster(t, clusterOptions{replicaCount: replicaCount, shardCount: shardCount}, func(c *testCluster) {
		c.network.SetLatency(networkDelay, 0)
		leader := c.replicas[0]
		for _, r := range c.replicas[1:] {
			r.node.SetLeadershipEligible(false)
		}
		c.waitUntil("one replica leads all shards", func() bool { return leader.countLedShards() == shardCount })
		c.pauseClients()
		initial, initialLength, startTime := leader.node.GetStatus(), c.histories[0].getLength(), time.Now()
		for index := range proposalCount {
			leader.proposeIfLeader(index%shardCount, Delivery{IsUrgent: true})
			time.Sleep(networkDelay / 10)
		}
		roundCount := uint64(time.Since(startTime) / (2 * networkDelay))
		flushCount := uint64(time.Since(startTime) / earlyFlushInterval)
		status := leader.node.GetStatus()
		testutil.ExpectInRange(t, "syncs", roundCount*9/10, roundCount*6/5, status.SyncCount-initial.SyncCount)
		const selectedCount = 11
		maxBatchCount := (status.SyncCount-initial.SyncCount)*selectedCount + (flushCount+1)*(replicaCount-1)
		testutil.ExpectInRange(t, "batches", 0, maxBatchCount, status.SentBatchCount-initial.SentBatchCount)
		time.Sleep(4 * networkDelay) // The last proposal waits for one round, and commits with the next.
		testutil.ExpectEqual(t, "committed entries", proposalCount/shardCount, c.histories[0].getLength()-initialLength)
	})
}

// One of five replicas leads, and proposes two urgent entries per millisecond.
func TestRoundsOfASmallClusterOverlapOnSlowLinks(t *testing.T) {
	const linkDelay, roundInterval = 5 * time.Millisecond, 3 * intervalPerFollower
	runWithIdleCluster(t, 5, func(c *testCluster, leader *testReplica) {
		c.network.SetLatency(linkDelay, 0)
		propose := func(duration time.Duration) (proposalCount int) {
			for ; duration > 0; duration -= time.Millisecond / 2 {
				leader.proposeIfLeader(0, Delivery{IsUrgent: true})
				time.Sleep(time.Millisecond / 2)
				proposalCount++
			}
			return proposalCount
		}
		initialIndex := leader.getAppliedIndex()
		proposalCount := propose(200 * time.Millisecond)
		initialSyncCount := leader.node.GetStatus().SyncCount
		for range 20 {
			expected := initialIndex + proposalCount
			proposalCount += propose(2*linkDelay + roundInterval + time.Millisecond/2)
			testutil.ExpectInRange(t, "applied index", expected, initialIndex+proposalCount, leader.getAppliedIndex())
		}
		// A flush can add a round.
		const duration = 20 * (2*linkDelay + roundInterval + time.Millisecond/2)
		maxCount := uint64(duration/roundInterval + duration/flushInterval)
		testutil.ExpectInRange(t, "syncs", 1, maxCount, leader.node.GetStatus().SyncCount-initialSyncCount)
	})
}

func TestSecondUrgentEntryOfAnIdleLeaderDoesNotWaitForTheFirst(t *testing.T) {
	runWithIdleCluster(t, 3, func(c *testCluster, leader *testReplica) {
		leader.proposeIfLeader(0, Delivery{IsUrgent: true})
		time.Sleep(networkDelay / 10)
		expected := leader.getAppliedIndex() + 2
		leader.proposeIfLeader(0, Delivery{IsUrgent: true})
		time.Sleep(2*networkDelay + networkDelay/10)
		testutil.ExpectEqual(t, "applied index", expected, leader.getAppliedIndex())
	})
}

func TestEntryWithADelayJoinsTheNextRoundOrStartsItsOwn(t *testing.T) {
	const maxDelay, commitTime = 8 * time.Millisecond, 2*networkDelay + networkDelay/10
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 2}, func(c *testCluster) {
		c.network.SetLatency(networkDelay, 0)
		leader := c.replicas[0]
		for _, r := range c.replicas[1:] {
			r.node.SetLeadershipEligible(false)
		}
		c.waitUntil("one replica leads all shards", func() bool { return leader.countLedShards() == 2 })
		c.pauseClients()
		for _, roundDelay := range []time.Duration{maxDelay / 4, maxDelay} {
			// The next flush is due after both delays.
			time.Sleep(time.Until(time.Now().Truncate(heartbeatInterval).Add(heartbeatInterval + 2*flushInterval)))
			initialLength := c.histories[0].getLength()
			leader.proposeIfLeader(0, Delivery{IsUrgent: true, MaxDelay: maxDelay})
			if time.Sleep(roundDelay); roundDelay < maxDelay {
				leader.proposeIfLeader(1, Delivery{IsUrgent: true})
			}
			time.Sleep(networkDelay)
			testutil.ExpectEqual(t, "committed entries during the round", initialLength, c.histories[0].getLength())
			time.Sleep(commitTime - networkDelay)
			testutil.ExpectEqual(t, "committed entries after it", initialLength+1, c.histories[0].getLength())
		}
	})
}

func TestFollowersOutsideTheFastestQuorumSyncOncePerFlush(t *testing.T) {
	runWithIdleCluster(t, 5, func(c *testCluster, leader *testReplica) {
		slow := c.replicas[4]
		slow.syncDelay.Store(int64(5 * time.Millisecond))
		proposeForOneSecond := func() {
			for range 500 {
				leader.proposeIfLeader(0, Delivery{IsUrgent: true})
				time.Sleep(2 * time.Millisecond)
			}
		}
		proposeForOneSecond()
		initialCount := slow.node.GetStatus().SyncCount
		proposeForOneSecond()
		// The leader tries the slow follower again when its estimate has decayed.
		maxCount := uint64(time.Second/flushInterval) + 5
		testutil.ExpectInRange(t, "syncs", 1, maxCount, slow.node.GetStatus().SyncCount-initialCount)
		time.Sleep(2 * flushInterval)
		testutil.ExpectEqual(t, "applied index", leader.getAppliedIndex(), slow.getAppliedIndex())
	})
}

// Three replicas lead a shard each, and every follower takes part in every round.
func TestFlushOfBusyLeadersNeedsNoPacketOfItsOwn(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 3}, func(c *testCluster) {
		c.network.SetLatency(networkDelay, 0)
		c.pauseClients()
		const roundCount = 300
		initialCount := c.countBatches()
		for round := range roundCount {
			leader := c.replicas[round%3]
			leader.proposeIfLeader(round%3, Delivery{IsUrgent: true})
			time.Sleep(networkDelay / 2)
			leader.proposeIfLeader(round%3, Delivery{})
			time.Sleep(5 * networkDelay / 2)
		}
		const expected = roundCount * 4 // Two appends and two acknowledgements.
		testutil.ExpectInRange(t, "batches", expected, expected*102/100, c.countBatches()-initialCount)
	})
}

func TestStalledDiskDoesNotStopHeartbeats(t *testing.T) {
	runWithIdleCluster(t, 3, func(c *testCluster, leader *testReplica) {
		setSyncDelay(3*electionTimeout/2, c.replicas...)
		leader.proposeIfLeader(0, Delivery{})
		for range 14 {
			initialCount := leader.node.GetStatus().SentBatchCount
			time.Sleep(heartbeatInterval + 2*flushInterval)
			if leader.node.GetStatus().SentBatchCount == initialCount {
				t.Fatal("expected a heartbeat, actual no batch")
			}
		}
		if slices.ContainsFunc(c.replicas, func(r *testReplica) bool { return r.node.GetStatus().Shards[0].Term != 1 }) {
			t.Error("expected no election")
		}
	})
}
