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

// The replies fill their context while the only other server is down, and no replica knows its context length.
func TestFilledContextAwaitsUnknownContextLength(t *testing.T) {
	for name, test := range map[string]struct {
		// otherLength is 0 if that server stays down.
		otherLength              int
		killsLeader, isCancelled bool
		expected                 string
	}{
		"same":          {otherLength: 400, expected: `[1,"length"]`},
		"longer":        {otherLength: 4096, expected: `[2,"stop"]`},
		"down":          {expected: `[1,"length"]`},
		"leader killed": {otherLength: 4096, killsLeader: true, expected: `[2,"stop"]`},
		"cancelled":     {otherLength: 4096, isCancelled: true, expected: `[1]`},
	} {
		t.Run(name, func(t *testing.T) {
			configure := func(c *cluster) {
				c.addSidecars(2)
				c.config = c.buildConfig()
				setContextLengths(400)(c)
			}
			runConfiguredScript(t, 2, configure, func(c *cluster) {
				other := c.servers[0]
				other.killProcess()
				c.restartReplicasTogether()
				leader := c.findLeader()
				entry := c.listFollowers(leader)[0]
				c.useEntryReplica(entry)
				requestID := c.submitReply("a", "", 600)
				c.submitReply("b", "", 600)
				time.Sleep(15 * time.Second)
				c.expectState(requestID, `["running",1]`)
				laterID := c.submitReply("c", "", 5) // Both slots must be free again.
				time.Sleep(time.Second)
				c.expectState(laterID, `["completed",1]`)
				if test.killsLeader {
					leader.killProcess(newRandom(1))
				}
				if test.isCancelled {
					call := httpCall{method: http.MethodPost, address: entry.Listen, path: requestsPath + requestID + "/cancel"}
					c.requireStatus(call, http.StatusOK)
				}
				if other.contextLength = test.otherLength; test.otherLength > 0 {
					other.startProcess()
				}
				actual := c.waitForResult(entry, requestID).Get("[attempt_count,result.choices.0.finish_reason]").Raw
				testutil.ExpectEqual(c.t, "attempt count and finish reason", test.expected, actual)
				if test.isCancelled {
					c.expectState(requestID, `["failed",1,"cancelled"]`)
				}
			})
		})
	}
}

// stopLeaderOfDeferredPinnedReply returns the final status of a reply whose end only the stopped replica knew.
func stopLeaderOfDeferredPinnedReply(t *testing.T, stop func(leader *replica)) (status string) {
	runConfiguredScript(t, 2, setContextLengths(400), func(c *cluster) {
		c.servers[0].killProcess()
		c.restartReplicasTogether()
		leader := c.findLeader()
		entry := c.listFollowers(leader)[0]
		c.useEntryReplica(entry)
		requestID := c.submitReply("a", `"response_format":{"type":"json_object"},`, 600)
		time.Sleep(15 * time.Second)
		c.expectState(requestID, `["running",1]`)
		stop(leader)
		leader.startProcess()
		status = c.waitForResult(entry, requestID).Get("[status,attempt_count,error.code]").Raw
	})
	return status
}

func TestPinnedReplyThatAwaitsContextLengthSurvivesRestart(t *testing.T) {
	testutil.ExpectEqual(t, "state", `["completed",1]`, stopLeaderOfDeferredPinnedReply(t, func(leader *replica) {
		leader.process.terminate()
		<-leader.process.exited
	}))
}

func TestPinnedReplyThatAwaitsContextLengthSurvivesCrash(t *testing.T) {
	var violation error
	if actual := stopLeaderOfDeferredPinnedReply(t, func(leader *replica) { leader.killProcess(newRandom(1)) }); actual != `["completed",1]` {
		violation = fmt.Errorf("state=%s, expected completed", actual)
	}
	testutil.ExpectKnownBug(t, violation)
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

func TestLeasedReplyAwaitsUnknownContextLength(t *testing.T) {
	configure := func(c *cluster) {
		c.SlotCount, c.ShardCount = 32, 3
		c.config = c.buildConfig()
		setContextLengths(400)(c)
	}
	runConfiguredScript(t, 24, configure, func(c *cluster) {
		c.servers[0].killProcess()
		c.restartReplicasTogether()
		time.Sleep(5 * time.Second)
		var requestIDs []string
		for index := range 20 {
			requestIDs = append(requestIDs, c.submitReply(fmt.Sprint("key", index), "", 450))
			time.Sleep(50 * time.Millisecond)
		}
		time.Sleep(15 * time.Second)
		c.servers[0].startProcess()
		for _, requestID := range requestIDs {
			actual := c.waitForResult(c.replicas[0], requestID).Get("result.choices.0.finish_reason").Str
			testutil.ExpectEqual(c.t, "finish reason", "stop", actual)
		}
	})
}
