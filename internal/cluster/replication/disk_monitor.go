package replication

import (
	"sync/atomic"
	"time"
)

// diskMonitor times the log's syncs. The writer goroutine calls beginSync and endSync, and the event loop the rest.
type diskMonitor struct {
	startTime                     atomic.Int64 // 0 between syncs
	lastDuration, longestDuration atomic.Int64
}

func (m *diskMonitor) beginSync(now time.Duration) { m.startTime.Store(int64(max(now, 1))) }

func (m *diskMonitor) endSync(duration time.Duration) {
	m.lastDuration.Store(int64(duration))
	m.longestDuration.Store(max(m.longestDuration.Load(), int64(duration), 1))
	m.startTime.Store(0)
}

func (m *diskMonitor) getLastDuration() time.Duration { return time.Duration(m.lastDuration.Load()) }

// takeLongestDuration covers the syncs since the previous call, including an unfinished one. It is 0 without any.
func (m *diskMonitor) takeLongestDuration(now time.Duration) time.Duration {
	duration := time.Duration(m.longestDuration.Swap(0))
	if startTime := time.Duration(m.startTime.Load()); startTime != 0 && now-startTime >= heartbeatInterval {
		duration = max(duration, now-startTime)
	}
	return duration
}
