package overload

import (
	"runtime"
	"time"
)

const sampleInterval = 5 * time.Millisecond

// SampleSchedulingDelay sleeps briefly and returns how long the calling goroutine then waited for a processor.
// A timer's goroutine runs next, so it also yields: that puts it in the global run queue, behind the goroutines
// that the network has woken, where the reader of a heartbeat waits too.
func SampleSchedulingDelay() time.Duration {
	dueTime := time.Now().Add(sampleInterval)
	time.Sleep(sampleInterval)
	timerLateness := time.Since(dueTime)
	runtime.Gosched()
	return combineDelays(timerLateness, time.Since(dueTime)-timerLateness, runtime.NumCPU())
}

// combineDelays tells a stall from a shortage. A late timer shows that one thread did not run, as when a hypervisor is
// slow to wake an idle core. That holds up one core's part of the work, and less work would not shorten it. A wait in
// the global run queue shows that no processor was free, so it counts in full.
func combineDelays(timerLateness, queueWait time.Duration, coreCount int) time.Duration {
	return timerLateness/time.Duration(coreCount) + queueWait
}
