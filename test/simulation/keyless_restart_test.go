package simulation

import (
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// runWithStateLoads runs script with a loadState that restarts the replica other on its checkpoint, and with one after
// which it needs a snapshot. A reply of sendAsSDK takes about 30 s.
func runWithStateLoads(t *testing.T, script func(c *cluster, first, other *replica, loadState func())) {
	configure := func(c *cluster) {
		c.TimeScale, c.LogRetention, c.CheckpointInterval = 0.1, 500*time.Millisecond, 300*time.Millisecond
	}
	for _, source := range []string{"checkpoint", "snapshot"} {
		t.Run(source, func(t *testing.T) {
			runConfiguredScript(t, 2, configure, func(c *cluster) {
				leader := c.findLeader()
				other := c.listFollowers(leader)[0]
				script(c, leader, other, func() {
					time.Sleep(5 * time.Second)
					if source == "snapshot" {
						other.eraseDisk(newRandom(c.Seed))()
					} else {
						other.killProcess(newRandom(c.Seed))()
					}
					c.requireNoError(waitUntilSuccess(other.checkReady))
				})
			})
		})
	}
}

func TestKeylessRetryAttachesToLoadedRequest(t *testing.T) {
	// With the longer delay, the request has ended before the state is loaded.
	for _, delay := range []time.Duration{time.Second, 27 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			runWithStateLoads(t, func(c *cluster, first, other *replica, loadState func()) {
				testutil.ExpectEqual(c.t, "result of the first try", "", first.sendAsSDK(0, delay))
				loadState()
				retryTime := time.Now()
				c.expectCreation("retry", other.sendAsSDK(1, time.Minute), retryTime, true)
				c.expectCreation("retry after the delivery", other.sendAsSDK(1, time.Minute), retryTime, false)
			})
		})
	}
}

func TestKeylessRetryAttachesToLoadedRequestOfCrashedReplica(t *testing.T) {
	runWithStateLoads(t, func(c *cluster, _, other *replica, loadState func()) {
		c.clients.Go(func() { other.sendAsSDK(0, time.Minute) })
		loadState()
		retryTime := time.Now()
		c.expectCreation("retry", other.sendAsSDK(1, time.Minute), retryTime, true)
		c.clients.Wait()
	})
}

func TestKeylessRetryLeavesLoadedRequestOfWaitingCallAlone(t *testing.T) {
	runWithStateLoads(t, func(c *cluster, first, other *replica, loadState func()) {
		c.clients.Go(func() { c.expectCreation("waiting call", first.sendAsSDK(0, time.Minute), time.Time{}, false) })
		loadState()
		retryTime := time.Now()
		c.expectCreation("retry of another call", other.sendAsSDK(1, time.Minute), retryTime, false)
		c.clients.Wait()
	})
}

// The replica indexes the request, and is cut off while it is cancelled as abandoned.
func TestKeylessRetrySkipsRequestThatFailedBeforeSnapshot(t *testing.T) {
	configure := func(c *cluster) {
		c.TimeScale, c.LogRetention, c.CheckpointInterval = 0.1, 500*time.Millisecond, 300*time.Millisecond
		c.config.Streams.AbandonAfter = 5 * time.Second
	}
	runConfiguredScript(t, 2, configure, func(c *cluster) {
		leader := c.findLeader()
		follower := c.listFollowers(leader)[0]
		leader.sendAsSDK(0, time.Second)
		reconnect := follower.disconnectFromPeers(nil)
		time.Sleep(30 * time.Second)
		reconnect()
		c.requireNoError(waitUntilSuccess(follower.checkReady))
		retryTime := time.Now()
		c.expectCreation("retry", follower.sendAsSDK(1, time.Minute), retryTime, false)
	})
}
