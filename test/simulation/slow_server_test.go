package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

// checkLeavesSlowServer slows down the one busy server, and requires that its request completes elsewhere.
func (c *cluster) checkLeavesSlowServer(requestID string) error {
	for _, s := range c.servers {
		if s.process.GetStatus().RunningCount > 0 {
			c.requireNoError(s.process.SetFaults(simserver.Faults{SlowdownFactor: 30}))
		}
	}
	time.Sleep(time.Minute)
	result := c.requireStatus(httpCall{address: c.replicas[0].Listen, path: requestsPath + requestID}, http.StatusOK).body
	if status := gjson.GetBytes(result, "status").Str; status != "completed" {
		return fmt.Errorf("status=%s after a minute beside idle servers, expected completed", status)
	}
	return nil
}

// The cell has no sample of another server's speed, with which it could compare the slow one.
func TestOnlyReplyOfNewCellLeavesSlowServer(t *testing.T) {
	runScript(t, func(c *cluster, _, _ *replica) {
		id := c.submitAndDisconnect("a", 200, "a")
		time.Sleep(time.Second)
		c.checkNoError(c.checkLeavesSlowServer(id))
	})
}

// The new cell has seen the reply only at its slow speed.
func TestReplyLeavesServerThatSlowedDownBeforeFailover(t *testing.T) {
	configure := func(c *cluster) {
		c.addSidecars(2)
		c.config = c.buildConfig()
	}
	runConfiguredScript(t, 2, configure, func(c *cluster) {
		leader := c.findLeader()
		c.useEntryReplica(c.listFollowers(leader)[0])
		id := c.submitAndDisconnect("a", 600, "a")
		time.Sleep(4 * time.Second)
		c.requireNoError(c.findBusiestServer().process.SetFaults(simserver.Faults{SlowdownFactor: 30}))
		time.Sleep(time.Second)
		leader.killProcess(newRandom(1))
		c.checkNoError(c.checkLeavesSlowServer(id))
	})
}

// A move is no preemption in favor of another request, so the policy does not affect it.
func TestReplyLeavesSlowServerUnderFCFS(t *testing.T) {
	runConfiguredScript(t, 4, func(c *cluster) { c.config.Scheduler.Policy = "fcfs" }, func(c *cluster) {
		id := c.submitAndDisconnect("a", 200, "a")
		time.Sleep(time.Second)
		c.checkNoError(c.checkLeavesSlowServer(id))
		testutil.ExpectEqual(t, "preemption_count", 1, c.readStatusField(c.replicas[0], id, "preemption_count").Int())
	})
}

func TestReplyThatIsSlowFromItsStartLeavesServer(t *testing.T) {
	runScript(t, func(c *cluster, _, _ *replica) {
		for _, s := range c.servers { // The request's server is not known before it starts.
			c.requireNoError(s.process.SetFaults(simserver.Faults{SlowdownFactor: 30}))
		}
		id := c.submitAndDisconnect("a", 200, "a")
		for _, s := range c.servers {
			if s.process.GetStatus().RunningCount == 0 {
				c.requireNoError(s.process.SetFaults(simserver.Faults{}))
			}
		}
		testutil.ExpectEqual(t, "running generations", 1, c.countRunningGenerations())
		testutil.ExpectKnownBug(t, `status=running after a minute`, c.checkLeavesSlowServer(id))
	})
}

func TestLongToolCallLeavesSlowServer(t *testing.T) {
	runScript(t, func(c *cluster, leader, _ *replica) {
		c.startBurst(16, 100)
		c.clients.Wait()
		reply, submission := simtext.Reply{Nonce: 1, TokenCount: 310, CallTokenCount: 300}, leader.buildKeyedRequest()
		submission.body = `{"model":"sim","stream":true,"messages":[{"role":"user","content":"a"}],` +
			`"tools":[{"type":"function","function":{"name":"a"}}],` + string(reply.AppendField(nil)) + `}`
		response, err := c.openCall(c.ctx, submission)
		c.requireNoError(err)
		c.requireNoError(response.Body.Close())
		time.Sleep(4 * time.Second)
		testutil.ExpectKnownBug(c.t, `status=running after a minute`,
			c.checkLeavesSlowServer(response.Header.Get("X-Request-Id")))
	})
}
