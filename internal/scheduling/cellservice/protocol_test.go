package cellservice

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/capacity"
	"lengthwise/internal/scheduling/cell"
)

var seedCount = flag.Uint64("seeds", 8, "number of random fault schedules")

// roundTrip bounds one round trip of the test network.
const roundTrip = 4 * time.Millisecond

func TestReserveCarriesGrant(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 1, slotCount: 1}, func(t *testing.T, cluster *testCluster) {
		session, live := cluster.leaders[cluster.getCellShard(1)].session, &testRequest{isPinned: true, submitTime: time.Now()}
		reservation, err := session.Reserve(t.Context(), live.buildJob(), live)
		if err != nil {
			t.Fatal(err)
		}
		expectEqual(t, "buffered grants", 1, len(reservation.Grants()))
		_, err = session.Reserve(t.Context(), live.buildJob(), live)
		if refusal, isRefused := errors.AsType[*request.RefusedError](err); !isRefused || refusal.RetryAfter <= 0 {
			t.Errorf("Reserve with the only slot pinned: expected a RefusedError with RetryAfter, actual %v", err)
		}
		reservation.Release(cell.EndCompleted)
		reservation.Release(cell.EndCompleted)
		reservation.EndAttempt(cell.EndDisconnected)
		reservation.Pin()
		cluster.expectQuiescence()
	})
}

func TestReserveFailsWithoutCell(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 1, slotCount: 1}, func(t *testing.T, cluster *testCluster) {
		host := formatReplicaName(cluster.getCellShard(0))
		cluster.network.SetSilent(host, true)
		cluster.submitRequest(cluster.getCellShard(1), &testRequest{length: 4})
		time.Sleep(reserveTimeout + time.Second)
		expectEqual(t, "unavailable requests", 1, cluster.countRequests(func(live *testRequest) bool { return errors.Is(live.err, request.ErrUnavailable) }))
		cluster.network.SetSilent(host, false)
		cluster.expectQuiescence()
	})
}

func TestShortRequestPreemptsLongOne(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 2, slotCount: 2}, func(t *testing.T, cluster *testCluster) {
		for shard := range 4 {
			cluster.submitRequest(shard, &testRequest{length: 1000, preemptions: make(chan struct{})})
			time.Sleep(3 * time.Second)
		}
		cluster.submitRequests(1, time.Second, 20)
		cluster.expectQuiescence()
		cluster.expectAllStarted(100 * time.Millisecond)
		cluster.expectNoOverflow()
		expectEqual(t, "preempted requests", 1, cluster.countRequests(func(live *testRequest) bool { return live.preemptionCount > 0 }))
	})
}

func TestReserveSurvivesCellFailover(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 4, slotCount: 4}, func(t *testing.T, cluster *testCluster) {
		const electionDuration = 200 * time.Millisecond
		cluster.submitRequests(15, 10*time.Millisecond, 200)
		cluster.crashReplica(cluster.getCellShard(0))
		cluster.submitRequest(cluster.getCellShard(1), &testRequest{length: 20})
		time.Sleep(electionDuration)
		cluster.electLeader(cluster.getCellShard(0), cluster.getCellShard(2))
		time.Sleep(5 * roundTrip)
		expectEqual(t, "slots after the failover", cell.SlotCounts{Short: 16}, cluster.sumSlots())
		cluster.expectQuiescence()
		cluster.expectAllStarted(electionDuration + 5*roundTrip)
		cluster.expectNoOverflow()
	})
}

func TestRecoveryDoesNotWaitForLeaderlessShard(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 1, slotCount: 4}, func(_ *testing.T, cluster *testCluster) {
		cluster.crashReplica(cluster.getCellShard(2))
		cluster.transferLeadership(cluster.getCellShard(0), cluster.getCellShard(1))
		cluster.submitRequest(cluster.getCellShard(0), &testRequest{length: 20})
		cluster.expectQuiescence()
		cluster.expectAllStarted(silenceTimeout + roundTrip)
	})
}

func TestReserveAvoidsSilentCell(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 20, slotCount: 16, serversPerCell: 10}, func(t *testing.T, cluster *testCluster) {
		cluster.network.SetSilent(formatReplicaName(cluster.getCellShard(0)), true)
		for range 200 {
			cluster.submitRequest(cluster.getCellShard(2), &testRequest{length: 4})
			time.Sleep(10 * time.Millisecond)
		}
		cluster.expectAllStarted(minAnswerTimeout + roundTrip)
		expectRange(t, "delayed requests", 1, 6, cluster.countRequests(func(live *testRequest) bool { return live.startDelay > roundTrip }))
	})
}

func TestDeposedLeaderKeepsSlotsUntilProvenFree(t *testing.T) {
	proofs := map[string]func(*testCluster, *testLeader){
		"session closes": func(cluster *testCluster, deposed *testLeader) {
			deposed.session.Close()
			cluster.network.SetSilent(formatReplicaName(deposed.replicaIndex), false)
		},
		"port closes":  func(cluster *testCluster, deposed *testLeader) { cluster.crashReplica(deposed.replicaIndex) },
		"trial passes": func(*testCluster, *testLeader) { time.Sleep(3 * time.Second) },
	}
	for name, applyProof := range proofs {
		// The successor of the cell's own host learns of the slots from the log only.
		for cellIndex, role := range []string{"cell host", "other leader"} {
			t.Run(name+"/"+role, func(t *testing.T) {
				runCluster(t, clusterOptions{serverCount: 1, slotCount: 8}, func(t *testing.T, cluster *testCluster) {
					shard := cluster.getCellShard(cellIndex)
					for range 8 {
						cluster.submitRequest(shard, &testRequest{length: 240})
					}
					time.Sleep(100 * time.Millisecond)
					deposed := cluster.leaders[shard]
					cluster.network.SetSilent(formatReplicaName(shard), true)
					cluster.electLeader(shard, cluster.getCellShard(2))
					time.Sleep(500 * time.Millisecond)
					expectEqual(t, "slots before the proof", cell.SlotCounts{Blocked: 8}, cluster.sumSlots())
					deposed.stopRequests()
					applyProof(cluster, deposed)
					time.Sleep(300 * time.Millisecond)
					expectEqual(t, "slots after the proof", cell.SlotCounts{Short: 8}, cluster.sumSlots())
					cluster.expectNoOverflow()
				})
			})
		}
	}
}

func TestUnreachableSessionDoesNotLeakSlots(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 1, slotCount: 8}, func(t *testing.T, cluster *testCluster) {
		for _, length := range []int64{20, 20, 400} {
			cluster.submitRequest(cluster.getCellShard(1), &testRequest{length: length})
		}
		time.Sleep(100 * time.Millisecond)
		for _, step := range []struct {
			isSilent bool
			duration time.Duration
			expected cell.SlotCounts
		}{
			{true, failoverTimeout + capacity.ProbeInterval/2, cell.SlotCounts{Free: 5, Blocked: 3}},
			{false, time.Second, cell.SlotCounts{Free: 7, Short: 1}},
			{true, cell.EvidenceLifetime + 6*time.Second, cell.SlotCounts{Free: 8}},
		} {
			cluster.network.SetSilent(formatReplicaName(cluster.getCellShard(1)), step.isSilent)
			time.Sleep(step.duration)
			expectEqual(t, "slots", step.expected, cluster.sumSlots())
		}
	})
}

func TestServersMoveBetweenCellsUnderLoad(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 12, slotCount: 4, serversPerCell: 12}, func(t *testing.T, cluster *testCluster) {
		for _, serverCount := range []int{36, 24, 12} {
			next := cluster.buildCatalog(serverCount, cluster.slotCount)
			for _, replica := range cluster.replicas {
				cluster.submitRequests(40, 50*time.Millisecond, 80)
				replica.service.SetCatalog(next)
			}
			cluster.serverCount = serverCount
			time.Sleep(time.Second)
			cluster.expectQuiescence()
		}
		cluster.expectNoOverflow()
		expectEqual(t, "rejected requests", 0, cluster.countRequests((*testRequest).isRejected))
	})
}

func TestConversationReturnsToItsServer(t *testing.T) {
	// Up to four live requests may share the conversation's cell. They must stay below the load margin, a tenth of its slots.
	options := clusterOptions{serverCount: 40, slotCount: 6, serversPerCell: 10}
	options.prefillTime, options.hasPrefixCache = 100*time.Millisecond, true
	runCluster(t, options, func(t *testing.T, cluster *testCluster) {
		for shard := range 12 {
			cluster.submitRequest(shard, &testRequest{length: 4, affinityKey: 7})
			time.Sleep(150 * time.Millisecond) // Another prefill on its server would cost a turn as much as a miss.
			cluster.submitRequests(1, 400*time.Millisecond, 20)
		}
		expectEqual(t, "turns on the first turn's server", 12, cluster.countRequests(func(live *testRequest) bool {
			return live.affinityKey == 7 && live.lastServer == cluster.requests[0].lastServer
		}))
	})
}

func TestStaleLoadViewsCauseNoHerding(t *testing.T) {
	for _, delay := range []time.Duration{0, 200 * time.Millisecond} {
		options := clusterOptions{serverCount: 80, slotCount: 16, serversPerCell: 20, shardCount: 20, loadViewDelay: delay}
		runCluster(t, options, func(_ *testing.T, cluster *testCluster) {
			cluster.submitRequests(2500, 5*time.Millisecond, 180) // 84% of the slots.
			cluster.expectAllStarted(roundTrip)
			cluster.expectNoOverflow()
		})
	}
}

func TestFortyCellsShareTwentyShards(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 8000, slotCount: 16, replicaCount: 5, shardCount: 20}, func(t *testing.T, cluster *testCluster) {
		cluster.submitRequests(4000, 125*time.Microsecond, 8)
		cluster.expectQuiescence()
		cluster.expectAllStarted(roundTrip)
		for _, replica := range cluster.replicas {
			expectEqual(t, "hosted cells", 8, len(replica.service.GetStatus().Cells))
		}
	})
}

func TestRandomFaultsNeitherLeakNorDuplicateSlots(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			options := clusterOptions{seed: seed, shardCount: 6, serverCount: 12, slotCount: 4, serversPerCell: 12 / int(1+seed%3)}
			options.disablesLeases = seed%4 == 3
			runCluster(t, options, func(t *testing.T, cluster *testCluster) {
				var load sync.WaitGroup
				load.Go(func() { cluster.submitRequests(400, 100*time.Millisecond, 60) })
				load.Go(func() { cluster.submitRequests(100, 400*time.Millisecond, 600) })
				random := rand.New(rand.NewPCG(seed, 1))
				for range 20 {
					cluster.injectRandomFault(random)
				}
				load.Wait()
				cluster.applyCatalog(cluster.buildCatalog(cluster.serverCount, cluster.slotCount))
				time.Sleep(time.Second)
				cluster.expectQuiescence()
				cluster.expectNoOverflow()
				expectRange(t, "finished requests", 300, 500, cluster.countRequests(func(live *testRequest) bool { return live.isFinished }))
			})
		})
	}
}

// injectRandomFault corrupts messages for a while and then changes the cluster, with delayed messages still in flight.
// New messages are then delivered, because exclusivity after a failover requires snapshots within silenceTimeout.
func (cluster *testCluster) injectRandomFault(random *rand.Rand) {
	cluster.runLocked(func() { cluster.faultProbability = 0.3 * random.Float64() })
	time.Sleep(time.Duration(random.IntN(2500)) * time.Millisecond)
	cluster.runLocked(func() { cluster.faultProbability = 0 })
	for _, replica := range cluster.replicas {
		if replica.service.catalogLag.isLasting() { // Otherwise it would lose its shards.
			replica.service.SetCatalog(cluster.catalog)
		}
	}
	switch index := random.IntN(cluster.replicaCount); random.IntN(3) {
	case 0:
		cluster.transferLeadership(random.IntN(cluster.shardCount), index)
	case 1:
		cluster.replicas[index].service.SetCatalog(cluster.buildCatalog(cluster.serverCount+random.IntN(8), cluster.slotCount))
	default:
		cluster.crashReplica(index)
		time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
		for shard, leader := range cluster.leaders {
			if leader.replicaIndex == index {
				cluster.electLeader(shard, (index+1+random.IntN(cluster.replicaCount-1))%cluster.replicaCount)
			}
		}
		cluster.startReplica(index)
	}
	time.Sleep(silenceTimeout)
}
