// Package runtimetuning fits the Go runtime to a process that is mostly idle and wakes thousands
// of times a second. With spare processors, each goroutine hand-off wakes a thread that finds
// no work, and with a small heap the collector runs every few seconds. See journal/runtime-tuning.md.
package runtimetuning

import (
	"context"
	"math"
	"os"
	"runtime"
	"syscall"
	"time"

	"lengthwise/internal/base/timing"
)

const (
	sampleInterval = 100 * time.Millisecond
	// windowSampleCount is the number of samples whose peak must allow fewer processors.
	windowSampleCount = 50
	// minProcessorCount leaves a processor for the network while another runs a long task.
	minProcessorCount = 2
	// minHoldingUsage is the number of cores in use from which holding a processor saves more than it costs.
	minHoldingUsage = 0.05
	// maxUtilization is the share of the processors in use above which goroutines begin to queue.
	maxUtilization = 0.6
)

// Run adjusts the processor count and the collector until ctx ends. It leaves alone what GOMAXPROCS or GOGC sets.
func Run(ctx context.Context) {
	tunesProcessors, tunesCollector := os.Getenv("GOMAXPROCS") == "", os.Getenv("GOGC") == ""
	limit := runtime.GOMAXPROCS(0)
	processors := processorController{limit: limit, count: limit, mayHold: canHoldProcessor}
	collector := newCollectorController()
	var holder processorHolder
	defer holder.release()
	lastCPUTime, lastTime := ReadCPUTime(), time.Now()
	timing.RunPeriodically(ctx, sampleInterval, func() {
		cpuTime, now := ReadCPUTime(), time.Now()
		usage := float64(cpuTime-lastCPUTime) / float64(now.Sub(lastTime))
		if tunesProcessors && processors.addSample(usage) {
			count := processors.count
			if processors.isHolding {
				count++
			}
			runtime.GOMAXPROCS(count)
		}
		lastCPUTime, lastTime = cpuTime, now
		if tunesCollector {
			collector.update()
		}
		if processors.isHolding && !collector.isCollecting.Load() { // A collection can use the extra processor.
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

// processorController takes every processor at the first sign of need, and returns them slowly.
type processorController struct {
	limit, count int
	// isHolding asks for a processorHolder.
	isHolding, mayHold    bool
	peakUsage, totalUsage float64
	sampleCount           int
}

// addSample takes the number of cores in use, and reports whether count or isHolding has changed.
func (controller *processorController) addSample(usage float64) bool {
	previous := *controller
	controller.peakUsage = max(controller.peakUsage, usage)
	controller.totalUsage += usage
	controller.sampleCount++
	switch {
	case usage > maxUtilization*float64(controller.count):
		// Busy processors would not take over the held one's timers in time.
		controller.count, controller.isHolding = controller.limit, false
	case controller.sampleCount < windowSampleCount:
		return false
	default:
		controller.count = min(controller.count, max(minProcessorCount, int(math.Ceil(controller.peakUsage/maxUtilization))))
		controller.isHolding = controller.mayHold && controller.totalUsage/windowSampleCount >= minHoldingUsage
	}
	controller.peakUsage, controller.totalUsage, controller.sampleCount = 0, 0, 0
	return controller.count != previous.count || controller.isHolding != previous.isHolding
}
