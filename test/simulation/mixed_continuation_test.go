package simulation

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/scheduling/cell"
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

// runWithOneContinuingServer passes the only server of two that continues replies. The probe has tried both.
func runWithOneContinuingServer(t *testing.T, sidecarCount int, script func(c *cluster, continuing *server)) {
	configure := func(c *cluster) {
		c.addSidecars(sidecarCount)
		c.config = c.buildConfig()
		c.servers[0].ignoresContinuation = true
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

func TestNoReplyStaysPausedAfterRemovalOfOnlyContinuingServer(t *testing.T) {
	for _, sidecarCount := range []int{0, 2} {
		t.Run(fmt.Sprintf("%d sidecars", sidecarCount), func(t *testing.T) {
			runWithOneContinuingServer(t, sidecarCount, func(c *cluster, continuing *server) {
				ids := c.submitRepliesWithPause(1500)
				c.changeServer("remove_servers", continuing)
				time.Sleep(2 * time.Minute)
				expected := []string{"", "continuation_unsupported", "server_lost"}
				for _, id := range ids {
					if code := c.waitForResult(c.replicas[0], id).Get("error.code").Str; !slices.Contains(expected, code) {
						t.Errorf("error code: expected one of %q, actual %q", expected, code)
					}
				}
			})
		})
	}
}

func TestPausedRepliesBlockNoSlotWithoutContinuingServer(t *testing.T) {
	runWithOneContinuingServer(t, 0, func(c *cluster, continuing *server) {
		c.submitRepliesWithPause(1500)
		continuing.killProcess()
		time.Sleep(2 * time.Minute) // The replies that ran on the other server have finished.
		var err error
		for range 8 {
			time.Sleep(10 * time.Second)
			result, callErr := c.sendCall(c.replicas[0].buildShortRequest(), time.Minute)
			c.requireNoError(callErr)
			if result.statusCode != http.StatusOK {
				err = fmt.Errorf("status of a new request: expected 200, actual %d", result.statusCode)
			}
		}
		testutil.ExpectKnownBug(t, err)
	})
}

func TestNoReplyStaysPausedBehindEjectedContinuingServer(t *testing.T) {
	runWithOneContinuingServer(t, 0, func(c *cluster, continuing *server) {
		ids := c.submitRepliesWithPause(1500)
		listContinuingServerFaults()["ejected"](c, continuing)
		for range 40 { // An ejection needs requests that succeed elsewhere.
			_, _ = c.sendCall(c.replicas[0].buildShortRequest(), time.Second)
			time.Sleep(3 * time.Second)
		}
		time.Sleep(90 * time.Second)
		var err error
		for _, id := range ids {
			if status := c.getRequestState(id); status != "completed" && status != "failed" {
				err = fmt.Errorf("status: expected completed or failed, actual %s", status)
			}
		}
		testutil.ExpectKnownBug(t, err)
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
		testutil.ExpectEqual(t, "replies on the continuing server", 1, continuing.process.GetStatus().RunningCount)
		continuing.killProcess()
		for range 10 {
			time.Sleep(3 * time.Second)
			c.requireStatus(c.replicas[0].buildShortRequest(), http.StatusOK)
		}
		continuing.startProcess()
		time.Sleep(20 * time.Second)
		var violation error
		for _, id := range ids {
			testutil.ExpectEqual(t, "status", "completed", c.getRequestState(id))
			if actual := c.readStatusField(c.replicas[0], id, "attempt_count").Int(); actual > 3 {
				violation = fmt.Errorf("attempt_count: expected at most 3, actual %d", actual)
			}
		}
		testutil.ExpectKnownBug(t, violation)
	})
}

func TestPausedReplyEndsAtResumeTimeoutWithoutContinuingServer(t *testing.T) {
	for _, name := range []string{"drained", "dead"} {
		for _, sidecarCount := range []int{0, 2} {
			configure := func(c *cluster) {
				c.addSidecars(sidecarCount)
				c.config = c.buildConfig()
				c.servers[0].ignoresContinuation, c.config.Pools[0].ResumeTimeout = true, 150*time.Second
				enableProbe(c)
			}
			runConfiguredScript(t, 2, configure, func(c *cluster) {
				time.Sleep(5 * time.Second)
				ids := c.submitRepliesWithPause(1500)
				listContinuingServerFaults()[name](c, c.servers[1])
				time.Sleep(2 * time.Minute)
				for _, id := range ids {
					if code := c.waitForResult(c.replicas[0], id).Get("error.code").Str; code != "" && code != "resume_timeout" {
						t.Errorf("%s with %d sidecars: expected resume_timeout or no error, actual %s", name, sidecarCount, code)
					}
				}
			})
		}
	}
}

func TestReplyLeavesCellWithoutContinuingServer(t *testing.T) {
	configure := func(c *cluster) {
		enableProbe(c)
		for _, s := range c.servers {
			s.ignoresContinuation = cell.FindServerCell(s.getPoolURL(), 2) != cell.FindServerCell(c.servers[0].getPoolURL(), 2)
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

// The initial probe passes on the first server, and does not try the second.
func TestNoReplyIsPreemptedBesideUnprobedServer(t *testing.T) {
	configure := func(c *cluster) {
		c.servers[1].ignoresContinuation = true
		enableProbe(c)
	}
	runConfiguredScript(t, 2, configure, func(c *cluster) {
		time.Sleep(5 * time.Second)
		testutil.ExpectKnownBug(t, c.checkRepliesSurviveDrain(c.servers[0]))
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

// A sidecar receives the state of its pool only with the start of an attempt.
func TestStoppingSidecarLearnsOfDrainWithoutNewAttempt(t *testing.T) {
	runWithOneContinuingServer(t, 2, func(c *cluster, continuing *server) {
		c.changeServer("drain_servers", c.servers[0])
		c.submitReply("other", "", 700) // The next reply then starts on the idle server.
		c.changeServer("add_servers", c.servers[0])
		time.Sleep(3 * time.Second)
		id := c.submitReply("a", "", 700)
		time.Sleep(time.Second)
		c.changeServer("drain_servers", continuing)
		testutil.ExpectKnownBug(t, c.checkReplySurvivesSidecarShutdown(id))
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
				time.Sleep(2 * time.Minute)
				restore()
				for _, id := range ids {
					testutil.ExpectEqual(t, "status", "completed", c.waitForResult(c.replicas[0], id).Get("status").Str)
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
