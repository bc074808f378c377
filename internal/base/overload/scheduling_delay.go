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
	runtime.Gosched()
	return time.Since(dueTime)
}
