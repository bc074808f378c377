package replication

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// hasLeadersAmong reports whether each of replicas knows a leader among them for every shard.
func hasLeadersAmong(replicas []*testReplica) bool {
	names := getNames(replicas...)
	return !slices.ContainsFunc(replicas, func(r *testReplica) bool {
		return slices.ContainsFunc(r.node.GetStatus().Shards, func(status ShardStatus) bool {
			return !slices.Contains(names, status.Leader)
		})
	})
}

// With a bare majority every vote is needed, so two candidates in one term both lose.
func TestElectionEndsAtEveryLinkDelay(t *testing.T) {
	for _, delayMilliseconds := range []time.Duration{40, 110, 200, 300, 400} {
		for seed := range uint64(*scheduleCount / 2) {
			delay := delayMilliseconds * time.Millisecond
			t.Run(fmt.Sprintf("delay=%s/seed=%d", delay, seed), func(t *testing.T) {
				t.Parallel()
				options := clusterOptions{replicaCount: 5, shardCount: 5, seed: seed}
				runWithCluster(t, options, func(c *testCluster) { c.failTwoReplicas(delay, seed) })
			})
		}
	}
}

// failTwoReplicas selects by seed whether the links have equal delays and whether the failure is silent.
func (c *testCluster) failTwoReplicas(delay time.Duration, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	c.network.SetLatency(0, delay/10)
	for index, left := range c.replicas {
		for _, right := range c.replicas[:index] {
			reduction := time.Duration(random.Int64N(int64(delay))) * time.Duration(seed%2)
			c.network.SetLinkDelay(left.name, right.name, delay-reduction)
		}
	}
	c.pauseClients()
	time.Sleep(2*time.Second + time.Duration(random.Int64N(int64(heartbeatInterval))))
	replicas := slices.Clone(c.replicas)
	random.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	limit := 300*time.Millisecond + 12*delay
	if seed/2%2 == 0 {
		crashReplicas(replicas[:2]...)
	} else {
		limit += electionTimeout
		c.network.Partition(getNames(replicas[:2]...), getNames(replicas[2:]...))
	}
	duration := c.waitUntil("all shards have leaders", func() bool { return hasLeadersAmong(replicas[2:]) })
	c.requireWithin("election", duration, limit)
	c.idle.Store(false)
	c.requireProgress(replicas[2:]...)
}
