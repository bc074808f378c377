package cellservice

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/predictor"
)

var nextProfile = profile.Profile{Engine: profile.EngineVLLM, Revision: "2", ContinuesText: true}

// rollOut gives the servers with the given indexes the next revision.
func (cluster *testCluster) rollOut(servers []catalog.Server, indexes ...int) {
	for _, index := range indexes {
		servers[index].Profile = nextProfile.ComputeID()
	}
	cluster.applyCatalog(cluster.commitServers(testModel, servers, nextProfile))
	time.Sleep(100 * time.Millisecond)
}

func TestSupersededProfileTakesOnlyTheOverflowAndNoReport(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 2, slotCount: 4}, func(t *testing.T, cluster *testCluster) {
		cluster.rollOut(listTestServers(2, 4), 0)
		for index := range 6 { // The load views are too old to show that the new server fills up.
			cluster.submitRequest(index, &testRequest{length: 3000, isPinned: true})
		}
		time.Sleep(time.Second)
		expectEqual(t, "attempts on the new revision", 4, cluster.countAttempts(1))
		cluster.expectAllStarted(20 * time.Millisecond)
		survival := slices.Repeat([]float32{1}, predictor.ThresholdCount)
		report := cluster.submitRequest(0, &testRequest{length: 6000, survival: survival})
		time.Sleep(3 * time.Second)
		cluster.runLocked(func() {
			_, isRefused := errors.AsType[*request.RefusedError](report.err)
			expectEqual(t, "the report is refused", true, isRefused)
		})
		cluster.expectQuiescence()
		cluster.expectNoOverflow()
	})
}

func TestBoundReplyWaitsForItsProfileAndBlocksNoSlot(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 2, slotCount: 1}, func(t *testing.T, cluster *testCluster) {
		cluster.submitRequests(2, time.Second, 3000)
		servers := listTestServers(2, 1)
		cluster.setFault(2, faultDead)
		time.Sleep(time.Second)
		cluster.rollOut(servers, 0, 1)
		cluster.setFault(2, faultNone)
		cluster.transferLeadership(0, 1)
		time.Sleep(2 * time.Minute)
		cluster.submitRequests(2, 0, 20)
		time.Sleep(5 * time.Second)
		expectEqual(t, "attempts on the new revision", 2, cluster.countAttempts(2))
		cluster.expectAllStarted(20 * time.Millisecond)
		cluster.applyCatalog(cluster.buildCatalog(2, 1))
		cluster.expectQuiescence()
	})
}

func TestRepliesMoveOffLeavingServerAtOnce(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 2, slotCount: 4}, func(t *testing.T, cluster *testCluster) {
		cluster.submitRequests(4, 10*time.Millisecond, 200)
		servers := listTestServers(2, 4)
		servers[0].IsLeaving = true
		cluster.applyCatalog(cluster.commitServers(testModel, servers))
		time.Sleep(200 * time.Millisecond)
		cluster.runLocked(func() {
			expectEqual(t, "attempts on the leaving server", 0, cluster.getEngineLocked(servers[0].URL).activeCount)
			expectEqual(t, "attempts on the other server", 4, cluster.getEngineLocked(servers[1].URL).activeCount)
		})
	})
}

// Each replica in turn keeps the earlier catalog, in which the servers have other cells, while all slots are in demand.
func TestServerHasOneOwnerWhileOneReplicaLags(t *testing.T) {
	for laggingIndex := range 3 {
		options := clusterOptions{serverCount: 8, slotCount: 2, serversPerCell: 8}
		runCluster(t, options, func(t *testing.T, cluster *testCluster) {
			cluster.serverCount = 24
			next := cluster.buildCatalog(cluster.serverCount, 2)
			lagging := cluster.replicas[laggingIndex].service
			for _, replica := range cluster.replicas {
				if replica.service != lagging {
					replica.service.SetCatalog(next)
				}
			}
			cluster.submitRequests(120, 50*time.Millisecond, 100)
			expectEqual(t, "the lagging replica is isolated", true, lagging.IsIsolated())
			lagging.SetCatalog(next)
			cluster.submitRequests(120, 50*time.Millisecond, 100)
			expectEqual(t, "it is isolated after it has caught up", false, lagging.IsIsolated())
			cluster.expectQuiescence()
			cluster.expectNoOverflow()
		})
	}
}

func TestRequestWaitsBrieflyForPendingServer(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 1, slotCount: 2}, func(t *testing.T, cluster *testCluster) {
		servers := listTestServers(1, 2)
		servers[0].State = catalog.Pending
		cluster.applyCatalog(cluster.commitServers(testModel, servers))
		cluster.submitRequests(2, maxDescriptionWait*3/4, 20)
		cluster.applyCatalog(cluster.buildCatalog(1, 2))
		cluster.expectQuiescence()
		expectEqual(t, "refused requests", 1, cluster.countRequests((*testRequest).isRejected))
		expectEqual(t, "attempts", 1, cluster.countAttempts(1))
	})
}
