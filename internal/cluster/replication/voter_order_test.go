package replication

import (
	"slices"
	"testing"

	"lengthwise/internal/testing/testutil"
)

func TestShardsOfOneLeaderHaveDistinctSecondAndThirdChoices(t *testing.T) {
	voters := make([]uint64, 20)
	for index := range voters {
		voters[index] = uint64(index + 1)
	}
	for _, shardCount := range []int{20, 40, 60} {
		var choices []uint64
		for shard := 7; shard < shardCount; shard += len(voters) {
			order := orderVoters(voters, shard, shardCount)
			testutil.ExpectEqual(t, "order is a permutation", true, slices.Equal(slices.Sorted(slices.Values(order)), voters))
			choices = append(choices, order[1:3]...)
		}
		testutil.ExpectEqual(t, "distinct choices", len(choices), len(slices.Compact(slices.Sorted(slices.Values(choices)))))
	}
}

func TestShardsOfACrashedPacingLeaderMoveToDifferentReplicas(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 7, shardCount: 14}, func(c *testCluster) {
		for _, r := range c.replicas {
			r.isPacing.Store(true)
		}
		c.waitUntilBalanced()
		crashReplicas(c.replicas[0])
		c.requireProgress(c.replicas[1:]...)
		for _, r := range c.replicas[1:] {
			testutil.ExpectInRange(t, "shards of "+r.name, 2, 3, r.countLedShards())
		}
	})
}
