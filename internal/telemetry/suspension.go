package telemetry

import (
	"context"
	"time"
)

const (
	// suspensionProbeInterval is well below the 100 ms period of a container's CPU limit.
	suspensionProbeInterval = 20 * time.Millisecond
	// minSuspension is above the lateness of a timer in a busy but healthy process.
	minSuspension = 10 * time.Millisecond
)

// MonitorSuspensions measures, until ctx ends, the time for which the process cannot run a goroutine: it is stopped,
// throttled, swapped out or short of CPU. Its latencies miss that time, because a call's clock starts when it is read.
func (recorder *Recorder) MonitorSuspensions(ctx context.Context) {
	timer := time.NewTimer(suspensionProbeInterval)
	defer timer.Stop()
	for startTime := time.Now(); ; timer.Reset(suspensionProbeInterval) {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		now := time.Now()
		if lateness := now.Sub(startTime) - suspensionProbeInterval; lateness >= minSuspension {
			recorder.metrics.suspension.Add(lateness.Seconds())
			recorder.findRing(NoModel).updateWindow(func(window *Window) { window.SuspendedTime += lateness })
		}
		startTime = now
	}
}
