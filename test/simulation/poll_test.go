package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestPollSurvivesCrashOfReplica(t *testing.T) {
	// The indexes refer to the leader and its two followers.
	for _, indexes := range []struct{ polled, crashed int }{{1, 1}, {1, 0}, {0, 0}} {
		t.Run(fmt.Sprintf("%+v", indexes), func(t *testing.T) {
			runScript(t, func(c *cluster, leader, _ *replica) {
				replicas := append([]*replica{leader}, c.listFollowers(leader)...)
				id := c.submitAndDisconnect("a", 3000, "")
				time.Sleep(20 * time.Second)
				c.readStatusField(replicas[indexes.polled], id, "status")
				if indexes.polled != indexes.crashed {
					time.Sleep(time.Second) // The old leader receives the last report.
				}
				replicas[indexes.crashed].killProcess(newRandom(c.Seed))
				time.Sleep(20 * time.Second)
				testutil.ExpectEqual(t, "status 20 s after a poll", "running", c.readStatusField(replicas[2], id, "status").Str)
				time.Sleep(c.config.Streams.AbandonAfter + 2*time.Second)
				testutil.ExpectEqual(t, "error without a poll", "cancelled", c.readStatusField(replicas[2], id, "error.code").Str)
			})
		})
	}
}

// A replica reports a closed stream at its next tick, which can follow the poll.
func TestPollOutlastsReportOfClosedStream(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		id := c.submitAndDisconnect("a", 600, "")
		stream, err := c.openCall(c.ctx, httpCall{address: follower.Listen, path: requestsPath + id + "/stream"})
		c.requireNoError(err)
		c.readStatusField(leader, id, "status")
		time.Sleep(500 * time.Millisecond)
		c.requireNoError(stream.Body.Close())
		time.Sleep(25 * time.Second)
		c.expectState(id, `["completed",1]`)
	})
}

func TestExtremeAbandonAfterCancelsNoRequestWithReader(t *testing.T) {
	for _, abandonAfter := range []time.Duration{time.Nanosecond, 999999 * time.Hour} {
		runConfiguredScript(t, 1, func(c *cluster) { c.config.Streams.AbandonAfter = abandonAfter }, func(c *cluster) {
			c.expectCreation("call", c.replicas[0].sendAsSDK(0, callTimeout), time.Time{}, false)
		})
	}
}

// The replica is cut off after the read barrier of a status call, and before the leader acknowledges the poll.
func TestUnacknowledgedPollFailsNoStatusCall(t *testing.T) {
	runScript(t, func(c *cluster, _, follower *replica) {
		id := c.submitAndDisconnect("a", 3000, "")
		follower.setPeerDelay(100 * time.Millisecond)
		time.Sleep(time.Second)
		time.AfterFunc(300*time.Millisecond, func() { follower.disconnectFromPeers(nil) })
		testutil.ExpectEqual(t, "status", "running", c.readStatusField(follower, id, "status").Str)
	})
}

// restartLeaders changes the leader every 20 s for 80 s, and calls afterRestart 10 s after each change.
func (c *cluster) restartLeaders(afterRestart func()) {
	for range 4 {
		c.findLeader().terminateProcess(nil)()
		time.Sleep(10 * time.Second)
		afterRestart()
		time.Sleep(10 * time.Second)
	}
}

func (c *cluster) countRunningGenerations() (runningCount int) {
	for _, s := range c.servers {
		runningCount += s.process.GetStatus().RunningCount
	}
	return runningCount
}

func TestPollExpiresAcrossLeaderChanges(t *testing.T) {
	runScript(t, func(c *cluster, leader, _ *replica) {
		id := c.submitAndDisconnect("a", 8000, "")
		c.readStatusField(leader, id, "status")
		c.restartLeaders(func() {})
		testutil.ExpectEqual(t, "generations 80 s after the only poll", 0, c.countRunningGenerations())
	})
}

func TestPolledRequestKeepsRunningAcrossLeaderChanges(t *testing.T) {
	runScript(t, func(c *cluster, leader, _ *replica) {
		id := c.submitAndDisconnect("a", 8000, "")
		c.readStatusField(leader, id, "status")
		c.restartLeaders(func() {
			testutil.ExpectEqual(t, "generations 20 s after a poll", 1, c.countRunningGenerations())
			testutil.ExpectEqual(t, "status", "running", c.readStatusField(leader, id, "status").Str)
		})
	})
}

func TestUnreadRequestIsCancelledAcrossLeaderChanges(t *testing.T) {
	runScript(t, func(c *cluster, leader, _ *replica) {
		id := c.submitAndDisconnect("a", 8000, "")
		c.restartLeaders(func() {})
		testutil.ExpectEqual(t, "status after 80 s without a reader", "failed", c.readStatusField(leader, id, "status").Str)
	})
}

// The read reaches a leader that crashes at once, when the unread time has nearly reached its limit.
func TestReadRestartsUnreadTimeOfEarlierLeaders(t *testing.T) {
	for _, isCutOff := range []bool{false, true} {
		runScript(t, func(c *cluster, _, _ *replica) {
			id := c.submitAndDisconnect("a", 8000, "")
			for range 3 {
				c.findLeader().terminateProcess(nil)()
				time.Sleep(19 * time.Second)
			}
			leader := c.findLeader()
			follower := c.listFollowers(leader)[0]
			leader.setPeerDelay(100 * time.Millisecond)
			if isCutOff { // The read barrier has passed by then, and no later entry has arrived.
				time.AfterFunc(250*time.Millisecond, func() { leader.disconnectFromPeers(nil) })
			}
			url := "http://" + leader.Listen + requestsPath + id + "/stream"
			request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, url, nil)
			c.requireNoError(err)
			request.Header.Set("Authorization", "Bearer "+apiKey)
			response, err := c.client.Do(request)
			c.requireNoError(err)
			leader.killProcess(newRandom(1))
			_ = response.Body.Close()
			time.Sleep(25 * time.Second)
			expected := map[bool]string{false: "200 ", true: "503 cancelled"}[isCutOff]
			actual := fmt.Sprint(response.StatusCode, " ", c.readStatusField(follower, id, "error.code").Str)
			testutil.ExpectEqual(t, "status of the read, and error code 25 s later", expected, actual)
		})
	}
}
