package simulation

import (
	"bytes"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

// runConfiguredScript calls configure before, and script after, the start of three replicas and serverCount servers.
func runConfiguredScript(t *testing.T, serverCount int, configure, script func(c *cluster)) {
	// With several threads, the race detector of Go 1.26 can crash on the timers of a synctest bubble.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, settings{
			Seed: 1, ReplicaCount: 3, ShardCount: 1, ServerCount: serverCount, SlotCount: 2,
			TimeScale: 1, Engine: "plain", NetworkLatency: time.Millisecond, CheckpointInterval: 5 * time.Second,
		}, &operationLog{})
		defer c.stopAll()
		configure(c)
		c.startAll()
		script(c)
	})
}

func enableProbe(c *cluster) { c.config.Pools[0].Continuation = "probed" }

func (c *cluster) restartReplicas() {
	for _, r := range c.replicas {
		r.process.terminate()
		<-r.process.exited
		r.startProcess()
		c.requireNoError(waitUntilSuccess(c.checkReady))
	}
}

// submitAndDisconnect returns the ID of an accepted stream. An empty idempotencyKey lets it be abandoned.
func (c *cluster) submitAndDisconnect(prompt string, tokenCount int, idempotencyKey string) string {
	body := fmt.Sprintf(`{"model":"sim","stream":true,"messages":[{"role":"user","content":%q}],%s}`,
		prompt, simtext.Reply{Nonce: 1, TokenCount: tokenCount}.AppendField(nil))
	call := httpCall{method: http.MethodPost, address: c.replicas[0].Listen, path: chatPath, body: body, idempotencyKey: idempotencyKey}
	return c.requireStatus(call, http.StatusOK).requestID
}

// expectState compares the request's status, attempt count and error code, as a JSON array.
func (c *cluster) expectState(id string, expected ...string) {
	c.t.Helper()
	body := c.requireStatus(httpCall{address: c.replicas[0].Listen, path: requestsPath + id}, http.StatusOK).body
	if actual := gjson.GetBytes(body, "[status,attempt_count,error.code]").Raw; !slices.Contains(expected, actual) {
		c.t.Errorf("state: expected one of %s, actual %s", expected, actual)
	}
}

func TestHungServerOfColdPoolDoesNotCostMaxWait(t *testing.T) {
	const maxWait = 3 * time.Second
	configure := func(c *cluster) { c.config.Pools[0].Scheduler.MaxWait, c.config.Pools[0].MaxAttempts = maxWait, 1 }
	runConfiguredScript(t, 2, configure, func(c *cluster) {
		c.requireNoError(c.servers[0].process.SetFaults(simserver.Faults{Hang: true}))
		var ids []string
		for _, key := range []string{"a", "b", "c", "d"} {
			ids = append(ids, c.submitAndDisconnect(key, 4, key))
		}
		time.Sleep(maxWait)
		for _, id := range ids {
			c.expectState(id, `["completed",1]`, `["completed",2]`)
		}
	})
}

func TestHungPoolEndsRequestInStartTimeout(t *testing.T) {
	testCases := []struct {
		serverCount int
		limit       time.Duration
		expected    string
	}{{1, 11 * time.Second, `["failed",1,"start_timeout"]`}, {2, 23 * time.Second, `["failed",2,"start_timeout"]`}}
	for _, testCase := range testCases {
		runConfiguredScript(t, testCase.serverCount, enableProbe, func(c *cluster) {
			for _, s := range c.servers {
				c.requireNoError(s.process.SetFaults(simserver.Faults{Hang: true}))
			}
			c.restartReplicas() // The leader then knows the pool's speed only from an adopted verdict.
			id := c.submitAndDisconnect("a", 4, "a")
			time.Sleep(testCase.limit)
			c.expectState(id, testCase.expected)
		})
	}
}

func TestLongPrefillOnColdPoolRunsOnce(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		runConfiguredScript(t, serverCount, func(c *cluster) { c.TimeScale = 0.02 }, func(c *cluster) {
			id := c.submitAndDisconnect(strings.Repeat("four", 12000), 2, "a")
			time.Sleep(25 * time.Second)
			c.expectState(id, `["running",1]`)
			time.Sleep(25 * time.Second)
			c.expectState(id, `["completed",1]`)
		})
	}
}

func TestOneProbeServesAllReplicasAndRestarts(t *testing.T) {
	runConfiguredScript(t, 2, enableProbe, func(c *cluster) {
		countRecords := func() int {
			c.requireNoError(c.attemptLog.GetError())
			return bytes.Count(c.attemptBuffer.Bytes(), []byte("\n"))
		}
		time.Sleep(5 * time.Second)
		initialCount := countRecords()
		c.restartReplicas()
		time.Sleep(5 * time.Second)
		if actual := countRecords(); initialCount == 0 || actual != initialCount {
			c.t.Errorf("attempt records: expected only the %d of the first descriptions, actual %d", initialCount, actual)
		}
	})
}

func TestKeylessRequestIsAbandonedAfterGracePeriod(t *testing.T) {
	runConfiguredScript(t, 2, enableProbe, func(c *cluster) {
		polledID, abandonedID := c.submitAndDisconnect("a", 2000, ""), c.submitAndDisconnect("b", 2000, "")
		time.Sleep(c.config.Streams.AbandonAfter - time.Second)
		c.expectState(polledID, `["paused",1]`)
		time.Sleep(4 * time.Second)
		c.expectState(abandonedID, `["failed",1,"cancelled"]`)
	})
}
