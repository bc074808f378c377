package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
)

// runWithDrainedRevision submits streamCount streams to the only server of a revision, adds a server of the next one,
// and applies command to the former. Every stream must complete after script, and no new request may reach that server.
func runWithDrainedRevision(t *testing.T, command string, sidecarCount, streamCount int, script func(c *cluster)) {
	configure := func(c *cluster) {
		c.addSidecars(sidecarCount)
		c.config = c.buildConfig()
		pool := &c.config.Pools[0]
		pool.Servers[0].Revision, pool.Servers[1].Revision, pool.ResumeTimeout = "1", "2", 2*time.Minute
	}
	runConfiguredScript(t, 2, configure, func(c *cluster) {
		drained, successor := c.servers[0], c.servers[1]
		c.useEntryReplica(c.listFollowers(c.findLeader())[0])
		c.changeServer("drain_servers", successor)
		var ids []string
		for index := range streamCount {
			ids = append(ids, c.submitReply(fmt.Sprint("long", index), "", 1000))
			time.Sleep(8 * time.Second)
		}
		c.changeServer("add_servers", successor)
		c.changeServer(command, drained)
		time.Sleep(time.Second)
		script(c)
		time.Sleep(time.Minute)
		for _, id := range ids {
			testutil.ExpectEqual(t, "status", "completed", c.getRequestState(id))
		}
		for index := range 3 { // The successor has 2 slots.
			c.submitReply(fmt.Sprint("short", index), "", 100)
		}
		time.Sleep(time.Second)
		testutil.ExpectEqual(t, "replies on the successor", 2, successor.process.GetStatus().RunningCount)
		testutil.ExpectEqual(t, "replies on the drained server", 0, drained.process.GetStatus().RunningCount)
	})
}

func TestLastServerOfRevisionFinishesPausedStreamsWhileItDrains(t *testing.T) {
	for _, sidecarCount := range []int{0, 2} {
		t.Run(fmt.Sprint(sidecarCount, " sidecars"), func(t *testing.T) {
			runWithDrainedRevision(t, "drain_servers", sidecarCount, 3, func(*cluster) {})
		})
	}
}

func TestStreamOnDrainedRevisionSurvivesCrashOfItsLeader(t *testing.T) {
	runWithDrainedRevision(t, "drain_servers", 0, 2, func(c *cluster) {
		leader := c.findLeader()
		leader.killProcess(newRandom(1))
		time.Sleep(3 * time.Second)
		leader.startProcess()
	})
}

func TestLastServerOfRevisionFinishesPausedStreamsBeforeItsRemoval(t *testing.T) {
	runWithDrainedRevision(t, "remove_servers", 0, 3, func(c *cluster) {
		time.Sleep(time.Minute)
		status := c.requireStatus(httpCall{address: c.findLeader().Admin, path: "/admin/v1/status"}, http.StatusOK)
		testutil.ExpectEqual(t, "servers of the pool", 1, gjson.GetBytes(status.body, "pools.0.servers.url.#").Int())
	})
}
