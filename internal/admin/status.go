package admin

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/latency"
	"lengthwise/internal/scheduling/scheduler"
	"lengthwise/internal/telemetry"
)

func (server *Server) gatherClusterStatus() *ClusterStatus {
	gatherStatus := server.gatherAllPartitions
	if server.options.Partitions.GetName() == "" {
		gatherStatus = server.gatherPartitionStatus
	}
	status := gatherStatus()
	for index := range status.Pools {
		status.Pools[index].Diagnosis = diagnosePool(status, &status.Pools[index])
	}
	return status
}

// gatherPartitionStatus returns the status of the replicas that share this one's log, without diagnoses.
func (server *Server) gatherPartitionStatus() *ClusterStatus {
	node := server.options.Node.GetStatus()
	pools := server.options.Replica.ListPools()
	status := mergeReports(server.gatherReports(), pools, len(node.Shards))
	status.Versions, status.Batches = server.getVersions(), server.options.Replica.DescribeBatches()
	addZones(status, server.options.Replica.MapZones(), pools)
	status.Replica, status.Time, status.ClusterID = server.name, time.Now().UnixMilli(), node.ClusterID
	return status
}

func mergeReports(reports []memberReport, pools []Pool, shardCount int) *ClusterStatus {
	status := &ClusterStatus{ShardCount: shardCount, LeaderlessShardCount: shardCount, Replicas: []ReplicaHealth{}, Pools: []PoolStatus{}}
	ledShardCounts := countLedShards(reports)
	for _, reported := range reports {
		health := describeReplica(reported)
		health.LedShardCount = ledShardCounts[health.Name]
		status.LeaderlessShardCount -= health.LedShardCount
		status.Replicas = append(status.Replicas, health)
		for activityByModel := range reported.listActivities {
			if activity := activityByModel[telemetry.NoModel]; activity != nil {
				status.UnparsedRefusalCount += activity.LastMinute.RefusedCount
				status.RecentUnparsedRefusalCount += activity.Last10Seconds.RefusedCount
			}
		}
	}
	sortReplicas(status.Replicas)
	status.Frontends = describeFrontends(reports)
	for _, pool := range pools {
		status.Pools = append(status.Pools, mergePool(pool, reports))
	}
	status.RemovedPools = mergeRemovedPools(pools, reports)
	return status
}

// sortReplicas compares the lengths of the names first, which puts gw2 before gw10.
func sortReplicas(replicas []ReplicaHealth) {
	slices.SortFunc(replicas, func(left, right ReplicaHealth) int {
		return cmp.Or(cmp.Compare(left.Partition, right.Partition), cmp.Compare(len(left.Name), len(right.Name)),
			cmp.Compare(left.Name, right.Name))
	})
}

// mergeRemovedPools returns the pools other than configured whose cells still have requests.
func mergeRemovedPools(configured []Pool, reports []memberReport) (removed []PoolStatus) {
	models := map[string]bool{}
	for _, reported := range reports {
		for _, hosted := range reported.Status.Cells {
			models[hosted.Model] = true
		}
	}
	for _, pool := range configured {
		delete(models, pool.Model)
	}
	for _, model := range slices.Sorted(maps.Keys(models)) {
		pool := mergePool(Pool{Model: model}, reports)
		if pool.RunningCount+pool.QueuedCount+pool.PausedCount+pool.YieldedCount > 0 || pool.IsIncomplete {
			removed = append(removed, pool)
		}
	}
	return removed
}

// countLedShards gives each shard to the replica that claims it with the highest term.
func countLedShards(reports []memberReport) map[string]int {
	claims := map[int]ShardStatus{}
	for _, reported := range reports {
		for index, shard := range reported.Status.Shards {
			if shard.Leader == reported.member.Name && shard.Term > claims[index].Term {
				claims[index] = shard
			}
		}
	}
	counts := map[string]int{}
	for _, claim := range claims {
		counts[claim.Leader]++
	}
	return counts
}

func describeReplica(reported memberReport) ReplicaHealth {
	health := ReplicaHealth{Member: reported.member, State: ReplicaReady, CellCount: len(reported.Status.Cells), ProcessStatus: reported.Status.ProcessStatus}
	switch {
	case reported.isDown:
		health.State, health.Reason = ReplicaDown, "the peer address refuses connections"
	case reported.err != nil:
		health.State, health.Reason = ReplicaUnreachable, describeCallError(reported.err)
	case reported.Status.NotReadyReason != "":
		health.State, health.Reason = ReplicaNotReady, reported.Status.NotReadyReason
	}
	activity := sumModels(reported.Activity)
	recent := &activity.Last10Seconds
	health.FirstToken, health.Overhead = recent.FirstToken[0].ComputeQuantiles(), recent.Overhead.ComputeQuantiles()
	health.SuspendedShare = min(1, recent.SuspendedTime.Seconds()/telemetry.ShortWindowSeconds)
	health.Refusals, health.recentRefusals = activity.LastMinute.Refusals, recent.Refusals
	return health
}

// describeCallError omits the details of the transport, which tell an operator nothing.
func describeCallError(err error) string {
	if remote, isRemote := errors.AsType[*transport.RemoteError](err); isRemote {
		return remote.Message
	}
	switch {
	case errors.Is(err, transport.ErrUnreachable):
		return "it is silent: paused, cut off or powered down"
	case errors.Is(err, context.DeadlineExceeded):
		return "it did not report within " + FormatDuration(telemetry.ConvertToMilliseconds(reportTimeout))
	default:
		return err.Error()
	}
}

func mergePool(pool Pool, reports []memberReport) PoolStatus {
	var activity telemetry.Activity
	for _, reported := range reports {
		for activityByModel := range reported.listActivities {
			if other := activityByModel[pool.Model]; other != nil {
				activity.MergeActivity(other)
			}
		}
	}
	cells, options := selectCurrentCells(pool.Model, reports), pool.Scheduler.BuildOptions()
	status := PoolStatus{
		Model: pool.Model, Policy: string(cmp.Or(options.Policy, scheduler.ListPolicies()[0])),
		MaxWait: telemetry.ConvertToMilliseconds(options.MaxWait), MaxPause: telemetry.ConvertToMilliseconds(options.MaxPause),
		MaxSlowdown: options.MaxSlowdown, CellCount: len(cells), Diagnosis: Diagnosis{Findings: []Finding{}},
	}
	status.setActivity(&activity)
	intervalWeight := 0.0
	for _, current := range cells {
		status.IsIncomplete = status.IsIncomplete || current.IsRecovering
		status.RunningCount += current.RunningCount
		status.QueuedCount += current.QueuedCount
		status.PausedCount += current.PausedCount
		status.YieldedCount += current.YieldedCount
		status.PreemptionCount += current.PreemptionCount
		status.PinnedSlotCount += current.PinnedSlotCount
		status.KVLimitedSlotCount += current.KVLimitedSlotCount
		status.ClaimedSlotCount += current.ClaimedSlotCount
		weight := float64(1 + current.RunningCount)
		intervalWeight += weight
		status.TokenInterval += (telemetry.ConvertToMilliseconds(current.TokenInterval) - status.TokenInterval) *
			weight / intervalWeight
	}
	status.Servers, status.Slots = buildServerTable(mergeServers(pool.Servers, cells))
	status.addCatalog(pool.Servers)
	status.IsIncomplete = status.IsIncomplete || slices.Contains(status.Servers.States, ServerUnknown)
	status.Demand = computeDemand(&status)
	return status
}

func (status *PoolStatus) setActivity(activity *telemetry.Activity) {
	activity.CountAcceptedLoad()
	status.loadSamples = activity.Load.ListSamples(time.Now())
	status.activity, status.LastHour = activity, summarizeTrend(&activity.LastHour)
	status.Last10Seconds, status.LastMinute = summarizeWindow(&activity.Last10Seconds), summarizeWindow(&activity.LastMinute)
}

// cellKey names a cell of a pool.
type cellKey struct {
	index   int
	profile profile.ID
}

// selectCurrentCells returns a model's cells, without those that a deposed leader still hosts.
func selectCurrentCells(model string, reports []memberReport) map[cellKey]cell.CellStatus {
	cells := map[cellKey]cell.CellStatus{}
	for _, reported := range reports {
		for _, hosted := range reported.Status.Cells {
			if key := (cellKey{hosted.Index, hosted.Profile}); hosted.Model == model && hosted.Epoch >= cells[key].Epoch {
				cells[key] = hosted
			}
		}
	}
	return cells
}

// serverReport is what a cell reports of one server.
type serverReport struct {
	cell.ServerStatus
	latency.Summary
}

// mergeServers returns each server's status by URL. A server that moves between cells
// is reported by both: as draining by the old one, and in full by the new one.
func mergeServers(listed *catalog.Pool, cells map[cellKey]cell.CellStatus) map[string]serverReport {
	servers := make(map[string]serverReport, listed.CountServers())
	for _, current := range cells {
		for index, server := range current.Servers {
			if _, isDuplicate := servers[server.URL]; !isDuplicate || server.State != cell.ServerDraining {
				reported := serverReport{ServerStatus: server}
				if index < len(current.Latencies) {
					reported.Summary = current.Latencies[index]
				}
				servers[server.URL] = reported
			}
		}
	}
	for server := range listed.ListServers() {
		reported, isReported := servers[server.URL]
		if isReported {
			applyCatalogState(&reported.ServerStatus, server)
		} else {
			reported.ServerStatus = cell.ServerStatus{
				URL: server.URL, State: ServerUnknown, SlotCounts: cell.SlotCounts{Down: server.CountSlots()},
			}
		}
		servers[server.URL] = reported
	}
	return servers
}

func newServerTable(count int) ServerTable {
	return ServerTable{
		URLs: make([]string, count), States: make([]cell.ServerState, count),
		Short: make([]int, count), Long: make([]int, count), Free: make([]int, count), Blocked: make([]int, count), Down: make([]int, count),
		TokenInterval: make([]float64, count), Prefill: make([]float64, count), lateShares: make([]float64, count),
		Faults: map[string]cell.ServerFault{},
	}
}

// setServer reverses GetServer.
func (table *ServerTable) setServer(index int, server cell.ServerStatus) {
	table.URLs[index], table.States[index] = server.URL, server.State
	table.Short[index], table.Long[index] = server.Short, server.Long
	table.Free[index], table.Blocked[index], table.Down[index] = server.Free, server.Blocked, server.Down
	if server.Fault != "" {
		table.Faults[server.URL] = server.Fault
	}
}

func buildServerTable(servers map[string]serverReport) (table ServerTable, total cell.SlotCounts) {
	table = newServerTable(len(servers))
	for index, url := range slices.Sorted(maps.Keys(servers)) {
		server := servers[url]
		server.URL = url
		table.setServer(index, server.ServerStatus)
		// These precisions suffice, and keep the status of a large pool small.
		table.TokenInterval[index] = telemetry.ConvertToMilliseconds(server.TokenInterval.Round(time.Millisecond / 10))
		table.Prefill[index] = telemetry.ConvertToMilliseconds(server.Prefill.Round(time.Millisecond))
		table.lateShares[index] = math.Round(100*server.LatePrefillShare) / 100
		total.AddCounts(server.SlotCounts)
	}
	return table, total
}

func summarizeWindow(window *telemetry.Window) Statistics {
	statistics := Statistics{
		Counts: window.Counts, PredictionBounds: telemetry.PredictionBounds[:], Predictions: window.Predictions,
		Slowest: append([]telemetry.SlowRequest{}, window.Slowest...), Trend: summarizeTrend(&window.Trend),
		Refusals: window.Refusals, RefusedWork: window.RefusedWork, Pins: window.Pins,
	}
	for class, name := range telemetry.LengthClasses {
		statistics.Classes = append(statistics.Classes, ClassStatistics{
			Name: name, FirstToken: window.FirstToken[class].ComputeQuantiles(), SlotWait: window.SlotWait[class].ComputeQuantiles(),
			TokenTime: window.TokenTime[class].ComputeQuantiles(),
		})
	}
	return statistics
}

func summarizeTrend(trend *telemetry.Trend) Trend {
	return Trend{
		TokenInterval: trend.TokenInterval.ComputeQuantiles(), Prefill: trend.Prefill.ComputeQuantiles(),
		ArrivalCount: trend.ArrivalCount, CachedShare: computeShare(trend.CachedTokenCount, trend.PromptTokenCount),
		ArrivalTokenCount: trend.ArrivalTokenCount,
	}
}
