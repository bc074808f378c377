package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
)

// runWithUnansweredRequest calls script while the only server holds a request with tools and sends nothing.
func runWithUnansweredRequest(t *testing.T, maxWait time.Duration, script func(c *cluster, requestID string)) {
	runConfiguredScript(t, 1, func(c *cluster) { c.config.Pools[0].Scheduler.MaxWait = maxWait }, func(c *cluster) {
		c.requireNoError(c.servers[0].process.SetFaults(simserver.Faults{Hang: true}))
		script(c, c.submitReply("key", largeCallFields+",", 10))
	})
}

func TestRequestWhoseServerFailsBeforeFirstTokenWaitsOnlyMaxWait(t *testing.T) {
	const maxWait = 3 * time.Second
	runWithUnansweredRequest(t, maxWait, func(c *cluster, requestID string) {
		c.servers[0].killProcess()
		time.Sleep(maxWait + time.Second)
		body := c.requireStatus(httpCall{address: c.replicas[0].Listen, path: requestsPath + requestID}, http.StatusOK).body
		testutil.ExpectEqual(t, "error", "start_timeout", gjson.GetBytes(body, "error.code").Str)
	})
}

func TestRequestOnHungServerEndsSoonAfterMaxWait(t *testing.T) {
	const maxWait = 3 * time.Second
	runWithUnansweredRequest(t, maxWait, func(c *cluster, requestID string) {
		time.Sleep(4 * maxWait)
		body := c.requireStatus(httpCall{address: c.replicas[0].Listen, path: requestsPath + requestID}, http.StatusOK).body
		var violation error
		if status := gjson.GetBytes(body, "status").Str; status != "failed" {
			violation = fmt.Errorf("status=%s without a token after 4 times max_wait, expected failed", status)
		}
		testutil.ExpectKnownBug(c.t, `status=running without a token`, violation)
	})
}
