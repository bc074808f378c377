package cellservice

import (
	"fmt"
	"testing"
	"time"

	"lengthwise/internal/catalog"
	"lengthwise/internal/testing/testutil"
)

func TestDrainEndsOnceASilentLeadersRepliesHaveEnded(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		runCluster(t, clusterOptions{serverCount: 1, slotCount: 4}, func(t *testing.T, cluster *testCluster) {
			shard := cluster.getCellShard(1)
			cluster.submitRequest(shard, &testRequest{length: 1500, isPinned: true})
			time.Sleep(time.Second)
			servers := listTestServers(1, 4)
			if server := &servers[0]; isRemoved {
				server.URL = formatServerURL(1)
			} else {
				server.IsDraining = true
			}
			cluster.applyCatalog(cluster.commitServers(testModel, servers))
			cluster.network.Partition([]string{formatReplicaName(shard)}, []string{formatReplicaName(cluster.getCellShard(0))})
			for _, expectedCount := range []int{1, 0} {
				time.Sleep(35 * time.Second)
				cluster.runLocked(func() {
					expectEqual(t, "running attempts", expectedCount, cluster.getEngineLocked(formatServerURL(0)).activeCount)
				})
				expectEqual(t, "blocked slots", expectedCount, cluster.sumSlots().Blocked)
			}
		})
	}
}

func TestDrainOfServerWithoutRequestCountsEndsOnceIdle(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 1, slotCount: 4, hidesRequestCounts: true}, func(t *testing.T, cluster *testCluster) {
		shard := cluster.getCellShard(1)
		cluster.submitRequest(shard, &testRequest{length: 300, isPinned: true})
		time.Sleep(time.Second)
		servers := listTestServers(1, 4)
		servers[0].IsDraining = true
		cluster.applyCatalog(cluster.commitServers(testModel, servers))
		cluster.network.Partition([]string{formatReplicaName(shard)}, []string{formatReplicaName(cluster.getCellShard(0))})
		time.Sleep(time.Minute)
		cluster.runLocked(func() { expectEqual(t, "running attempts", 0, cluster.getEngineLocked(formatServerURL(0)).activeCount) })
		var violation error
		if count := cluster.sumSlots().Blocked; count > 0 {
			violation = fmt.Errorf("blocked slots of the idle server: expected 0, actual %d", count)
		}
		testutil.ExpectKnownBug(t, `blocked slots of the idle server`, violation)
	})
}

func TestPausedRepliesOfAllCellsFinishOnTheLastTerminatingServer(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 8, slotCount: 2, serversPerCell: 2}, func(t *testing.T, cluster *testCluster) {
		cluster.submitRequests(8, 100*time.Millisecond, 300)
		servers := listTestServers(8, 2)
		for index := range 7 {
			servers[index].State = catalog.Down
		}
		servers[7].IsLeaving, servers[7].Origin.IsTerminating = true, true
		cluster.applyCatalog(cluster.commitServers(testModel, servers))
		cluster.setFault(7, faultDead)
		time.Sleep(time.Second)
		for _, leader := range cluster.leaders { // An executor does this once a second.
			leader.session.mutex.Lock()
			waiting := leader.session.ensurePool(testModel).listReservations(stateWaiting)
			leader.session.mutex.Unlock()
			for _, reservation := range waiting {
				reservation.MoveToLastResort()
			}
		}
		time.Sleep(2 * time.Minute)
		expectEqual(t, "finished requests", 8, cluster.countRequests(func(live *testRequest) bool { return live.isFinished }))
		cluster.expectNoOverflow()
	})
}
