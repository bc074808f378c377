package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/base/descriptor"
)

// runScript calls script on an idle cluster of three replicas and one shard.
func runScript(t *testing.T, script func(c *cluster, leader, follower *replica)) {
	runConfiguredScript(t, 4, func(c *cluster) { c.SlotCount = 4; c.config = c.buildConfig() }, func(c *cluster) {
		random := newRandom(c.Seed)
		leader := c.claimReplica(c.findTarget(shardLeader, random), random)
		script(c, leader, c.claimReplica(nil, random))
	})
}

func (c *cluster) requireStatus(call httpCall, expected int) httpReply {
	c.t.Helper()
	reply, err := c.sendCall(call, callTimeout)
	c.requireNoError(err)
	if reply.statusCode != expected {
		c.t.Fatalf("%s %s: status=%d, expected %d: %s", call.method, call.path, reply.statusCode, expected, reply.body)
	}
	return reply
}

func TestCutOffReplicaDoesNotReturnDeletedResult(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		path := requestsPath + c.requireStatus(follower.buildShortRequest(), http.StatusOK).requestID
		follower.disconnectFromPeers(nil)
		c.requireStatus(httpCall{method: http.MethodDelete, address: leader.Listen, path: path}, http.StatusOK)
		c.requireStatus(httpCall{method: http.MethodGet, address: follower.Listen, path: path}, http.StatusServiceUnavailable)
	})
}

func TestCutOffReplicaDoesNotStreamDeletedResult(t *testing.T) {
	for _, pathFormat := range []string{requestsPath + "%s/stream", "/v1/responses/%s?stream=true"} {
		runScript(t, func(c *cluster, leader, follower *replica) {
			body := `{"model":"sim","max_output_tokens":16,"input":"a"}`
			id := c.requireStatus(httpCall{method: http.MethodPost, address: follower.Listen, path: "/v1/responses", body: body}, http.StatusOK).requestID
			follower.disconnectFromPeers(nil)
			c.requireStatus(httpCall{method: http.MethodDelete, address: leader.Listen, path: requestsPath + id}, http.StatusOK)
			c.requireStatus(httpCall{method: http.MethodGet, address: follower.Listen, path: fmt.Sprintf(pathFormat, id)}, http.StatusServiceUnavailable)
		})
	}
}

func TestResultAndKeyExpireOnIdleShard(t *testing.T) {
	configure := func(c *cluster) { c.config.Retention.Results, c.config.Retention.Keys = 20*time.Second, 40*time.Second }
	runConfiguredScript(t, 2, configure, func(c *cluster) {
		submission := c.replicas[0].buildShortRequest()
		submission.idempotencyKey = "key"
		id := c.requireStatus(submission, http.StatusOK).requestID
		for _, step := range []struct {
			delay  time.Duration
			status int
		}{{19 * time.Second, http.StatusOK}, {4 * time.Second, http.StatusGone}} {
			time.Sleep(step.delay)
			for _, r := range c.replicas {
				c.requireStatus(httpCall{method: http.MethodGet, address: r.Listen, path: requestsPath + id}, step.status)
			}
			c.requireStatus(submission, step.status)
		}
		time.Sleep(20 * time.Second)
		if c.requireStatus(submission, http.StatusOK).requestID == id {
			c.t.Errorf("expired key: expected a new request, actual %s again", id)
		}
	})
}

func TestDeposedLeaderDoesNotReplayDeletedResult(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		submission := leader.buildShortRequest()
		submission.idempotencyKey = "key"
		path := requestsPath + c.requireStatus(submission, http.StatusOK).requestID
		leader.disconnectFromPeers(nil)
		c.requireStatus(httpCall{method: http.MethodDelete, address: follower.Listen, path: path}, http.StatusOK)
		c.requireStatus(submission, http.StatusServiceUnavailable)
	})
}

// A 429 claims that nothing will run, but the leader may still accept a copy of the command that it has not answered.
func TestRefusalAfterUnansweredCommandIsIndeterminate(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		follower.fillDisk(nil)
		time.Sleep(time.Second)
		c.requireStatus(follower.buildShortRequest(), http.StatusTooManyRequests)
		time.AfterFunc(time.Second, follower.disconnectFrom(leader.Name))
		c.requireStatus(follower.buildShortRequest(), http.StatusServiceUnavailable)
	})
}

func TestDescriptorShortageRefusesNewWorkAndKeepsAcceptedWork(t *testing.T) {
	budget := descriptor.NewBudget(1024)
	runConfiguredScript(t, 2, func(c *cluster) { c.descriptors = budget }, func(c *cluster) {
		id, heldCount := c.submitAndDisconnect("a", 100, "a"), 0
		for time.Sleep(time.Second); budget.TryAcquire(); heldCount++ {
		}
		c.requireStatus(c.replicas[0].buildShortRequest(), http.StatusTooManyRequests)
		for _, s := range c.servers {
			s.killProcess()
			s.startProcess()
		}
		time.Sleep(10 * time.Second)
		for range heldCount {
			budget.Release()
		}
		c.expectState(id, `["completed",2]`)
		c.requireStatus(c.replicas[0].buildShortRequest(), http.StatusOK)
	})
}
