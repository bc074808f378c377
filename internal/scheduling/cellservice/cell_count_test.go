package cellservice

import (
	"testing"
	"time"
)

// The new cell must learn of the replies that the session runs on its servers.
func TestSessionCutOffFromFirstCellLearnsCellCount(t *testing.T) {
	options := clusterOptions{serverCount: 24, slotCount: 2, serversPerCell: 10}
	runCluster(t, options, func(t *testing.T, cluster *testCluster) {
		cluster.network.Partition(
			[]string{formatReplicaName(cluster.getCellShard(1))}, []string{formatReplicaName(cluster.getCellShard(0))})
		time.Sleep(4 * time.Second)
		for range 24 {
			cluster.submitRequest(cluster.getCellShard(1), &testRequest{length: 2000, isPinned: true})
		}
		time.Sleep(3 * time.Second)
		cluster.applyCatalog(cluster.buildCatalog(30, 2))
		time.Sleep(8 * time.Second)
		cluster.submitRequests(90, 10*time.Millisecond, 100)
		time.Sleep(5 * time.Second)
		cluster.expectNoOverflow()
	})
}
