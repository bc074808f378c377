package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
)

// countOutputUpdates polls a request for one second and returns how often its committed token count changed.
func (r *replica) countOutputUpdates(id string) int {
	tokenCounts := map[int64]struct{}{}
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		body := r.cluster.requireStatus(httpCall{address: r.Listen, path: requestsPath + id}, http.StatusOK).body
		tokenCounts[gjson.GetBytes(body, "output_tokens").Int()] = struct{}{}
	}
	return len(tokenCounts) - 1
}

func TestLongReplyIsCoalescedOnlyUnderLoad(t *testing.T) {
	runConfiguredScript(t, 16, func(c *cluster) { c.SlotCount = 16; c.config = c.buildConfig() }, func(c *cluster) {
		id := c.submitAndDisconnect("a", 4000, "a")
		time.Sleep(10 * time.Second) // The reply passes engine.EarlyTokenCount.
		testutil.ExpectInRange(t, "updates per second of the only stream", 20, 40, c.replicas[0].countOutputUpdates(id))

		for index := range 200 {
			c.submitAndDisconnect(fmt.Sprint(index), 1500, fmt.Sprint(index))
		}
		time.Sleep(time.Second)
		testutil.ExpectInRange(t, "updates per second among 200 streams", 4, 6, c.replicas[0].countOutputUpdates(id))

		time.Sleep(50 * time.Second)
		testutil.ExpectInRange(t, "updates per second after the load", 20, 40, c.replicas[0].countOutputUpdates(id))
	})
}
