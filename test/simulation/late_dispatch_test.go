package simulation

import (
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// The delay begins when the followers have the request's entry, and before their acknowledgements reach the leader.
func TestDelayedLeaderDoesNotDispatchAttemptThatItsSuccessorHasReplaced(t *testing.T) {
	const latency = 10 * time.Millisecond
	runScript(t, func(c *cluster, leader, _ *replica) {
		c.network.SetLatency(0, 0)
		leader.setPeerDelay(latency)
		time.Sleep(time.Second)
		c.clients.Go(func() { _, _ = c.sendCall(leader.buildKeyedRequest(), callTimeout) }) // The call may get 503.
		time.Sleep(latency / 2)
		leader.setPeerDelay(1200 * time.Millisecond)
		time.Sleep(5 * time.Second)
		testutil.ExpectEqual(t, "attempts that reached a server", 1, len(c.listKeyedAttempts()))
	})
}

// The followers store the request just before they replace a leader that does not hear them. Their acknowledgements
// then reach it, less than 700 ms after its proposal.
func TestLeaderDispatchesNoReplacedAttemptAfterInboundPartition(t *testing.T) {
	runScript(t, func(c *cluster, leader, _ *replica) {
		time.Sleep(time.Second)
		repair := leader.blockInbound(nil)
		time.Sleep(600 * time.Millisecond)
		c.clients.Go(func() { _, _ = c.sendCall(leader.buildKeyedRequest(), callTimeout) }) // The call may get 503.
		time.Sleep(450 * time.Millisecond)
		repair()
		time.Sleep(5 * time.Second)
		c.expectOnlySuccessorAttempts()
	})
}
