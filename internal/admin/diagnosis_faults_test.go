package admin

import (
	"regexp"
	"slices"
	"testing"

	"lengthwise/internal/scheduling/cell"
)

func TestDiagnosisBlamesActualCause(t *testing.T) {
	setFaults := func(pool *PoolStatus, fault cell.ServerFault, count int) {
		for _, url := range pool.Servers.URLs[:count] {
			pool.Servers.Faults[url] = fault
		}
	}
	endBurst := func(pool *PoolStatus) {
		setServers(pool, allBusy, repeatState(8, cell.ServerHealthy)...)
		pool.ClaimedSlotCount, pool.PausedCount = 186, 58
		addLoad(pool, 3, 50, 100)
		addLoad(pool, 6, 50, 400)
		addLoad(pool, 20, 50, 100)
	}
	// The key is the expected "severity: headline. findings". [^A] excludes "Add".
	for expected, editPool := range map[string]func(*PoolStatus){
		`^critical: Most servers produce nothing\. 8 of 8 servers held[^A]*$`: func(pool *PoolStatus) {
			overloadPool(pool)
			setFaults(pool, cell.FaultSilent, 8)
		},
		`but server gpu00 is producing nothing`: func(pool *PoolStatus) {
			overloadPool(pool)
			setFaults(pool, cell.FaultSilent, 1)
		},
		`^good: Short replies are fast\. 1 of 8 servers held`: func(pool *PoolStatus) { setFaults(pool, cell.FaultSilent, 1) },
		`but server gpu00 is refusing requests`:               func(pool *PoolStatus) { setFaults(pool, cell.FaultRefusing, 1) },
		`20\.0 times slower.*restore their speed first`: func(pool *PoolStatus) {
			overloadPool(pool)
			pool.Last10Seconds.TokenInterval.P50 = 600
		},
		`10\.0 times slower`: func(pool *PoolStatus) {
			overloadPool(pool)
			pool.TokenInterval, pool.Servers.TokenInterval = 300, slices.Repeat([]float64{300}, 8)
		},
		`but a backlog of earlier replies[^A]*$`: endBurst,
		`but a backlog of earlier replies fills the pool[^A]*$`: func(pool *PoolStatus) {
			overloadPool(pool)
			endBurst(pool)
		},
		`but the pool needs 7 more servers if this burst lasts[^A]*$`: func(pool *PoolStatus) {
			overloadPool(pool)
			setServers(pool, cell.SlotCounts{Short: 16}, repeatState(8, cell.ServerHealthy)...)
			addLoad(pool, 3, 500, 188)
			addLoad(pool, 20, 500, 60)
		},
		`but the pool needs 7 more servers\. Add 7`: func(pool *PoolStatus) {
			overloadPool(pool)
			addLoad(pool, 10, 50, 188)
			addLoad(pool, 20, 50, 60)
		},
		`but the servers are 1\.8 times slower.*restore their speed first`: func(pool *PoolStatus) {
			overloadPool(pool)
			addLoad(pool, 20, 50, 100)
			pool.Last10Seconds.TokenInterval.P50, pool.Servers.TokenInterval = 54, slices.Repeat([]float64{54}, 8)
		},
		// Half of the servers have always been slower.
		`^good: Short replies are fast\.$`: func(pool *PoolStatus) {
			addLoad(pool, 20, 50, 50)
			pool.Last10Seconds.TokenInterval.P50, pool.Servers.TokenInterval = 54, slices.Repeat([]float64{30, 54}, 4)
		},
		// The overload has filled the servers' batches.
		`but the pool needs 19 more servers`: func(pool *PoolStatus) {
			overloadPool(pool)
			addLoad(pool, 20, 50, 188)
			pool.Last10Seconds.TokenInterval.P50, pool.Servers.TokenInterval = 54, slices.Repeat([]float64{54}, 8)
		},
		`^warning: No recent short replies, but server gpu00 is producing nothing`: func(pool *PoolStatus) {
			setServers(pool, cell.SlotCounts{Short: 1, Free: 15}, cell.ServerHealthy)
			pool.Last10Seconds.Classes[0] = ClassStatistics{}
			setFaults(pool, cell.FaultSilent, 1)
		},
		`but half of the servers are draining`: func(pool *PoolStatus) {
			setServers(pool, halfBusy, cell.ServerDraining, cell.ServerHealthy)
		},
	} {
		status, pool := newHealthyStatus()
		editPool(pool)
		pool.Demand = computeDemand(pool)
		diagnosis := diagnosePool(status, pool)
		actual := string(diagnosis.Severity) + ": " + diagnosis.Headline + "."
		for _, finding := range diagnosis.Findings {
			actual += " " + finding.Text
		}
		if !regexp.MustCompile(expected).MatchString(actual) {
			t.Errorf("expected a match of %s, actual %q", expected, actual)
		}
	}
}
