package simulation

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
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

// runOnLongestContext passes a keyless reply of tokenCount tokens that runs on c.servers[0], whose context of 4096 tokens
// exceeds the other server's 1000. disconnect closes the reply's stream.
func runOnLongestContext(t *testing.T, tokenCount int, script func(c *cluster, id string, disconnect func())) {
	configure := func(c *cluster) {
		setContextLengths(1000)(c)
		c.config.Pools[0].ResumeTimeout = time.Minute
	}
	runConfiguredScript(t, 2, configure, func(c *cluster) {
		time.Sleep(3 * time.Second)
		c.useEntryReplica(c.listFollowers(c.findLeader())[0])
		c.servers[1].killProcess()
		time.Sleep(8 * time.Second)
		body := fmt.Sprintf(`{"model":"sim","stream":true,"messages":[{"role":"user","content":"a"}],%s}`,
			simtext.Reply{Nonce: 1, TokenCount: tokenCount}.AppendField(nil))
		ctx, disconnect := context.WithCancel(c.ctx)
		defer disconnect()
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.replicas[0].Listen+chatPath, strings.NewReader(body))
		c.requireNoError(err)
		request.Header.Set("Authorization", "Bearer "+apiKey)
		response, err := c.client.Do(request)
		c.requireNoError(err)
		c.clients.Go(func() {
			defer response.Body.Close()
			_, _ = io.Copy(io.Discard, response.Body) // The script checks the stored result.
		})
		c.servers[1].startProcess()
		time.Sleep(6 * time.Second)
		script(c, response.Header.Get("X-Request-Id"), disconnect)
	})
}

func TestReplyOnDrainedServerSurvivesRestartAndReconnect(t *testing.T) {
	triggers := map[string]func(c *cluster, disconnect func()){
		"restart": func(c *cluster, _ func()) { c.findLeader().stopInOrder() },
		"reconnect": func(_ *cluster, disconnect func()) {
			disconnect()
			time.Sleep(5 * time.Second)
		},
	}
	for name, trigger := range triggers {
		for _, key := range []string{"drain_servers", "remove_servers"} {
			t.Run(name+" after "+key, func(t *testing.T) {
				runOnLongestContext(t, 2000, func(c *cluster, id string, disconnect func()) {
					c.changeServer(key, c.servers[0])
					time.Sleep(time.Second)
					trigger(c, disconnect)
					actual := c.waitForResult(c.replicas[0], id).Get("[attempt_count,result.choices.0.finish_reason]").Raw
					testutil.ExpectEqual(t, "attempt count and finish reason", `[1,"stop"]`, actual)
				})
			})
		}
	}
}

func TestReplyIsNotTruncatedAfterLossOfRemovedServer(t *testing.T) {
	const lostOutcome = `["failed","resume_timeout"]`
	killLeader := func(c *cluster) { c.findLeader().killProcess(newRandom(1)) }
	faults := map[string]struct {
		inject func(c *cluster)
		// expected is empty if the removed server must complete the reply.
		expected string
	}{
		"server":            {func(c *cluster) { c.servers[0].killProcess() }, lostOutcome},
		"leader and server": {func(c *cluster) { killLeader(c); c.servers[0].killProcess() }, lostOutcome},
		"leader":            {killLeader, ""},
	}
	cases := map[string]struct {
		tokenCount int
		delay      time.Duration
	}{"fits": {600, time.Second}, "fills": {2000, time.Second}, "exceeds at its resume": {2000, 25 * time.Second}}
	for faultName, fault := range faults {
		for name, testCase := range cases {
			t.Run(faultName+" killed, reply "+name, func(t *testing.T) {
				runOnLongestContext(t, testCase.tokenCount, func(c *cluster, id string, _ func()) {
					c.changeServer("remove_servers", c.servers[0])
					time.Sleep(testCase.delay)
					fault.inject(c)
					time.Sleep(5 * time.Second)
					actual := c.waitForResult(c.replicas[0], id).Get(
						"[status,error.code,result.choices.0.finish_reason,result.usage.completion_tokens]").Raw
					expected := cmp.Or(fault.expected, fmt.Sprintf(`["completed","stop",%d]`, testCase.tokenCount))
					testutil.ExpectEqual(t, "outcome", expected, actual)
				})
			})
		}
	}
}

func TestReplyThatFillsContextOfRemovedServerCompletes(t *testing.T) {
	runOnLongestContext(t, 5000, func(c *cluster, id string, _ func()) {
		c.changeServer("remove_servers", c.servers[0])
		time.Sleep(time.Minute)
		actual := c.waitForResult(c.replicas[0], id).Get("[attempt_count,result.choices.0.finish_reason]").Raw
		testutil.ExpectEqual(t, "attempt count and finish reason", `[1,"length"]`, actual)
	})
}
