package simulation

import (
	"net/http"
	"testing"

	"lengthwise/internal/testing/testutil"
)

// A changed secret reaches the replicas of a Kubernetes cluster up to a minute apart.
func TestCallerThatOnlyOneReplicaKnowsGetsNoSharedCache(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		countGenerations := func() (count int) {
			for _, s := range c.servers {
				count += s.process.GetStatus().StartedCount
			}
			return count
		}
		follower.hasSecondCaller.Store(true)
		c.requireStatus(
			httpCall{method: http.MethodPost, address: follower.Admin, path: "/admin/v1/reload"},
			http.StatusOK,
		)
		earlierCount := countGenerations()
		c.requireStatus(follower.buildShortRequest(), http.StatusTooManyRequests)
		testutil.ExpectEqual(t, "generations", earlierCount, countGenerations())
		c.requireStatus(leader.buildShortRequest(), http.StatusOK)
	})
}
