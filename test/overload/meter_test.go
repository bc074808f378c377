//go:build faults && linux

package overload

import (
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
)

const (
	meterInterval = 50 * time.Millisecond
	// speedWindow is the period over which the current speed is averaged.
	speedWindow = time.Second
)

// cpuReading holds times in seconds since the start of a meter, for an average core.
type cpuReading struct {
	// used is the CPU time of the confined processes, and available that plus the idle time of their cores. The rest
	// has gone to other processes or to the hypervisor.
	used, available float64
	// work is available, weighted by the speed of the cores relative to their speed at the start.
	work float64
	// withheld is the time in which those cores were unavailable, or the hypervisor had taken another core of the test.
	withheld float64
	time     time.Time
}

// cpuMeter measures what the machine gives the confined processes. That can change by a factor of two within seconds,
// so the tests state their rates relative to it. Idle time counts as given, so it never excuses the processes.
type cpuMeter struct {
	confinedCores, otherCores []int
	processes                 []*devcluster.Process
	// statistics is /proc/stat. It stays open, because the clients may use up the descriptors.
	statistics *os.File

	mutex    sync.Mutex
	readings []cpuReading
	// lastUsedTime and lastCoreTimes are the kernel's counters at the last reading.
	lastUsedTime  time.Duration
	lastCoreTimes map[int]coreTimes
	// probeRates holds the reciprocals of the probes' latest results, and firstProbeRate their mean at the start.
	probeRates     []float64
	firstProbeRate float64
}

type coreTimes struct{ idle, stolen float64 }

// startMeter expects that this process runs on the other cores.
func startMeter(t *testing.T, confinedCores []int, processes []*devcluster.Process) *cpuMeter {
	var otherCores unix.CPUSet
	testutil.RequireNoError(t, unix.SchedGetaffinity(os.Getpid(), &otherCores))
	meter := &cpuMeter{confinedCores: confinedCores, otherCores: listCores(&otherCores), processes: processes}
	var err error
	meter.statistics, err = os.Open("/proc/stat")
	testutil.RequireNoError(t, err)
	isCalibrated := make(chan struct{})
	for _, core := range confinedCores {
		startProbe(t, core, func(duration time.Duration) {
			if duration <= 0 { // The kernel subtracts steal time late, which can shorten a result to nothing.
				return
			}
			meter.mutex.Lock()
			defer meter.mutex.Unlock()
			meter.probeRates = append(meter.probeRates, 1/duration.Seconds())
			if len(meter.probeRates) <= len(confinedCores)*int(speedWindow/probeInterval) {
				return
			}
			if meter.probeRates = meter.probeRates[1:]; meter.firstProbeRate == 0 {
				meter.firstProbeRate = computeTrimmedMean(meter.probeRates)
				close(isCalibrated)
			}
		})
	}
	select {
	case <-isCalibrated:
	case <-time.After(time.Minute):
		t.Fatal("expected the results of the probes within a minute")
	}
	go timing.RunNowAndPeriodically(t.Context(), meterInterval, meter.addReading)
	return meter
}

// computeTrimmedMean omits the lowest and the highest quarter of values.
func computeTrimmedMean(values []float64) (mean float64) {
	kept := slices.Sorted(slices.Values(values))[len(values)/4 : len(values)-len(values)/4]
	for _, value := range kept {
		mean += value / float64(len(kept))
	}
	return mean
}

func (meter *cpuMeter) addReading() {
	const processClockType = 2 // CPUCLOCK_SCHED, as clock_getcpuclockid encodes it.
	now, times, usedTime := time.Now(), meter.readCoreTimes(), time.Duration(0)
	for _, process := range meter.processes {
		usedTime += readCPUClock(int32(^process.GetPID()<<3 | processClockType))
	}
	if time.Since(now) > meterInterval/5 { // This thread was interrupted, so the values do not belong together.
		return
	}
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	reading := cpuReading{time: now}
	if len(meter.readings) > 0 {
		coreCount := float64(len(meter.confinedCores))
		used := (usedTime - meter.lastUsedTime).Seconds() / coreCount
		available, longestSteal := used, 0.0
		for _, core := range meter.confinedCores {
			available += (times[core].idle - meter.lastCoreTimes[core].idle) / coreCount
		}
		for _, core := range meter.otherCores {
			longestSteal = max(longestSteal, times[core].stolen-meter.lastCoreTimes[core].stolen)
		}
		last := meter.readings[len(meter.readings)-1]
		// The counters have a resolution of 10 ms. Their errors cancel out unless a negative difference is dropped.
		withheld := now.Sub(last.time).Seconds() - available
		if longestSteal > 0 {
			withheld = max(withheld, longestSteal)
		}
		reading.used, reading.available = last.used+used, last.available+available
		reading.work = last.work + available*computeTrimmedMean(meter.probeRates)/meter.firstProbeRate
		reading.withheld = last.withheld + withheld
	}
	meter.readings, meter.lastUsedTime, meter.lastCoreTimes = append(meter.readings, reading), usedTime, times
}

// readCPUClock returns 0 for a process that has exited.
func readCPUClock(clock int32) time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(clock, &used)
	return time.Duration(used.Nano())
}

func (meter *cpuMeter) readCoreTimes() map[int]coreTimes {
	const ticksPerSecond, idleIndex, ioWaitIndex, stealIndex = 100, 4, 5, 8
	statistics, _ := io.ReadAll(io.NewSectionReader(meter.statistics, 0, 1<<20))
	times := map[int]coreTimes{}
	for line := range strings.Lines(string(statistics)) {
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		fields := strings.Fields(line)
		getSeconds := func(index int) float64 {
			tickCount, _ := strconv.ParseFloat(fields[index], 64)
			return tickCount / ticksPerSecond
		}
		if core, err := strconv.Atoi(strings.TrimPrefix(fields[0], "cpu")); err == nil {
			times[core] = coreTimes{getSeconds(idleIndex) + getSeconds(ioWaitIndex), getSeconds(stealIndex)}
		}
	}
	return times
}

// cpuShares holds the increases of a cpuReading for each second of a period.
type cpuShares struct{ used, available, speed, withheld float64 }

// getShares covers the period between the readings around startTime and endTime.
func (meter *cpuMeter) getShares(startTime, endTime time.Time) cpuShares {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	if len(meter.readings) < 2 {
		return cpuShares{available: 1, speed: 1}
	}
	findIndex := func(target time.Time) int {
		index, _ := slices.BinarySearchFunc(meter.readings, target, func(reading cpuReading, target time.Time) int {
			return reading.time.Compare(target)
		})
		return min(max(index, 1), len(meter.readings)-1)
	}
	first, last := meter.readings[findIndex(startTime)-1], meter.readings[findIndex(endTime)]
	elapsed := last.time.Sub(first.time).Seconds()
	return cpuShares{
		used: (last.used - first.used) / elapsed, available: (last.available - first.available) / elapsed,
		speed: (last.work - first.work) / elapsed, withheld: min(max(last.withheld-first.withheld, 0)/elapsed, 1),
	}
}

func (meter *cpuMeter) getCurrentSpeed() float64 {
	now := time.Now()
	return meter.getShares(now.Add(-speedWindow), now).speed
}
