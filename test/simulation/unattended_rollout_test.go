package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
)

// runWithOldRevision submits streamCount streams of 30 s to oldCount servers with two slots and a sidecar each, and
// then adds a server of the next revision. script must terminate the old sidecars. Every stream must complete.
func runWithOldRevision(t *testing.T, oldCount, streamCount int, script func(c *cluster, old []*server)) {
	configure := func(c *cluster) {
		c.addSidecars(oldCount)
		c.config = c.buildConfig()
		pool := &c.config.Pools[0]
		pool.Servers, pool.ResumeTimeout = pool.Servers[:oldCount], 2*time.Minute
		for index := range pool.Servers {
			pool.Servers[index].Revision = "old"
		}
	}
	runConfiguredScript(t, oldCount+1, configure, func(c *cluster) {
		old, successor := c.servers[:oldCount], c.servers[oldCount]
		c.useEntryReplica(c.listFollowers(c.findLeader())[0])
		var ids []string
		for index := range streamCount {
			ids = append(ids, c.submitReply(fmt.Sprint("long", index), "", 1000))
			time.Sleep(8 * time.Second / time.Duration(oldCount))
		}
		c.changeServer("add_servers", successor)
		time.Sleep(time.Second)
		script(c, old)
		for _, s := range old {
			select {
			case <-s.sidecar.exited:
			case <-time.After(90 * time.Second):
				c.t.Errorf("%s: expected its exit within 90 s", s.sidecar.name)
			}
		}
		time.Sleep(time.Second)
		for _, id := range ids {
			testutil.ExpectEqual(t, "status", "completed", c.getRequestState(id))
		}
		for _, s := range old {
			s.sidecar.startProcess()
		}
	})
}

func TestLastSidecarOfRevisionFinishesPausedStreams(t *testing.T) {
	for name, interruptLeader := range map[string]func(*replica) repairFunc{
		"no majority": func(r *replica) repairFunc {
			repairs := []repairFunc{r.pauseProcess(newRandom(1)), r.cluster.listFollowers(r)[0].pauseProcess(newRandom(1))}
			return func() { repairs[0](); repairs[1]() }
		},
		"no fault":       func(*replica) repairFunc { return func() {} },
		"leader killed":  func(r *replica) repairFunc { return r.killProcess(newRandom(1)) },
		"leader cut off": func(r *replica) repairFunc { return r.disconnectFromPeers(newRandom(1)) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithOldRevision(t, 1, 3, func(c *cluster, old []*server) {
				repair := interruptLeader(c.findCatalogLeader())
				old[0].sidecar.terminate()
				time.Sleep(5 * time.Second)
				repair()
			})
		})
	}
}

func TestSidecarsThatLeaveTogetherFinishPausedStreams(t *testing.T) {
	for _, interval := range []time.Duration{0, 20 * time.Millisecond, time.Second} {
		t.Run(fmt.Sprint("interval=", interval), func(t *testing.T) {
			runWithOldRevision(t, 3, 7, func(_ *cluster, old []*server) {
				for _, s := range old {
					s.sidecar.terminate()
					time.Sleep(interval)
				}
			})
		})
	}
}

func TestLeavingServerKeepsRepliesForWhichItsOldRevisionHasNoSlots(t *testing.T) {
	runWithOldRevision(t, 2, 4, func(c *cluster, old []*server) {
		old[0].sidecar.terminate()
		time.Sleep(3 * time.Second)
		testutil.ExpectEqual(c.t, "replies on the leaving server", 2, old[0].process.GetStatus().RunningCount)
		old[1].sidecar.terminate()
	})
}

func TestSidecarThatRestartsAtOnceIsNoLongerLeaving(t *testing.T) {
	configure := func(c *cluster) {
		c.addSidecars(2)
		c.config = c.buildConfig()
	}
	runConfiguredScript(t, 2, configure, func(c *cluster) {
		time.Sleep(3 * time.Second) // Every replica connects to it.
		host := c.servers[0].sidecar
		host.terminate()
		<-host.exited
		host.startProcess()
		time.Sleep(2 * time.Second)
		status := c.requireStatus(httpCall{address: c.findLeader().Admin, path: "/admin/v1/status"}, http.StatusOK)
		testutil.ExpectEqual(c.t, "states", `["healthy","healthy"]`, gjson.GetBytes(status.body, "pools.0.servers.state").Raw)
	})
}
