package replication

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// The crash follows an urgent entry, which only some followers have, so the preferred successor may be unable to win.
func TestCrashesFailOverQuicklyWhicheverFollowersAreBehind(t *testing.T) {
	for _, replicaCount := range []int{5, 20} {
		for seed := range uint64(*scheduleCount) {
			t.Run(fmt.Sprintf("replicas=%d/seed=%d", replicaCount, seed), func(t *testing.T) {
				t.Parallel()
				runWithCluster(t, clusterOptions{replicaCount: replicaCount, shardCount: 5, seed: seed}, func(c *testCluster) {
					random := rand.New(rand.NewPCG(seed, 0))
					for _, r := range c.replicas {
						r.syncDelay.Store(random.Int64N(int64(3 * time.Millisecond)))
					}
					time.Sleep(time.Second + time.Duration(random.Int64N(int64(heartbeatInterval))))
					c.replicas[0].proposeIfLeader(0, Delivery{IsUrgent: true})
					time.Sleep(3 * time.Millisecond)
					crashReplicas(c.replicas[0])
					time.Sleep(time.Duration(random.Int64N(int64(20*time.Millisecond))) * time.Duration(seed%2))
					secondIndex := 1 + random.IntN(3)
					crashReplicas(c.replicas[secondIndex])
					survivors := slices.Delete(slices.Clone(c.replicas), secondIndex, secondIndex+1)[1:]
					c.requireWithin("failover", c.requireProgress(survivors...), 200*time.Millisecond)
				})
			})
		}
	}
}
