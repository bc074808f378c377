package simulation

import (
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// The cancellation gets no confirmation, so the request may also complete.
func TestCancellationOnCutOffLeaderIsNoServerLoss(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		id := c.submitReply("key", `"n":2,`, 400)
		time.Sleep(time.Second)
		repair := leader.disconnectFromPeers(nil)
		c.clients.Go(func() {
			_, _ = c.sendCall(httpCall{method: http.MethodPost, address: leader.Listen, path: requestsPath + id + "/cancel"}, 5*time.Second)
		})
		time.Sleep(2 * time.Second)
		repair()
		c.clients.Wait()
		if code := c.waitForResult(follower, id).Get("error.code").Str; code != "" && code != "cancelled" {
			t.Errorf("error code: expected cancelled or none, actual %s", code)
		}
	})
}

func TestCommittedCancellationSurvivesLossOfLeader(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		id := c.submitReply("key", `"n":2,`, 400)
		time.Sleep(time.Second)
		leader.setPeerDelay(100 * time.Millisecond)
		c.clients.Go(func() {
			call := httpCall{method: http.MethodPost, address: leader.Listen, path: requestsPath + id + "/cancel"}
			_, _ = c.sendCall(call, 5*time.Second)
		})
		time.Sleep(150 * time.Millisecond) // The followers have the cancellation, and the leader has no answer yet.
		leader.killProcess(newRandom(1))
		testutil.ExpectEqual(t, "error code", "cancelled", c.waitForResult(follower, id).Get("error.code").Str)
	})
}
