package cellservice

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var (
	scaleCellCount = flag.Int("scale-cells", 0, "measure this many cells of 200 servers with 20 replicas")
	scaleLongShare = flag.Float64("scale-long-share", 0.59, "long replies per slot in that measurement; 0.59 is the steady mix")
	scaleRoundTrip = flag.Duration("scale-round-trip", 20*time.Millisecond, "mean round trip in that measurement")
)

// trafficSample describes the short requests of an interval. The rates are per request.
type trafficSample struct {
	leasedRate, dialRate, urgentRate, deferredRate float64
	// leadersPerServer is the mean number of leaders with an attempt on a server at the end.
	leadersPerServer float64
	refusalCount     int
	// maxActiveCount and minActiveCount are the numbers of attempts on the busiest and the least busy server at the end.
	maxActiveCount, minActiveCount int
	p99Delay, maxDelay             time.Duration
}

func (sample trafficSample) String() string {
	return fmt.Sprintf("leased %.3f, dials %.3f, urgent %.2f, deferred %.2f, refused %d, "+
		"attempts per server %d to %d, leaders per server %.1f, wait p99 %s, max %s",
		sample.leasedRate, sample.dialRate, sample.urgentRate, sample.deferredRate, sample.refusalCount,
		sample.minActiveCount, sample.maxActiveCount, sample.leadersPerServer, sample.p99Delay, sample.maxDelay)
}

// measureTraffic submits later turns of 20 to 200 tokens at the reference rate per slot, and waits for their starts.
func (cluster *testCluster) measureTraffic(duration time.Duration, random *rand.Rand) (sample trafficSample) {
	readCounts := func() (counts [4]int) {
		counts = [4]int{cluster.countLeasedStarts(), 0, int(cluster.urgentMessageCount.Load()), int(cluster.deferredMessageCount.Load())}
		cluster.runLocked(func() { counts[1] = cluster.dialCount })
		return counts
	}
	initialCounts, meanInterval := readCounts(), float64(time.Second)*12800/791/float64(cluster.serverCount*cluster.slotCount)
	var submitted []*testRequest
	for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Duration(random.ExpFloat64() * meanInterval)) {
		live := &testRequest{length: 20 + random.Int64N(181) - cluster.chunkTokenCount/2, affinityKey: random.Uint64()}
		if cluster.submitRequest(random.IntN(cluster.shardCount), live); !live.submitTime.IsZero() {
			submitted = append(submitted, live)
		}
	}
	counts := readCounts()
	for index, rate := range []*float64{&sample.leasedRate, &sample.dialRate, &sample.urgentRate, &sample.deferredRate} {
		*rate = float64(counts[index]-initialCounts[index]) / float64(len(submitted))
	}
	cluster.runLocked(func() {
		var delays []time.Duration
		for _, live := range submitted {
			switch {
			case live.isRejected():
				sample.refusalCount++
			case live.isStarted:
				delays = append(delays, live.startDelay)
			default:
				delays = append(delays, time.Since(live.submitTime))
			}
		}
		type pair struct {
			replicaIndex int
			server       string
		}
		pairs := map[pair]bool{}
		for _, live := range cluster.requests {
			if live.openServer != "" && !live.isFinished {
				pairs[pair{live.leader.replicaIndex, live.openServer}] = true
			}
		}
		sample.leadersPerServer = float64(len(pairs)) / float64(cluster.serverCount)
		slices.Sort(delays)
		sample.p99Delay, sample.maxDelay, sample.minActiveCount = delays[len(delays)*99/100], slices.Max(delays), cluster.slotCount
		for index := range cluster.serverCount {
			activeCount := cluster.getEngineLocked(formatServerURL(index)).activeCount
			sample.minActiveCount, sample.maxActiveCount = min(sample.minActiveCount, activeCount), max(sample.maxActiveCount, activeCount)
		}
	})
	return sample
}

// startLongReplies submits longShare long replies per slot within 5 s, and waits until they are past their first quantum.
func (cluster *testCluster) startLongReplies(longShare float64) {
	count := int(longShare * float64(cluster.serverCount*cluster.slotCount))
	cluster.submitRequests(count, 5*time.Second/time.Duration(count), 2*longLength)
	time.Sleep(8 * time.Second)
}

// TestMeasureScale measures the steady mix, then the 3 s after the crash of a replica and the 5 s after those.
func TestMeasureScale(t *testing.T) {
	if *scaleCellCount == 0 {
		t.Skip("a measurement; pass -scale-cells")
	}
	options := clusterOptions{
		serverCount: 200 * *scaleCellCount, slotCount: 16, replicaCount: 20, shardCount: 20, latency: *scaleRoundTrip / 3, chunkTokenCount: 32,
	}
	runCluster(t, options, func(t *testing.T, cluster *testCluster) {
		random := rand.New(rand.NewPCG(1, 4))
		cluster.startLongReplies(*scaleLongShare)
		cluster.measureTraffic(10*time.Second, random)
		t.Log("steady:", cluster.measureTraffic(5*time.Second, random))
		index := cluster.getCellShard(0)
		cluster.crashReplica(index)
		time.AfterFunc(150*time.Millisecond, func() { cluster.electLeader(index, (index+1)%cluster.replicaCount) })
		t.Log("crash:", cluster.measureTraffic(3*time.Second, random))
		t.Log("later:", cluster.measureTraffic(5*time.Second, random))
		_, maxStall := cluster.measureBurst()
		t.Log("longest stall:", maxStall)
		cluster.expectNoOverflow()
	})
}

// scaleOptions is one cell of the reference pool. Each of its 20 leaders has ten home servers.
var scaleOptions = clusterOptions{serverCount: 200, slotCount: 16, replicaCount: 20, shardCount: 20, chunkTokenCount: 32}

func TestStartsReuseConnectionsAndKeepServersBalanced(t *testing.T) {
	runCluster(t, scaleOptions, func(t *testing.T, cluster *testCluster) {
		random := rand.New(rand.NewPCG(1, 4))
		cluster.startLongReplies(0.59)
		cluster.measureTraffic(10*time.Second, random)
		sample := cluster.measureTraffic(5*time.Second, random)
		expectRange(t, "dials per 100 requests", 0, 25, int(100*sample.dialRate))
		expectRange(t, "attempts on the busiest server, at a mean of 12.8", 13, 15, sample.maxActiveCount)
		expectRange(t, "leaders per 10 servers", 10, 15, int(10*sample.leadersPerServer))
	})
}

func TestLeasesAreReplacedLazilyWhileOtherCellsHaveSome(t *testing.T) {
	options := clusterOptions{serverCount: 150, slotCount: 16, serversPerCell: 30, latency: 5 * time.Millisecond, chunkTokenCount: 32}
	runCluster(t, options, func(t *testing.T, cluster *testCluster) {
		random := rand.New(rand.NewPCG(1, 4))
		cluster.measureTraffic(10*time.Second, random)
		expectRange(t, "urgent messages per 100 requests", 0, 50, int(100*cluster.measureTraffic(5*time.Second, random).urgentRate))
	})
}

func TestLeasesWorkWithRoundTripAboveMinAnswerTimeout(t *testing.T) {
	options := clusterOptions{serverCount: 100, slotCount: 16, serversPerCell: 50, latency: minAnswerTimeout * 2 / 3, chunkTokenCount: 32}
	runCluster(t, options, func(t *testing.T, cluster *testCluster) {
		random := rand.New(rand.NewPCG(1, 4))
		cluster.measureTraffic(10*time.Second, random)
		expectRange(t, "leased starts per 100 requests", 85, 100, int(100*cluster.measureTraffic(5*time.Second, random).leasedRate))
	})
}
