package simulation

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"
)

func TestDisksTooSlowForElectionAreNamed(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		setSyncLatency := func(latency time.Duration) {
			for _, r := range c.listFollowers(leader) {
				r.process.disk.syncLatency.Store(int64(latency))
			}
		}
		setSyncLatency(5 * time.Second)
		leader.disconnectFromPeers(nil)
		time.Sleep(15 * time.Second)
		for _, path := range []string{"/readyz", "/readyz/replica"} {
			probe := httpCall{address: follower.Listen, path: path}
			reason := c.requireStatus(probe, http.StatusServiceUnavailable).body
			if !strings.Contains(string(reason), "the disk of this replica is slow: a sync takes 5s") {
				t.Errorf("%s: expected the slow disk as a reason, actual %s", path, reason)
			}
		}
		status := c.requireStatus(httpCall{address: follower.Admin, path: "/admin/v1/status"}, http.StatusOK).body
		headline := gjson.GetBytes(status, "pools.0.diagnosis.headline").Str
		if !strings.HasSuffix(headline, ": 2 replicas are waiting for slow disk syncs") {
			t.Errorf("headline: expected the slow disks as the cause, actual %q", headline)
		}
		setSyncLatency(time.Millisecond)
		time.Sleep(15 * time.Second)
		c.requireStatus(httpCall{address: follower.Listen, path: "/readyz"}, http.StatusOK)
	})
}
