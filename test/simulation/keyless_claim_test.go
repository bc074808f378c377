package simulation

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// A firewall rejects the peer connections of a replica whose call still waits, and the retry of another call arrives.
func TestKeylessCallsShareNoRequestWhilePeerConnectionsAreRefused(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		var calls sync.WaitGroup
		var firstID, secondID string
		calls.Go(func() { firstID = follower.sendAsSDK(0, callTimeout) })
		time.Sleep(500 * time.Millisecond)
		c.network.SetRejected(follower.Name, follower.listPeerNames(), true)
		time.Sleep(200 * time.Millisecond)
		calls.Go(func() { secondID = leader.sendAsSDK(1, callTimeout) })
		time.Sleep(300 * time.Millisecond)
		c.network.SetRejected(follower.Name, follower.listPeerNames(), false)
		if calls.Wait(); firstID == "" {
			firstID = leader.sendAsSDK(1, callTimeout)
		}
		if firstID == "" || secondID == "" || firstID == secondID {
			t.Errorf("expected two results with distinct IDs, actual %q and %q", firstID, secondID)
		}
	})
}

// The silent replica returns before the claim, before the result, or after the retry has received it.
func TestKeylessCallsShareNoRequestOfSilentReplica(t *testing.T) {
	for _, silence := range []time.Duration{1010 * time.Millisecond, 1200 * time.Millisecond, 4 * time.Second} {
		for _, isPaused := range []bool{false, true} {
			for _, isLeader := range []bool{false, true} {
				runScript(t, func(c *cluster, other, silent *replica) {
					if isLeader {
						other, silent = silent, other
					}
					var calls sync.WaitGroup
					var firstID, secondID string
					calls.Go(func() { firstID = silent.sendAsSDK(0, time.Minute) })
					time.Sleep(100 * time.Millisecond)
					injectFault := silent.disconnectFromPeers
					if isPaused {
						injectFault = silent.pauseProcess
					}
					repair := injectFault(nil)
					time.Sleep(time.Second)
					calls.Go(func() { secondID = other.sendAsSDK(1, time.Minute) })
					time.Sleep(silence - time.Second)
					repair()
					if calls.Wait(); firstID == "" {
						firstID = other.sendAsSDK(1, time.Minute)
					}
					if firstID == "" || secondID == "" || firstID == secondID {
						t.Errorf("silence=%s isPaused=%t isLeader=%t: expected two results with distinct IDs, actual %q and %q",
							silence, isPaused, isLeader, firstID, secondID)
					}
				})
			}
		}
	}
}

// countRequestsAfterPausedCall pauses the replica of a call after pauseDelay, and retries the call after its timeout.
func (c *cluster) countRequestsAfterPausedCall(paused, other *replica, pauseDelay time.Duration) int {
	c.clients.Go(func() { paused.sendAsSDK(0, 5*time.Second) })
	time.Sleep(pauseDelay)
	defer paused.pauseProcess(nil)()
	c.clients.Wait()
	testutil.ExpectEqual(c.t, "the retry has a result", true, other.sendAsSDK(1, callTimeout) != "")
	requestIDs := map[string]bool{}
	for _, record := range c.readAttempts() {
		requestIDs[record.RequestID] = true
	}
	return len(requestIDs)
}

func TestKeylessRetryAttachesToRequestOfPausedReplica(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		testutil.ExpectEqual(t, "requests at the servers", 1, c.countRequestsAfterPausedCall(follower, leader, 500*time.Millisecond))
	})
}

func TestKeylessRetryAttachesToFinishedRequestOfPausedReplica(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		var violation error
		if count := c.countRequestsAfterPausedCall(follower, leader, 2500*time.Millisecond); count > 1 {
			violation = fmt.Errorf("expected 1 request at the servers, actual %d", count)
		}
		testutil.ExpectKnownBug(c.t, `at the servers, actual 2`, violation)
	})
}

func TestKeylessRetryLeavesCallBehindOneCutLinkAlone(t *testing.T) {
	checkCallBehindFailedLink(t, func(_ *cluster, from, to *replica) repairFunc { return from.disconnectFrom(to.Name) })
}

func TestKeylessRetryLeavesCallBehindOneRejectedLinkAlone(t *testing.T) {
	checkCallBehindFailedLink(t, func(c *cluster, from, to *replica) repairFunc {
		c.network.SetRejected(from.Name, []string{to.Name}, true)
		return func() { c.network.SetRejected(from.Name, []string{to.Name}, false) }
	})
}

func checkCallBehindFailedLink(t *testing.T, failLink func(c *cluster, from, to *replica) repairFunc) {
	runScript(t, func(c *cluster, leader, _ *replica) {
		followers := c.listFollowers(leader)
		defer failLink(c, followers[0], followers[1])()
		time.Sleep(2 * time.Second)
		c.clients.Go(func() { c.expectCreation("waiting call", followers[0].sendAsSDK(0, callTimeout), time.Time{}, false) })
		time.Sleep(sdkBackoff)
		retryTime := time.Now()
		c.expectCreation("retry of another call", followers[1].sendAsSDK(1, callTimeout), retryTime, false)
		c.clients.Wait()
	})
}

func TestKeylessRetryLeavesCallOfUnreachableReplicaAlone(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		var calls sync.WaitGroup
		defer calls.Wait()
		calls.Go(func() { follower.sendAsSDK(0, callTimeout) })
		time.Sleep(100 * time.Millisecond)
		follower.disconnectFromPeers(nil)
		time.Sleep(time.Second)
		retryTime := time.Now()
		c.expectCreation("retry of another call", leader.sendAsSDK(1, callTimeout), retryTime, false)
	})
}

// The first try has timed out, but its retry waits on the same replica.
func TestKeylessRetryLeavesRetryOfUnreachableReplicaAlone(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		var calls sync.WaitGroup
		defer calls.Wait()
		follower.sendAsSDK(0, time.Second)
		time.Sleep(50 * time.Millisecond)
		calls.Go(func() { follower.sendAsSDK(1, callTimeout) })
		time.Sleep(100 * time.Millisecond)
		follower.disconnectFromPeers(nil)
		time.Sleep(time.Second)
		retryTime := time.Now()
		c.expectCreation("retry of another call", leader.sendAsSDK(1, callTimeout), retryTime, false)
	})
}
