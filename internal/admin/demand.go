package admin

import (
	"math"

	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/telemetry"
)

// targetUtilization leaves slots for random arrivals and for a failed server.
const targetUtilization = 0.8

// Demand is the size that a pool needs. The dashboard, `lengthwise status` and the metrics all show computeDemand's.
type Demand struct {
	// LiveSlotCount is the number of slots in which every accepted request would run now.
	LiveSlotCount int `json:"live_slot_count"`
	// RefusedSlotCount is the mean number of slots that the recently refused requests would keep busy.
	RefusedSlotCount float64 `json:"refused_slot_count"`
	// OfferedSlotCount is the mean number that all arrivals, accepted or not, would keep busy.
	OfferedSlotCount float64 `json:"offered_slot_count"`
	// SlotsPerServer counts only the slots that a request can get. It is 0 for a pool without servers.
	SlotsPerServer     float64 `json:"slots_per_server"`
	HealthyServerCount int     `json:"healthy_server_count"`
	NeededServerCount  int     `json:"needed_server_count"`
}

// CountMissingServers returns the number of servers to add or to repair.
func (demand Demand) CountMissingServers() int {
	return max(0, demand.NeededServerCount-demand.HealthyServerCount)
}

// estimateSlots applies Little's law: the mean number of busy slots is the rate of arrivals times the duration of each.
// The predicted lengths are scaled by how the predictions of the last minute's requests turned out.
func (pool *PoolStatus) estimateSlots(requestCount uint64, predictedTokenCount, periodSeconds float64) float64 {
	minute, correction := &pool.LastMinute, 1.0
	if minute.CompletedCount >= minSampleCount && minute.PredictedTokenCount > 0 {
		correction = float64(minute.TokenCount) / minute.PredictedTokenCount
	}
	milliseconds := float64(requestCount)*minute.Prefill.P50 + correction*predictedTokenCount*pool.TokenInterval
	return milliseconds / 1000 / periodSeconds
}

// computeDemand sizes the pool for the offered load at targetUtilization. The backlog is no measure of that load,
// because pauses let it grow to max_slowdown times the slots in any overload. See journal/diagnosis.md.
// Requests of low priority use only spare slots, and so need none.
func computeDemand(pool *PoolStatus) Demand {
	refused, minute := &pool.Last10Seconds.RefusedWork, &pool.LastMinute
	demand := Demand{
		LiveSlotCount:    pool.ClaimedSlotCount,
		RefusedSlotCount: pool.estimateSlots(refused.SumCounts(), refused.TokenCount, telemetry.ShortWindowSeconds),
	}
	// The accepted load lies between the busy slots and the live requests. Without a backlog those are equal, and
	// no estimate is involved.
	arrivalSlotCount := pool.estimateSlots(minute.ArrivalCount, minute.ArrivalTokenCount, telemetry.LongWindowSeconds)
	acceptedSlotCount := max(float64(pool.countBusySlots()), arrivalSlotCount-demand.RefusedSlotCount)
	demand.OfferedSlotCount = min(acceptedSlotCount, float64(demand.LiveSlotCount)) + demand.RefusedSlotCount

	usableCount, table := 0, &pool.Servers
	for index, state := range table.States {
		if state == cell.ServerHealthy {
			demand.HealthyServerCount++
			// A server whose KV cache is full blocks its other slots, and a new server would do the same.
			usableCount += max(1, table.Short[index]+table.Long[index]+table.Free[index])
		}
	}
	switch {
	case demand.HealthyServerCount > 0:
		demand.SlotsPerServer = float64(usableCount) / float64(demand.HealthyServerCount)
	case len(table.States) > 0:
		demand.SlotsPerServer = max(1, float64(pool.countUsableSlots()+pool.Slots.Down)/float64(len(table.States)))
	default:
		return demand
	}
	demand.NeededServerCount = int(math.Ceil(demand.OfferedSlotCount / targetUtilization / demand.SlotsPerServer))
	return demand
}

func (pool *PoolStatus) countBusySlots() int { return pool.Slots.Short + pool.Slots.Long }

// countUsableSlots counts the slots that are not down.
func (pool *PoolStatus) countUsableSlots() int {
	return pool.countBusySlots() + pool.Slots.Free + pool.Slots.Blocked
}
