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

// runWithOneContinuingServer passes the only server of two that continues replies. The probe has tried both.
func runWithOneContinuingServer(t *testing.T, sidecarCount int, script func(c *cluster, continuing *server)) {
	runWithOneContinuingServerAndTimeout(t, sidecarCount, 0, script)
}

// runWithOneContinuingServerAndTimeout also sets resume_timeout, unless resumeTimeout is 0.
func runWithOneContinuingServerAndTimeout(t *testing.T, sidecarCount int, resumeTimeout time.Duration, script func(*cluster, *server)) {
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

func TestNoReplyStaysPausedWithoutContinuingServer(t *testing.T) {
	for name, injectFault := range listContinuingServerFaults() {
		for _, sidecarCount := range []int{0, 2} {
			t.Run(fmt.Sprintf("%s with %d sidecars", name, sidecarCount), func(t *testing.T) {
				runWithOneContinuingServerAndTimeout(t, sidecarCount, 150*time.Second, func(c *cluster, continuing *server) {
					var ids []string
					for index := range 5 { // The pool has 4 slots, so the last of these replies pauses another.
						ids = append(ids, c.submitReply(fmt.Sprint("long", index), "", 1500))
						time.Sleep(time.Second)
					}
					time.Sleep(6 * time.Second)
					injectFault(c, continuing)
					for range 40 { // An ejection needs requests that succeed elsewhere.
						_, _ = c.sendCall(c.replicas[0].buildShortRequest(), time.Second)
						time.Sleep(3 * time.Second)
					}
					expected := []string{"", "continuation_unsupported", "server_lost"}
					switch name {
					case "ejected": // Each trial of that server fails a reply's attempt.
						expected = append(expected, "attempts_exhausted")
					case "drained", "dead": // The replies wait for that server, without occupying a slot of the other.
						c.requireStatus(c.replicas[0].buildShortRequest(), http.StatusOK)
						expected = []string{"", "resume_timeout"}
					}
					for _, id := range ids {
						status := c.waitForResult(c.replicas[0], id)
						if code := status.Get("error.code").Str; !slices.Contains(expected, code) {
							t.Errorf("error code: expected one of %q, actual %q", expected, code)
						}
					}
				})
			})
		}
	}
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
		for _, id := range ids {
			c.expectState(id, `["completed",1]`, `["completed",2]`, `["completed",3]`)
		}
	})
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
	for _, id := range ids {
		if code := c.waitForResult(c.replicas[0], id).Get("error.code").Str; code != "" {
			return fmt.Errorf("error code: expected none, actual %s", code)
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
	body := c.requireStatus(httpCall{address: c.replicas[0].Listen, path: requestsPath + id}, http.StatusOK).body
	if status := gjson.GetBytes(body, "status").Str; status != "completed" {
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
				var ids []string
				for index := range 5 { // The pool has 4 slots, so the last of these replies pauses another.
					ids = append(ids, c.submitReply(fmt.Sprint("long", index), "", 1000))
					time.Sleep(time.Second)
				}
				time.Sleep(6 * time.Second)
				restore := beginAbsence(c, continuing)
				time.Sleep(40 * time.Second)
				for range 8 { // The paused replies occupy no slot, even after max_pause.
					time.Sleep(10 * time.Second)
					c.requireStatus(c.replicas[0].buildShortRequest(), http.StatusOK)
				}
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
