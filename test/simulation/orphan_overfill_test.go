package simulation

import (
	"fmt"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// The paused leader's connections hold every slot, and its successor cannot learn whether they are still open.
func TestOrphansOfPausedReplicaOverfillNoServer(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		c.useEntryReplica(follower)
		for index := range c.ServerCount * c.SlotCount {
			c.submitReply(fmt.Sprint("key", index), "", 2000)
		}
		time.Sleep(time.Second)
		countFullArrivals := func() (count int) {
			for _, s := range c.servers {
				count += s.process.GetStatus().FullCount
			}
			return count
		}
		testutil.ExpectEqual(c.t, "attempts that reached a full server before the pause", 0, countFullArrivals())
		leader.process.setPaused(true)
		defer leader.process.setPaused(false)
		time.Sleep(20 * time.Second)
		var violation error
		if count := countFullArrivals(); count > 0 {
			violation = fmt.Errorf("attempts that reached a full server: expected 0, actual %d", count)
		}
		testutil.ExpectKnownBug(c.t, `reached a full server`, violation)
	})
}
