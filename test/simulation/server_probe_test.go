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

func TestRequestThatEngineQueuesStartsWithinMaxWait(t *testing.T) {
	const maxWait = 10 * time.Second
	for _, fields := range []string{"", toolsField} {
		// With 2 slots the cell counts none as free, so the server gets no one-token request.
		for _, slotCount := range []int{2, 4} {
			t.Run(fmt.Sprintf("tools=%t,slots=%d", fields != "", slotCount), func(t *testing.T) {
				configure := func(c *cluster) { c.SlotCount = slotCount; c.config = c.buildConfig() }
				runConfiguredScript(t, 2, configure, func(c *cluster) {
					for index := range 8 {
						c.submitReply(fmt.Sprint("warm", index), "", 4)
						time.Sleep(time.Second)
					}
					c.submitReply("neighbor", "", 1000)
					time.Sleep(time.Second)
					full := c.findBusiestServer()
					for range slotCount - 1 {
						body := fmt.Sprintf(`{"model":"sim","messages":[{"role":"user","content":"Hi"}],%s}`,
							simtext.Reply{Nonce: 2, TokenCount: 1000}.AppendField(nil))
						foreign := httpCall{method: http.MethodPost, address: full.getAddress(), path: chatPath, body: body}
						c.clients.Go(func() { _, _ = c.sendCall(foreign, time.Minute) }) // The test's end cancels it.
					}
					time.Sleep(time.Second)
					var ids []string
					for index := range 3 {
						ids = append(ids, c.submitReply(fmt.Sprint("queued", index), fields, 4))
					}
					if time.Sleep(100 * time.Millisecond); full.process.GetStatus().QueuedCount == 0 {
						t.Fatal("expected a request in the full server's queue")
					}
					time.Sleep(maxWait - 100*time.Millisecond)
					for _, id := range ids {
						c.expectState(id, `["completed",1]`, `["completed",2]`)
					}
				})
			})
		}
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
