package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

func TestOwnDeadlineBoundsWaitForSlot(t *testing.T) {
	runConfiguredScript(t, 1, func(*cluster) {}, func(c *cluster) {
		c.submitAndDisconnect("a", 200, "a")
		c.submitAndDisconnect("b", 200, "b")
		for _, r := range c.replicas {
			call := r.buildChatCall("deadline", streamField)
			call.maxWait = 300 * time.Millisecond
			reply := c.readTimedReply(call)
			testutil.ExpectEqual(t, "status", http.StatusTooManyRequests, reply.statusCode)
			testutil.ExpectInRange(t, "time to the refusal", 0, call.maxWait+100*time.Millisecond, reply.duration)
		}
	})
}

// Some of the last calls start on servers that have just died, and must move.
func TestOwnDeadlineEndsAtAcceptance(t *testing.T) {
	runConfiguredScript(t, 12, func(*cluster) {}, func(c *cluster) {
		sendCalls := func() {
			for index := range 6 {
				c.clients.Go(func() {
					call := c.replicas[index%len(c.replicas)].buildChatCall("deadline", "")
					call.maxWait = time.Millisecond
					reply := c.readTimedReply(call)
					testutil.ExpectEqual(t, "status with body "+string(reply.body), http.StatusOK, reply.statusCode)
				})
			}
			c.clients.Wait()
		}
		sendCalls()
		for index := range len(c.servers) / 2 {
			c.servers[2*index].killProcess()
		}
		sendCalls()
	})
}

func TestPriorityRequestsAreServedInOverload(t *testing.T) {
	runConfiguredScript(t, 4, func(*cluster) {}, func(c *cluster) {
		refusals := make(chan bool, 300)
		for index := range cap(refusals) {
			r, expected := c.replicas[index%len(c.replicas)], simtext.Reply{Nonce: uint64(index + 1), TokenCount: 40 + index%20}
			c.clients.Go(func() {
				if index%10 > 0 {
					refusals <- c.readTimedReply(r.buildReplyCall("", expected)).statusCode == http.StatusTooManyRequests
					return
				}
				reply := c.readTimedReply(r.buildReplyCall(`"service_tier":"priority",`, expected))
				testutil.ExpectEqual(t, "tier in "+string(reply.body), "priority", gjson.GetBytes(reply.body, "service_tier").Str)
			})
			time.Sleep(80 * time.Millisecond)
		}
		c.clients.Wait()
		close(refusals)
		refusedCount := 0
		for isRefused := range refusals {
			if isRefused {
				refusedCount++
			}
		}
		testutil.ExpectInRange(t, "refusals of other requests", 60, 240, refusedCount)
	})
}
