package admin

import (
	"cmp"
	"fmt"
	"strings"

	"lengthwise/internal/telemetry"
)

const (
	// maxSuspendedShare is far above what garbage collection and a busy neighbor take from a healthy process.
	maxSuspendedShare = 0.25
	// maxOverheadMilliseconds bounds the p90 of a replica's overhead, which is usually a few milliseconds.
	maxOverheadMilliseconds = 250
)

// replicaRemedies has an entry for each of telemetry.ReplicaCauses. A submission passes two replicas, the one that
// receives it and its shard's leader, and either can refuse it.
var replicaRemedies = map[string]string{
	"cpu":                  "The CPU of that replica or of a shard leader is saturated: add cores or replicas.",
	"live_memory_full":     "A shard leader has reached limits.max_live_bytes: raise it, or add replicas.",
	"reader_memory_full":   "Raise limits.max_reader_bytes, or spread the clients over more replicas.",
	"body_buffer_full":     "Raise limits.max_buffered_bytes, or spread the clients over more replicas.",
	"upload_backlog":       "Large prompts arrive faster than the replicas store them: check their network and disks.",
	"too_many_connections": "Raise limits.max_connections and the limit of open files, or add replicas.",
	"open_files":           "A shard leader is near its limit of open files: raise it.",
	"replication_backlog":  "Replication is behind: check the replicas' disks and network.",
	"disk_full":            "A shard leader's disk is nearly full: free some space.",
	"draining":             "A shard leader is shutting down, and these replies could not move to another.",
}

func (inspection *inspection) listReplicas(matches func(*ReplicaHealth) bool) (names []string) {
	for index := range inspection.status.Replicas {
		if replica := &inspection.status.Replicas[index]; matches(replica) {
			names = append(names, replica.Name)
		}
	}
	return names
}

// reportReplicas adds a warning that names the matching replicas, and returns them.
func (inspection *inspection) reportReplicas(code, label string, matches func(*ReplicaHealth) bool) []string {
	names := inspection.listReplicas(matches)
	if len(names) > 0 {
		inspection.addFinding(SeverityWarning, code, "%s: %s.", label, formatNames(names))
	}
	return names
}

// describeSubject returns "replica gw1 is" or "3 replicas are".
func describeSubject(noun string, names []string) string {
	if len(names) == 1 {
		return noun + " " + names[0] + " is"
	}
	return formatQuantity(len(names), noun) + " are"
}

// inspectDiskSpeed blames slow disks only for what they can prevent: an election, or a replica's catching up.
func (inspection *inspection) inspectDiskSpeed() {
	hasEffect := inspection.status.LeaderlessShardCount > 0
	names := inspection.reportReplicas("disk_slow", "Disk slow", func(replica *ReplicaHealth) bool {
		hasEffect = hasEffect || replica.IsDiskSlow && replica.State == ReplicaNotReady
		return replica.IsDiskSlow
	})
	if inspection.blamesDisks = hasEffect && len(names) > 0; inspection.blamesDisks {
		inspection.proposeCause(describeSubject("replica", names) + " waiting for slow disk syncs")
	}
}

func (inspection *inspection) inspectReplicaStates() {
	if status := inspection.status; status.LeaderlessShardCount > 0 {
		inspection.addFinding(SeverityCritical, "leaderless_shards", "No reachable leader for %d of %s.",
			status.LeaderlessShardCount, formatQuantity(status.ShardCount, "shard"))
	}
	for _, state := range []ReplicaState{ReplicaDown, ReplicaUnreachable, ReplicaNotReady} {
		description := strings.ReplaceAll(string(state), "_", " ")
		if names := inspection.reportReplicas("replica_"+string(state), "Replica "+description,
			func(replica *ReplicaHealth) bool { return replica.State == state }); len(names) > 0 {
			inspection.lostReplicas = cmp.Or(inspection.lostReplicas, describeSubject("replica", names)+" "+description)
		}
	}
	// Without a leader for every shard, the loss is the cause. A partition that is down has already been named.
	if inspection.status.LeaderlessShardCount > 0 || inspection.cause != "" {
		inspection.proposeCause(inspection.lostReplicas)
		inspection.lostReplicas = ""
	}
	inspection.reportReplicas("disk_full", "Disk full", func(replica *ReplicaHealth) bool { return replica.IsDiskFull })
	inspection.reportReplicas("data_damaged", "Damaged data that no peer has replaced yet",
		func(replica *ReplicaHealth) bool { return replica.IsDataDamaged })
	inspection.reportReplicas("reload_failed", "Reload failed",
		func(replica *ReplicaHealth) bool { return replica.LastReload.Error != "" })
	inspection.reportReplicas("restart_required", "Restart needed to apply the configuration",
		func(replica *ReplicaHealth) bool { return len(replica.LastReload.RestartKeys) > 0 })
}

func (inspection *inspection) inspectReplicaSpeed() {
	var names, details []string
	collectReplicas := func(describe func(*ReplicaHealth) string) {
		names = inspection.listReplicas(func(replica *ReplicaHealth) bool {
			detail := describe(replica)
			if detail != "" {
				details = append(details, replica.Name+" "+detail)
			}
			return detail != ""
		})
	}
	collectReplicas(func(replica *ReplicaHealth) string {
		if replica.SuspendedShare <= maxSuspendedShare {
			return ""
		}
		return "could not run for " + formatPercent(replica.SuspendedShare) + " of the last 10 s"
	})
	remedy := "Check the host's load, swapping and CPU limit."
	// A suspended replica adds overhead to the calls of all others, and so does admission while slots are scarce.
	if len(names) == 0 && !inspection.pool.lacksSlots() {
		remedy = "That time passes in the upload, in replication and in delivery: check the network and the disks."
		collectReplicas(func(replica *ReplicaHealth) string {
			if replica.Overhead.Count < minSampleCount || replica.Overhead.P90 <= maxOverheadMilliseconds {
				return ""
			}
			return "adds " + FormatDuration(replica.Overhead.P90) + " to a first token at p90"
		})
	}
	if len(names) > 0 {
		inspection.addFinding(SeverityWarning, "slow_replica", "Replica %s. %s", formatNames(details), remedy)
		if inspection.cause == "" {
			inspection.slowReplicas = describeSubject("replica", names) + " slow"
		}
	}
}

// inspectReplicaLimits covers the calls of all pools, because a replica may refuse a call before it knows the model.
func (inspection *inspection) inspectReplicaLimits() {
	for _, cause := range telemetry.ReplicaCauses {
		var count uint64
		names := inspection.listReplicas(func(replica *ReplicaHealth) bool {
			count += replica.Refusals[cause]
			return replica.Refusals[cause] > 0
		})
		if count == 0 {
			continue
		}
		inspection.addFinding(SeverityWarning, "replica_limit",
			"%s to %s refused for %s in the last minute. %s More servers would not help.",
			formatQuantity(count, "call"), formatNames(names), cause, replicaRemedies[cause])
		if names = inspection.listReplicas(func(replica *ReplicaHealth) bool {
			return replica.recentRefusals[cause] > 0
		}); len(names) > 0 {
			inspection.proposeCause(fmt.Sprintf("%s refusing calls (%s)", describeSubject("replica", names), cause))
		}
	}
}

// inspectCluster adds what an operator should know, although it does not affect the replies now.
func (inspection *inspection) inspectCluster() {
	status, pool := inspection.status, inspection.pool
	if text := status.DescribePendingUpgrade(); text != "" && status.ClusterID != "" {
		inspection.addFinding(SeverityNeutral, "upgrade_pending", "%s", text)
	}
	if loss := status.ZoneLoss; loss != nil {
		inspection.addFinding(SeverityNeutral, "replica_zones", "%s", loss.DescribeReplicas())
	}
	if loss := pool.ZoneLoss; loss != nil {
		inspection.addFinding(SeverityNeutral, "server_zones", "%s", loss.DescribeSlots(pool.Model))
	}
}
