package simulation

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
)

// addFallbackPool moves the last server to the pool "spare", to which the alias "sim" falls back.
func addFallbackPool(c *cluster) {
	main := &c.config.Pools[0]
	main.Continuation = "none"
	spare, last := *main, len(main.Servers)-1
	spare.Model, spare.UpstreamModel = "spare", simserver.DefaultModel
	main.Servers, spare.Servers = main.Servers[:last], main.Servers[last:]
	c.config.Pools = append(c.config.Pools, spare)
	c.config.Aliases = []config.Alias{
		{Name: "sim", Targets: []config.AliasTarget{{Model: "sim", Weight: 1}}, Fallbacks: []string{"spare"}},
	}
}

func (c *cluster) expectModel(call httpCall, expected string) (id string) {
	c.t.Helper()
	reply := c.readTimedReply(call)
	testutil.ExpectEqual(c.t, "model in "+string(reply.body), expected, gjson.GetBytes(reply.body, "model").Str)
	return reply.requestID
}

func TestRefusedRequestGoesToFallbackOnce(t *testing.T) {
	runConfiguredScript(t, 2, addFallbackPool, func(c *cluster) {
		first := c.replicas[0]
		c.expectModel(first.buildChatCall("idle", ""), "sim")
		heldIDs := []string{c.submitAndDisconnect("a", 1000, "a"), c.submitAndDisconnect("b", 1000, "b")}

		ids := make([]string, 2*len(c.replicas))
		buildCopy := func(index int) httpCall {
			call := c.replicas[index%len(c.replicas)].buildChatCall("copy", "")
			call.idempotencyKey = "copy"
			return call
		}
		for index := range ids {
			c.clients.Go(func() { ids[index] = c.expectModel(buildCopy(index), "spare") })
			time.Sleep(time.Millisecond)
		}
		c.clients.Wait()
		for _, id := range ids {
			testutil.ExpectEqual(t, "ID of a concurrent copy", ids[0], id)
		}
		flex := c.readTimedReply(first.buildChatCall("flex", `"service_tier":"flex",`))
		testutil.ExpectEqual(t, "status of a low-priority request", http.StatusTooManyRequests, flex.statusCode)

		for _, id := range heldIDs {
			c.requireStatus(httpCall{method: http.MethodPost, address: first.Listen, path: requestsPath + id + "/cancel"}, http.StatusOK)
		}
		time.Sleep(3 * time.Second)
		c.expectModel(first.buildChatCall("idle again", ""), "sim")
		testutil.ExpectEqual(t, "ID of a retry while the first pool is idle", ids[0], c.expectModel(buildCopy(0), "spare"))
		c.expectState(ids[0], `["completed",1]`)
	})
}

func TestFullFallbackSharesDeadlineAndReportsFirstPool(t *testing.T) {
	configure := func(c *cluster) {
		addFallbackPool(c)
		c.config.Pools[0].Continuation, c.config.Pools[1].Continuation = "prefill", "prefill"
	}
	runConfiguredScript(t, 2, configure, func(c *cluster) {
		first := c.replicas[0]
		for index := range 4 {
			call := first.buildChatCall(fmt.Sprint(index), streamField)
			call.body = strings.Replace(call.body, `"tokens":5`, `"tokens":200`, 1)
			call.idempotencyKey, call.maxWait = fmt.Sprint(index), 100*time.Millisecond
			c.requireStatus(call, http.StatusOK)
		}
		c.expectMetric(first, `lengthwise_overflows_total{cause="max_wait",model="sim"} 2`)
		c.expectMetric(first, `lengthwise_refusals_total{cause="max_wait",model="sim"} 0`)
		call := first.buildChatCall("deadline", "")
		call.maxWait = 400 * time.Millisecond
		reply := c.readTimedReply(call)
		testutil.ExpectEqual(t, "status", http.StatusTooManyRequests, reply.statusCode)
		testutil.ExpectInRange(t, "time to the refusal", 0, call.maxWait+150*time.Millisecond, reply.duration)
		c.expectMetric(first, `lengthwise_refusals_total{cause="max_wait",model="sim"} 1`)
		c.expectMetric(first, `lengthwise_overflows_total{cause="max_wait",model="sim"} 2`)
	})
}

func TestLongPromptGoesToFallbackWithLongerContext(t *testing.T) {
	configure := func(c *cluster) {
		addFallbackPool(c)
		c.servers[0].contextLength, c.servers[1].contextLength = 1000, 4000
	}
	runConfiguredScript(t, 2, configure, func(c *cluster) {
		c.startFrontends(1)
		time.Sleep(3 * time.Second)
		for _, entry := range []*replica{c.replicas[1], c.frontends[0].entry} {
			c.expectModel(entry.buildChatCall(strings.Repeat(" abc", 800), ""), "sim")
			c.expectModel(entry.buildChatCall(strings.Repeat(" abc", 800), `"max_tokens":300,`), "spare")
			c.expectModel(entry.buildChatCall(strings.Repeat(" abc", 1200), ""), "spare")
			body := c.requireStatus(entry.buildChatCall(strings.Repeat(" abc", 5000), ""), http.StatusBadRequest).body
			testutil.ExpectEqual(t, "code", "context_length_exceeded", gjson.GetBytes(body, "error.code").Str)
			body = c.requireStatus(httpCall{address: entry.Listen, path: "/v1/models/sim"}, http.StatusOK).body
			testutil.ExpectEqual(t, "context length", 4000, gjson.GetBytes(body, "max_model_len").Int())
		}
	})
}

// A copy that has moved on to the fallback can find its key held by one that the first pool is about to refuse.
func TestCopyAtFallbackIgnoresRefusalOfFirstPool(t *testing.T) {
	runConfiguredScript(t, 2, addFallbackPool, func(c *cluster) {
		c.servers[0].killProcess()
		time.Sleep(10 * time.Second)
		for step := range 40 {
			for index := range c.replicas {
				call := c.replicas[(step+index)%len(c.replicas)].buildChatCall("copy", "")
				call.idempotencyKey = fmt.Sprint(step)
				c.clients.Go(func() { c.expectModel(call, "spare") })
				time.Sleep(time.Duration(step) * 250 * time.Microsecond)
			}
			c.clients.Wait()
		}
	})
}
