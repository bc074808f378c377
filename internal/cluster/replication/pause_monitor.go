package replication

import "time"

const (
	// minPauseDuration is the lateness of a heartbeat tick that counts as a pause of the process.
	minPauseDuration = 100 * time.Millisecond
	// Each pause adds up to maxCountedPause to a total that drains at a tenth of real time. Above
	// pauseThreshold the replica counts as pausing for impairmentPenalty. One pause, however long, does not suffice.
	maxCountedPause   = 500 * time.Millisecond
	pauseDrainDivisor = 10
	pauseThreshold    = 750 * time.Millisecond
)

// pauseMonitor detects a process that is repeatedly stopped, throttled or swapped, but never long enough to be replaced.
type pauseMonitor struct {
	pausedDuration, lastTime, pausingUntil time.Duration
}

func (m *pauseMonitor) recordTick(now, lateness time.Duration) {
	m.pausedDuration, m.lastTime = max(m.pausedDuration-(now-m.lastTime)/pauseDrainDivisor, 0), now
	if lateness < minPauseDuration {
		return
	}
	if m.pausedDuration += min(lateness, maxCountedPause); m.pausedDuration >= pauseThreshold {
		m.pausedDuration, m.pausingUntil = pauseThreshold, now+impairmentPenalty
	}
}

func (m *pauseMonitor) isPausing(now time.Duration) bool { return now < m.pausingUntil }
