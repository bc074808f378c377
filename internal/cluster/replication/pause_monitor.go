package replication

import "time"

const (
	// minPauseDuration is the lateness of a heartbeat tick that counts as a pause of the process.
	minPauseDuration = 100 * time.Millisecond
	// Each pause adds up to maxCountedPause to a total that drains at a tenth of real time. Above
	// pauseThreshold the replica is impaired. One pause, however long, does not suffice.
	maxCountedPause   = 500 * time.Millisecond
	pauseDrainDivisor = 10
	pauseThreshold    = 750 * time.Millisecond
	// recentPauseDuration is how long peers are told of a pause.
	recentPauseDuration = time.Second
)

// pauseMonitor detects a process that is repeatedly stopped, throttled or swapped, but never long enough to be replaced.
type pauseMonitor struct {
	pausedDuration, lastTime, recentUntil, impairedUntil time.Duration
}

func (n *Node) recordTickLateness(lateness time.Duration) {
	m := &n.placement.pauses
	m.pausedDuration, m.lastTime = max(m.pausedDuration-(n.now-m.lastTime)/pauseDrainDivisor, 0), n.now
	if lateness < minPauseDuration {
		return
	}
	m.pausedDuration, m.recentUntil = min(m.pausedDuration+min(lateness, maxCountedPause), pauseThreshold), n.now+recentPauseDuration
	// If most replicas pause, the cluster lacks CPU, and concentrating the leadership would add to that.
	pausingCount := 1 + n.countPeers(func(p *peer) bool { return p.hasFlags(flagPausing) })
	if m.pausedDuration == pauseThreshold && 2*pausingCount <= len(n.members.Load().Members) {
		m.impairedUntil = n.now + impairmentPenalty
	}
}
