package admin

import (
	"maps"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"lengthwise/internal/batch"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/partition/partitionservice"
	"lengthwise/internal/scheduling/cell"
)

func (server *Server) registerCollectors() {
	server.options.Registry.MustRegister(stateCollector{server}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
}

// stateCollector reads this replica's state during a scrape. No label names
// a server, peer, shard or cell, so the series do not grow with the cluster.
type stateCollector struct{ server *Server }

// Describe sends nothing, which makes this an unchecked collector.
func (stateCollector) Describe(chan<- *prometheus.Desc) {}

func (collector stateCollector) Collect(metrics chan<- prometheus.Metric) {
	server, writer := collector.server, metricWriter{metrics: metrics}
	status := server.getReplicaStatus()
	writer.writeReplica(status)
	server.collectReplication(writer)
	writer.writePartitions(server.options.Partitions)
	writer.writeBatches(server.options.Replica.DescribeBatches())
	writer.writePeers(server.options.Transport.GetStatus())
	for _, pool := range server.options.Replica.ListPools() {
		poolWriter := writer.withLabel("model", pool.Model)
		poolWriter.writePool(pool)
		poolWriter.writeCells(pool.Model, status.Cells)
	}
	for model, count := range server.fetchNeededServers() {
		writer.withLabel("model", model).writeGauge("servers_needed",
			"Servers that the whole pool needs. Every replica reports it, so take the maximum, not the sum.", float64(count))
	}
}

func (writer metricWriter) writeBatches(overview batch.Overview) {
	writer.writeGauge("batch_pending_lines", "Lines of the partition's open batches that have no result.", float64(overview.PendingLineCount))
	writer.writeGauge("stored_file_bytes", "The partition's use of limits.max_stored_file_bytes.", float64(overview.FileByteCount))
}

// writePartitions writes nothing in a cluster without partitions.
func (writer metricWriter) writePartitions(partitions *partitionservice.Service) {
	if partitions.GetName() == "" {
		return
	}
	writer.withLabel("partition", partitions.GetName()).writeGauge("partition_info",
		"Always 1. The metrics of members, shards and the catalog cover only this partition.", 1)
	for _, status := range partitions.GetView().Partitions {
		if !status.HasLeft() {
			writer.withLabel("partition", status.Name).writeGauge("partition_serving",
				"1 if this replica finds that the partition has a majority.", convertToNumber(status.IsReachable))
		}
	}
}

// metricWriter sends samples with the prefix lengthwise_.
type metricWriter struct {
	metrics chan<- prometheus.Metric
	labels  prometheus.Labels
}

func (writer metricWriter) withLabel(name, value string) metricWriter {
	labels := prometheus.Labels{name: value}
	maps.Copy(labels, writer.labels)
	return metricWriter{writer.metrics, labels}
}

func (writer metricWriter) writeSample(kind prometheus.ValueType, name, help string, value float64) {
	writer.metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("lengthwise_"+name, help, nil, writer.labels), kind, value)
}

func (writer metricWriter) writeGauge(name, help string, value float64) {
	writer.writeSample(prometheus.GaugeValue, name, help, value)
}

func (writer metricWriter) writeCounter(name, help string, value float64) {
	writer.writeSample(prometheus.CounterValue, name, help, value)
}

func convertToNumber(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

func (writer metricWriter) writeReplica(status ReplicaStatus) {
	writer.withLabel("version", status.Version).withLabel("replica", status.Name).writeGauge("build_info", "Always 1.", 1)
	writer.writeGauge("ready", "1 if /readyz answers 200.", convertToNumber(status.NotReadyReason == ""))
	writer.writeGauge("client_connections", "Open client connections.", float64(status.ConnectionCount))
	writer.writeGauge("client_streams", "Open client streams.", float64(status.StreamCount))
	writer.writeGauge("data_bytes", "Size of the log, the stored bodies and the results.", float64(status.DataBytes))
	writer.writeGauge("disk_free_bytes", "Free space of the data directory's file system.", float64(status.DiskFreeBytes))
	writer.writeGauge("disk_size_bytes", "Size of the data directory's file system.", float64(status.DiskTotalBytes))
	writer.writeGauge("disk_full", "1 if free space is below limits.min_free_disk.", convertToNumber(status.IsDiskFull))
	writer.writeGauge("disk_slow", "1 if the syncs of this replica are slow.", convertToNumber(status.IsDiskSlow))
	writer.writeGauge("reload_failed", "1 if the last reload kept the previous configuration.", convertToNumber(status.LastReload.Error != ""))
	writer.writeGauge("restart_required", "1 if the last reload left out keys that need a restart.",
		convertToNumber(len(status.LastReload.RestartKeys) > 0))
	writer.writeCounter("leased_starts_total", "Requests that started in a leased slot, without a round trip to a cell.",
		float64(status.LeasedStartCount))
}

func (server *Server) collectReplication(writer metricWriter) {
	node := server.options.Node.GetStatus()
	var ledCount, unavailableCount, unappliedCount float64
	for _, shard := range node.Shards {
		ledCount += convertToNumber(shard.Leader == server.name)
		unavailableCount += convertToNumber(shard.Leader == "" || !shard.Current)
		unappliedCount += max(0, float64(shard.CommitIndex)-float64(shard.AppliedIndex))
	}
	writer.writeGauge("cluster_version", "Version of the formats in use.",
		float64(server.options.Node.GetClusterVersion()))
	writer.writeGauge("members", "Replicas in the replicated membership.", float64(len(server.options.Node.GetMembers())))
	writer.writeGauge("shards_led", "Shards that this replica leads.", ledCount)
	writer.writeGauge("shards_unavailable", "Shards that have no leader or that this replica does not follow.", unavailableCount)
	writer.writeGauge("unapplied_entries", "Committed log entries that are not applied yet.", unappliedCount)
	_, settingsVersion, _ := server.options.Replica.GetLiveSettings()
	writer.writeGauge("settings_version", "Version of the live settings.", float64(settingsVersion))
	writer.writeGauge("catalog_version", "Version of the catalog of servers.",
		float64(server.options.Catalog.GetCatalog().GetVersion()))
	writer.writeCounter("leader_changes_total", "Shard leader changes that this replica saw.", float64(node.LeaderChangeCount))
	writer.writeCounter("log_syncs_total", "Group commits of the log.", float64(node.SyncCount))
	writer.writeCounter("log_sync_seconds_total", "Time spent in group commits.", node.SyncDuration.Seconds())
	writer.writeCounter("log_written_bytes_total", "Bytes appended to the log.", float64(node.WrittenBytes))
	writer.writeCounter("snapshots_received_total", "Shard snapshots that this replica installed.", float64(node.ReceivedSnapshotCount))
}

func (writer metricWriter) writePeers(peers []transport.PeerStatus) {
	var connectedCount, sentBytes, droppedCount float64
	for _, peer := range peers {
		connectedCount += convertToNumber(peer.State == transport.Connected)
		sentBytes += float64(peer.SentByteCount)
		droppedCount += float64(peer.DroppedMessageCount)
	}
	writer.writeGauge("peers_connected", "Peers with which data passes in both directions.", connectedCount)
	writer.writeCounter("peer_sent_bytes_total", "Bytes sent to the current peers.", sentBytes)
	writer.writeCounter("peer_dropped_messages_total", "Messages to the current peers that were dropped.", droppedCount)
}

func (writer metricWriter) writePool(pool Pool) {
	writer.writeGauge("max_wait_seconds", "The pool's max_wait.", pool.Scheduler.BuildOptions().MaxWait.Seconds())
	writer.writeCatalog(pool.Servers)
	writer.writeGauge("upstream_streams", "Attempts that this replica runs on servers without a sidecar.",
		float64(pool.EngineStatus.StreamCount))
	writer.writeGauge("upstream_token_interval_seconds", "Mean time per token of those attempts.",
		pool.EngineStatus.TokenInterval.Seconds())
	writer.writeCounter("upstream_dials_total", "Connections opened to servers.", float64(pool.EngineStatus.DialCount))
	writer.writeCounter("upstream_stalls_total", "Attempts ended because the server fell silent.", float64(pool.EngineStatus.StallCount))
}

// writeCells sums the model's cells on this replica, and writes zeros if there are none.
func (writer metricWriter) writeCells(model string, cells []cell.CellStatus) {
	var slots cell.SlotCounts
	var pinnedCount, kvLimitedCount int
	requestCounts := map[string]int{"running": 0, "queued": 0, "paused": 0, "yielded": 0}
	serverCounts := map[cell.ServerState]int{
		cell.ServerHealthy: 0, cell.ServerDown: 0, cell.ServerEjected: 0, cell.ServerHalfOpen: 0, cell.ServerDraining: 0,
	}
	for _, hosted := range cells {
		if hosted.Model != model {
			continue
		}
		slots.AddCounts(hosted.Slots)
		pinnedCount, kvLimitedCount = pinnedCount+hosted.PinnedSlotCount, kvLimitedCount+hosted.KVLimitedSlotCount
		requestCounts["running"] += hosted.RunningCount
		requestCounts["queued"] += hosted.QueuedCount
		requestCounts["paused"] += hosted.PausedCount
		requestCounts["yielded"] += hosted.YieldedCount
		for _, server := range hosted.Servers {
			serverCounts[server.State]++
		}
	}
	for state, count := range map[string]int{"short": slots.Short, "long": slots.Long, "free": slots.Free, "blocked": slots.Blocked, "down": slots.Down} {
		writer.withLabel("state", state).writeGauge("slots", "Slots of the cells on this replica.", float64(count))
	}
	writer.writeGauge("pinned_slots", "Slots that live requests need and cannot give up.", float64(pinnedCount))
	writer.writeGauge("kv_limited_slots", "Blocked slots that lack KV cache.", float64(kvLimitedCount))
	for state, count := range requestCounts {
		writer.withLabel("state", state).writeGauge("live_requests", "Unfinished requests of the cells on this replica.", float64(count))
	}
	for state, count := range serverCounts {
		writer.withLabel("state", string(state)).writeGauge("servers", "Servers of the cells on this replica.", float64(count))
	}
}
