package simulator

import (
	"time"

	"lengthwise/internal/tools/report"
	"lengthwise/internal/tools/workload"
)

// usageSamplePeriod is the interval between points of report.PoolUsage.Series.
const usageSamplePeriod = 5 * time.Second

// usageMeter integrates the state of the pool over virtual time.
type usageMeter struct {
	slotCount, busyCount, waitingCount   int
	overflowCount                        int
	busySeconds, repeatedPrefillSeconds  float64
	waitingSeconds, waitingBusyShareTime float64
	updateTime                           time.Duration
	series                               []report.PoolPoint
	// demands holds the slot seconds of the requests that arrived in each phase.
	demands [workload.PhaseRecovery + 1]float64
}

func (meter *usageMeter) getBusyShare() float64 {
	return float64(meter.busyCount) / float64(meter.slotCount)
}

// advanceTime accounts for the current state up to offset.
func (meter *usageMeter) advanceTime(offset time.Duration) {
	elapsed := (offset - meter.updateTime).Seconds()
	meter.updateTime = offset
	meter.busySeconds += elapsed * float64(meter.busyCount)
	if meter.waitingCount > 0 {
		meter.waitingSeconds += elapsed
		meter.waitingBusyShareTime += elapsed * meter.getBusyShare()
	}
}

func (meter *usageMeter) addDemand(phase workload.Phase, slotTime time.Duration) {
	meter.demands[phase] += slotTime.Seconds()
}

// computeSustainedLoad returns the slot time that the requests of the last phase with arrivals
// needed, relative to the slot time that the pool has in that phase.
func (meter *usageMeter) computeSustainedLoad(generator *workload.Generator) (load float64) {
	var start time.Duration
	for phase, demand := range meter.demands {
		end := generator.GetPhaseEnd(workload.Phase(phase))
		if end > start {
			load = demand / (end - start).Seconds() / float64(meter.slotCount)
		}
		start = end
	}
	return load
}

func (meter *usageMeter) recordPoint() {
	meter.series = append(meter.series, report.PoolPoint{
		OffsetSeconds: meter.updateTime.Seconds(), BusyShare: meter.getBusyShare(), WaitingCount: float64(meter.waitingCount),
	})
}

func (meter *usageMeter) buildPoolUsage(serverCount int) *report.PoolUsage {
	usage := &report.PoolUsage{
		ServerCount: serverCount, SlotOverflowCount: meter.overflowCount,
		WaitingSeconds: meter.waitingSeconds, Series: meter.series,
	}
	if meter.waitingSeconds > 0 {
		usage.BusyShareWhileWaiting = meter.waitingBusyShareTime / meter.waitingSeconds
	}
	if meter.busySeconds > 0 {
		usage.RepeatedPrefillShare = meter.repeatedPrefillSeconds / meter.busySeconds
	}
	return usage
}
