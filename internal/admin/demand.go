package admin

import (
	"math"
	"time"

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
	// OfferedSlotCount adds the busy slots to that.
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

// computeDemand takes the larger of two needs: slots for the backlog, and slots for the offered load at
// targetUtilization. Their sum would count an overload twice, because the backlog is what the refusals keep bounded.
// Requests of low priority use only spare slots, and so need none.
func computeDemand(pool *PoolStatus) Demand {
	demand, recent := Demand{LiveSlotCount: pool.ClaimedSlotCount}, &pool.Last10Seconds
	// By Little's law, the mean number of slots is the rate of arrivals times the duration of each.
	refusedMilliseconds := float64(recent.RefusedWork.SumCounts())*pool.LastMinute.Prefill.P50 +
		recent.RefusedWork.TokenCount*pool.TokenInterval
	demand.RefusedSlotCount = refusedMilliseconds /
		telemetry.ConvertToMilliseconds(telemetry.ShortWindowSeconds*time.Second)
	demand.OfferedSlotCount = demand.RefusedSlotCount + float64(min(pool.countBusySlots(), demand.LiveSlotCount))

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
	slotCount := max(float64(demand.LiveSlotCount), demand.OfferedSlotCount/targetUtilization)
	demand.NeededServerCount = int(math.Ceil(slotCount / demand.SlotsPerServer))
	return demand
}

func (pool *PoolStatus) countBusySlots() int { return pool.Slots.Short + pool.Slots.Long }

// countUsableSlots counts the slots that are not down.
func (pool *PoolStatus) countUsableSlots() int {
	return pool.countBusySlots() + pool.Slots.Free + pool.Slots.Blocked
}
