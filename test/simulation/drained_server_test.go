package simulation

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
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

func TestReplyFinishesOnDrainedServerWithLongestContext(t *testing.T) {
	triggers := map[string]func(c *cluster){
		"load": func(c *cluster) {
			for index := range 3 { // The other server has 2 slots.
				c.submitReply(fmt.Sprint(index), `"max_tokens":350,`, 350)
				time.Sleep(3 * time.Second)
			}
		},
		"slowdown": func(c *cluster) {
			c.requireNoError(c.servers[0].process.SetFaults(simserver.Faults{SlowdownFactor: 40}))
			time.Sleep(10 * time.Second)
			c.requireNoError(c.servers[0].process.SetFaults(simserver.Faults{}))
		},
	}
	for name, trigger := range triggers {
		for _, key := range []string{"drain_servers", "remove_servers"} {
			for _, killsHost := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s after %s, host killed %t", name, key, killsHost), func(t *testing.T) {
					configure := func(c *cluster) {
						c.addSidecars(2)
						c.config = c.buildConfig()
						setContextLengths(1000)(c)
					}
					runConfiguredScript(t, 2, configure, func(c *cluster) {
						time.Sleep(3 * time.Second)
						c.useEntryReplica(c.listFollowers(c.findLeader())[0])
						c.servers[1].killProcess()
						time.Sleep(8 * time.Second)
						id := c.submitReply("long", "", 2000)
						c.servers[1].startProcess()
						time.Sleep(6 * time.Second)
						c.changeServer(key, c.servers[0])
						if time.Sleep(time.Second); killsHost {
							c.findLeader().killProcess(newRandom(1))
							time.Sleep(3 * time.Second)
						}
						trigger(c)
						actual := c.waitForResult(c.replicas[0], id).Get("[attempt_count,result.choices.0.finish_reason]").Raw
						testutil.ExpectEqual(t, "attempt count and finish reason", `[1,"stop"]`, actual)
					})
				})
			}
		}
	}
}
