package simulation

import (
	"fmt"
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
		var violation error
		if code := c.waitForResult(follower, id).Get("error.code").Str; code != "" && code != "cancelled" {
			violation = fmt.Errorf("error code: expected cancelled or none, actual %s", code)
		}
		testutil.ExpectKnownBug(t, violation)
	})
}
