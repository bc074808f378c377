package replication

import (
	"sync/atomic"
	"time"
)

const (
	slowSyncThreshold = 100 * time.Millisecond
	// slowDiskThreshold is the time in slow syncs after which a disk counts as
	// slow, until impairmentPenalty has passed without one.
	slowDiskThreshold = 2 * time.Second
)

// diskMonitor detects a persistently slow or stalled disk. The writer goroutine
// calls beginSync and endSync, and any goroutine the other methods.
type diskMonitor struct {
	syncDeadline atomic.Int64 // 0 between syncs
	slowUntil    atomic.Int64
	lastDuration atomic.Int64
	startTime    time.Duration
	slowDuration time.Duration
}

func (m *diskMonitor) beginSync(now time.Duration) {
	m.startTime = now
	m.syncDeadline.Store(int64(now + slowDiskThreshold))
}

func (m *diskMonitor) endSync(duration time.Duration) {
	if duration < slowSyncThreshold {
		m.slowDuration /= 2
	} else if m.slowDuration += duration; m.slowDuration >= slowDiskThreshold {
		m.slowUntil.Store(int64(m.startTime + duration + impairmentPenalty))
	}
	m.lastDuration.Store(int64(duration))
	m.syncDeadline.Store(0)
}

func (m *diskMonitor) getLastDuration() time.Duration { return time.Duration(m.lastDuration.Load()) }

func (m *diskMonitor) isSlow(now time.Duration) bool {
	deadline := m.syncDeadline.Load()
	return deadline != 0 && int64(now) > deadline || int64(now) < m.slowUntil.Load()
}
