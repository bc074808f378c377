package cellservice

import (
	"testing"
	"time"
)

func TestNewCellTakesItsShareOfPausedReplies(t *testing.T) {
	const serverCount, slotCount = 59, 1
	options := clusterOptions{serverCount: serverCount, slotCount: slotCount, serversPerCell: 40}
	runCluster(t, options, func(t *testing.T, cluster *testCluster) {
		cluster.submitRequests(200, 150*time.Millisecond, 8000)
		acceptedCount := cluster.countRequests(func(live *testRequest) bool { return live.isAccepted })
		expectRange(t, "accepted requests", 2*serverCount*slotCount, 200, acceptedCount)
		cluster.applyCatalog(cluster.buildCatalog(serverCount+1, slotCount))
		time.Sleep(2 * time.Second)
		var pausedCounts [2]int
		for _, replica := range cluster.replicas {
			for _, status := range replica.service.GetStatus().Cells {
				pausedCounts[status.Index] = status.PausedCount
			}
		}
		totalCount := pausedCounts[0] + pausedCounts[1]
		expectRange(t, "paused replies of the new cell", max(1, totalCount/5), totalCount*4/5, pausedCounts[1])
	})
}
