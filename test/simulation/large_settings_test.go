package simulation

import (
	"testing"
	"time"

	"lengthwise/internal/tools/simserver"
)

// In 32 bits, max_attempts would be 1.
func TestLargeMaxAttemptsAllowsAttemptOnEachHungServer(t *testing.T) {
	configure := func(c *cluster) { enableProbe(c); c.config.Pools[0].MaxAttempts = 1<<32 + 1 }
	runConfiguredScript(t, 3, configure, func(c *cluster) {
		for _, s := range c.servers {
			c.requireNoError(s.process.SetFaults(simserver.Faults{Hang: true}))
		}
		c.restartReplicas()
		id := c.submitAndDisconnect("a", 4, "a")
		time.Sleep(time.Minute)
		c.expectState(id, `["failed",3,"start_timeout"]`)
	})
}

// In 32 bits, quantum_tokens would be 0.
func TestLargeQuantumProtectsReplyFromShutdown(t *testing.T) {
	runConfiguredScript(t, 1, func(c *cluster) { c.config.Pools[0].Scheduler.QuantumTokenCount = 1 << 32 }, func(c *cluster) {
		id := c.submitAndDisconnect("a", 60, "a")
		time.Sleep(500 * time.Millisecond)
		c.findLeader().terminateProcess(nil)()
		c.requireNoError(waitUntilSuccess(c.checkReady))
		time.Sleep(5 * time.Second)
		c.expectState(id, `["completed",1]`)
	})
}
