package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/tidwall/gjson"
)

// countOutputUpdates polls a request for one second and returns how often its committed token count changed.
func (r *replica) countOutputUpdates(id string) int {
	tokenCounts := map[int64]struct{}{}
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		body := r.cluster.requireStatus(httpCall{address: r.Listen, path: requestsPath + id}, http.StatusOK).body
		tokenCounts[gjson.GetBytes(body, "output_tokens").Int()] = struct{}{}
	}
	return len(tokenCounts) - 1
}

// Only the shard's leader reads from the servers, so its successor knows of the pressure only from a peer message.
func TestPressureOnOneReplicaTurnsOnCoalescingOnAnother(t *testing.T) {
	runConfiguredScript(t, 16, func(c *cluster) { c.SlotCount = 16; c.config = c.buildConfig() }, func(c *cluster) {
		random := newRandom(c.Seed)
		leader := c.claimReplica(c.findTarget(shardLeader, random), random)
		follower := c.claimReplica(nil, random)
		id := c.submitAndDisconnect("a", 4000, "a")
		time.Sleep(10 * time.Second) // The reply passes upstream.CoalescingThreshold.
		if updateCount := follower.countOutputUpdates(id); updateCount < 20 {
			c.t.Errorf("updates per second before pressure: expected at least 20, actual %d", updateCount)
		}

		c.startBurst(200, 80)
		c.clients.Wait()
		leader.process.terminate()
		<-leader.process.exited
		time.Sleep(2 * time.Second)
		if updateCount := follower.countOutputUpdates(id); updateCount < 4 || updateCount > 6 {
			c.t.Errorf("updates per second under the next leader: expected 4 to 6, actual %d", updateCount)
		}
	})
}
