package simulation

import (
	"net/http"
	"sync/atomic"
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

// Some of the last calls start on servers that have just died, and must move. After two failed starts the cell admits
// nothing until a token arrives, so it must refuse a later call whose deadline ends before that.
func TestOwnDeadlineEndsAtAcceptance(t *testing.T) {
	const callCount = 7
	runConfiguredScript(t, 12, func(*cluster) {}, func(c *cluster) {
		countRefusals := func() int {
			var refusedCount atomic.Int64
			for index := range callCount {
				c.clients.Go(func() {
					call := c.replicas[index%len(c.replicas)].buildChatCall("deadline", "")
					call.maxWait = time.Millisecond
					reply := c.readTimedReply(call)
					if reply.statusCode == http.StatusTooManyRequests {
						refusedCount.Add(1)
						testutil.ExpectEqual(t, "message of the refusal",
							"The request was refused and nothing was stored: no generation server is available.",
							gjson.GetBytes(reply.body, "error.message").Str)
						return
					}
					testutil.ExpectEqual(t, "status with body "+string(reply.body), http.StatusOK, reply.statusCode)
				})
			}
			c.clients.Wait()
			return int(refusedCount.Load())
		}
		testutil.ExpectEqual(t, "refusals before the fault", 0, countRefusals())
		for index := range len(c.servers) / 2 {
			c.servers[2*index].killProcess()
		}
		testutil.ExpectInRange(t, "refusals after the fault", 0, callCount-1, countRefusals())
		time.Sleep(5 * time.Second)
		testutil.ExpectEqual(t, "refusals after the health checks", 0, countRefusals())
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
