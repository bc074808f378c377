package admin

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/config"
	"lengthwise/internal/partition"
	"lengthwise/internal/telemetry"
)

// stateJoining is the PartitionStatus.State of a configured partition that has no number.
const stateJoining = "joining"

// PartitionStatus is one partition's entry in a ClusterStatus.
type PartitionStatus struct {
	Name string `json:"name"`
	// Number is absent while State is joining. The other states are those of partition.State.
	Number *partition.Number `json:"number,omitempty"`
	State  string            `json:"state"`
	// Problem tells why the partition does not serve although it should, or is empty.
	Problem           string `json:"problem,omitempty"`
	ReplicaCount      int    `json:"replica_count"`
	ReadyReplicaCount int    `json:"ready_replica_count"`
	// ServerCounts holds the number of the partition's servers by model.
	ServerCounts map[string]int `json:"server_counts"`
	// Loads is keyed by model. It is empty if no majority of the replicas answers.
	Loads map[string]PartitionLoad `json:"loads"`
	// ZoneLoss counts the ready replicas. It is absent if none has a zone.
	ZoneLoss *config.ZoneLoss `json:"zone_loss,omitempty"`
}

// PartitionLoad is one partition's part of a PoolStatus.
type PartitionLoad struct {
	BusySlotCount   int `json:"busy_slot_count"`
	UsableSlotCount int `json:"usable_slot_count"`
	QueuedCount     int `json:"queued_count"`
	PausedCount     int `json:"paused_count"`
}

// partitionReport is the status of one partition, with what a merge needs beyond the JSON of that.
type partitionReport struct {
	Status *ClusterStatus `json:"status"`
	// ClusterID is that of partition.Identity.
	ClusterID string `json:"cluster_id"`
	// RecentRefusals is indexed like Status.Replicas.
	RecentRefusals []telemetry.CauseCounts `json:"recent_refusals"`
	// Pools is keyed by model.
	Pools map[string]poolDetails `json:"pools"`
}

// poolDetails holds what a PoolStatus is computed from.
type poolDetails struct {
	Activity *telemetry.Activity `json:"activity"`
	// LateShares is ServerTable.lateShares.
	LateShares []float64 `json:"late_shares"`
	// ZoneSlotCounts holds the slots that are not down, by zone.
	ZoneSlotCounts map[string]int `json:"zone_slot_counts"`
}

func (server *Server) getPartitionReport(*http.Request) (partitionReport, error) {
	return newPartitionReport(server.gatherPartitionStatus(), server.options.Node.GetStatus().FoundingClusterID), nil
}

func newPartitionReport(status *ClusterStatus, clusterID string) partitionReport {
	report := partitionReport{Status: status, ClusterID: clusterID, Pools: map[string]poolDetails{}}
	for _, replica := range status.Replicas {
		report.RecentRefusals = append(report.RecentRefusals, replica.recentRefusals)
	}
	for _, pool := range slices.Concat(status.Pools, status.RemovedPools) {
		report.Pools[pool.Model] = poolDetails{pool.activity, pool.Servers.lateShares, pool.zoneSlotCounts}
	}
	return report
}

// restoreStatus reverses newPartitionReport.
func (report partitionReport) restoreStatus() *ClusterStatus {
	status := report.Status
	status.ClusterID = report.ClusterID
	for index, refusals := range report.RecentRefusals {
		status.Replicas[index].recentRefusals = refusals
	}
	for _, pools := range [][]PoolStatus{status.Pools, status.RemovedPools} {
		for index := range pools {
			pool, details := &pools[index], report.Pools[pools[index].Model]
			pool.activity, pool.Servers.lateShares, pool.zoneSlotCounts = details.Activity, details.LateShares, details.ZoneSlotCounts
		}
	}
	return status
}

// gatherAllPartitions returns the status of a cluster with partitions, without diagnoses.
func (server *Server) gatherAllPartitions() *ClusterStatus {
	ctx, cancel := context.WithTimeout(context.Background(), 2*reportTimeout)
	defer cancel()
	partitions := server.options.Partitions
	var replies []partitionReply[partitionReport]
	var calls sync.WaitGroup
	calls.Go(func() {
		replies = callPartitions[partitionReport](ctx, server, server.listOtherPartitions(), newForwardedCall(http.MethodGet, "status", nil))
	})
	local, err := server.getPartitionReport(nil)
	calls.Wait()
	parts := map[string]*ClusterStatus{}
	var ordered []*ClusterStatus
	for _, reply := range slices.Insert(replies, 0, partitionReply[partitionReport]{partitions.GetName(), local, err}) {
		part := server.describeAbsentPartition(reply.name, reply.err)
		if reply.err == nil {
			part = reply.result.restoreStatus()
		}
		for index := range part.Replicas {
			part.Replicas[index].Partition = reply.name
		}
		parts[reply.name], ordered = part, append(ordered, part)
	}
	status, view := mergePartitions(ordered), partitions.GetView()
	for _, member := range view.Partitions {
		if status.ClusterID = view.Partitions[0].ClusterID; member.HasLeft() {
			status.Partitions = append(status.Partitions, describePartition(member.Member, &ClusterStatus{}))
		} else if part := parts[member.Name]; part != nil {
			status.Partitions = append(status.Partitions, describePartition(member.Member, part))
			markUnreportedServers(status, view.Layout, member.Number)
		}
	}
	for _, name := range partitions.ListConfiguredNames() {
		if err := partitions.CheckCandidate(name); err != nil && parts[name] != nil {
			joining := describePartition(partition.Member{Name: name}, parts[name])
			joining.Number, joining.State, joining.Problem = nil, stateJoining, err.Error()
			status.Partitions = append(status.Partitions, joining)
		}
	}
	return status
}

func (server *Server) listOtherPartitions() []string {
	partitions := server.options.Partitions
	return slices.DeleteFunc(partitions.ListNames(), func(name string) bool { return name == partitions.GetName() })
}

func (server *Server) describeAbsentPartition(name string, err error) *ClusterStatus {
	shardCount := len(server.options.Store.GetShards())
	status := &ClusterStatus{ShardCount: shardCount, LeaderlessShardCount: shardCount}
	for _, replica := range server.options.Replica.ListReplicas(name) {
		health := describeReplica(memberReport{
			member: NewMember(replica), err: err, isDown: server.options.Links.GetPeerState(replica.Name) == transport.Down,
		})
		health.Zone = replica.Zone
		status.Replicas = append(status.Replicas, health)
	}
	return status
}

func describePartition(member partition.Member, part *ClusterStatus) PartitionStatus {
	status := PartitionStatus{
		Name: member.Name, Number: &member.Number, State: member.State.String(), ReplicaCount: len(part.Replicas),
		ServerCounts: map[string]int{}, Loads: map[string]PartitionLoad{}, ZoneLoss: part.ZoneLoss,
	}
	for _, replica := range part.Replicas {
		if replica.State == ReplicaReady {
			status.ReadyReplicaCount++
		}
	}
	for _, pool := range part.Pools {
		status.ServerCounts[pool.Model] = len(pool.Servers.URLs)
		if part.hasMajority() {
			status.Loads[pool.Model] = PartitionLoad{pool.countBusySlots(), pool.countUsableSlots(), pool.QueuedCount, pool.PausedCount}
		}
	}
	switch {
	case member.HasLeft():
	case !part.hasMajority():
		status.Problem = "no majority of its replicas answers"
	case part.ClusterID != member.ClusterID:
		status.Problem = "its replicas do not have its data"
	}
	return status
}

// markUnreportedServers records the buckets of a partition whose report cannot show that a server is idle.
func markUnreportedServers(status *ClusterStatus, layout *partition.Layout, number partition.Number) {
	if status.Partitions[len(status.Partitions)-1].Problem == "" {
		return
	}
	for index := range status.Pools {
		pool := &status.Pools[index]
		for bucket, divided := 0, layout.FindPool(pool.Model); divided != nil && bucket < partition.BucketCount; bucket++ {
			if divided.Buckets[bucket].Owner == number {
				pool.UnreportedBuckets = append(pool.UnreportedBuckets, bucket)
			}
		}
	}
}

// IsUnreported reports whether the server at url would belong to a partition that does not serve.
func (pool *PoolStatus) IsUnreported(url string) bool {
	return slices.Contains(pool.UnreportedBuckets, partition.FindBucket(url))
}

func (inspection *inspection) inspectPartitions() {
	for _, listed := range inspection.status.Partitions {
		switch {
		case listed.State == stateJoining:
			inspection.addFinding(SeverityWarning, "partition_joining", "Partition %s has not joined: %s.", listed.Name, listed.Problem)
		case listed.Problem != "":
			inspection.addFinding(SeverityCritical, "partition_down", "Partition %s is down, with its requests and servers: %s. "+
				"Restart its replicas, or run `lengthwise partition fence %[1]s` if they are lost.", listed.Name, listed.Problem)
			inspection.proposeCause("partition " + listed.Name + " is down")
		case listed.State == partition.Draining.String():
			inspection.addFinding(SeverityNeutral, "partition_draining", "Partition %s is draining. Keep its replicas running "+
				"until it is retired.", listed.Name)
		case listed.ZoneLoss != nil:
			inspection.addFinding(SeverityNeutral, "replica_zones", "%s", listed.ZoneLoss.DescribeMajority("Partition "+listed.Name))
		}
	}
}
