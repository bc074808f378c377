package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

func enableReasoningProbe(c *cluster) {
	c.config.Pools[0].Continuation, c.config.Pools[0].ReasoningContinuation = "probed", "auto"
}

func (c *cluster) submitReasoningReply(idempotencyKey string, tokenCount int) string {
	reply := simtext.Reply{Nonce: 1, TokenCount: tokenCount, ReasoningTokenCount: tokenCount - 4}
	return c.submitFields(idempotencyKey, idempotencyKey, string(reply.AppendField(nil)))
}

// submitReasoningReplies fills slotCount slots, which it expects to be free.
func (c *cluster) submitReasoningReplies(keyPrefix string, slotCount, tokenCount int) (ids []string) {
	for index := range slotCount {
		ids = append(ids, c.submitReasoningReply(fmt.Sprint(keyPrefix, index), tokenCount))
	}
	return ids
}

// countFailuresUnderPreemption sends short requests, which may be refused, and waits for the results of ids.
func (c *cluster) countFailuresUnderPreemption(ids []string) (failureCount int) {
	for range 3 {
		time.Sleep(4 * time.Second)
		_, _ = c.sendCall(c.replicas[0].buildShortRequest(), time.Second)
	}
	for _, id := range ids {
		if c.waitForResult(c.replicas[0], id).Get("error.code").Exists() {
			failureCount++
		}
	}
	return failureCount
}

func (c *cluster) getReasoningContinuation(r *replica) string {
	body := c.requireStatus(httpCall{address: r.Admin, path: "/admin/v1/status"}, http.StatusOK).body
	return gjson.GetBytes(body, "pools.0.reasoning_continuation").Str
}

func (c *cluster) replaceEngines(dropsReasoning bool) {
	for _, s := range c.servers {
		s.killProcess()
		s.dropsReasoning = dropsReasoning
	}
	time.Sleep(10 * time.Second)
	for _, s := range c.servers {
		s.startProcess()
	}
	time.Sleep(10 * time.Second)
}

func TestReasoningIsNotPreemptedAfterAllServersFailItsProbe(t *testing.T) {
	for _, sidecarCount := range []int{0, 2} {
		t.Run(fmt.Sprintf("%d sidecars", sidecarCount), func(t *testing.T) {
			runConfiguredScript(t, 2, func(c *cluster) {
				c.addSidecars(sidecarCount)
				c.config = c.buildConfig()
				enableReasoningProbe(c)
			}, func(c *cluster) {
				c.replaceEngines(true)
				// The first continuation probes the servers. TestNoReplyIsPreemptedBesideUnprobedServer covers its failure.
				c.countFailuresUnderPreemption(c.submitReasoningReplies("first", 4, 800))
				testutil.ExpectEqual(t, "failures after the probes", 0, c.countFailuresUnderPreemption(c.submitReasoningReplies("second", 4, 800)))
				for _, r := range c.replicas {
					testutil.ExpectEqual(t, "reasoning_continuation of "+r.Name, "none", c.getReasoningContinuation(r))
				}

				c.replaceEngines(false)
				c.waitForResult(c.replicas[0], c.submitReasoningReply("repaired", 8))
				time.Sleep(2 * time.Second)
				for _, r := range c.replicas {
					testutil.ExpectEqual(t, "reasoning_continuation of "+r.Name+" after the repair", "field", c.getReasoningContinuation(r))
				}
			})
		})
	}
}

// checkReasoningSurvivesCrashOfAddedServer first restarts a replica, which so adopts the pool's negative result.
func (c *cluster) checkReasoningSurvivesCrashOfAddedServer(added *server) {
	c.restartUntilReady(c.replicas[1])
	c.changeServer("add_servers", added)
	time.Sleep(10 * time.Second)
	for _, r := range c.replicas {
		testutil.ExpectEqual(c.t, "reasoning_continuation of "+r.Name+" after the addition", "field", c.getReasoningContinuation(r))
	}
	ids := c.submitReasoningReplies("added", 3, 400)
	time.Sleep(2 * time.Second)
	added.killProcess()
	time.Sleep(3 * time.Second)
	added.startProcess()
	testutil.ExpectEqual(c.t, "failures after the addition", 0, c.countFailuresUnderPreemption(ids))
}

func TestRunningReasoningSurvivesLossOfOnlyServerThatContinuesIt(t *testing.T) {
	for _, name := range []string{"drained", "removed", "dead"} {
		for _, sidecarCount := range []int{0, 2} {
			t.Run(fmt.Sprintf("%s with %d sidecars", name, sidecarCount), func(t *testing.T) {
				runConfiguredScript(t, 2, func(c *cluster) {
					c.addSidecars(sidecarCount)
					c.config, c.servers[1].dropsReasoning = c.buildConfig(), true
					enableReasoningProbe(c)
				}, func(c *cluster) {
					continuing, other := c.servers[0], c.servers[1]
					other.killProcess()
					time.Sleep(5 * time.Second)
					id := c.submitReasoningReply("probe", 600)
					other.startProcess()
					time.Sleep(5 * time.Second)
					continuing.killProcess() // The continuation probes the other server, and then waits.
					time.Sleep(5 * time.Second)
					continuing.startProcess()
					testutil.ExpectEqual(t, "status", "completed", c.waitForResult(c.replicas[0], id).Get("status").Str)

					var ids []string
					for index := range 4 {
						id := c.submitReasoningReply(fmt.Sprint("long", index), 1000)
						time.Sleep(time.Second)
						if other.process.GetStatus().RunningCount > len(ids) {
							ids = append(ids, id)
						}
					}
					testutil.ExpectEqual(t, "replies on the other server", 2, len(ids))
					listContinuingServerFaults()[name](c, continuing)
					testutil.ExpectEqual(t, "failures", 0, c.countFailuresUnderPreemption(ids))
					if time.Sleep(10 * time.Second); name == "removed" { // Replies have finished on that server, too.
						testutil.ExpectEqual(t, "reasoning_continuation", "none", c.getReasoningContinuation(c.replicas[0]))
						c.checkReasoningSurvivesCrashOfAddedServer(continuing)
					}
				})
			})
		}
	}
}

// configureEngine selects the simulated vLLM, which continues reasoning only with the fields of its own adapter.
func (c *cluster) configureEngine(engineName string) {
	var err error
	c.quirks, err = simserver.GetEngineQuirks(simserver.EngineVLLM)
	testutil.RequireNoError(c.t, err)
	c.config = c.buildConfig()
	enableReasoningProbe(c)
	c.config.Pools[0].Engine = engineName
}

func (c *cluster) restartUntilReady(restarted *replica) {
	restarted.process.terminate()
	<-restarted.process.exited
	restarted.startProcess()
	c.requireNoError(waitUntilSuccess(c.checkReady))
}

// expectReasoningToSurviveRollingRestart restarts the replicas with options under which reasoning is continued.
func (c *cluster) expectReasoningToSurviveRollingRestart() {
	for _, restarted := range c.replicas {
		c.restartUntilReady(restarted)
		time.Sleep(10 * time.Second)
		for round := range 2 {
			ids := c.submitReasoningReplies(fmt.Sprint(restarted.Name, round), 4, 800)
			testutil.ExpectEqual(c.t, "failures after the restart of "+restarted.Name, 0, c.countFailuresUnderPreemption(ids))
		}
	}
	for _, r := range c.replicas {
		testutil.ExpectEqual(c.t, "final reasoning_continuation of "+r.Name, "field", c.getReasoningContinuation(r))
	}
}

func TestReasoningIsNotTurnedOnByResultOfOtherEngineOptions(t *testing.T) {
	runConfiguredScript(t, 2, func(c *cluster) { c.configureEngine("generic") }, func(c *cluster) {
		c.configureEngine("vllm")
		c.expectReasoningToSurviveRollingRestart()
	})
}

func TestReasoningIsNotTurnedOnBySidecarWithOtherEngineOptions(t *testing.T) {
	runConfiguredScript(t, 2, func(c *cluster) {
		c.addSidecars(2)
		c.configureEngine("generic")
	}, func(c *cluster) {
		c.configureEngine("vllm")
		c.expectReasoningToSurviveRollingRestart()
	})
}

func TestReplicasWithNewEngineOptionKeepProbeResultOfFullPool(t *testing.T) {
	runConfiguredScript(t, 2, func(c *cluster) {
		c.addSidecars(2)
		c.configureEngine("auto")
	}, func(c *cluster) {
		c.submitReasoningReplies("long", 4, 10000)
		time.Sleep(2 * time.Second)
		c.configureEngine("vllm")
		for _, r := range c.replicas {
			c.restartUntilReady(r)
			testutil.ExpectEqual(t, "reasoning_continuation of "+r.Name, "field", c.getReasoningContinuation(r))
		}
	})
}

func TestReasoningSurvivesEngineOptionThatCannotContinueIt(t *testing.T) {
	runConfiguredScript(t, 2, func(c *cluster) { c.configureEngine("vllm") }, func(c *cluster) {
		c.configureEngine("generic")
		for _, r := range c.replicas {
			c.restartUntilReady(r)
		}
		time.Sleep(10 * time.Second)
		var err error
		if failureCount := c.countFailuresUnderPreemption(c.submitReasoningReplies("first", 4, 800)); failureCount > 0 {
			err = fmt.Errorf("failures: expected 0, actual %d", failureCount)
		}
		testutil.ExpectEqual(t, "failures after the probes", 0, c.countFailuresUnderPreemption(c.submitReasoningReplies("second", 4, 800)))
		c.checkNoError(err)
	})
}

func TestReplyEndsIfOnlyNonContinuingServerHasLongestContext(t *testing.T) {
	runConfiguredScript(t, 2, func(c *cluster) {
		setContextLengths(400)(c)
		c.servers[0].ignoresContinuation = true
		enableProbe(c)
	}, func(c *cluster) {
		long, short := c.servers[0], c.servers[1]
		short.killProcess()
		time.Sleep(5 * time.Second)
		id := c.submitReply("a", `"max_tokens":385,`, 380)
		short.startProcess()
		time.Sleep(5 * time.Second)
		long.killProcess()
		time.Sleep(5 * time.Second)
		long.startProcess()
		time.Sleep(2 * time.Minute)
		body := c.requireStatus(httpCall{address: c.replicas[0].Listen, path: requestsPath + id}, http.StatusOK).body
		var err error
		if status := gjson.GetBytes(body, "status").Str; status != "completed" && status != "failed" {
			err = fmt.Errorf("status: expected completed or failed, actual %s", status)
		}
		c.checkNoError(err)
	})
}

func TestPausedReasoningEndsAfterItsContinuationIsConfiguredOff(t *testing.T) {
	runConfiguredScript(t, 2, enableReasoningProbe, func(c *cluster) {
		id := c.submitReasoningReply("a", 2000)
		time.Sleep(2 * time.Second)
		for _, s := range c.servers {
			s.killProcess()
		}
		c.config = c.buildConfig() // It has continuation: prefill, and so no continuation of reasoning.
		c.config.Pools[0].ResumeTimeout = time.Minute
		for _, r := range c.replicas {
			r.process.terminate()
			<-r.process.exited
			r.startProcess()
			time.Sleep(10 * time.Second)
		}
		c.servers[0].startProcess()
		testutil.ExpectEqual(t, "error code", "resume_timeout", c.waitForResult(c.replicas[0], id).Get("error.code").Str)
	})
}
