package simulation

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
)

// useEntryReplica makes submitAndDisconnect and expectState call entry.
func (c *cluster) useEntryReplica(entry *replica) {
	index := slices.Index(c.replicas, entry)
	c.replicas[0], c.replicas[index] = entry, c.replicas[0]
}

func TestNewLeaderSurvivesOneStateReadError(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		c.useEntryReplica(follower)
		id := c.submitAndDisconnect("a", 1000, "a")
		time.Sleep(12 * time.Second) // Two checkpoints evict the request on the followers.
		successor := c.replicas[slices.IndexFunc(c.replicas, func(r *replica) bool { return r.Name == "gw1" })]
		successor.process.disk.failsNextTableRead.Store(true)
		leader.killProcess(newRandom(1))
		time.Sleep(time.Minute)
		testutil.ExpectEqual(t, "read error is still pending", false, successor.process.disk.failsNextTableRead.Load())
		c.expectState(id, `["completed",2]`)
		c.requireStatus(follower.buildShortRequest(), http.StatusOK)
	})
}

func TestRequestWithoutTokenKeepsDeadlineAfterLeaderChange(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		c.useEntryReplica(follower)
		for _, s := range c.servers {
			c.requireNoError(s.process.SetFaults(simserver.Faults{Hang: true}))
		}
		id := c.submitAndDisconnect("a", 4, "a")
		leader.killProcess(newRandom(1))
		for _, s := range c.servers {
			s.killProcess()
		}
		time.Sleep(2 * time.Minute)
		body := c.requireStatus(httpCall{address: follower.Listen, path: requestsPath + id}, http.StatusOK).body
		testutil.ExpectEqual(t, "error code", "start_timeout", gjson.GetBytes(body, "error.code").Str)
	})
}
