package simulation

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
)

// buildNumberedText returns text that compresses well, but has no chunk in common with that of another number.
func buildNumberedText(number, byteCount int) string {
	var text []byte
	for len(text) < byteCount {
		text = fmt.Appendf(text, "This is position %d of text %d. ", len(text), number)
	}
	return string(text)
}

// No body store can sync the turn's new text, so the log and then the checkpoints have its only copies.
func TestTurnSurvivesRestartOfAllReplicasInLog(t *testing.T) {
	for name, delay := range map[string]time.Duration{"before a checkpoint": time.Second, "after one": 25 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(c *cluster, leader, follower *replica) {
				history := buildNumberedText(0, 80_000)
				c.waitForResult(leader, c.startBackgroundReply(leader, history, 8))
				for _, r := range c.replicas {
					r.process.disk.failsBodySyncs.Store(true)
				}
				turn := history + buildNumberedText(1, 2000)
				finishedID, liveID := c.startBackgroundReply(leader, turn, 8), c.startBackgroundReply(follower, turn, 1500)
				expectedTokenCount := c.waitForResult(leader, finishedID).Get("usage.prompt_tokens").Int()
				time.Sleep(delay)
				c.killAllReplicas()()
				c.requireNoError(waitUntilSuccess(c.checkReady))
				status := c.waitForResult(follower, liveID)
				testutil.ExpectEqual(c.t, "state", `["completed",1500]`, status.Get("[status,output_tokens,error.code]").Raw)
				testutil.ExpectInRange(c.t, "attempts", 2, 100, status.Get("attempt_count").Int())
				next := c.createResponse(follower, fmt.Sprintf(`"input":"next","max_output_tokens":16,"previous_response_id":%q`, finishedID))
				testutil.ExpectInRange(c.t, "prompt tokens of the next turn", max(expectedTokenCount, 4000), expectedTokenCount+100,
					gjson.GetBytes(next.body, "usage.input_tokens").Int())
			})
		})
	}
}

func TestKnownBodyDelaysReplyByOneRoundTrip(t *testing.T) {
	runScript(t, func(c *cluster, leader, _ *replica) {
		const linkDelay = 50 * time.Millisecond
		measureCall := func(fields string) time.Duration {
			time.Sleep(5 * time.Second)
			body, startTime := `{"model":"sim","max_tokens":16,"messages":[{"role":"user","content":"Hi"}]`+fields+`}`, time.Now()
			c.requireStatus(httpCall{method: http.MethodPost, address: leader.Listen, path: chatPath, body: body}, http.StatusOK)
			return time.Since(startTime)
		}
		padding := fmt.Sprintf(`,"user":%q`, buildLargePrompt())
		measureCall(padding)
		c.delayAllPeerLinks(linkDelay)
		testutil.ExpectInRange(c.t, "added time", 0, 3*linkDelay, measureCall(padding)-measureCall(""))
	})
}

// The waiting bodies exceed both the backlog of uploads and the bulk calls to one peer.
func TestLargeBodiesThatWaitForSlotsBlockNoOther(t *testing.T) {
	const slotCount = 64
	runConfiguredScript(t, 1, func(c *cluster) { c.SlotCount = slotCount; c.config = c.buildConfig() }, func(c *cluster) {
		entry := c.listFollowers(c.findLeader())[0]
		buildCall := func(index int) httpCall {
			call := entry.buildChatCall("a", fmt.Sprintf(`"user":%q,`, buildNumberedText(0, 300_000)))
			call.idempotencyKey = fmt.Sprint(index)
			return call
		}
		c.requireStatus(buildCall(-1), http.StatusOK)
		var clients sync.WaitGroup
		defer clients.Wait()
		for index := range slotCount { // They are protected until they end, after about 6 s.
			clients.Go(func() { c.submitReply(fmt.Sprint("filler", index), "", 200) })
		}
		time.Sleep(time.Second)
		for index := range 20 {
			clients.Go(func() {
				reply := c.readTimedReply(buildCall(index))
				testutil.ExpectEqual(c.t, "status", http.StatusOK, reply.statusCode)
				testutil.ExpectInRange(c.t, "duration of a waiting call", 2*time.Second, 10*time.Second, reply.duration)
			})
			time.Sleep(100 * time.Millisecond)
		}
		testutil.ExpectInRange(c.t, "duration of a retry", 0, 500*time.Millisecond, c.readTimedReply(buildCall(-1)).duration)
	})
}
