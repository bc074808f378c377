package simulator

import (
	"time"

	"lengthwise/internal/tools/report"
)

// usageSamplePeriod is the interval between points of report.PoolUsage.Series.
const usageSamplePeriod = 5 * time.Second

// usageMeter integrates the state of the pool over virtual time.
type usageMeter struct {
	slotCount, busyCount, waitingCount   int
	overflowCount                        int
	inputTokenCount, cachedTokenCount    int
	busySeconds, repeatedPrefillSeconds  float64
	waitingSeconds, waitingBusyShareTime float64
	updateTime                           time.Duration
	series                               []report.PoolPoint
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

func (meter *usageMeter) recordPrefill(inputTokenCount, cachedTokenCount int, duration time.Duration, isRepeated bool) {
	meter.inputTokenCount += inputTokenCount
	meter.cachedTokenCount += cachedTokenCount
	if isRepeated {
		meter.repeatedPrefillSeconds += duration.Seconds()
	}
}

func (meter *usageMeter) recordPoint() {
	meter.series = append(meter.series, report.PoolPoint{
		OffsetSeconds: meter.updateTime.Seconds(), BusyShare: meter.getBusyShare(), WaitingCount: float64(meter.waitingCount),
	})
}

func (meter *usageMeter) buildPoolUsage() *report.PoolUsage {
	usage := &report.PoolUsage{SlotOverflowCount: meter.overflowCount, WaitingSeconds: meter.waitingSeconds, Series: meter.series}
	if meter.waitingSeconds > 0 {
		usage.BusyShareWhileWaiting = meter.waitingBusyShareTime / meter.waitingSeconds
	}
	if meter.busySeconds > 0 {
		usage.RepeatedPrefillShare = meter.repeatedPrefillSeconds / meter.busySeconds
	}
	return usage
}
