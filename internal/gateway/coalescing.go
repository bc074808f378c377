package gateway

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"lengthwise/internal/config"
	"lengthwise/internal/engine/httpstream"
)

const (
	// coalescingInterval leaves room for the commit within 250 ms between a long stream's chunks.
	coalescingInterval = 200 * time.Millisecond
	// coalescingHoldTime keeps coalescing on after a report, because it removes the pressure that caused it.
	coalescingHoldTime = 5 * time.Minute
	// pressureReportInterval spaces one replica's reports.
	pressureReportInterval = 5 * time.Second

	// pressureOperationRate is the number of socket reads and writes per second and
	// core at which tokens that are handled singly take about a tenth of the CPU.
	pressureOperationRate = 5000
	// pressureStallPercent is the share of time in which runnable tasks wait for a CPU (Linux only).
	// It reveals contention with other processes, and counts from minContendedOperationRate on.
	pressureStallPercent      = 15
	minContendedOperationRate = 5000
)

// coalescingState decides whether long streams are read in batches. The tokens that one
// replica writes are read by all, so CPU pressure on any replica turns it on everywhere.
type coalescingState struct {
	// pressureTime is the arrival time of the last report, or nil.
	pressureTime   atomic.Pointer[time.Time]
	lastReportTime time.Time
	interval       time.Duration
}

func (state *coalescingState) handleReport(string, []byte) { state.pressureTime.Store(new(time.Now())) }

func (replica *replica) updateCoalescing() {
	mode, state := replica.config.Streams.Coalescing, &replica.coalescing
	if mode != config.CoalescingNever && time.Since(state.lastReportTime) >= pressureReportInterval && replica.isUnderCPUPressure() {
		state.lastReportTime = time.Now()
		for _, member := range replica.node.GetMembers() {
			replica.transport.Send(member.Name, kindCPUPressure, nil)
		}
	}
	var interval time.Duration
	if pressureTime := state.pressureTime.Load(); mode == config.CoalescingAlways ||
		mode != config.CoalescingNever && pressureTime != nil && time.Since(*pressureTime) < coalescingHoldTime {
		interval = coalescingInterval
	}
	if interval == state.interval {
		return
	}
	state.interval = interval
	replica.options.Logger.Info("coalescing of long streams changed", "interval", interval.String())
	for _, pool := range replica.pools.byModel {
		pool.upstream.SetCoalescing(interval)
	}
}

func (replica *replica) isUnderCPUPressure() bool {
	operationRate := replica.estimateOperationRate()
	return operationRate > float64(pressureOperationRate*runtime.GOMAXPROCS(0)) ||
		operationRate > minContendedOperationRate && replica.readCPUStallPercent() > pressureStallPercent
}

// estimateOperationRate returns the socket reads and writes per second that the streams need without coalescing.
func (replica *replica) estimateOperationRate() float64 {
	var readRate, upstreamCount float64
	for _, pool := range replica.pools.byModel {
		if status := pool.upstream.GetStatus(); status.TokenInterval > 0 {
			readRate += float64(status.StreamCount) / max(status.TokenInterval, httpstream.PollInterval).Seconds()
			upstreamCount += float64(status.StreamCount)
		}
	}
	return readRate * (1 + float64(replica.clientAPI.GetStatus().StreamCount)/max(upstreamCount, 1))
}

// readCPUStallPercent returns 0 where the kernel does not report pressure.
func (replica *replica) readCPUStallPercent() (percent float64) {
	if file, err := replica.directory.fs.Open("/proc/pressure/cpu"); err == nil {
		defer file.Close()
		_, _ = fmt.Fscanf(file, "some avg10=%f", &percent)
	}
	return percent
}
