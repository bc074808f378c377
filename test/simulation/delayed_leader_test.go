package simulation

import (
	"slices"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// countUnreadyDuringRamp raises a delay by 100 ms every 100 ms up to finalDelay, holds it, and removes it after 8 s.
func (c *cluster) countUnreadyDuringRamp(observed []*replica, finalDelay time.Duration, setDelay func(time.Duration)) (unreadyCount int) {
	defer setDelay(0)
	for elapsed := pollInterval; elapsed <= 8*time.Second; elapsed += pollInterval {
		nextTime := time.Now().Add(pollInterval)
		setDelay(min(elapsed, finalDelay))
		for _, r := range observed {
			if _, err := c.fetchBody(httpCall{address: r.Listen, path: "/readyz"}, callTimeout); err != nil {
				unreadyCount++
			}
		}
		time.Sleep(time.Until(nextTime))
	}
	return unreadyCount
}

func (c *cluster) listFollowers(leader *replica) []*replica {
	return slices.DeleteFunc(slices.Clone(c.replicas), func(r *replica) bool { return r == leader })
}

// A congested leader is never silent: its messages keep arriving, ever later.
func TestCongestedLeaderIsReplacedWhileOthersStayReady(t *testing.T) {
	for _, finalDelay := range []time.Duration{900 * time.Millisecond, 3 * time.Second} {
		t.Run(finalDelay.String(), func(t *testing.T) {
			runUnderShortReplies(t, 1, 32, func(c *cluster) {
				leader := c.findLeader()
				setDelay := func(delay time.Duration) { c.network.SetHostDelay(leader.Name, delay) }
				testutil.ExpectEqual(t, "failed readiness checks", 0, c.countUnreadyDuringRamp(c.listFollowers(leader), finalDelay, setDelay))
			})
		})
	}
}

// Nobody replaces a leader that only one follower finds late, so that follower must keep it.
func TestFollowerWithSlowLinkToLeaderStaysReady(t *testing.T) {
	runUnderShortReplies(t, 1, 32, func(c *cluster) {
		leader := c.findLeader()
		followers := c.listFollowers(leader)
		setDelay := func(delay time.Duration) { c.network.SetLinkDelay(leader.Name, followers[0].Name, delay) }
		testutil.ExpectEqual(t, "failed readiness checks", 0, c.countUnreadyDuringRamp(followers, 550*time.Millisecond, setDelay))
	})
}
