package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// runWithSlowReplies passes the two followers and the leader. A reply of sendAsSDK takes about 30 s.
func runWithSlowReplies(t *testing.T, script func(c *cluster, first, second, leader *replica)) {
	runConfiguredScript(t, 2, func(c *cluster) { c.TimeScale = 0.1 }, func(c *cluster) {
		leader := c.findLeader()
		followers := c.listFollowers(leader)
		script(c, followers[0], followers[1], leader)
		c.clients.Wait()
	})
}

func TestKeylessRetryAttachesToClaimedRequest(t *testing.T) {
	// With the longer backoff, the request ends before the last retry, so that no further claim is possible.
	for _, backoff := range []time.Duration{sdkBackoff, 25 * time.Second} {
		for _, isPaused := range []bool{false, true} {
			t.Run(fmt.Sprintf("backoff=%s,isPaused=%t", backoff, isPaused), func(t *testing.T) {
				runWithSlowReplies(t, func(c *cluster, first, second, leader *replica) {
					c.clients.Go(func() { first.sendAsSDK(0, 3*time.Second) })
					time.Sleep(time.Second)
					injectFault := first.killProcess
					if isPaused { // It later offers the request, although the claim has revoked its right to deliver.
						injectFault = first.pauseProcess
					}
					repair := injectFault(newRandom(c.Seed))
					time.Sleep(3 * time.Second)
					retryTime := time.Now()
					testutil.ExpectEqual(t, "result of retry 1", "", second.sendAsSDK(1, time.Second))
					repair()
					c.requireNoError(waitUntilSuccess(first.checkReady))
					for _, r := range []*replica{leader, second, first, leader, second} {
						time.Sleep(sdkBackoff)
						testutil.ExpectEqual(t, "result on "+r.Name, "", r.sendAsSDK(2, time.Second))
					}
					time.Sleep(sdkBackoff)
					testutil.ExpectEqual(t, "result of retry 3", "", second.sendAsSDK(3, 23*time.Second-time.Since(retryTime)))
					time.Sleep(backoff)
					c.expectCreation("last retry", leader.sendAsSDK(4, time.Minute), retryTime, true)
					c.expectCreation("retry after the delivery", second.sendAsSDK(1, time.Minute), retryTime, false)
				})
			})
		}
	}
}

func TestKeylessRetryAttachesAfterRestartOfHandoverRecipient(t *testing.T) {
	for index := range 3 {
		runWithSlowReplies(t, func(c *cluster, first, second, _ *replica) {
			first.sendAsSDK(0, time.Second)
			time.Sleep(sdkBackoff)
			retryTime := time.Now()
			c.clients.Go(func() { second.sendAsSDK(1, time.Minute) })
			time.Sleep(time.Second)
			second.killProcess(newRandom(c.Seed))()
			c.requireNoError(waitUntilSuccess(second.checkReady))
			time.Sleep(sdkBackoff)
			c.expectCreation("retry on "+c.replicas[index].Name, c.replicas[index].sendAsSDK(2, time.Minute), retryTime, true)
		})
	}
}

// The leader claims a request, hands it over, and claims it again for another call while a firewall makes the recipient
// look exited.
func TestSecondClaimOfOneReplicaRevokesItsHandover(t *testing.T) {
	runWithSlowReplies(t, func(c *cluster, first, second, leader *replica) {
		c.clients.Go(func() { first.sendAsSDK(0, time.Minute) })
		time.Sleep(time.Second)
		first.killProcess(newRandom(c.Seed))()
		c.requireNoError(waitUntilSuccess(first.checkReady))
		retryTime := time.Now()
		leader.sendAsSDK(1, time.Second)
		time.Sleep(sdkBackoff)
		ids := make([]string, 2)
		c.clients.Go(func() { ids[0] = second.sendAsSDK(2, time.Minute) })
		time.Sleep(time.Second)
		c.network.SetRejected(second.Name, second.listPeerNames(), true)
		time.Sleep(200 * time.Millisecond)
		c.clients.Go(func() { ids[1] = leader.sendAsSDK(1, time.Minute) })
		time.Sleep(100 * time.Millisecond)
		c.network.SetRejected(second.Name, second.listPeerNames(), false)
		c.clients.Wait()
		c.expectCreation("retry of another call", ids[1], retryTime, true)
		testutil.ExpectEqual(t, "distinct IDs", 2, len(slices.Compact(ids)))
	})
}
