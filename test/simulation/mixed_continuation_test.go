package simulation

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
)

// changeServer applies a live setting such as drain_servers to s.
func (c *cluster) changeServer(key string, s *server) {
	body := fmt.Sprintf(`{%q:[%q]}`, key, s.getPoolURL())
	call := httpCall{method: http.MethodPost, address: c.replicas[0].Admin, path: "/admin/v1/settings", body: body}
	c.requireStatus(call, http.StatusOK)
}

// getRequestState returns the field status of the request id, without waiting for its result.
func (c *cluster) getRequestState(id string) string {
	body := c.requireStatus(httpCall{address: c.replicas[0].Listen, path: requestsPath + id}, http.StatusOK).body
	return gjson.GetBytes(body, "status").Str
}

// runWithOneContinuingServer passes the only server of two that continues replies.
func runWithOneContinuingServer(t *testing.T, sidecarCount int, script func(c *cluster, continuing *server)) {
	runWithOneContinuingServerAndTimeout(t, sidecarCount, 0, script)
}

// runWithOneContinuingServerAndTimeout also sets resume_timeout, unless resumeTimeout is 0.
func runWithOneContinuingServerAndTimeout(
	t *testing.T, sidecarCount int, resumeTimeout time.Duration, script func(*cluster, *server),
) {
	configure := func(c *cluster) {
		c.addSidecars(sidecarCount)
		c.config = c.buildConfig()
		c.servers[0].ignoresContinuation, c.config.Pools[0].ResumeTimeout = true, resumeTimeout
		enableProbe(c)
	}
	runConfiguredScript(t, 2, configure, func(c *cluster) {
		time.Sleep(5 * time.Second)
		script(c, c.servers[1])
	})
}

func listContinuingServerFaults() map[string]func(c *cluster, s *server) {
	return map[string]func(c *cluster, s *server){
		"drained": func(c *cluster, s *server) { c.changeServer("drain_servers", s) },
		"removed": func(c *cluster, s *server) { c.changeServer("remove_servers", s) },
		"dead":    func(_ *cluster, s *server) { s.killProcess() },
		"ejected": func(c *cluster, s *server) {
			c.requireNoError(s.process.SetFaults(simserver.Faults{CutAfterTokenCount: 1, ErrorStatus: http.StatusInternalServerError}))
		},
	}
}

// submitRepliesWithPause submits 5 replies to a pool of 4 slots, so the last of them pauses another.
func (c *cluster) submitRepliesWithPause(tokenCount int) (ids []string) {
	for index := range 5 {
		ids = append(ids, c.submitReply(fmt.Sprint("long", index), "", tokenCount))
		time.Sleep(time.Second)
	}
	time.Sleep(6 * time.Second)
	return ids
}

// runWithFaultOfContinuingServer passes the replies of submitRepliesWithPause, for each fault and kind of runner.
func runWithFaultOfContinuingServer(t *testing.T, script func(c *cluster, faultName string, ids []string)) {
	for name, injectFault := range listContinuingServerFaults() {
		for _, sidecarCount := range []int{0, 2} {
			t.Run(fmt.Sprintf("%s with %d sidecars", name, sidecarCount), func(t *testing.T) {
				runWithOneContinuingServerAndTimeout(t, sidecarCount, 150*time.Second, func(c *cluster, continuing *server) {
					ids := c.submitRepliesWithPause(1500)
					injectFault(c, continuing)
					script(c, name, ids)
				})
			})
		}
	}
}

// expectResultsAfterShortRequests sends short requests for two minutes. Each reply must then end as its fault allows.
func (c *cluster) expectResultsAfterShortRequests(faultName string, ids []string) {
	for range 40 {
		_, _ = c.sendCall(c.replicas[0].buildShortRequest(), time.Second)
		time.Sleep(3 * time.Second)
	}
	c.requireStatus(c.replicas[0].buildShortRequest(), http.StatusOK)
	expected := []string{"", "resume_timeout"}
	if faultName == "ejected" { // Each attempt on that server fails.
		expected = append(expected, "attempts_exhausted")
	}
	for _, id := range ids {
		if code := c.waitForResult(c.replicas[0], id).Get("error.code").Str; !slices.Contains(expected, code) {
			c.t.Errorf("error code: expected one of %q, actual %q", expected, code)
		}
	}
}

func TestNoReplyStaysPausedWithoutContinuingServer(t *testing.T) {
	runWithFaultOfContinuingServer(t, (*cluster).expectResultsAfterShortRequests)
}

func TestPausedRepliesBlockNoSlotWithoutContinuingServer(t *testing.T) {
	runWithFaultOfContinuingServer(t, func(c *cluster, _ string, _ []string) {
		time.Sleep(50 * time.Second) // The replies that ran on the other server have finished.
		for range 9 {
			time.Sleep(10 * time.Second)
			c.requireStatus(c.replicas[0].buildShortRequest(), http.StatusOK)
		}
	})
}

func TestNoReplyStaysPausedBehindEjectedContinuingServer(t *testing.T) {
	runWithOneContinuingServerAndTimeout(t, 0, 150*time.Second, func(c *cluster, continuing *server) {
		ids := c.submitRepliesWithPause(1500)
		listContinuingServerFaults()["ejected"](c, continuing)
		for range 40 { // An ejection needs requests that succeed elsewhere.
			_, _ = c.sendCall(c.replicas[0].buildShortRequest(), time.Second)
			time.Sleep(3 * time.Second)
		}
		time.Sleep(90 * time.Second)
		for _, id := range ids {
			if status := c.getRequestState(id); status != "completed" && status != "failed" {
				t.Errorf("status: expected completed or failed, actual %s", status)
			}
		}
	})
}

// The second server fails the probe only for reasoning, which the replies lack.
func TestTextReplyContinuesOnServerThatDropsReasoning(t *testing.T) {
	runConfiguredScript(t, 2, func(c *cluster) {
		c.servers[1].dropsReasoning = true
		enableReasoningProbe(c)
	}, func(c *cluster) {
		continuing, other := c.servers[0], c.servers[1]
		other.killProcess()
		time.Sleep(5 * time.Second)
		id := c.submitReasoningReply("probe", 600)
		other.startProcess()
		time.Sleep(5 * time.Second)
		continuing.killProcess() // The continuation probes the other server.
		time.Sleep(5 * time.Second)
		continuing.startProcess()
		testutil.ExpectEqual(t, "status", "completed", c.waitForResult(c.replicas[0], id).Get("status").Str)

		ids := []string{c.submitReply("a", "", 300), c.submitReply("b", "", 300)}
		time.Sleep(2 * time.Second)
		testutil.ExpectEqual(t, "replies on the first server", 1, continuing.process.GetStatus().RunningCount)
		continuing.killProcess()
		time.Sleep(20 * time.Second)
		for _, id := range ids {
			c.expectState(id, `["completed",1]`, `["completed",2]`)
		}
	})
}

func TestNoReplyIsPreemptedWithoutContinuingServer(t *testing.T) {
	for _, name := range []string{"drained", "removed", "dead"} {
		for _, sidecarCount := range []int{0, 2} {
			t.Run(fmt.Sprintf("%s with %d sidecars", name, sidecarCount), func(t *testing.T) {
				runWithOneContinuingServer(t, sidecarCount, func(c *cluster, continuing *server) {
					var ids []string
					for index := range 4 {
						id := c.submitReply(fmt.Sprint("long", index), "", 1000)
						time.Sleep(time.Second)
						if c.servers[0].process.GetStatus().RunningCount > len(ids) {
							ids = append(ids, id)
						}
					}
					testutil.ExpectEqual(t, "replies on the other server", 2, len(ids))
					listContinuingServerFaults()[name](c, continuing)
					for range 5 {
						time.Sleep(3 * time.Second)
						_, _ = c.sendCall(c.replicas[0].buildShortRequest(), time.Second) // It may be refused.
					}
					time.Sleep(30 * time.Second)
					for _, id := range ids {
						c.expectState(id, `["completed",1]`)
					}
				})
			})
		}
	}
}

func TestReplyWaitsForRestartOfOnlyContinuingServer(t *testing.T) {
	runWithOneContinuingServer(t, 0, func(c *cluster, continuing *server) {
		ids := []string{c.submitReply("a", "", 300), c.submitReply("b", "", 300)}
		time.Sleep(2 * time.Second)
		testutil.ExpectEqual(t, "replies on the continuing server", 2, continuing.process.GetStatus().RunningCount)
		continuing.killProcess()
		for range 10 {
			time.Sleep(3 * time.Second)
			c.requireStatus(c.replicas[0].buildShortRequest(), http.StatusOK)
		}
		continuing.startProcess()
		time.Sleep(20 * time.Second)
		for _, id := range ids {
			c.expectState(id, `["completed",2]`, `["completed",3]`)
		}
	})
}

func TestReplyLeavesCellWithoutContinuingServer(t *testing.T) {
	configure := func(c *cluster) {
		enableProbe(c)
		for _, s := range c.servers {
			s.ignoresContinuation = c.findCell(s) != c.findCell(c.servers[0])
		}
	}
	runConfiguredScript(t, twoCellServerCount, configure, func(c *cluster) {
		var ids []string
		for index := range 8 {
			ids = append(ids, c.submitReply(fmt.Sprint("key", index), "", 100))
		}
		time.Sleep(time.Second)
		for _, s := range c.servers {
			if s.process.GetStatus().RunningCount > 0 {
				s.killProcess()
			}
		}
		time.Sleep(10 * time.Second)
		for _, id := range ids {
			status := gjson.ParseBytes(c.requireStatus(httpCall{address: c.replicas[0].Listen, path: requestsPath + id}, http.StatusOK).body)
			testutil.ExpectEqual(t, "status", "completed", status.Get("status").Str)
		}
	})
}

// checkRepliesSurviveDrain fills both servers, drains one, and sends a short request, which may be refused.
func (c *cluster) checkRepliesSurviveDrain(drained *server) error {
	var ids []string
	for index := range 4 {
		ids = append(ids, c.submitReply(fmt.Sprint("long", index), "", 1000))
	}
	c.changeServer("drain_servers", drained)
	time.Sleep(10 * time.Second)
	_, _ = c.sendCall(c.replicas[0].buildShortRequest(), time.Second)
	time.Sleep(90 * time.Second)
	for _, id := range ids {
		if status := c.getRequestState(id); status != "completed" {
			return fmt.Errorf("status: expected completed, actual %s", status)
		}
	}
	return nil
}

func TestNoReplyIsPreemptedAfterNegativeResultExpires(t *testing.T) {
	runWithOneContinuingServer(t, 0, func(c *cluster, continuing *server) {
		time.Sleep(6 * time.Minute)
		c.checkNoError(c.checkRepliesSurviveDrain(continuing))
	})
}

func TestNoReplyIsPreemptedBesideUnprobedServer(t *testing.T) {
	configure := func(c *cluster) {
		c.servers[1].ignoresContinuation = true
		enableProbe(c)
	}
	runConfiguredScript(t, 2, configure, func(c *cluster) {
		time.Sleep(5 * time.Second)
		c.checkNoError(c.checkRepliesSurviveDrain(c.servers[0]))
	})
}

func TestRestartedReplicasKnowWhichServersFailedProbe(t *testing.T) {
	for _, idleTime := range []time.Duration{0, 6 * time.Minute} {
		t.Run(fmt.Sprint("after ", idleTime), func(t *testing.T) {
			runWithOneContinuingServer(t, 0, func(c *cluster, continuing *server) {
				time.Sleep(idleTime)
				c.restartReplicas()
				time.Sleep(5 * time.Second)
				c.checkNoError(c.checkRepliesSurviveDrain(continuing))
			})
		})
	}
}

// checkReplySurvivesSidecarShutdown stops the first sidecar while the reply id needs less than its grace period.
func (c *cluster) checkReplySurvivesSidecarShutdown(id string) error {
	time.Sleep(8 * time.Second)
	host := c.servers[0].sidecar
	testutil.ExpectEqual(c.t, "replies behind the sidecar", 1, c.servers[0].process.GetStatus().RunningCount)
	host.terminate()
	<-host.exited
	host.startProcess()
	time.Sleep(20 * time.Second)
	if status := c.getRequestState(id); status != "completed" {
		return fmt.Errorf("status: expected completed, actual %s", status)
	}
	return nil
}

func TestStoppingSidecarFinishesReplyWithoutContinuingServer(t *testing.T) {
	runWithOneContinuingServer(t, 2, func(c *cluster, continuing *server) {
		c.changeServer("drain_servers", continuing)
		time.Sleep(3 * time.Second)
		c.checkNoError(c.checkReplySurvivesSidecarShutdown(c.submitReply("a", "", 700)))
	})
}

func TestStoppingSidecarLearnsOfDrainWithoutNewAttempt(t *testing.T) {
	runWithOneContinuingServer(t, 2, func(c *cluster, continuing *server) {
		for _, key := range []string{"first", "second"} { // They take the slots of the continuing server.
			c.submitReply(key, "", 700)
		}
		id := c.submitReply("a", "", 700)
		time.Sleep(time.Second)
		c.changeServer("drain_servers", continuing)
		c.checkNoError(c.checkReplySurvivesSidecarShutdown(id))
	})
}

func TestPausedReplyWaitsForReturnOfOnlyContinuingServer(t *testing.T) {
	absences := map[string]func(c *cluster, continuing *server) (restore func()){
		"outage of the pool": func(c *cluster, continuing *server) func() {
			continuing.killProcess()
			c.servers[0].killProcess()
			time.Sleep(70 * time.Second)
			c.servers[0].startProcess()
			return continuing.startProcess
		},
		"drain": func(c *cluster, continuing *server) func() {
			c.changeServer("drain_servers", continuing)
			return func() { c.changeServer("add_servers", continuing) }
		},
	}
	for name, beginAbsence := range absences {
		t.Run(name, func(t *testing.T) {
			runWithOneContinuingServer(t, 0, func(c *cluster, continuing *server) {
				ids := c.submitRepliesWithPause(1000)
				restore := beginAbsence(c, continuing)
				time.Sleep(40 * time.Second)
				for range 8 { // The paused replies occupy no slot, even after max_pause.
					time.Sleep(10 * time.Second)
					c.requireStatus(c.replicas[0].buildShortRequest(), http.StatusOK)
				}
				restore()
				for index, id := range ids {
					expected := `["completed"]`
					if name != "drain" && (index == 2 || index == 3) { // They ran on the other server, and were lost with it.
						expected = `["failed","server_lost"]`
					}
					testutil.ExpectEqual(t, "state", expected, c.waitForResult(c.replicas[0], id).Get("[status,error.code]").Raw)
				}
			})
		})
	}
}

func TestStoppingReplicaFinishesReplyWhileOnlyContinuingServerIsDown(t *testing.T) {
	runWithOneContinuingServer(t, 0, func(c *cluster, continuing *server) {
		leader := c.findLeader()
		follower := c.listFollowers(leader)[0]
		c.useEntryReplica(follower)
		continuing.killProcess()
		time.Sleep(5 * time.Second)
		id := c.submitReply("a", "", 700)
		time.Sleep(2 * time.Second)
		leader.process.terminate()
		<-leader.process.exited
		leader.startProcess()
		time.Sleep(30 * time.Second)
		c.expectState(id, `["completed",1]`)
	})
}

func TestStoppingSidecarKeepsReplyOfLastServer(t *testing.T) {
	runConfiguredScript(t, 2, func(c *cluster) { c.addSidecars(2); c.config = c.buildConfig() }, func(c *cluster) {
		c.changeServer("drain_servers", c.servers[1])
		id := c.submitReply("a", "", 700)
		c.checkNoError(c.checkReplySurvivesSidecarShutdown(id))
		c.expectState(id, `["completed",1]`)
	})
}
