package simulation

import (
	"testing"
	"time"

	"lengthwise/internal/tools/simserver"
)

func countStartedAttempts(servers []*server) (count int) {
	for _, s := range servers {
		count += s.process.GetStatus().StartedCount
	}
	return count
}

// measureStartShare waits for duration, and returns the part of the attempts in that time that started on servers.
func (c *cluster) measureStartShare(servers []*server, duration time.Duration) float64 {
	initialCount, initialTotal := countStartedAttempts(servers), countStartedAttempts(c.servers)
	time.Sleep(duration)
	return float64(countStartedAttempts(servers)-initialCount) / float64(countStartedAttempts(c.servers)-initialTotal)
}

func TestShortRepliesFollowSpeedOfServers(t *testing.T) {
	runConfiguredScript(t, 4, func(c *cluster) { c.resize(3, 1, 16) }, func(c *cluster) {
		setSlowdown := func(servers []*server, factor float64) {
			for _, s := range servers {
				c.requireNoError(s.process.SetFaults(simserver.Faults{SlowdownFactor: factor}))
			}
		}
		slowServers := c.servers[:2]
		setSlowdown(slowServers, 3)
		finish := c.startSteadyLoad(steadyLoad{requestRate: 5, duration: 160 * time.Second, minTokenCount: 40, maxTokenCount: 60})
		time.Sleep(10 * time.Second)
		if share := c.measureStartShare(slowServers, 50*time.Second); share > 0.05 {
			t.Errorf("share of the slow servers is %.3f, expected at most 0.05", share)
		}
		setSlowdown(slowServers, 1)
		time.Sleep(80 * time.Second)
		if share := c.measureStartShare(slowServers, 20*time.Second); share < 0.2 {
			t.Errorf("share of the recovered servers is %.3f, expected at least 0.2", share)
		}
		finish(true)
	})
}

// A stall of 700 ms is too short for an ejection. The recovered server has the fewest replies, and would get the next ones.
func TestNewRequestsAvoidServerThatStalls(t *testing.T) {
	runConfiguredScript(t, 4, func(c *cluster) { c.resize(3, 1, 16) }, func(c *cluster) {
		stalledServers := c.servers[:1]
		finish := c.startSteadyLoad(steadyLoad{requestRate: 8, duration: 75 * time.Second, minTokenCount: 100, maxTokenCount: 120})
		time.Sleep(8 * time.Second)
		for range 3 {
			c.network.SetPaused(stalledServers[0].name, true)
			time.Sleep(700 * time.Millisecond)
			c.network.SetPaused(stalledServers[0].name, false)
			time.Sleep(300 * time.Millisecond)
		}
		if share := c.measureStartShare(stalledServers, 4*time.Second); share > 0.05 {
			t.Errorf("share of the server after its stalls is %.3f, expected at most 0.05", share)
		}
		time.Sleep(45 * time.Second)
		if share := c.measureStartShare(stalledServers, 15*time.Second); share < 0.15 {
			t.Errorf("share of the server 49 s after its stalls is %.3f, expected at least 0.15", share)
		}
		finish(true)
	})
}
