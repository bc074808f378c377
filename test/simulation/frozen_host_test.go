package simulation

import (
	"fmt"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// Each sidecar returns as the same process, which shows that the reply has crashed nothing.
func TestReplySurvivesDistantFreezesOfItsSidecars(t *testing.T) {
	const maxAttempts = 2
	configure := func(c *cluster) {
		c.addSidecars(8)
		c.config = c.buildConfig()
		c.config.Pools[0].MaxAttempts = maxAttempts
	}
	runConfiguredScript(t, 8, configure, func(c *cluster) {
		id := c.submitReply("key", "", 2000)
		for range maxAttempts {
			time.Sleep(15 * time.Second)
			host := c.findBusiestServer().sidecar.name
			c.network.SetPaused(host, true)
			time.Sleep(3 * time.Second)
			c.network.SetPaused(host, false)
		}
		var violation error
		if state := c.waitForResult(c.replicas[0], id).Get("[status,error.code]").Raw; state != `["completed"]` {
			violation = fmt.Errorf("state=%s, expected completed", state)
		}
		testutil.ExpectKnownBug(c.t, `attempts_exhausted`, violation)
	})
}
