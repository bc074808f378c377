package telemetry

import (
	"context"
	"time"

	"lengthwise/internal/base/runtimetuning"
	"lengthwise/internal/base/timing"
)

const (
	// suspensionProbeInterval is well below the 100 ms period of a container's CPU limit.
	suspensionProbeInterval = 20 * time.Millisecond
	// minSuspension is above the lateness of a timer in a busy but healthy process.
	minSuspension = 10 * time.Millisecond
	// Below idleCoreCount no CPU limit applies, and the probes would double the process's CPU time.
	// They then share its other wake-ups.
	idleCoreCount = 0.05
)

// MonitorSuspensions measures, until ctx ends, the time for which the process cannot run a goroutine: it is stopped,
// throttled, swapped out or short of CPU. Its latencies miss that time, because a call's clock starts when it is read.
func (recorder *Recorder) MonitorSuspensions(ctx context.Context) {
	timer := time.NewTimer(suspensionProbeInterval)
	defer timer.Stop()
	startTime, startCPUTime := time.Now(), runtimetuning.ReadCPUTime()
	for interval := suspensionProbeInterval; ; timer.Reset(interval) {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		now, cpuTime := time.Now(), runtimetuning.ReadCPUTime()
		lateness := now.Sub(startTime) - interval
		if lateness >= minSuspension {
			recorder.metrics.suspension.Add(lateness.Seconds())
			recorder.findRing(NoModel).updateWindow(func(window *Window) { window.SuspendedTime += lateness })
		}
		interval = suspensionProbeInterval
		if lateness < minSuspension && (cpuTime-startCPUTime).Seconds() < idleCoreCount*now.Sub(startTime).Seconds() {
			interval = timing.GetTimeUntilAligned(now)
		}
		startTime, startCPUTime = now, cpuTime
	}
}
