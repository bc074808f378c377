package cellservice

import (
	"testing"
	"time"

	"lengthwise/internal/scheduling/cell"
)

func TestQuarterOfServersFailsAtOnce(t *testing.T) {
	testCases := []struct {
		name            string
		fault           engineFault
		maxAttemptCount int
	}{
		{"dead", faultDead, 10},
		// A hung server is filled until its first attempt times out, and then gets a few trials.
		{"hung", faultHung, 10 * (8 + 4)},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runCluster(t, clusterOptions{serverCount: 40, slotCount: 8}, func(t *testing.T, cluster *testCluster) {
				cluster.submitRequests(500, 10*time.Millisecond, 60)
				cluster.setFault(10, testCase.fault)
				cluster.submitRequests(3000, 10*time.Millisecond, 60)
				_, failureCount := cluster.findMaxima()
				expectRange(t, "most failures of one request", 1, 2, failureCount)
				expectRange(t, "attempts on failed servers", 0, testCase.maxAttemptCount, cluster.countAttempts(10))
				cluster.setFault(10, faultNone)
				cluster.submitRequests(400, 100*time.Millisecond, 60)
				cluster.expectQuiescence()
				cluster.expectAllStarted(roundTrip)
				cluster.expectNoOverflow()
			})
		})
	}
}

func TestRetryAvoidsIdleServersOfUnknownHealth(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 40, slotCount: 8}, func(t *testing.T, cluster *testCluster) {
		cluster.submitRequests(4, 100*time.Millisecond, 1000)
		cluster.runLocked(func() {
			for _, engine := range cluster.engines {
				if engine.activeCount == 0 {
					engine.fault = faultHung
				}
			}
		})
		cluster.submitRequests(1, 20*time.Second, 20)
		_, failureCount := cluster.findMaxima()
		expectEqual(t, "failures of the request", 1, failureCount)
	})
}

func TestInvalidRequestsDoNotEjectPool(t *testing.T) {
	for _, serverCount := range []int{1, 2, 4} {
		runCluster(t, clusterOptions{serverCount: serverCount, slotCount: 8}, func(t *testing.T, cluster *testCluster) {
			cluster.submitRequests(50, 10*time.Millisecond, 0) // A 400 finishes without tokens.
			expectEqual(t, "healthy servers", serverCount, cluster.countServers(cell.ServerHealthy))
			cluster.submitRequest(0, &testRequest{isPoisonous: true})
			for range 20 {
				cluster.submitRequests(1, 200*time.Millisecond, 8)
				expectEqual(t, "half of the servers healthy", true, 2*cluster.countServers(cell.ServerHealthy) >= serverCount)
			}
			cluster.expectQuiescence()
			cluster.expectAllStarted(300 * time.Millisecond)
		})
	}
}

func TestSlowServerIsEjected(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 4, slotCount: 8}, func(t *testing.T, cluster *testCluster) {
		cluster.setFault(1, faultSlow)
		cluster.submitRequests(50, 100*time.Millisecond, 40)
		cluster.setFault(1, faultSlow)
		cluster.submitRequests(600, 100*time.Millisecond, 40)
		expectRange(t, "trials in 60 s", 1, 4, cluster.countAttempts(1))
		expectEqual(t, "healthy servers", 3, cluster.countServers(cell.ServerHealthy))
	})
}

func TestLastRequestLeavesSlowServer(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 4, slotCount: 8}, func(t *testing.T, cluster *testCluster) {
		live := cluster.submitRequest(0, &testRequest{length: 600})
		cluster.submitRequests(6, time.Second, 60)
		time.Sleep(4 * time.Second)
		cluster.runLocked(func() { cluster.getEngineLocked(live.openServer).fault = faultSlow })
		time.Sleep(15 * time.Second)
		expectEqual(t, "finished requests", 7, cluster.countRequests(func(live *testRequest) bool { return live.isFinished }))
	})
}

func TestBusyServerLosesAndRegainsCapacity(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 2, slotCount: 8}, func(t *testing.T, cluster *testCluster) {
		cluster.runLocked(func() { cluster.getEngineLocked(formatServerURL(0)).activeCount += 6 })
		cluster.submitRequests(300, 150*time.Millisecond, 40)
		cluster.runLocked(func() {
			expectRange(t, "refused attempts", 1, 20, cluster.overflowCount)
			cluster.getEngineLocked(formatServerURL(0)).activeCount -= 6
		})
		expectEqual(t, "healthy servers", 2, cluster.countServers(cell.ServerHealthy))
		time.Sleep(10 * time.Second)
		cluster.expectQuiescence()
	})
}

func TestReadinessNeedsOneLiveServer(t *testing.T) {
	for _, deadCount := range []int{7, 8} {
		runCluster(t, clusterOptions{serverCount: 8, slotCount: 8}, func(t *testing.T, cluster *testCluster) {
			service := cluster.replicas[cluster.getCellShard(1)].service
			cluster.transferLeadership(cluster.getCellShard(1), cluster.getCellShard(0))
			cluster.setFault(deadCount, faultDead)
			time.Sleep(10 * time.Second)
			expectEqual(t, "down servers", deadCount, cluster.countServers(cell.ServerDown))
			expectEqual(t, "readiness of a replica without sessions", deadCount < 8, service.CheckReady() == nil)
			cluster.setFault(deadCount, faultNone)
			time.Sleep(time.Second)
			expectEqual(t, "CheckReady", nil, service.CheckReady())
			cluster.expectQuiescence()
		})
	}
}

func TestDrainingServerFinishesItsAttempts(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 2, slotCount: 4}, func(t *testing.T, cluster *testCluster) {
		cluster.submitRequests(4, 10*time.Millisecond, 100)
		servers := listTestServers(2, 4)
		servers[0].IsDraining = true
		cluster.applyCatalog(cluster.commitServers(testModel, servers))
		expected := cell.ServerStatus{URL: formatServerURL(0), State: cell.ServerDraining, SlotCounts: cell.SlotCounts{Short: 2, Down: 2}}
		expectEqual(t, "draining server", expected, cluster.listServers()[0])
		cluster.submitRequests(20, 500*time.Millisecond, 20)
		expectEqual(t, "attempts on the draining server", 2, cluster.countAttempts(1))
		cluster.applyCatalog(cluster.buildCatalog(2, 4))
		cluster.expectQuiescence()
	})
}

func TestRemovedPoolServesItsReservations(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 1, slotCount: 1}, func(t *testing.T, cluster *testCluster) {
		cluster.submitRequests(3, 10*time.Millisecond, 20)
		cluster.configurePools(nil)
		cluster.submitRequests(1, 10*time.Millisecond, 20)
		cluster.expectQuiescence()
		expectEqual(t, "rejected requests", 1, cluster.countRequests((*testRequest).isRejected))
	})
}

func TestReservationsLeaveCellThatLostCapacity(t *testing.T) {
	for _, survivorCount := range []int{0, 1} {
		runCluster(t, clusterOptions{serverCount: 40, slotCount: 4, serversPerCell: 20}, func(t *testing.T, cluster *testCluster) {
			cluster.submitRequests(50, 10*time.Millisecond, 240)
			servers := cluster.replicas[cluster.getCellShard(0)].service.GetStatus().Cells[0].Servers
			for _, server := range servers[survivorCount:] {
				cluster.runLocked(func() { cluster.getEngineLocked(server.URL).fault = faultDead })
			}
			time.Sleep(time.Second)
			expectEqual(t, "running requests", 50, cluster.countRequests(func(live *testRequest) bool { return live.openServer != "" }))
			cluster.expectNoOverflow()
		})
	}
}

func TestIsolation(t *testing.T) {
	testCases := map[string]struct {
		injectFault func(cluster *testCluster, replica string)
		isIsolated  bool
	}{
		"cut off from the servers": {func(cluster *testCluster, replica string) {
			cluster.runLocked(func() { cluster.cutOffReplica = replica })
		}, true},
		"late answers from servers whose replies arrive": {func(cluster *testCluster, replica string) {
			cluster.replicas[cluster.getCellShard(1)].isReceivingReplies.Store(true)
			cluster.runLocked(func() { cluster.cutOffReplica = replica })
		}, false},
		"cut off from the cell": {func(cluster *testCluster, replica string) {
			cluster.network.PartitionOneWay([]string{replica}, []string{formatReplicaName(cluster.getCellShard(0))})
		}, true},
		"most servers are dead": {func(cluster *testCluster, _ string) { cluster.setFault(30, faultDead) }, false},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{serverCount: 40, slotCount: 4}, func(t *testing.T, cluster *testCluster) {
				affected := cluster.getCellShard(1)
				testCase.injectFault(cluster, formatReplicaName(affected))
				time.Sleep(2300 * time.Millisecond)
				for index, replica := range cluster.replicas {
					expectEqual(t, "IsIsolated of "+replica.GetName(), testCase.isIsolated && index == affected, replica.service.IsIsolated())
				}
				cluster.network.Heal()
				cluster.runLocked(func() { cluster.cutOffReplica = "" })
				time.Sleep(2 * time.Second)
				expectEqual(t, "IsIsolated after healing", false, cluster.replicas[affected].service.IsIsolated())
			})
		})
	}
}

func TestIsolationNeedsMostServersUnreachable(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 20, slotCount: 4}, func(t *testing.T, cluster *testCluster) {
		affected := cluster.replicas[cluster.getCellShard(1)]
		cluster.runLocked(func() {
			cluster.cutOffReplica = affected.GetName()
			for index := range 15 {
				cluster.reachableServers = append(cluster.reachableServers, formatServerURL(index))
			}
		})
		for range 100 {
			time.Sleep(cell.TickInterval)
			expectEqual(t, "IsIsolated", false, affected.service.IsIsolated())
		}
	})
}

func TestCutOffLeaderDoesNotEjectServersForOthers(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 20, slotCount: 16}, func(t *testing.T, cluster *testCluster) {
		cluster.submitRequests(250, 10*time.Millisecond, 1000)
		cluster.runLocked(func() { cluster.cutOffReplica = formatReplicaName(cluster.getCellShard(1)) })
		time.Sleep(3 * time.Second)
		cluster.transferLeadership(cluster.getCellShard(1), cluster.getCellShard(2))
		time.Sleep(time.Second)
		expectEqual(t, "healthy servers", 20, cluster.countServers(cell.ServerHealthy))
	})
}

func TestNewCellAvoidsServerThatWasDown(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 4, slotCount: 4}, func(t *testing.T, cluster *testCluster) {
		cluster.setFault(1, faultDead)
		time.Sleep(5 * time.Second)
		// The new host's health checks time out, as they do on a server without power.
		cluster.runLocked(func() { cluster.cutOffReplica = formatReplicaName(cluster.getCellShard(1)) })
		cluster.transferLeadership(cluster.getCellShard(0), cluster.getCellShard(1))
		for range 12 {
			cluster.submitRequest(cluster.getCellShard(2), &testRequest{length: 100})
		}
		time.Sleep(time.Second)
		cluster.expectAllStarted(time.Second)
		expectEqual(t, "attempts on the dead server", 0, cluster.countAttempts(1))
	})
}
