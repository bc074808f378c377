package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

// A restarted replica regains its shard, and with it the cell, 5 s after catching up. If its link
// to a shard leader fails shortly before that, the leader never learns which replica hosts the cell.
func TestLeaderCutOffFromUnannouncedCellHostTransfersItsShard(t *testing.T) {
	for _, cutDelay := range []time.Duration{4400 * time.Millisecond, 4800 * time.Millisecond, 6 * time.Second} {
		t.Run(cutDelay.String(), func(t *testing.T) {
			runConfiguredScript(t, 4, func(c *cluster) { c.ShardCount = 3; c.config = c.buildConfig() }, func(c *cluster) {
				random := newRandom(c.Seed)
				leader, host, connected := c.replicas[0], c.replicas[1], c.replicas[2]
				requireCellHost := func(expected *replica) {
					t.Helper()
					if c.findTarget(cellHost, random) != expected {
						t.Fatalf("expected %s to host the cell", expected.Name)
					}
				}
				requireCellHost(host)
				restart := host.killProcess(random)
				time.Sleep(time.Second)
				requireCellHost(connected)
				restart()
				time.Sleep(cutDelay)
				defer host.disconnectFrom(leader.Name)()
				time.Sleep(5 * time.Second)
				requireCellHost(host)

				// The keys cover all shards, and the requests span several rebalancing delays.
				for index := range 20 {
					call := []*replica{connected, host}[index%2].buildShortRequest()
					call.idempotencyKey = fmt.Sprint(index)
					c.requireStatus(call, http.StatusOK)
					time.Sleep(time.Second)
				}
			})
		})
	}
}
