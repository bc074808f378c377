package admin

import (
	"lengthwise/internal/batch"
	"lengthwise/internal/catalog"
	"lengthwise/internal/config"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/telemetry"
)

// ClusterStatus is the body of GET /admin/v1/status. Its lists are never null.
type ClusterStatus struct {
	// Replica names the replica that gathered the status, at Time in Unix milliseconds.
	Replica    string `json:"replica"`
	Time       int64  `json:"time_ms"`
	ClusterID  string `json:"cluster_id"`
	ShardCount int    `json:"shard_count"`
	Versions
	// ZoneLoss counts the ready replicas. It is absent if none has a zone.
	ZoneLoss *config.ZoneLoss `json:"zone_loss,omitempty"`
	// LeaderlessShardCount counts the shards that no reachable replica leads.
	LeaderlessShardCount int `json:"leaderless_shard_count"`
	// UnparsedRefusalCount counts the calls of the last minute that were refused before their model was known.
	UnparsedRefusalCount uint64 `json:"unparsed_refusal_count"`
	// RecentUnparsedRefusalCount is the same for the last 10 s.
	RecentUnparsedRefusalCount uint64          `json:"recent_unparsed_refusal_count"`
	Replicas                   []ReplicaHealth `json:"replicas"`
	Pools                      []PoolStatus    `json:"pools"`
	Batches                    batch.Overview  `json:"batches"`
	// Frontends is absent without any.
	Frontends []FrontendHealth `json:"frontends,omitempty"`
	// Partitions is absent in a cluster without any. All other fields cover the whole cluster.
	Partitions []PartitionStatus `json:"partitions,omitempty"`
	// RemovedPools lists the pools that Replica's configuration lacks, while they have requests. It may be absent.
	RemovedPools []PoolStatus `json:"removed_pools,omitempty"`
}

// ReplicaState tells whether a replica serves requests.
type ReplicaState string

// Values of ReplicaState.
const (
	ReplicaReady    ReplicaState = "ready"
	ReplicaNotReady ReplicaState = "not_ready"
	// ReplicaUnreachable is silent or slow: paused, cut off or overloaded.
	ReplicaUnreachable ReplicaState = "unreachable"
	// ReplicaDown refuses connections.
	ReplicaDown ReplicaState = "down"
)

// Member is a replica and its addresses.
type Member struct {
	Name          string `json:"name"`
	ListenAddress string `json:"listen"`
	PeerAddress   string `json:"peer"`
	AdminAddress  string `json:"admin"`
}

// ReplicaHealth is one member's entry in a ClusterStatus. Its figures are zero if it did not answer.
type ReplicaHealth struct {
	Member
	Zone      string       `json:"zone,omitempty"`
	Partition string       `json:"partition,omitempty"`
	State     ReplicaState `json:"state"`
	// Reason explains any state but ReplicaReady.
	Reason        string `json:"reason,omitempty"`
	LedShardCount int    `json:"led_shard_count"`
	CellCount     int    `json:"cell_count"`
	// FirstToken describes the short replies of the last 10 s that the replica served, in all pools.
	// Overhead is the part of any first token's time that passed before acceptance or after generation.
	FirstToken telemetry.Quantiles `json:"first_token"`
	Overhead   telemetry.Quantiles `json:"overhead"`
	// SuspendedShare is the part of the last 10 s in which the process could not run.
	SuspendedShare float64 `json:"suspended_share"`
	// Refusals counts the calls that it refused in the last minute, and recentRefusals in the last 10 s.
	Refusals       telemetry.CauseCounts `json:"refusals,omitempty"`
	recentRefusals telemetry.CauseCounts
	ProcessStatus
}

// ProcessStatus describes a replica's process and disk.
type ProcessStatus struct {
	Version         string `json:"version"`
	UptimeSeconds   int64  `json:"uptime_seconds"`
	ConnectionCount int64  `json:"connection_count"`
	StreamCount     int64  `json:"stream_count"`
	// DataBytes is the size of the log, the stored bodies and the results. DiskTotalBytes is 0 if the file system does not report it.
	DataBytes      uint64 `json:"data_bytes"`
	DiskFreeBytes  uint64 `json:"disk_free_bytes"`
	DiskTotalBytes uint64 `json:"disk_total_bytes"`
	IsDiskFull     bool   `json:"is_disk_full"`
	IsDiskSlow     bool   `json:"is_disk_slow"`
	// IsDataDamaged reports damage that no peer's copy has repaired yet.
	IsDataDamaged bool         `json:"is_data_damaged"`
	LastReload    ReloadResult `json:"last_reload"`
}

// PoolStatus is one model's state, summed over its cells and all replicas.
type PoolStatus struct {
	Model  string `json:"model"`
	Policy string `json:"policy"`
	// Continuation is prefill if any of Profiles continues replies, auto if there is no profile, and otherwise none.
	Continuation string `json:"continuation"`
	// ReasoningContinuation is the encoding of the newest profile that has one, or else auto or none likewise.
	ReasoningContinuation string `json:"reasoning_continuation"`
	// Engine is the engine of all of Profiles, or generic.
	Engine string `json:"engine"`
	// ServedModel and SourceError are described by catalog.PoolHeader.
	ServedModel string `json:"served_model,omitempty"`
	SourceError string `json:"source_error,omitempty"`
	// Profiles lists those of the servers in service, oldest first.
	Profiles    []ProfileStatus `json:"profiles"`
	MaxWait     float64         `json:"max_wait_ms"`
	MaxPause    float64         `json:"max_pause_ms"`
	MaxSlowdown float64         `json:"max_slowdown"`
	CellCount   int             `json:"cell_count"`
	// IsIncomplete reports that a cell did not answer or is still recovering, so the counts may be too low.
	IsIncomplete bool            `json:"is_incomplete"`
	Slots        cell.SlotCounts `json:"slots"`
	RunningCount int             `json:"running_count"`
	// QueuedCount counts requests that wait for their first start, and PausedCount all other waiting requests.
	QueuedCount int `json:"queued_count"`
	PausedCount int `json:"paused_count"`
	// YieldedCount counts the waiting requests of low priority, which those two omit.
	YieldedCount int `json:"yielded_count"`
	// These are described by scheduler.Status.
	ClaimedSlotCount   int `json:"claimed_slot_count"`
	PinnedSlotCount    int `json:"pinned_slot_count"`
	KVLimitedSlotCount int `json:"kv_limited_slot_count"`
	// TokenInterval is the servers' current mean time per token, which is a prior until they have generated.
	TokenInterval float64 `json:"token_interval_ms"`
	// PreemptionCount is cumulative, but falls when a cell moves to another replica.
	PreemptionCount uint64      `json:"preemption_count"`
	Last10Seconds   Statistics  `json:"last_10s"`
	LastMinute      Statistics  `json:"last_minute"`
	LastHour        Trend       `json:"last_hour"`
	Servers         ServerTable `json:"servers"`
	Demand          Demand      `json:"demand"`
	Diagnosis       Diagnosis   `json:"diagnosis"`
	// ZoneLoss counts the slots that are not down. It is absent if no server has a zone.
	ZoneLoss *config.ZoneLoss `json:"zone_loss,omitempty"`
	// UnreportedBuckets lists the pool's buckets in the partitions that are down, whose servers may be missing here.
	UnreportedBuckets []int `json:"unreported_buckets,omitempty"`

	// loadSamples is newest first.
	loadSamples []telemetry.LoadSample
	// These are described by poolDetails.
	activity       *telemetry.Activity
	zoneSlotCounts map[string]int
}

// Statistics describes the requests that ended in a period. A request's true length is known only then.
type Statistics struct {
	telemetry.Counts
	Trend
	// These are described by telemetry.Window.
	Refusals    telemetry.CauseCounts `json:"refusals,omitempty"`
	RefusedWork telemetry.RefusedWork `json:"refused_work"`
	Pins        telemetry.CauseCounts `json:"pins,omitempty"`
	// Classes lists short (at most 200 tokens), medium (at most 1,000) and long.
	Classes []ClassStatistics `json:"classes"`
	// PredictionBounds holds the greatest token count of each row and column of Predictions but the last.
	PredictionBounds []int `json:"prediction_bounds"`
	// Predictions is indexed by predicted median length, then by actual length.
	Predictions telemetry.PredictionMatrix `json:"predictions"`
	Slowest     []telemetry.SlowRequest    `json:"slowest"`
}

// Trend summarizes a telemetry.Trend.
type Trend struct {
	TokenInterval     telemetry.Quantiles `json:"token_interval"`
	Prefill           telemetry.Quantiles `json:"prefill"`
	ArrivalCount      uint64              `json:"arrival_count"`
	ArrivalTokenCount float64             `json:"arrival_token_count"`
	// CachedShare is the part of the prompt tokens that the servers reported as cached.
	CachedShare float64 `json:"cached_share"`
}

// ClassStatistics holds the latencies of one class of true reply length.
type ClassStatistics struct {
	Name string `json:"name"`
	// FirstToken runs from the receipt of the request, and includes the server's own time.
	FirstToken telemetry.Quantiles `json:"first_token"`
	// SlotWait is the wait for the first slot, before and after the acceptance.
	SlotWait telemetry.Quantiles `json:"slot_wait"`
	// TokenTime is each reply's mean time per token, pauses included.
	TokenTime telemetry.Quantiles `json:"token_time"`
}

// The states of a server beside those that a cell reports. Their slots count as down.
const (
	// ServerUnknown is the state of a server whose cell did not answer.
	ServerUnknown  cell.ServerState = "unknown"
	ServerPending                   = cell.ServerState(catalog.Pending)
	ServerRejected                  = cell.ServerState(catalog.Rejected)
)

// ServerTable is the slot map by column, sorted by URL: index i of every list describes one server.
// cell.SlotCounts defines the counts.
type ServerTable struct {
	URLs    []string           `json:"url"`
	States  []cell.ServerState `json:"state"`
	Short   []int              `json:"short"`
	Long    []int              `json:"long"`
	Free    []int              `json:"free"`
	Blocked []int              `json:"blocked"`
	Down    []int              `json:"down"`
	// These are described by latency.Summary. The times are in milliseconds.
	TokenInterval []float64 `json:"token_interval_ms"`
	Prefill       []float64 `json:"prefill_ms"`
	lateShares    []float64
	// ProfileIndexes refers to PoolStatus.Profiles. It has -1 for a server that is not in service.
	ProfileIndexes []int `json:"profile_index"`
	// Reasons tells, by URL, why servers are out of service or have fewer slots than configured.
	Reasons map[string]string `json:"reasons,omitempty"`
	// Faults has an entry for the URL of each server with a fault.
	Faults map[string]cell.ServerFault `json:"faults,omitempty"`
}

// ReplicaStatus is the body of GET /admin/v1/replica: the answering replica's own state.
type ReplicaStatus struct {
	Name string `json:"name"`
	// NotReadyReason is empty if the replica is ready.
	NotReadyReason string        `json:"not_ready_reason,omitempty"`
	Shards         []ShardStatus `json:"shards"`
	ProcessStatus
	cell.Status
}

// ShardStatus is a replica's view of one shard.
type ShardStatus struct {
	Leader string `json:"leader"`
	Term   uint64 `json:"term"`
}
