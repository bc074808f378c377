package admin

import (
	"fmt"
	"regexp"
	"slices"
	"testing"

	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/telemetry"
)

// setServers gives pool one server in each of states. A healthy or draining one has the given slots.
func setServers(pool *PoolStatus, slots cell.SlotCounts, states ...cell.ServerState) {
	servers := map[string]serverReport{}
	for index, state := range states {
		server := serverReport{ServerStatus: cell.ServerStatus{State: state, SlotCounts: slots}}
		if state != cell.ServerHealthy && state != cell.ServerDraining {
			server.SlotCounts = cell.SlotCounts{Down: 16}
		}
		servers[fmt.Sprintf("http://gpu%02d", index)] = server
	}
	pool.Servers, pool.Slots = buildServerTable(servers)
	pool.RunningCount, pool.ClaimedSlotCount = pool.countBusySlots(), pool.countBusySlots()
	for index := range states {
		pool.Servers.Prefill[index], pool.Servers.TokenInterval[index] = 100, 30
	}
}

func repeatState(count int, state cell.ServerState, others ...cell.ServerState) []cell.ServerState {
	for range count {
		others = append(others, state)
	}
	return others
}

var halfBusy, allBusy = cell.SlotCounts{Short: 2, Long: 6, Free: 8}, cell.SlotCounts{Short: 4, Long: 12}

// newHealthyStatus has three replicas and eight half-busy servers. Tests edit Last10Seconds for both periods.
func newHealthyStatus() (*ClusterStatus, *PoolStatus) {
	trend := Trend{
		TokenInterval: telemetry.Quantiles{Count: 50, P25: 30, P50: 30}, Prefill: telemetry.Quantiles{Count: 50, P50: 100},
		ArrivalCount: 50, CachedShare: 0.9,
	}
	pool := &PoolStatus{Policy: "gittins", TokenInterval: 30, LastHour: trend}
	pool.Last10Seconds = summarizeWindow(&telemetry.Window{Counts: telemetry.Counts{CompletedCount: 50}})
	pool.Last10Seconds.Trend = trend
	pool.Last10Seconds.Classes[0].FirstToken = telemetry.Quantiles{Count: 50, P99: 200}
	pool.LastMinute = pool.Last10Seconds
	setServers(pool, halfBusy, repeatState(8, cell.ServerHealthy)...)
	status := &ClusterStatus{Replica: "gw1", ClusterID: "id"}
	for _, name := range []string{"gw1", "gw2", "gw3"} {
		status.Replicas = append(status.Replicas, ReplicaHealth{Member: Member{Name: name}, State: ReplicaReady})
	}
	return status, pool
}

// overloadPool fills every slot, and refuses 20 long requests that would need 60 more.
func overloadPool(pool *PoolStatus) {
	setServers(pool, allBusy, repeatState(8, cell.ServerHealthy)...)
	recent := &pool.Last10Seconds
	recent.RefusedCount, recent.Refusals = 20, telemetry.CauseCounts{"max_slowdown": 20}
	recent.RefusedWork = telemetry.RefusedWork{Counts: [3]uint64{2: 20}, TokenCount: 19_933}
	recent.ArrivalTokenCount = 62_500 // With the 50 prefills, 188 slots.
}

// addLoad appends periodCount older periods in which requestCount requests offer slotCount slots at the usual speed.
func addLoad(pool *PoolStatus, periodCount, requestCount, slotCount int) {
	sample := telemetry.LoadSample{RequestCount: uint64(requestCount), TokenCount: int64(slotCount*10_000-requestCount*100) / 30}
	pool.loadSamples = append(pool.loadSamples, slices.Repeat([]telemetry.LoadSample{sample}, periodCount)...)
}

func TestDiagnosis(t *testing.T) {
	var status *ClusterStatus
	var pool *PoolStatus
	clearSamples := func() { pool.Last10Seconds.Classes[0] = ClassStatistics{} }
	// The key is the expected "severity: headline. findings".
	for expected, editStatus := range map[string]func(){
		`^good: Short replies are fast\.$`: func() {},
		`^neutral: The pool is idle`:       func() { clearSamples(); pool.RunningCount = 0 },
		`^critical: Requests are waiting.*75% of the slots, and policy fcfs never`: func() {
			overloadPool(pool)
			clearSamples()
			pool.Policy, pool.QueuedCount, pool.PinnedSlotCount = "fcfs", 9, 128
		},
		`^warning: Short replies are fast, but the pool needs 7 more servers\. Add 7 servers.*` +
			`20 for max_slowdown\. Their predicted lengths are 100% long\.$`: func() {
			overloadPool(pool)
		},
		`^warning: .*, but the pool needs 7 more servers.*load is 186 slots`: func() {
			setServers(pool, allBusy, repeatState(8, cell.ServerHealthy)...)
			pool.ClaimedSlotCount, pool.Last10Seconds.ArrivalTokenCount = 186, 1e6
		},
		`^warning: .*, but a backlog of earlier replies fills the pool.*needs 62 of the 128[^A]*$`: func() {
			setServers(pool, allBusy, repeatState(8, cell.ServerHealthy)...)
			pool.ClaimedSlotCount, pool.PausedCount = 186, 58
			addLoad(pool, 20, 50, 62)
		},
		`^good: Short replies are fast\. Add 2 servers`: func() {
			setServers(pool, allBusy, repeatState(8, cell.ServerHealthy)...)
		},
		`^warning: .*, but a burst of long replies.*897 output tokens each, against 297 before.*about 11 servers[^A]*$`: func() {
			overloadPool(pool)
			addLoad(pool, 4, 50, 135)
			addLoad(pool, 20, 50, 45)
		},
		`^warning: Short replies are fast, but the pool needs 7 more servers, and replica gw3 is down\.`: func() {
			overloadPool(pool)
			status.Replicas[2].State = ReplicaDown
		},
		`^warning: Short replies are fast, but replica gw3 is down\. No reachable leader`: func() {
			overloadPool(pool)
			status.Replicas[2].State, status.LeaderlessShardCount = ReplicaDown, 1
		},
		`^critical: Short replies wait for slots: pinned.*continuation is none`: func() {
			overloadPool(pool)
			pool.Last10Seconds.Classes[0].SlotWait.P99, pool.PinnedSlotCount = 4000, 128
			pool.Last10Seconds.Pins = telemetry.CauseCounts{request.PinCauseContinuation: 40, request.PinCauseGrammar: 1}
		},
		`^good: Short replies are fast\. 64 of the 64 live replies are pinned.*a penalty`: func() {
			pool.PinnedSlotCount, pool.Last10Seconds.Pins = 64, telemetry.CauseCounts{request.PinCauseSampling: 40}
		},
		`, but the KV caches are full.*104 of 128 slots`: func() {
			setServers(pool, cell.SlotCounts{Long: 3, Blocked: 13}, repeatState(8, cell.ServerHealthy)...)
			pool.QueuedCount, pool.KVLimitedSlotCount = 9, 104
		},
		`, but most slots are blocked.*another client`: func() {
			setServers(pool, cell.SlotCounts{Long: 1, Blocked: 15}, cell.ServerHealthy)
			pool.QueuedCount = 2
		},
		`, but prompts miss.*10% of the prompt tokens.*against 90%[^A]*$`: func() {
			pool.Last10Seconds.CachedShare, pool.Last10Seconds.Prefill.P50 = 0.1, 900
		},
		`, but the servers are 9\.0 times slower.*A prefill takes 900 ms`: func() {
			pool.Last10Seconds.Prefill.P50 = 900
		},
		`, but the servers are 5\.0 times slower.*A token takes 150 ms.*Add `: func() {
			overloadPool(pool)
			pool.Last10Seconds.TokenInterval.P50 = 150
		},
		`^warning: Short replies are slow: server gpu03 is slow\. Server gpu03 takes 1\.1 s`: func() {
			pool.Last10Seconds.Classes[0].FirstToken.P99 = 1200
			pool.Servers.Prefill[3], pool.Servers.lateShares[3] = 1100, 0.9
			pool.Servers.Prefill[4] = 1100 // Its prompts are longer.
		},
		`^warning: Short replies are slow: some prefills are long`: func() {
			pool.Last10Seconds.Classes[0].FirstToken.P99, pool.Last10Seconds.Prefill.P99 = 2500, 2400
		},
		`^warning: Short replies wait for slots: probably for the servers.*64 free slots`: func() {
			pool.Last10Seconds.Classes[0].SlotWait.P99 = 300
		},
		`, but server gpu01 is slow\. Server gpu01 takes 90 ms per token`: func() {
			pool.Servers.TokenInterval[1] = 90
		},
		`, but replica gw2 is slow\. Replica gw2 could not run for 85%`: func() {
			status.Replicas[0].Overhead = telemetry.Quantiles{Count: 50, P90: 400}
			status.Replicas[1].SuspendedShare = 0.85
		},
		`, but replica gw2 is slow, and the pool needs 7 more servers\.`: func() {
			overloadPool(pool)
			status.Replicas[1].SuspendedShare = 0.3
		},
		`, but replica gw1 is slow\. Replica gw1 adds 400 ms`: func() {
			status.Replicas[0].Overhead = telemetry.Quantiles{Count: 50, P90: 400}
		},
		`, but replica gw3 is refusing calls \(body_buffer_full\).*7 calls.*max_buffered_bytes`: func() {
			counts := telemetry.CauseCounts{"body_buffer_full": 7}
			status.Replicas[2].Refusals, status.Replicas[2].recentRefusals = counts, counts
		},
		`^warning: Short replies are slow\. Disk slow: gw1`: func() {
			pool.Last10Seconds.Classes[0].FirstToken.P99, status.Replicas[0].IsDiskSlow = 2000, true
		},
		`^critical: Short replies are fast, but partition b is down\.`: func() {
			status.Partitions = []PartitionStatus{{Name: "a", ReplicaCount: 3}, {Name: "b", Problem: "no majority"}}
			status.LeaderlessShardCount, status.Replicas[0].IsDiskSlow = 20, true
		},
		`3 calls through web1 refused for cpu`: func() {
			status.Frontends = []FrontendHealth{{Name: "web0"}, {Name: "web1", Refusals: telemetry.CauseCounts{"cpu": 3}}}
		},
		`^critical: Most requests are not served\. 900 requests refused`: func() {
			pool.Last10Seconds.RefusedCount = 900
		},
		`^critical: No server is available\. 1 of 1 server down`: func() {
			setServers(pool, halfBusy, cell.ServerDown)
		},
		`^critical: Most servers are down.*gpu01, gpu02, gpu03 and 3 more`: func() {
			setServers(pool, halfBusy, repeatState(6, cell.ServerDown, cell.ServerHealthy)...)
		},
		`^warning: Short replies are fast, but 2 servers are down`: func() {
			setServers(pool, halfBusy, repeatState(5, cell.ServerHealthy, cell.ServerEjected, cell.ServerHalfOpen)...)
		},
		`^good: Short replies are fast\. 1 of 20 servers down`: func() {
			setServers(pool, halfBusy, repeatState(19, cell.ServerHealthy, cell.ServerDown)...)
		},
		`^good: Short replies are fast\. 1 of 8 servers draining: gpu00\.$`: func() {
			setServers(pool, halfBusy, repeatState(7, cell.ServerHealthy, cell.ServerDraining)...)
		},
		`^warning: Short replies are fast, but most servers are draining`: func() {
			setServers(pool, halfBusy, repeatState(2, cell.ServerDraining, cell.ServerHealthy)...)
		},
		`Reload failed: gw1`:                           func() { status.Replicas[0].LastReload.Error = "unknown key" },
		`Damaged data.*gw2`:                            func() { status.Replicas[1].IsDataDamaged = true },
		`^good: .*version is 2 of 3.*upgrade finalize`: func() { status.Versions = Versions{2, 3} },
		`^critical: No majority`: func() {
			status.Replicas[1].State, status.Replicas[2].State = ReplicaUnreachable, ReplicaDown
		},
		`20% of replies were predicted short`: func() {
			pool.Last10Seconds.Predictions[3] = [9]uint64{5: 40, 6: 10}
		},
	} {
		status, pool = newHealthyStatus()
		editStatus()
		pool.LastMinute = pool.Last10Seconds
		pool.Demand = computeDemand(pool)
		diagnosis := diagnosePool(status, pool)
		actual := fmt.Sprintf("%s: %s.", diagnosis.Severity, diagnosis.Headline)
		for _, finding := range diagnosis.Findings {
			actual += " " + finding.Text
		}
		if !regexp.MustCompile(expected).MatchString(actual) {
			t.Errorf("expected a match of %s, actual %q", expected, actual)
		}
	}
}

func TestEveryReplicaCauseHasRemedy(t *testing.T) {
	for _, cause := range telemetry.ReplicaCauses {
		if replicaRemedies[cause] == "" {
			t.Errorf("expected a remedy for cause %q", cause)
		}
	}
}

func TestDemand(t *testing.T) {
	for _, testCase := range []struct {
		name          string
		edit          func(*PoolStatus)
		expectedCount int
	}{
		{"half-busy pool shrinks to the target utilization", func(*PoolStatus) {}, 5},
		{"refused work counts", overloadPool, 15},
		{"standing backlog adds nothing", func(pool *PoolStatus) {
			overloadPool(pool)
			pool.ClaimedSlotCount = 400
		}, 15},
		{"arrivals that a backlog absorbs count", func(pool *PoolStatus) {
			setServers(pool, allBusy, repeatState(8, cell.ServerHealthy)...)
			pool.ClaimedSlotCount = 400
			addLoad(pool, 6, 50, 200)
		}, 16},
		{"low priority needs no slots", func(pool *PoolStatus) { pool.ClaimedSlotCount = 12 }, 1},
		// Dividing by all 16 slots would give 5, and so shrink the pool.
		{"pool that its KV cache limits grows", func(pool *PoolStatus) {
			setServers(pool, cell.SlotCounts{Long: 3, Blocked: 13}, repeatState(8, cell.ServerHealthy)...)
			addLoad(pool, 6, 50, 52)
		}, 22},
		{"slots that are being released count", func(pool *PoolStatus) {
			setServers(pool, cell.SlotCounts{Long: 14, Blocked: 2}, repeatState(8, cell.ServerHealthy)...)
			addLoad(pool, 6, 50, 102)
		}, 8},
		{"failed servers do not dilute the slots of a server", func(pool *PoolStatus) {
			setServers(pool, allBusy, repeatState(4, cell.ServerHealthy, repeatState(4, cell.ServerDown)...)...)
		}, 5},
		{"without a healthy server the configured slots apply", func(pool *PoolStatus) {
			overloadPool(pool)
			setServers(pool, allBusy, cell.ServerDown)
		}, 5},
		{"no servers", func(pool *PoolStatus) { setServers(pool, allBusy) }, 0},
	} {
		_, pool := newHealthyStatus()
		testCase.edit(pool)
		if actual := computeDemand(pool); actual.NeededServerCount != testCase.expectedCount {
			t.Errorf("%s: expected %d servers, actual %+v", testCase.name, testCase.expectedCount, actual)
		}
	}
}

func TestPartialViewReportsNoDemand(t *testing.T) {
	for _, testCase := range []struct {
		isIncomplete             bool
		downCount, expectedCount int
	}{{false, 1, 1}, {true, 1, 0}, {false, 2, 0}} {
		status, pool := newHealthyStatus()
		pool.Demand, pool.IsIncomplete = computeDemand(pool), testCase.isIncomplete
		status.Pools = []PoolStatus{*pool}
		for index := range testCase.downCount {
			status.Replicas[1+index].State = ReplicaDown
		}
		if counts := selectNeededServers(status); len(counts) != testCase.expectedCount {
			t.Errorf("%+v: actual %d samples", testCase, len(counts))
		}
	}
}
