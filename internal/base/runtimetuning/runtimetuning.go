// Package runtimetuning fits the Go runtime to a process that is mostly idle and wakes thousands
// of times a second. With spare processors, each goroutine hand-off wakes a thread that finds
// no work, and with a small heap the collector runs every few seconds. See journal/runtime-tuning.md.
package runtimetuning

import (
	"context"
	"os"
	"runtime"
	"syscall"
	"time"

	"lengthwise/internal/base/timing"
)

const sampleInterval = 100 * time.Millisecond

// Run adjusts the processor count and the collector until ctx ends. It leaves alone what GOMAXPROCS or GOGC sets.
// isShortOfCPU, which may be nil, reports that goroutines queue. A low usage then means that the cores are shared.
func Run(ctx context.Context, isShortOfCPU func() bool) {
	tunesProcessors, tunesCollector := os.Getenv("GOMAXPROCS") == "", os.Getenv("GOGC") == ""
	limit := runtime.GOMAXPROCS(0)
	processors := processorController{limit: limit, count: limit, mayHold: canHoldProcessor}
	collector := newCollectorController()
	var holder processorHolder
	defer holder.release()
	var wasCollecting bool
	lastCPUTime, lastTime := ReadCPUTime(), time.Now()
	timing.RunPeriodically(ctx, sampleInterval, func() {
		cpuTime, now := ReadCPUTime(), time.Now()
		usage := float64(cpuTime-lastCPUTime) / float64(now.Sub(lastTime))
		hasShortage := isShortOfCPU != nil && isShortOfCPU()
		if tunesProcessors && processors.addSample(usageSample{usage, hasShortage, wasCollecting}) {
			count := processors.count
			if processors.isHolding {
				count++
			}
			runtime.GOMAXPROCS(count)
		}
		lastCPUTime, lastTime = cpuTime, now
		if tunesCollector {
			collector.update(hasShortage)
		}
		wasCollecting = collector.isCollecting.Load()
		if processors.isHolding && !wasCollecting { // A collection can use the extra processor.
			holder.hold()
		} else {
			holder.release()
		}
	})
}

// ReadCPUTime returns the CPU time that the process has used.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
