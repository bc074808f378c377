package simulation

import (
	"fmt"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

// checkRetryAvoidsFaultyServer lets a request with max_attempts=2 fail on one of two servers. With movesCell, the
// cell's host crashes after it has sent that failure to its followers, and before it can dispatch the next attempt.
func checkRetryAvoidsFaultyServer(t *testing.T, movesCell bool) (violation error) {
	const peerDelay = 20 * time.Millisecond
	configure := func(c *cluster) {
		c.addSidecars(2)
		c.config = c.buildConfig()
		c.config.Pools[0].MaxAttempts = 2
	}
	runConfiguredScript(t, 2, configure, func(c *cluster) {
		host := c.findTarget(cellHost, newRandom(1))
		entry := c.listFollowers(host)[0]
		c.useEntryReplica(entry)
		host.setPeerDelay(peerDelay)
		for _, s := range c.servers { // The server that gets the request stays faulty.
			c.requireNoError(s.process.SetFaults(simserver.Faults{CutAfterTokenCount: 30}))
		}
		toolCall := simtext.Reply{Nonce: 1, TokenCount: 40, CallTokenCount: 40} // A cut discards all of it.
		requestID := c.submitFields("call", "a", string(toolCall.AppendField(nil))+withTools)
		time.Sleep(100 * time.Millisecond)
		faulty, healthy := c.servers[0].process, c.servers[1].process
		if healthy.GetStatus().RunningCount > 0 {
			faulty, healthy = healthy, faulty
		}
		c.requireNoError(healthy.SetFaults(simserver.Faults{}))
		testutil.ExpectEqual(c.t, "attempts on the faulty server", 1, faulty.GetStatus().RunningCount)
		for faulty.GetStatus().RunningCount > 0 {
			time.Sleep(time.Millisecond)
		}
		if movesCell {
			time.Sleep(peerDelay)
			host.killProcess(newRandom(1))
		}
		if status := c.waitForResult(entry, requestID); status.Get("status").Str != "completed" {
			testutil.ExpectEqual(c.t, "error code", "attempts_exhausted", status.Get("error.code").Str)
			violation = fmt.Errorf("error=%s beside a healthy server with a free slot, expected a reply", status.Get("error"))
		}
	})
	return violation
}

func TestRetryAvoidsFaultyServerInSameCell(t *testing.T) {
	if err := checkRetryAvoidsFaultyServer(t, false); err != nil {
		t.Error(err)
	}
}

func TestRetryAvoidsFaultyServerInNewCell(t *testing.T) {
	testutil.RequireNoError(t, checkRetryAvoidsFaultyServer(t, true))
}
