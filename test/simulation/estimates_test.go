package simulation

import (
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestCountsOfCancelledReplyAreMarkedAsEstimated(t *testing.T) {
	runScript(t, func(c *cluster, leader, _ *replica) {
		id := c.submitReply("key", "", 2000)
		time.Sleep(time.Second)
		c.requireStatus(httpCall{method: http.MethodPost, address: leader.Listen, path: requestsPath + id + "/cancel"},
			http.StatusOK)
		status := c.waitForResult(leader, id)
		testutil.ExpectEqual(t, "marks of the status", `["output_tokens"]`, status.Get("estimated").Raw)
		isMarked := status.Get(`usage.estimated.#(=="completion_tokens")`).Exists()
		testutil.ExpectEqual(t, "the usage marks its output", true, isMarked)
	})
}
