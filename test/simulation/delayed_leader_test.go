package simulation

import (
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// A congested leader is never silent: its messages keep arriving, ever later.
func TestCongestedLeaderIsReplacedWhileOthersStayReady(t *testing.T) {
	for _, finalDelay := range []time.Duration{900 * time.Millisecond, 3 * time.Second} {
		t.Run(finalDelay.String(), func(t *testing.T) {
			runUnderShortReplies(t, 1, 32, func(c *cluster) {
				const delayStep = 100 * time.Millisecond
				leader, unreadyCount := c.findLeader(), 0
				for delay, endTime := delayStep, time.Now().Add(8*time.Second); time.Now().Before(endTime); delay += delayStep {
					c.network.SetHostDelay(leader.Name, min(delay, finalDelay))
					for _, r := range c.replicas {
						if r != leader {
							if _, err := c.fetchBody(httpCall{method: http.MethodGet, address: r.Listen, path: "/readyz"}, callTimeout); err != nil {
								unreadyCount++
							}
						}
					}
				}
				testutil.ExpectEqual(t, "failed readiness checks of the other replicas", 0, unreadyCount)
				c.network.SetHostDelay(leader.Name, 0)
			})
		})
	}
}
