package simulation

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/runner"
	"lengthwise/internal/testing/testutil"
)

// The partition fails the request, and delays the leader's release until the sidecar is reachable again.
func TestSidecarStopsFailedPinnedAttemptAfterLeaderCrash(t *testing.T) {
	for _, isLeaderKilled := range []bool{false, true} {
		runConfiguredScript(t, 1, func(c *cluster) {
			c.addSidecars(1)
			c.resize(3, 1, 4)
		}, func(c *cluster) {
			leader := c.findLeader()
			c.useEntryReplica(c.listFollowers(leader)[0])
			requestID := c.submitReply("pinned", twoChoices, 4000)
			time.Sleep(time.Second)
			repair := c.partitions.addPartition(partition{
				sources:      []string{c.servers[0].sidecar.name},
				destinations: []string{c.replicas[0].Name, c.replicas[1].Name, c.replicas[2].Name},
			})
			time.Sleep(2 * runner.SidecarDetachTimeout)
			c.expectState(requestID, `["failed",1,"server_lost"]`)
			if isLeaderKilled {
				leader.killProcess(newRandom(1))
			}
			repair()
			time.Sleep(30 * time.Second)
			testutil.ExpectEqual(c.t, "running attempts 30 s after the partition", 0, c.countRunningAttempts())
		})
	}
}

func TestSidecarStopsPinnedAttemptOfLostCluster(t *testing.T) {
	runConfiguredScript(t, 1, func(c *cluster) {
		c.addSidecars(1)
		c.resize(3, 1, 4)
	}, func(c *cluster) {
		c.submitReply("pinned", twoChoices, 4000)
		time.Sleep(time.Second)
		var restarts []repairFunc
		for _, r := range c.replicas {
			restarts = append(restarts, r.eraseDisk(newRandom(1)))
		}
		for _, restart := range restarts {
			c.clients.Go(restart)
		}
		c.clients.Wait()
		c.foundCluster()
		time.Sleep(30 * time.Second)
		testutil.ExpectEqual(c.t, "the attempt runs while no slot is needed", true, c.countRunningAttempts() > 0)
		c.requireStatus(c.replicas[0].buildChatCall("a", `"n":3,`), http.StatusOK)
		time.Sleep(time.Second)
		testutil.ExpectEqual(c.t, "running attempts", 0, c.countRunningAttempts())
	})
}

func TestDrainWaitsForPinnedReplyThatSurvivesForcedMembership(t *testing.T) {
	runConfiguredScript(t, 2, func(c *cluster) {
		c.addSidecars(2)
		c.resize(3, 1, 4)
	}, func(c *cluster) {
		survivor := c.replicas[0]
		c.useEntryReplica(survivor)
		c.submitReply("pinned", twoChoices, 4000)
		time.Sleep(time.Second)
		servers := c.fetchAdminJSON("status").Get("pools.0.servers")
		index := slices.IndexFunc(servers.Get("free").Array(), func(count gjson.Result) bool { return count.Int() == 2 })
		getColumn := func(name string) gjson.Result { return servers.Get(name).Array()[index] }
		for _, r := range c.replicas {
			r.killProcess(newRandom(1))
		}
		c.forcedMembers = []string{survivor.Name}
		survivor.startProcess()
		c.requireNoError(waitUntilSuccess(survivor.checkReady))
		c.requireStatus(httpCall{
			method: http.MethodPost, address: survivor.Admin, path: "/admin/v1/settings",
			body: fmt.Sprintf(`{"drain_servers":[%q]}`, getColumn("url").Str),
		}, http.StatusOK)
		time.Sleep(2 * runner.SidecarDetachTimeout)
		servers = c.fetchAdminJSON("status").Get("pools.0.servers")
		busyCount := getColumn("short").Int() + getColumn("long").Int() + getColumn("blocked").Int()
		testutil.ExpectEqual(c.t, "the attempt runs", true, c.countRunningAttempts() > 0)
		testutil.ExpectEqual(c.t, "slots for which the drain waits", 2, busyCount)
	})
}
