package admin

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"lengthwise/internal/testing/testutil"
)

// drawLoads returns the slots that the reference workload of serverCount servers offers in each period of 10 s, oldest
// first. That is 12.8 a server if getReportShare returns 5%. Its argument is in seconds.
func drawLoads(seed uint64, serverCount, seconds float64, getReportShare func(float64) float64) []float64 {
	random, loads := rand.New(rand.NewPCG(seed, 1)), make([]float64, int(seconds/10))
	for now := 0.0; now < seconds; now += random.ExpFloat64() / (serverCount * 833 / 800) {
		tokenCount := 20 + 180*random.Float64()
		if random.Float64() < getReportShare(now) {
			tokenCount = 4000 + 4000*random.Float64()
		}
		loads[int(now/10)] += (0.1 + 0.03*tokenCount) / 10
	}
	return loads
}

// readServerCount returns the servers needed after the first periodCount periods.
func readServerCount(loads []float64, periodCount int) int {
	history := slices.Clone(loads[max(0, periodCount-59):periodCount])
	slices.Reverse(history)
	return int(math.Ceil(estimateLoadLevel(history).sustained / 12.8))
}

func raiseReportShare(share, start, end float64) func(float64) float64 {
	return func(now float64) float64 {
		if now >= start && now < end {
			return share
		}
		return 0.05
	}
}

func TestBurstAddsNoServers(t *testing.T) {
	const seedCount = 100
	counts, readingCount := map[int]int{}, 0
	for seed := range uint64(seedCount) {
		start := 240 + float64(seed%10)
		loads := drawLoads(seed, 8, 500, raiseReportShare(0.25, start, start+60))
		for periodCount := 25; periodCount <= len(loads); periodCount++ {
			counts[min(3, max(0, readServerCount(loads, periodCount)-8))]++
			readingCount++
		}
	}
	t.Logf("readings by servers to add: %v", counts)
	testutil.ExpectInRange(t, "share of the readings that ask for 0 or 1 server", 0.92, 1, computeShare(counts[0]+counts[1], readingCount))
	testutil.ExpectInRange(t, "share that asks for 3 or more", 0, 0.01, computeShare(counts[3], readingCount))
}

func TestServersNeededFollowOnlyLastingChanges(t *testing.T) {
	for _, testCase := range []struct {
		name           string
		getReportShare func(float64) float64
		// All readings from startPeriod on must be within the bounds.
		startPeriod, minCount, maxCount int
	}{
		{"steady load", raiseReportShare(0, 0, 0), 30, 780, 810},
		{"burst", raiseReportShare(0.25, 604, 664), 30, 780, 815},
		{"lasting rise", raiseReportShare(0.15, 604, math.Inf(1)), 71, 1850, 2000},
		{"end of an overload", raiseReportShare(0.15, 0, 604), 71, 770, 900},
		// Their mean load needs 1,550 servers, and the last 10 minutes hold three or four.
		{"burst every 3 minutes", func(now float64) float64 { return raiseReportShare(0.25, 0, 60)(math.Mod(now, 180)) }, 60, 1400, 1750},
	} {
		loads, counts := drawLoads(1, 800, 1200, testCase.getReportShare), []int{}
		for periodCount := testCase.startPeriod; periodCount <= len(loads); periodCount++ {
			counts = append(counts, readServerCount(loads, periodCount))
		}
		t.Logf("%s: %d to %d servers", testCase.name, slices.Min(counts), slices.Max(counts))
		if slices.Min(counts) < testCase.minCount || slices.Max(counts) > testCase.maxCount {
			t.Errorf("%s: expected %d to %d servers, actual %v", testCase.name, testCase.minCount, testCase.maxCount, counts)
		}
	}
}

func TestLoadAfterIdleTimeCountsAtOnce(t *testing.T) {
	testutil.ExpectEqual(t, "sustained load", 100, estimateLoadLevel([]float64{100, 100, 0, 0, 0, 1, 0, 0}).sustained)
	testutil.ExpectEqual(t, "sustained load of an idle pool", 0, estimateLoadLevel(make([]float64, 20)).sustained)
}

func TestBriefOutageOfClientsKeepsServers(t *testing.T) {
	loads := append(make([]float64, 4), slices.Repeat([]float64{100}, 50)...)
	testutil.ExpectInRange(t, "sustained load after 40 s without requests", 60, 100, estimateLoadLevel(loads).sustained)
}
