package replication

import (
	"slices"
	"testing"
	"time"
)

const networkDelay = time.Millisecond

// runWithIdleCluster calls test when replica 0 leads the only shard and nothing is in flight.
func runWithIdleCluster(t *testing.T, replicaCount int, test func(c *testCluster, leader *testReplica)) {
	runWithCluster(t, clusterOptions{replicaCount: replicaCount, shardCount: 1}, func(c *testCluster) {
		c.network.SetLatency(networkDelay, 0)
		c.pauseClients()
		test(c, c.replicas[0])
	})
}

func (r *testReplica) getAppliedIndex() int { return r.disk.stateMachines[0].getLength() }

// measureDelivery proposes an entry and returns the time until reader has applied it.
func (r *testReplica) measureDelivery(reader *testReplica, isUrgent bool) time.Duration {
	startTime, index := time.Now(), r.cluster.histories[0].getLength()+1
	r.proposeIfLeader(0, Delivery{IsUrgent: isUrgent, Readers: getNames(reader)})
	for reader.getAppliedIndex() < index && time.Since(startTime) < time.Second {
		time.Sleep(networkDelay / 10)
	}
	return time.Since(startTime)
}

func (c *testCluster) countBatches() (count uint64) {
	for _, r := range c.replicas {
		count += r.node.GetStatus().SentBatchCount
	}
	return count
}

func TestUrgentEntryCommitsInOneRoundTripAndReachesItsReaderOneDelayLater(t *testing.T) {
	runWithIdleCluster(t, 20, func(c *testCluster, leader *testReplica) {
		for _, reader := range []*testReplica{leader, c.replicas[1], c.replicas[19]} {
			limit := 3*networkDelay + networkDelay/5
			if reader == leader {
				limit -= networkDelay
			}
			c.requireWithin("delivery to "+reader.name, leader.measureDelivery(reader, true), limit)
			time.Sleep(time.Second)
		}
	})
}

func TestDeferredEntryReachesEveryReplicaWithOneFlush(t *testing.T) {
	runWithIdleCluster(t, 5, func(c *testCluster, leader *testReplica) {
		for index := range 40 {
			limit := flushInterval + 4*networkDelay + piggybackDelay + deferredApplyInterval
			c.requireWithin("delivery", leader.measureDelivery(c.replicas[index%5], false), limit)
			time.Sleep(time.Duration(index) * time.Millisecond)
		}
	})
}

func TestUrgentEntriesAvoidSlowFollowers(t *testing.T) {
	runWithIdleCluster(t, 20, func(c *testCluster, leader *testReplica) {
		for _, slowReplicas := range [][]*testReplica{c.replicas[1:7], c.replicas[14:]} {
			for _, r := range c.replicas {
				r.syncDelay.Store(0)
				if slices.Contains(slowReplicas, r) {
					r.syncDelay.Store(int64(80 * time.Millisecond))
				}
			}
			// The first selection may contain a fast quorum by chance. The one fallback, which measures every follower, then comes later.
			fallbackCount := 0
			for range 21 {
				elapsed := leader.measureDelivery(leader, true)
				c.requireWithin("delivery", elapsed, 2*minFallbackDelay+3*networkDelay)
				if elapsed > 2*networkDelay+networkDelay/5 {
					fallbackCount++
				}
				time.Sleep(30 * time.Millisecond)
			}
			if fallbackCount > 1 {
				t.Errorf("deliveries by fallback: expected at most 1, actual %d", fallbackCount)
			}
			time.Sleep(30 * time.Second) // The estimates decay.
		}
	})
}

func TestDeferredEntriesShareOnePacketPerPeerAndFlush(t *testing.T) {
	const flushCount, heartbeatCount = uint64(time.Second/flushInterval) + 1, uint64(time.Second / heartbeatInterval)
	const windowCount = 10
	runWithIdleCluster(t, 5, func(c *testCluster, leader *testReplica) {
		expectAtMost := func(name string, expected, actual uint64) {
			if actual > expected {
				c.t.Errorf("%s: expected at most %d, actual %d", name, expected, actual)
			}
		}
		initialCount := c.countBatches()
		for range windowCount {
			batchCount, syncCount := c.countBatches(), c.replicas[1].node.GetStatus().SyncCount
			leaderCount := leader.node.GetStatus().SentBatchCount
			for range 50 {
				for range 10 {
					leader.proposeIfLeader(0, Delivery{})
				}
				time.Sleep(20 * time.Millisecond)
			}
			leaderCount = leader.node.GetStatus().SentBatchCount - leaderCount
			followerCount := c.countBatches() - batchCount - leaderCount
			// Each flush sends entries to two followers and a spare, and then the commit index to all four.
			expectAtMost("batches of the leader", (3+4)*flushCount, leaderCount)
			// A follower answers once per flush, and sends heartbeats to its four peers.
			expectAtMost("batches of the followers", 4*(flushCount+4*heartbeatCount), followerCount)
			expectAtMost("syncs of a follower", flushCount, c.replicas[1].node.GetStatus().SyncCount-syncCount)
		}
		// A heartbeat shares the packet of an answer only if the entries arrive before the follower's own flush, which
		// is due at the same instant. That order is random, so this tighter limit applies to the mean of the windows.
		expectAtMost("mean batches", 3*4*flushCount+4*3*heartbeatCount, (c.countBatches()-initialCount)/windowCount)
	})
}

func TestProposalsBeyondTheUncommittedLimitEndTheTerm(t *testing.T) {
	runWithIdleCluster(t, 2, func(c *testCluster, leader *testReplica) {
		for _, r := range c.replicas {
			r.syncDelay.Store(int64(time.Second))
			defer r.node.cancel() // Nothing needs to be written.
		}
		data, proposedBytes := make([]byte, MaxProposalBytes/2), 0
		for _, term := leader.node.GetLeader(0); term == 1; _, term = leader.node.GetLeader(0) {
			if proposedBytes += len(data); proposedBytes > 2*maxUncommittedBytes+len(data) {
				c.t.Fatalf("expected the term to end, actual %d uncommitted bytes", proposedBytes)
			}
			leader.proposeEntry(0, 1, data, Delivery{IsUrgent: true})
			time.Sleep(time.Millisecond)
		}
	})
}
