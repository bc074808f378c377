package simulation

import (
	"net/http"
	"slices"
	"syscall"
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
		for _, r := range c.replicas {
			r.process.disk.failsNextTableRead.Store(true)
		}
		leader.killProcess(newRandom(1))
		time.Sleep(time.Minute)
		failedReadCount := 0
		for _, r := range c.replicas {
			if !r.process.disk.failsNextTableRead.Swap(false) {
				failedReadCount++
			}
		}
		if failedReadCount == 0 {
			t.Errorf("expected a read that fails with %v, actual none", syscall.EIO)
		}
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
