package replication

import (
	"sync"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestPacingLeadersSendOnePacketPerPeerAndInterval(t *testing.T) {
	const replicaCount, intervalCount = 10, 100
	for _, shardCount := range []int{replicaCount, 3 * replicaCount} {
		runWithCluster(t, clusterOptions{replicaCount: replicaCount, shardCount: shardCount}, func(c *testCluster) {
			c.waitUntilBalanced()
			c.pauseClients()
			initialCount, initialLength := c.countBatches(), c.histories[0].getLength()
			var proposers sync.WaitGroup
			for index, r := range c.replicas {
				proposers.Go(func() {
					time.Sleep(time.Duration(index) * MaxPacingInterval / replicaCount)
					for range intervalCount {
						for shard := range shardCount {
							r.proposeIfLeader(shard, Delivery{IsUrgent: true, Readers: getNames(c.replicas[:5]...)})
						}
						r.node.FlushPaced()
						time.Sleep(MaxPacingInterval)
					}
				})
			}
			proposers.Wait()
			expected := uint64(replicaCount * (replicaCount - 1) * intervalCount)
			testutil.ExpectInRange(c.t, "batches", expected, expected*11/10, c.countBatches()-initialCount)
			testutil.ExpectInRange(c.t, "committed entries", intervalCount-2, intervalCount, c.histories[0].getLength()-initialLength)
		})
	}
}

// The followers lead no shard, so only their flush timer sends the acknowledgements.
func TestPacedEntryReachesAllItsReadersWithoutACommitNotice(t *testing.T) {
	runWithIdleCluster(t, 20, func(c *testCluster, leader *testReplica) {
		readers := c.replicas[15:]
		for range 10 {
			leader.node.FlushPaced()
			time.Sleep(MaxPacingInterval)
			index := c.histories[0].getLength() + 1
			leader.proposeIfLeader(0, Delivery{IsUrgent: true, Readers: getNames(readers...)})
			leader.node.FlushPaced()
			time.Sleep(pacedFlushInterval + 2*networkDelay + networkDelay/5)
			for _, r := range readers {
				testutil.ExpectEqual(c.t, "applied index of "+r.name, index, r.getAppliedIndex())
			}
		}
	})
}
