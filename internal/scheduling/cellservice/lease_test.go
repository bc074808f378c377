package cellservice

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/scheduler"
)

var leaseCellCount = flag.Int("lease-cells", 0, "measure leases in this many cells of 200 servers")

// leaseOptions permits two leases for each session.
var leaseOptions = clusterOptions{serverCount: 25, slotCount: 16}

func (cluster *testCluster) countLeasedStarts() (count int) {
	for _, replica := range cluster.replicas {
		count += int(replica.service.GetStatus().LeasedStartCount)
	}
	return count
}

func TestShortPromptStartsWithoutRoundTrip(t *testing.T) {
	runCluster(t, leaseOptions, func(t *testing.T, cluster *testCluster) {
		const requestCount = 100
		for range requestCount {
			cluster.submitRequest(cluster.getCellShard(2), &testRequest{length: 4})
			time.Sleep(100 * time.Millisecond)
		}
		cluster.expectQuiescence()
		expectEqual(t, "leased starts", requestCount-1, cluster.countLeasedStarts())
		expectEqual(t, "starts without delay", requestCount-1, cluster.countRequests(func(live *testRequest) bool {
			return live.startDelay == 0
		}))
	})
}

func TestLeasedStartHasMaxWaitOfPool(t *testing.T) {
	runCluster(t, leaseOptions, func(t *testing.T, cluster *testCluster) {
		for range 2 {
			live := &testRequest{length: 4, submitTime: time.Now()}
			job := live.buildJob()
			job.Spec.MaxWait = time.Millisecond.Microseconds()
			reservation, err := cluster.leaders[cluster.getCellShard(2)].session.Reserve(t.Context(), job, live)
			if err != nil {
				t.Fatal(err)
			}
			expectEqual(t, "max_wait", scheduler.DefaultMaxWait, reservation.GetMaxWait())
			reservation.Release(cell.EndUnused)
			time.Sleep(100 * time.Millisecond)
		}
		expectEqual(t, "leased starts", 1, cluster.countLeasedStarts())
	})
}

func TestLaterTurnsUseLeasesOnlyWithoutPrefixCache(t *testing.T) {
	for _, hasPrefixCache := range []bool{false, true} {
		options := clusterOptions{
			serverCount: 50, slotCount: 16, serversPerCell: 25, prefillTime: 100 * time.Millisecond, hasPrefixCache: hasPrefixCache,
		}
		runCluster(t, options, func(t *testing.T, cluster *testCluster) {
			submitTurns := func(count int) {
				for index := range count {
					cluster.submitRequest(index, &testRequest{length: 4, affinityKey: uint64(1 + index%50)})
					time.Sleep(10 * time.Millisecond)
				}
			}
			submitTurns(500)
			initialCount := cluster.countLeasedStarts()
			submitTurns(1000)
			if hasPrefixCache {
				expectEqual(t, "leased starts with a prefix cache", 0, cluster.countLeasedStarts()-initialCount)
			} else {
				expectRange(t, "leased starts without a prefix cache", 970, 1000, cluster.countLeasedStarts()-initialCount)
			}
			cluster.expectQuiescence()
			cluster.expectNoOverflow()
		})
	}
}

func TestUnusedLeasesAreReturned(t *testing.T) {
	runCluster(t, leaseOptions, func(t *testing.T, cluster *testCluster) {
		cluster.submitRequest(0, &testRequest{length: 4})
		time.Sleep(failoverTimeout + time.Second)
		cluster.submitRequest(0, &testRequest{length: 4})
		time.Sleep(time.Second)
		expectEqual(t, "leased starts", 0, cluster.countLeasedStarts())
		cluster.submitRequest(0, &testRequest{length: 4})
		time.Sleep(time.Second)
		expectEqual(t, "leased starts", 1, cluster.countLeasedStarts())
	})
}

// The status shows a leased slot as free, so the test also counts the leases.
func TestLeasesNeitherLeakNorDuplicateSlotsUnderRandomFaults(t *testing.T) {
	for seed := range *seedCount / 2 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			options := clusterOptions{seed: seed, serverCount: 14 * int(1+seed%2), slotCount: 16, serversPerCell: 14}
			runCluster(t, options, func(t *testing.T, cluster *testCluster) {
				slotCount, isDone := options.serverCount*options.slotCount, make(chan struct{})
				go func() {
					defer close(isDone)
					for index := range 5 * slotCount {
						cluster.submitRequest(index, &testRequest{length: 100})
						time.Sleep(3 * time.Second / time.Duration(slotCount))
					}
				}()
				time.Sleep(time.Second)
				expectRange(t, "leased starts before the faults", 10, slotCount, cluster.countLeasedStarts())
				random := rand.New(rand.NewPCG(seed, 1))
				for range 8 {
					cluster.injectRandomFault(random)
				}
				<-isDone
				cluster.applyCatalog(cluster.buildCatalog(options.serverCount, options.slotCount))
				time.Sleep(failoverTimeout)
				cluster.expectQuiescence()
				cluster.expectNoOverflow()
				for _, replica := range cluster.replicas {
					for _, hosted := range replica.service.listHosts() {
						leaseCount := make(chan int)
						hosted.post(func() { leaseCount <- len(hosted.leases) })
						expectEqual(t, "leases left in a cell", 0, <-leaseCount)
					}
				}
			})
		})
	}
}

// TestMeasureLeases compares runs with and without leases in a pool whose long replies exceed its slots.
// A third of the short requests are second turns. The engines have no prefix cache.
func TestMeasureLeases(t *testing.T) {
	if *leaseCellCount == 0 {
		t.Skip("a measurement; pass -lease-cells")
	}
	for _, latency := range []time.Duration{700 * time.Microsecond, 1700 * time.Microsecond} {
		for _, usesLeases := range []bool{false, true} {
			options := clusterOptions{
				serverCount: 200 * *leaseCellCount, slotCount: 16, replicaCount: 20, shardCount: 20, latency: latency, disablesLeases: !usesLeases,
			}
			runCluster(t, options, func(t *testing.T, cluster *testCluster) {
				t.Logf("round_trip=%s leases=%t: %s", 3*latency, usesLeases, cluster.measureLeases())
			})
		}
	}
}

func (cluster *testCluster) measureLeases() string {
	const warmUpDuration, duration = 15 * time.Second, 25 * time.Second
	slotCount, random := cluster.serverCount*cluster.slotCount, rand.New(rand.NewPCG(1, 3))
	cluster.submitRequests(slotCount, 5*time.Second/time.Duration(slotCount), 2*longLength)
	time.Sleep(8 * time.Second)
	var (
		submitted              []*testRequest
		firstTurns             = map[*testRequest]*testRequest{}
		busyCount, sampleCount int
		initialUrgentCount     int64
	)
	for start := time.Now(); time.Since(start) < warmUpDuration+duration; {
		live := &testRequest{length: shortLength, affinityKey: random.Uint64()}
		if index := len(submitted) - slotCount/5; index >= 0 && index%3 == 0 {
			firstTurns[live], live.affinityKey = submitted[index], submitted[index].affinityKey
		}
		submitted = append(submitted, cluster.submitRequest(random.IntN(cluster.shardCount), live))
		time.Sleep(time.Duration(random.ExpFloat64() * float64(time.Second) * 12800 / 833 / float64(slotCount)))
		if time.Since(start) < warmUpDuration {
			initialUrgentCount = cluster.urgentMessageCount.Load()
			continue
		}
		cluster.runLocked(func() {
			for _, engine := range cluster.engines {
				busyCount += engine.activeCount
			}
		})
		sampleCount++
	}
	urgentCount := cluster.urgentMessageCount.Load() - initialUrgentCount
	time.Sleep(time.Second)
	cluster.expectNoOverflow()
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	var delays []time.Duration
	var totalDelay time.Duration
	var laterTurnCount, hitCount, instantCount float64
	for _, live := range submitted[len(submitted)-sampleCount:] {
		if first := firstTurns[live]; first != nil {
			if laterTurnCount++; first.lastServer == live.lastServer {
				hitCount++
			}
		}
		if delays, totalDelay = append(delays, live.startDelay), totalDelay+live.startDelay; live.isStarted && live.startDelay == 0 {
			instantCount++
		}
	}
	slices.Sort(delays)
	return fmt.Sprintf("without wait %.1f%%, mean %s, p99 %s; affinity %.1f%%; busy slots %.2f%%; urgent messages per request %.2f",
		100*instantCount/float64(len(delays)), totalDelay/time.Duration(len(delays)), delays[len(delays)*99/100], 100*hitCount/laterTurnCount,
		100*float64(busyCount)/float64(sampleCount*slotCount), float64(urgentCount)/float64(sampleCount))
}

// The cell cannot know whether a leader that it no longer hears has started a request in a leased slot.
func TestLeasesOfSilentLeaderAreHeld(t *testing.T) {
	runCluster(t, leaseOptions, func(t *testing.T, cluster *testCluster) {
		shard := cluster.getCellShard(1)
		cluster.submitRequest(shard, &testRequest{length: 4})
		time.Sleep(time.Second)
		cluster.network.SetSilent(formatReplicaName(shard), true)
		cluster.submitRequest(shard, &testRequest{length: 10000})
		time.Sleep(100 * time.Millisecond)
		expectEqual(t, "leased starts", 1, cluster.countLeasedStarts())
		maxBlockedCount := 0
		for range (failoverTimeout + time.Second) / cell.TickInterval {
			time.Sleep(cell.TickInterval)
			maxBlockedCount = max(maxBlockedCount, cluster.sumSlots().Blocked)
		}
		expectEqual(t, "blocked slots", 1, maxBlockedCount)
	})
}

func TestNewCellHostKnowsCachedPrefixes(t *testing.T) {
	options := clusterOptions{serverCount: 20, slotCount: 4, prefillTime: time.Second, hasPrefixCache: true}
	runCluster(t, options, func(t *testing.T, cluster *testCluster) {
		const conversationCount = 20
		submitTurns := func(keyStep int) {
			for index := range conversationCount {
				key := uint64(1 + index*keyStep%conversationCount)
				cluster.submitRequest(cluster.getCellShard(1), &testRequest{length: 4, affinityKey: key})
			}
			time.Sleep(3 * time.Second)
		}
		for range 3 {
			submitTurns(1)
		}
		cluster.crashReplica(cluster.getCellShard(0))
		cluster.electLeader(cluster.getCellShard(0), cluster.getCellShard(2))
		time.Sleep(2 * time.Second)
		submitTurns(7)
		hitCount := cluster.countRequests(func(live *testRequest) bool {
			return live.lastServer == cluster.requests[live.affinityKey-1].lastServer
		})
		expectEqual(t, "turns on the first turn's server", 4*conversationCount, hitCount)
	})
}

// A cell that awaits a probe gives no lease, so its requests could all start on the leases of another cell.
func TestEjectedServerReturnsWhileAnotherCellLeases(t *testing.T) {
	options := clusterOptions{serverCount: 50, slotCount: 16, serversPerCell: 25}
	runCluster(t, options, func(t *testing.T, cluster *testCluster) {
		cluster.setFault(1, faultRejecting)
		// Pinned requests use no lease. The suspect server gets its second one only when a random home overflows.
		const minRequestCount, maxRequestCount = 600, 6000
		isEjected := func() bool { return cluster.countServers(cell.ServerHealthy) < 50 }
		for index := 0; index < minRequestCount || index < maxRequestCount && !isEjected(); index++ {
			cluster.submitRequest(index, &testRequest{length: 40, isPinned: true})
			time.Sleep(5 * time.Millisecond)
		}
		expectEqual(t, "healthy servers during the fault", 49, cluster.countServers(cell.ServerHealthy))
		// The first requests find no lease anywhere, so the fault outlasts them.
		time.AfterFunc(time.Second, func() { cluster.setFault(1, faultNone) })
		// At this rate the other cell replaces each lease before the next request, so no request lacks one by chance.
		cluster.submitRequests(300, 40*time.Millisecond, 40)
		expectEqual(t, "healthy servers after it", 50, cluster.countServers(cell.ServerHealthy))
	})
}
