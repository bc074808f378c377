package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestAttachedReplyThatFillsTheLongestContextRunsOnce(t *testing.T) {
	testutil.RequireNoError(t, checkAttachedReplyRunsOnce(t, false))
}

func TestAttachedReplyRunsOnceBesideUnknownContextLength(t *testing.T) {
	testutil.RequireNoError(t, checkAttachedReplyRunsOnce(t, true))
}

func checkAttachedReplyRunsOnce(t *testing.T, hasMissingServer bool) (violation error) {
	runConfiguredScript(t, 2, func(c *cluster) {
		c.addSidecars(2)
		c.config = c.buildConfig()
		c.servers[0].contextLength, c.servers[1].contextLength = 400, 400
		if pool := &c.config.Pools[0]; hasMissingServer {
			missing := pool.Servers[0]
			missing.URL = "http://missing:8000"
			pool.Servers = append(pool.Servers, missing)
		}
	}, func(c *cluster) {
		time.Sleep(3 * time.Second)
		leader := c.findLeader()
		follower := c.listFollowers(leader)[0]
		c.useEntryReplica(follower)
		requestID := c.submitReply("a", "", 600)
		time.Sleep(time.Second)
		leader.killProcess(newRandom(1))
		time.Sleep(30 * time.Second)
		actual := c.waitForResult(follower, requestID).Get("[attempt_count,result.choices.0.finish_reason]").Raw
		if expected := `[1,"length"]`; actual != expected {
			violation = fmt.Errorf("attempt count and finish reason: expected %s, actual %s", expected, actual)
		}
	})
	return violation
}

// stopLeaderOfFilledPinnedReply returns the final status of a reply that has filled its context while another server
// of the pool has never answered.
func stopLeaderOfFilledPinnedReply(t *testing.T, stop func(leader *replica)) (status string) {
	runConfiguredScript(t, 1, func(c *cluster) {
		c.servers[0].contextLength = 400
		pool := &c.config.Pools[0]
		missing := pool.Servers[0]
		missing.URL = "http://missing:8000"
		pool.Servers = append(pool.Servers, missing)
	}, func(c *cluster) {
		c.restartReplicasTogether()
		leader := c.findLeader()
		entry := c.listFollowers(leader)[0]
		c.useEntryReplica(entry)
		requestID := c.submitReply("a", `"response_format":{"type":"json_object"},`, 600)
		time.Sleep(15 * time.Second)
		stop(leader)
		leader.startProcess()
		status = c.waitForResult(entry, requestID).Get("[status,attempt_count,error.code]").Raw
	})
	return status
}

func TestPinnedReplyThatAwaitsContextLengthSurvivesRestart(t *testing.T) {
	testutil.ExpectEqual(t, "state", `["completed",1]`, stopLeaderOfFilledPinnedReply(t, func(leader *replica) {
		leader.process.terminate()
		<-leader.process.exited
	}))
}

func TestPinnedReplyThatAwaitsContextLengthSurvivesCrash(t *testing.T) {
	actual := stopLeaderOfFilledPinnedReply(t, func(leader *replica) { leader.killProcess(newRandom(1)) })
	testutil.ExpectEqual(t, "state", `["completed",1]`, actual)
}

func (c *cluster) restartReplicasTogether() {
	for _, r := range c.replicas {
		r.process.terminate()
	}
	for _, r := range c.replicas {
		<-r.process.exited
	}
	for _, r := range c.replicas {
		r.startProcess()
	}
	c.requireNoError(waitUntilSuccess(c.checkReady))
}

// The short requests keep leases of the shorter context in use.
func TestLeaseTakesNoStreamThatNeedsContextOfDownServer(t *testing.T) {
	configure := func(c *cluster) {
		c.SlotCount, c.ShardCount = 32, 3
		c.config = c.buildConfig()
		setContextLengths(400)(c)
	}
	runConfiguredScript(t, 24, configure, func(c *cluster) {
		c.servers[0].killProcess()
		c.restartReplicasTogether()
		time.Sleep(5 * time.Second)
		for range 20 {
			c.requireStatus(c.replicas[0].buildChatCall("a", `"max_tokens":9,`), http.StatusOK)
			c.requireStatus(c.replicas[0].buildChatCall("b", `"stream":true`+withSchema+","), http.StatusTooManyRequests)
		}
	})
}
