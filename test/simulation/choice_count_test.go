package simulation

import (
	"fmt"
	"testing"

	"lengthwise/internal/testing/testutil"
)

func TestStatusCountsTokensOfFirstChoice(t *testing.T) {
	runScript(t, func(c *cluster, leader, _ *replica) {
		status := c.waitForResult(leader, c.submitReply("key", `"n":2,`, 40))
		testutil.ExpectEqual(t, "billed tokens", 80, status.Get("usage.completion_tokens").Int())
		var violation error
		if actual := status.Get("output_tokens").Int(); actual != 40 {
			violation = fmt.Errorf("output_tokens: expected 40, actual %d", actual)
		}
		testutil.ExpectKnownBug(t, violation)
	})
}
