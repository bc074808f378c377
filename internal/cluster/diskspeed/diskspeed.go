// Package diskspeed times the syncs of a file system. It covers every file of a replica from the first one on, so that
// a slow disk is named even if it keeps the replica from starting, or the cluster from electing a leader.
package diskspeed

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
)

const (
	// The disk is slow once it has spent evidenceDuration in syncs without ending one within slowSyncDuration.
	slowSyncDuration = 100 * time.Millisecond
	evidenceDuration = 2 * time.Second

	checkInterval = 500 * time.Millisecond
	// logInterval is the least time between two warnings.
	logInterval = 30 * time.Second
)

// Monitor judges the syncs of the file systems that it has wrapped. The zero value is ready, and safe for concurrent use.
type Monitor struct {
	mutex        sync.Mutex
	pendingCount int
	// progressTime is when a sync last ended, or began while none was pending.
	progressTime time.Time
	// slowDuration is the time in syncs from the end of the last fast one to progressTime.
	slowDuration, lastDuration time.Duration
}

func (monitor *Monitor) beginSync() (startTime time.Time) {
	startTime = time.Now()
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if monitor.pendingCount++; monitor.pendingCount == 1 {
		monitor.progressTime = startTime
	}
	return startTime
}

func (monitor *Monitor) endSync(startTime time.Time) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	now := time.Now()
	monitor.slowDuration += now.Sub(monitor.progressTime)
	monitor.pendingCount, monitor.progressTime, monitor.lastDuration = monitor.pendingCount-1, now, now.Sub(startTime)
	if monitor.lastDuration < slowSyncDuration {
		monitor.slowDuration = 0
	}
}

// Check returns an error with the duration of a sync while the disk is slow, and otherwise nil.
func (monitor *Monitor) Check() error {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	var pendingDuration time.Duration
	if monitor.pendingCount > 0 {
		pendingDuration = time.Since(monitor.progressTime)
	}
	if monitor.slowDuration+pendingDuration < evidenceDuration {
		return nil
	}
	return fmt.Errorf("the disk of this replica is slow: a sync takes %s, expected under %s",
		max(monitor.lastDuration, pendingDuration).Round(time.Millisecond), slowSyncDuration)
}

// LogChanges warns while the disk is slow, and reports the end of that, until ctx ends.
func (monitor *Monitor) LogChanges(ctx context.Context, logger *slog.Logger) {
	var warningTime time.Time
	hasWarned := false
	timing.RunPeriodically(ctx, checkInterval, func() {
		switch err := monitor.Check(); {
		case time.Since(warningTime) < logInterval:
		case err != nil:
			logger.Warn("disk is slow", "error", err, "remedy", "use a faster or an unshared disk for the data directory")
			warningTime, hasWarned = time.Now(), true
		case hasWarned:
			logger.Info("disk is no longer slow")
			hasWarned = false
		}
	})
}
