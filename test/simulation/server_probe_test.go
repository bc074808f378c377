package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

// submitReply returns the ID of an accepted stream of tokenCount tokens from a simulated server.
func (c *cluster) submitReply(idempotencyKey, fields string, tokenCount int) string {
	return c.submitFields(idempotencyKey, idempotencyKey, fields+string(simtext.Reply{Nonce: 1, TokenCount: tokenCount}.AppendField(nil)))
}

// findBusiestServer returns the server that runs the most attempts.
func (c *cluster) findBusiestServer() *server {
	busiest := c.servers[0]
	for _, s := range c.servers {
		if s.process.GetStatus().RunningCount > busiest.process.GetStatus().RunningCount {
			busiest = s
		}
	}
	return busiest
}

// fillServer takes slotCount slots without the gateway's knowledge, as another client or a partitioned leader does.
func (s *server) fillServer(slotCount int) {
	body := fmt.Sprintf(`{"model":"sim","messages":[{"role":"user","content":"Hi"}],%s}`,
		simtext.Reply{Nonce: 2, TokenCount: 1000}.AppendField(nil))
	call := httpCall{method: http.MethodPost, address: s.getAddress(), path: chatPath, body: body}
	for range slotCount {
		s.cluster.clients.Go(func() { _, _ = s.cluster.sendCall(call, time.Minute) }) // The test's end cancels it.
	}
}

func TestRequestThatEngineQueuesStartsWithinMaxWait(t *testing.T) {
	const maxWait = 10 * time.Second
	// Where the requests take all slots that the cell counts, the server gets no one-token request.
	testCases := []struct {
		name, fields            string
		slotCount, requestCount int
		isHung                  bool
	}{
		{name: "plain text", slotCount: 2, requestCount: 3},
		{name: "tools", fields: toolsField, slotCount: 2, requestCount: 3},
		{name: "tools and a probe", fields: toolsField, slotCount: 4, requestCount: 3},
		{name: "tools on a hung server", fields: toolsField, slotCount: 2, requestCount: 4, isHung: true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			configure := func(c *cluster) { c.SlotCount = testCase.slotCount; c.config = c.buildConfig() }
			runConfiguredScript(t, 2, configure, func(c *cluster) {
				for index := range 8 {
					c.submitReply(fmt.Sprint("warm", index), "", 4)
					time.Sleep(time.Second)
				}
				if !testCase.isHung {
					c.submitReply("neighbor", "", 1000)
					time.Sleep(time.Second)
				}
				full := c.findBusiestServer()
				full.fillServer(testCase.slotCount - full.process.GetStatus().RunningCount)
				time.Sleep(time.Second)
				c.requireNoError(full.process.SetFaults(simserver.Faults{Hang: testCase.isHung}))
				var ids []string
				for index := range testCase.requestCount {
					ids = append(ids, c.submitReply(fmt.Sprint("queued", index), testCase.fields, 4))
				}
				if time.Sleep(100 * time.Millisecond); full.process.GetStatus().QueuedCount == 0 {
					t.Fatal("expected a request in the full server's queue")
				}
				time.Sleep(maxWait - time.Second) // A leader change may have taken the last second.
				for _, id := range ids {
					c.expectState(id, `["completed",1]`, `["completed",2]`)
				}
			})
		})
	}
}

func TestLoneReplyWithToolsLeavesHungServer(t *testing.T) {
	runConfiguredScript(t, 2, enableProbe, func(c *cluster) {
		id := c.submitReply("lone", toolsField, 40)
		time.Sleep(time.Second)
		c.requireNoError(c.findBusiestServer().process.SetFaults(simserver.Faults{Hang: true}))
		time.Sleep(3500 * time.Millisecond) // The remaining tokens take 0.5 s.
		c.expectState(id, `["completed",2]`)
	})
}

func TestSlowPrefillsAfterFastProbeRunOnce(t *testing.T) {
	const slowFields = `"token_count":5,"silence_ms":10000`
	testCases := []struct {
		name         string
		requestCount int
		interval     time.Duration
		isWarm       bool
	}{
		{name: "steady arrivals", requestCount: 75, interval: time.Second / 3},
		{name: "burst that takes every slot", requestCount: 64},
		{name: "after fast replies", requestCount: 30, interval: time.Second / 3, isWarm: true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runOnSilentServers(t, 4, 3, func(c *cluster) {
				if testCase.isWarm {
					c.submitFastReplies("Hi")
				}
				var ids []string
				for index := range testCase.requestCount {
					ids = append(ids, c.submitFields(fmt.Sprint("slow", index), fmt.Sprint(index), slowFields))
					time.Sleep(testCase.interval)
				}
				time.Sleep(11 * time.Second)
				for _, id := range ids {
					c.expectState(id, `["completed",1]`)
				}
			}, enableProbe)
		})
	}
}

func TestLongBufferedCallOnIdleVLLMRunsOnce(t *testing.T) {
	configure := func(c *cluster) {
		var err error
		c.quirks, err = simserver.GetEngineQuirks(simserver.EngineVLLM)
		c.requireNoError(err)
		c.quirks.BuffersToolCalls = true
		enableProbe(c)
	}
	runConfiguredScript(t, 2, configure, func(c *cluster) {
		reply := simtext.Reply{Nonce: 1, TokenCount: 1510, CallTokenCount: 1500} // The call takes 45 s.
		id := c.submitFields("call", "Hi", toolsField+string(reply.AppendField(nil)))
		time.Sleep(47 * time.Second)
		c.expectState(id, `["completed",1]`)
	})
}
