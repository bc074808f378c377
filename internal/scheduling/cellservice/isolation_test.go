package cellservice

import (
	"testing"
	"time"

	"lengthwise/internal/scheduling/scheduler"
)

func TestReplicaThatIsCutOffFromASmallPoolIsIsolatedButReady(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 10, slotCount: 4}, func(t *testing.T, cluster *testCluster) {
		servers := listTestServers(10, 4)
		cluster.commitServers(testModel, servers[:8])
		cluster.applyCatalog(cluster.commitServers("small", servers[8:]))
		cluster.configurePools(map[string]scheduler.Options{testModel: {}, "small": {}})
		affected := cluster.replicas[cluster.getCellShard(1)]
		cluster.runLocked(func() {
			cluster.cutOffReplica = affected.GetName()
			for _, server := range servers[:8] {
				cluster.reachableServers = append(cluster.reachableServers, server.URL)
			}
		})
		time.Sleep(3 * time.Second)
		for _, replica := range cluster.replicas {
			expectEqual(t, "IsIsolated of "+replica.GetName(), replica == affected, replica.service.IsIsolated())
		}
		expectEqual(t, "CheckReady", nil, affected.service.CheckReady())
	})
}

// No election replaces a host that refuses only this replica's connections.
func TestReplicaWhoseCellHostStaysDownIsIsolated(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 10, slotCount: 4}, func(t *testing.T, cluster *testCluster) {
		affected, host := cluster.replicas[cluster.getCellShard(1)], cluster.replicas[cluster.getCellShard(0)]
		cluster.crashReplica(cluster.getCellShard(0))
		time.Sleep(3 * time.Second)
		expectEqual(t, "isPeerDown", true, affected.service.isPeerDown(host.GetName()))
		expectEqual(t, "IsIsolated", true, affected.service.IsIsolated())
	})
}
