package admin

import "lengthwise/internal/config"

// addZones counts only what serves now, so the verdict changes while replicas or servers are down.
func addZones(status *ClusterStatus, zoneByReplica map[string]string, pools []Pool) {
	readyCounts := map[string]int{}
	for index := range status.Replicas {
		replica := &status.Replicas[index]
		replica.Zone = zoneByReplica[replica.Name]
		if replica.State == ReplicaReady {
			readyCounts[replica.Zone]++
		}
	}
	status.ZoneLoss = config.ComputeZoneLoss(readyCounts, len(status.Replicas))
	for poolIndex, pool := range pools {
		zoneByURL := map[string]string{}
		for server := range pool.Servers.ListServers() {
			zoneByURL[server.URL] = server.Zone
		}
		table, slotCounts, totalCount := status.Pools[poolIndex].Servers, map[string]int{}, 0
		for index, url := range table.URLs {
			count := table.Short[index] + table.Long[index] + table.Free[index] + table.Blocked[index]
			slotCounts[zoneByURL[url]] += count
			totalCount += count + table.Down[index]
		}
		status.Pools[poolIndex].zoneSlotCounts = slotCounts
		status.Pools[poolIndex].ZoneLoss = config.ComputeZoneLoss(slotCounts, totalCount)
	}
}
