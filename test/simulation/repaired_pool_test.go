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

func TestRepairedPoolContinuesRepliesAgain(t *testing.T) {
	const dropped = simserver.PrefillDropsReasoning
	defects := map[string]simserver.Quirks{
		"text":      {Continuation: simserver.ContinuationIgnore},
		"reasoning": {Prefill: simserver.PrefillEffects{OpenField: dropped, ClosedField: dropped, OpenMarker: dropped, ClosedMarker: dropped}},
	}
	for channel, defect := range defects {
		for _, sidecarCount := range []int{0, 2} {
			t.Run(fmt.Sprintf("%s with %d sidecars", channel, sidecarCount), func(t *testing.T) {
				runConfiguredScript(t, 2, func(c *cluster) {
					c.addSidecars(sidecarCount)
					c.quirks, c.config = defect, c.buildConfig()
					c.config.Pools[0].Continuation, c.config.Pools[0].ReasoningContinuation = "probed", "auto"
				}, checkRepairedPool)
			})
		}
	}
}

func checkRepairedPool(c *cluster) {
	requestCount := 0
	submitReply := func(tokenCount int) string {
		requestCount++
		reply := simtext.Reply{Nonce: 1, TokenCount: tokenCount, ReasoningTokenCount: tokenCount / 2}
		id := c.submitFields(fmt.Sprint(requestCount), "a", string(reply.AppendField(nil)))
		time.Sleep(3 * time.Second)
		return id
	}
	const shortReplyCount = 4
	countServerCalls := func() int {
		previousCount := c.servers[0].process.GetStatus().StartedCount + c.servers[1].process.GetStatus().StartedCount
		for range shortReplyCount {
			c.expectState(submitReply(8), `["completed",1]`)
		}
		return c.servers[0].process.GetStatus().StartedCount + c.servers[1].process.GetStatus().StartedCount - previousCount
	}
	countServerCalls() // Each sidecar probes its engine once.
	testutil.ExpectEqual(c.t, "server calls while the negative results are current", shortReplyCount, countServerCalls())

	c.quirks = simserver.Quirks{}
	for _, s := range c.servers {
		s.killProcess()
	}
	time.Sleep(5 * time.Second)
	for _, s := range c.servers {
		s.startProcess()
	}
	time.Sleep(10 * time.Second)
	countServerCalls()

	// The next leader has run no reply, so it must have received the result.
	random := newRandom(c.Seed)
	leader := c.claimReplica(c.findTarget(shardLeader, random), random)
	leader.killProcess(random)
	time.Sleep(3 * time.Second)
	leader.startProcess()
	c.requireNoError(waitUntilSuccess(c.checkReady))
	id := c.submitFields("long", "a", string(simtext.Reply{Nonce: 1, TokenCount: 200, ReasoningTokenCount: 100}.AppendField(nil)))
	time.Sleep(time.Second)
	c.findBusiestServer().killProcess()
	time.Sleep(15 * time.Second)
	c.expectState(id, `["completed",2]`)
}

func TestReplicaThatMissedRepeatedProbeContinuesReplies(t *testing.T) {
	runConfiguredScript(t, 2, func(c *cluster) {
		c.quirks = simserver.Quirks{Continuation: simserver.ContinuationIgnore}
		enableProbe(c)
	}, func(c *cluster) {
		leader := c.findLeader()
		follower := c.listFollowers(leader)[0]
		c.quirks = simserver.Quirks{}
		for _, s := range c.servers {
			s.killProcess()
		}
		time.Sleep(10 * time.Second)
		for _, s := range c.servers {
			s.startProcess()
		}
		c.network.SetRejected(follower.Name, follower.listPeerNames(), true) // No retransmission delivers the result.
		time.Sleep(10 * time.Second)
		c.requireStatus(leader.buildShortRequest(), http.StatusOK)
		time.Sleep(5 * time.Second)
		c.network.SetRejected(follower.Name, follower.listPeerNames(), false)
		time.Sleep(15 * time.Second)
		for _, r := range c.replicas {
			body := c.requireStatus(httpCall{address: r.Admin, path: "/admin/v1/status"}, http.StatusOK).body
			testutil.ExpectEqual(t, "continuation of "+r.Name, "prefill", gjson.GetBytes(body, "pools.0.continuation").Str)
		}
	})
}
