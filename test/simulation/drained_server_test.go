package simulation

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestDrainedServerCountsNoTokens(t *testing.T) {
	runConfiguredScript(t, 2, func(c *cluster) { c.config.Pools[0].Engine = "vllm" }, func(c *cluster) {
		drained := c.servers[0]
		var drainedCount, totalCount atomic.Int64
		defer c.serveWithErrors(func(request *http.Request) int {
			if request.URL.Path != "/tokenize" {
				return 0
			}
			if totalCount.Add(1); strings.HasPrefix(request.Host, drained.name) {
				drainedCount.Add(1)
			}
			return http.StatusNotFound
		})()
		c.changeServer("drain_servers", drained)
		time.Sleep(time.Second)
		for range 30 {
			c.requireStatus(httpCall{
				method: http.MethodPost, address: c.replicas[0].Listen, path: "/v1/messages/count_tokens",
				body: `{"model":"sim","messages":[{"role":"user","content":"a"}]}`,
			}, http.StatusOK)
		}
		testutil.ExpectEqual(t, "any server was asked", true, totalCount.Load() > 0)
		testutil.ExpectEqual(t, "calls to the drained server", 0, drainedCount.Load())
	})
}

func TestDrainedServerGetsNoProbe(t *testing.T) {
	runConfiguredScript(t, 2, enableProbe, func(c *cluster) {
		drained := c.servers[0]
		c.changeServer("drain_servers", drained)
		time.Sleep(time.Second)
		previousCount := drained.process.GetStatus().StartedCount
		c.restartReplicasTogether()
		c.requireStatus(c.replicas[0].buildShortRequest(), http.StatusOK)
		testutil.ExpectEqual(t, "generations on the drained server", previousCount, drained.process.GetStatus().StartedCount)
	})
}
