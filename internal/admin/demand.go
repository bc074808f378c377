package admin

import (
	"cmp"
	"math"

	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/telemetry"
)

const (
	// targetUtilization leaves slots for random arrivals and for a failed server.
	targetUtilization = 0.8
	// maxReleasingShare is more than the part of the slots that is being released at any time.
	maxReleasingShare = 0.25
)

// Demand is the size that a pool needs. The dashboard, `lengthwise status` and the metrics all show computeDemand's.
type Demand struct {
	// LiveSlotCount is the number of slots in which every accepted request would run now.
	LiveSlotCount int `json:"live_slot_count"`
	// RefusedSlotCount is the mean number of slots that the requests refused in the last 10 s would keep busy.
	RefusedSlotCount float64 `json:"refused_slot_count"`
	// ArrivalSlotCount is the same for all arrivals of those 10 s, accepted or not. Both rest on predicted lengths.
	ArrivalSlotCount float64 `json:"arrival_slot_count"`
	// OfferedSlotCount is the same for the sustained load. See loadLevel.
	OfferedSlotCount float64 `json:"offered_slot_count"`
	// SlotsPerServer counts only the slots that a request can get. It is 0 for a pool without servers.
	SlotsPerServer     float64 `json:"slots_per_server"`
	HealthyServerCount int     `json:"healthy_server_count"`
	NeededServerCount  int     `json:"needed_server_count"`
	// BurstServerCount is what NeededServerCount becomes if the current burst lasts. It is absent outside a burst.
	BurstServerCount int `json:"burst_server_count,omitempty"`

	level loadLevel
}

// CountMissingServers returns the number of servers to add or to repair.
func (demand Demand) CountMissingServers() int {
	return max(0, demand.NeededServerCount-demand.HealthyServerCount)
}

// serverSpeed holds the pool's mean times in milliseconds.
type serverSpeed struct{ prefill, tokenInterval float64 }

// measureSpeed prefers the servers' own means, which cover about 20 s, to the scheduler's, which cover a second.
func (pool *PoolStatus) measureSpeed() serverSpeed {
	var streamCount, tokenRate, prefillSum, prefillCount float64
	for index, state := range pool.Servers.States {
		table := &pool.Servers
		if interval := table.TokenInterval[index]; state == cell.ServerHealthy && interval > 0 {
			count := float64(1 + table.Short[index] + table.Long[index])
			streamCount, tokenRate = streamCount+count, tokenRate+count/interval
		}
		if state == cell.ServerHealthy && table.Prefill[index] > 0 {
			prefillSum, prefillCount = prefillSum+table.Prefill[index], prefillCount+1
		}
	}
	return serverSpeed{
		prefill:       cmp.Or(computeShare(prefillSum, prefillCount), pool.LastMinute.Prefill.P50),
		tokenInterval: cmp.Or(computeShare(streamCount, tokenRate), pool.TokenInterval),
	}
}

// estimateSlots applies Little's law: the mean number of busy slots is the rate of arrivals times the duration of each.
func (speed serverSpeed) estimateSlots(requestCount uint64, tokenCount, periodSeconds float64) float64 {
	return (float64(requestCount)*speed.prefill + tokenCount*speed.tokenInterval) / 1000 / periodSeconds
}

// computeDemand sizes the pool for the sustained load at targetUtilization. Neither the busy slots nor the backlog
// measure that load: they stay high for minutes after a burst, and stop growing in an overload. See
// journal/servers-needed.md. Requests of low priority use only spare slots, and so need none.
func computeDemand(pool *PoolStatus) Demand {
	recent, speed := &pool.Last10Seconds, pool.measureSpeed()
	demand := Demand{
		LiveSlotCount:    pool.ClaimedSlotCount,
		RefusedSlotCount: speed.estimateSlots(recent.RefusedWork.SumCounts(), recent.RefusedWork.TokenCount, telemetry.ShortWindowSeconds),
		ArrivalSlotCount: speed.estimateSlots(recent.ArrivalCount, recent.ArrivalTokenCount, telemetry.ShortWindowSeconds),
	}
	if len(pool.loadSamples) >= minBaselinePeriodCount {
		loads := make([]float64, len(pool.loadSamples))
		for index, sample := range pool.loadSamples {
			loads[index] = speed.estimateSlots(sample.RequestCount, float64(sample.TokenCount), telemetry.LoadPeriodSeconds)
		}
		demand.level = estimateLoadLevel(loads)
		demand.OfferedSlotCount = demand.level.sustained
	} else { // Without a history the estimate is kept between what runs and what could run.
		demand.OfferedSlotCount = min(max(float64(pool.countBusySlots()), demand.ArrivalSlotCount),
			float64(demand.LiveSlotCount)+demand.RefusedSlotCount)
	}
	if demand.HealthyServerCount, demand.SlotsPerServer = pool.measureServers(); demand.SlotsPerServer > 0 {
		countServers := func(slotCount float64) int {
			return int(math.Ceil(slotCount / targetUtilization / demand.SlotsPerServer))
		}
		demand.NeededServerCount, demand.BurstServerCount = countServers(demand.OfferedSlotCount), countServers(demand.level.surge)
	}
	return demand
}

// measureServers returns the values of Demand.HealthyServerCount and Demand.SlotsPerServer.
func (pool *PoolStatus) measureServers() (healthyCount int, slotsPerServer float64) {
	usableCount, blockedCount, table, isSilenceHarmful := 0, 0, &pool.Servers, pool.isSilenceHarmful()
	for index, state := range table.States {
		fault := table.Faults[table.URLs[index]]
		if state == cell.ServerHealthy && (fault == "" || fault == cell.FaultSilent && !isSilenceHarmful) {
			healthyCount++
			usableCount += table.Short[index] + table.Long[index] + table.Free[index]
			blockedCount += table.Blocked[index]
		}
	}
	if healthyCount == 0 {
		return 0, max(min(1, float64(len(table.States))), computeShare(pool.countUsableSlots()+pool.Slots.Down, len(table.States)))
	}
	// A server whose KV cache is full blocks its other slots, and a new server would do the same. A slot that is
	// being released is lost only for a moment.
	if computeShare(blockedCount, usableCount+blockedCount) <= maxReleasingShare {
		usableCount += max(0, blockedCount-pool.KVLimitedSlotCount)
	}
	return healthyCount, max(1, computeShare(usableCount, healthyCount))
}

// hasOnlyBacklog reports whether earlier requests fill a pool in which the sustained load fits.
func (pool *PoolStatus) hasOnlyBacklog() bool {
	demand, busyCount := &pool.Demand, float64(pool.countBusySlots())
	return pool.PausedCount > 0 && demand.level.surge == 0 && demand.OfferedSlotCount < busyCount &&
		(demand.level.hasBurst || demand.CountMissingServers() == 0 && demand.ArrivalSlotCount < busyCount)
}

// measureBurstLength returns the output tokens per request in the current burst, and in the periods before it.
func (pool *PoolStatus) measureBurstLength() (burstLength, usualLength float64) {
	measureLength := func(samples []telemetry.LoadSample) float64 {
		var requestCount, tokenCount float64
		for _, sample := range samples {
			requestCount, tokenCount = requestCount+float64(sample.RequestCount), tokenCount+float64(sample.TokenCount)
		}
		return computeShare(tokenCount, requestCount)
	}
	count := pool.Demand.level.surgePeriodCount
	return measureLength(pool.loadSamples[:count]), measureLength(pool.loadSamples[count:])
}

// IsFullyReported reports whether Demand covers all of the pool's servers and requests.
func (pool *PoolStatus) IsFullyReported() bool {
	return !pool.IsIncomplete && len(pool.UnreportedBuckets) == 0
}

func (pool *PoolStatus) countBusySlots() int { return pool.Slots.Short + pool.Slots.Long }

// countUsableSlots counts the slots that are not down.
func (pool *PoolStatus) countUsableSlots() int {
	return pool.countBusySlots() + pool.Slots.Free + pool.Slots.Blocked
}
