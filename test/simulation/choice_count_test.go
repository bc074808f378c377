package simulation

import (
	"testing"

	"lengthwise/internal/testing/testutil"
)

func TestStatusCountsTokensOfFirstChoice(t *testing.T) {
	runScript(t, func(c *cluster, leader, _ *replica) {
		status := c.waitForResult(leader, c.submitReply("key", `"n":2,`, 40))
		testutil.ExpectEqual(t, "billed tokens", 80, status.Get("usage.completion_tokens").Int())
		testutil.ExpectEqual(t, "output_tokens", 40, status.Get("output_tokens").Int())
	})
}
