package admin

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"lengthwise/internal/catalog"
	"lengthwise/internal/config"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/telemetry"
)

// mergePartitions adds up the statuses of partitions. The first is the local one, whose configuration selects the pools.
func mergePartitions(parts []*ClusterStatus) *ClusterStatus {
	local := parts[0]
	status := &ClusterStatus{Replica: local.Replica, Time: local.Time, ClusterID: local.ClusterID, Versions: local.Versions}
	pools := map[string][]*PoolStatus{}
	for _, part := range parts {
		status.ShardCount += part.ShardCount
		status.Batches.Add(part.Batches)
		status.LeaderlessShardCount += part.LeaderlessShardCount
		status.UnparsedRefusalCount += part.UnparsedRefusalCount
		status.Frontends = sortFrontends(append(status.Frontends, part.Frontends...))
		status.RecentUnparsedRefusalCount += part.RecentUnparsedRefusalCount
		status.Replicas = append(status.Replicas, part.Replicas...)
		if part.ClusterVersion != 0 {
			status.ClusterVersion = min(status.ClusterVersion, part.ClusterVersion)
		}
		for _, pool := range slices.Concat(part.Pools, part.RemovedPools) {
			// A partition without a majority has no cells, which UnreportedBuckets tells more precisely.
			pool.IsIncomplete = pool.IsIncomplete && part.hasMajority()
			pools[pool.Model] = append(pools[pool.Model], &pool)
		}
	}
	sortReplicas(status.Replicas)
	status.Pools = []PoolStatus{}
	for _, pool := range local.Pools {
		status.Pools = append(status.Pools, mergePoolParts(pools[pool.Model]))
		delete(pools, pool.Model)
	}
	for _, model := range slices.Sorted(maps.Keys(pools)) {
		status.RemovedPools = append(status.RemovedPools, mergePoolParts(pools[model]))
	}
	return status
}

func mergePoolParts(parts []*PoolStatus) PoolStatus {
	first := parts[0]
	status := PoolStatus{
		Model: first.Model, Policy: first.Policy, MaxWait: first.MaxWait, MaxPause: first.MaxPause,
		MaxSlowdown: first.MaxSlowdown, Profiles: []ProfileStatus{}, Diagnosis: Diagnosis{Findings: []Finding{}},
	}
	activity, zoneSlotCounts, intervalWeight := &telemetry.Activity{}, map[string]int{}, 0.0
	for _, part := range parts {
		activity.MergeActivity(part.activity)
		status.ServedModel, status.SourceError = cmp.Or(status.ServedModel, part.ServedModel), cmp.Or(status.SourceError, part.SourceError)
		status.IsIncomplete = status.IsIncomplete || part.IsIncomplete
		status.CellCount += part.CellCount
		status.RunningCount += part.RunningCount
		status.QueuedCount += part.QueuedCount
		status.PausedCount += part.PausedCount
		status.YieldedCount += part.YieldedCount
		status.PreemptionCount += part.PreemptionCount
		status.PinnedSlotCount += part.PinnedSlotCount
		status.KVLimitedSlotCount += part.KVLimitedSlotCount
		status.ClaimedSlotCount += part.ClaimedSlotCount
		if weight := float64(len(part.Servers.URLs) + part.RunningCount); weight > 0 {
			intervalWeight += weight
			status.TokenInterval += (part.TokenInterval - status.TokenInterval) * weight / intervalWeight
		}
		for zone, count := range part.zoneSlotCounts {
			zoneSlotCounts[zone] += count
		}
		status.addProfiles(part.Profiles)
	}
	status.TokenInterval = cmp.Or(status.TokenInterval, first.TokenInterval)
	status.setActivity(activity)
	status.mergeServerTables(parts)
	var profiles []*catalog.Profile
	for _, listed := range status.Profiles {
		profiles = append(profiles, &catalog.Profile{Profile: listed.Profile})
	}
	status.Continuation, status.ReasoningContinuation, status.Engine = summarizeProfiles(profiles)
	status.ZoneLoss = config.ComputeZoneLoss(zoneSlotCounts, status.countUsableSlots()+status.Slots.Down)
	status.Demand = computeDemand(&status)
	return status
}

func (status *PoolStatus) findProfile(id string) (index int) {
	return slices.IndexFunc(status.Profiles, func(listed ProfileStatus) bool { return listed.ID == id })
}

func (status *PoolStatus) addProfiles(profiles []ProfileStatus) {
	for _, added := range profiles {
		if index := status.findProfile(added.ID); index < 0 {
			status.Profiles = append(status.Profiles, added)
		} else {
			status.Profiles[index].ServerCount += added.ServerCount
			status.Profiles[index].SlotCount += added.SlotCount
		}
	}
}

// mergeServerTables prefers the new owner's row of a server that two partitions report around its hand-over.
func (status *PoolStatus) mergeServerTables(parts []*PoolStatus) {
	type row struct {
		url   string
		part  *PoolStatus
		index int
	}
	var rows []row
	for _, part := range parts {
		rows = slices.Grow(rows, len(part.Servers.URLs))
		for index, url := range part.Servers.URLs {
			rows = append(rows, row{url, part, index})
		}
	}
	isDraining := func(listed row) float64 {
		return convertToNumber(listed.part.Servers.States[listed.index] == cell.ServerDraining)
	}
	slices.SortFunc(rows, func(left, right row) int {
		if order := strings.Compare(left.url, right.url); order != 0 {
			return order
		}
		return cmp.Compare(isDraining(left), isDraining(right))
	})
	rows = slices.CompactFunc(rows, func(left, right row) bool { return left.url == right.url })
	merged := newServerTable(len(rows))
	merged.ProfileIndexes, merged.Reasons = make([]int, len(rows)), map[string]string{}
	for index, source := range rows {
		table := &source.part.Servers
		server := table.GetServer(source.index)
		merged.setServer(index, server)
		status.Slots.AddCounts(server.SlotCounts)
		merged.TokenInterval[index], merged.Prefill[index] = table.TokenInterval[source.index], table.Prefill[source.index]
		merged.lateShares[index] = table.lateShares[source.index]
		if merged.ProfileIndexes[index] = table.ProfileIndexes[source.index]; merged.ProfileIndexes[index] >= 0 {
			merged.ProfileIndexes[index] = status.findProfile(source.part.Profiles[merged.ProfileIndexes[index]].ID)
		}
		if reason := table.Reasons[source.url]; reason != "" {
			merged.Reasons[source.url] = reason
		}
	}
	status.Servers = merged
}

// GetServer returns one row of the table.
func (table *ServerTable) GetServer(index int) cell.ServerStatus {
	return cell.ServerStatus{
		URL: table.URLs[index], State: table.States[index], Fault: table.Faults[table.URLs[index]],
		SlotCounts: cell.SlotCounts{
			Short: table.Short[index], Long: table.Long[index], Free: table.Free[index], Blocked: table.Blocked[index],
			Down: table.Down[index],
		},
	}
}
