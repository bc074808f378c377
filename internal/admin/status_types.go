package admin

import (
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
	LeaderlessShardCount int             `json:"leaderless_shard_count"`
	Replicas             []ReplicaHealth `json:"replicas"`
	Pools                []PoolStatus    `json:"pools"`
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
	Zone  string       `json:"zone,omitempty"`
	State ReplicaState `json:"state"`
	// Reason explains any state but ReplicaReady.
	Reason        string `json:"reason,omitempty"`
	LedShardCount int    `json:"led_shard_count"`
	CellCount     int    `json:"cell_count"`
	ProcessStatus
}

// ProcessStatus describes a replica's process and disk.
type ProcessStatus struct {
	Version         string `json:"version"`
	UptimeSeconds   int64  `json:"uptime_seconds"`
	ConnectionCount int64  `json:"connection_count"`
	StreamCount     int64  `json:"stream_count"`
	// DataBytes is the size of the log, the stored bodies and the results. DiskTotalBytes is 0 if the file system does not report it.
	DataBytes      uint64       `json:"data_bytes"`
	DiskFreeBytes  uint64       `json:"disk_free_bytes"`
	DiskTotalBytes uint64       `json:"disk_total_bytes"`
	IsDiskFull     bool         `json:"is_disk_full"`
	IsDiskSlow     bool         `json:"is_disk_slow"`
	LastReload     ReloadResult `json:"last_reload"`
}

// PoolStatus is one model's state, summed over its cells and all replicas.
type PoolStatus struct {
	Model  string `json:"model"`
	Policy string `json:"policy"`
	// Continuation is prefill or none, or auto until the probe concludes.
	Continuation string `json:"continuation"`
	// ReasoningContinuation is field, markers or none, or auto likewise.
	ReasoningContinuation string `json:"reasoning_continuation"`
	// Engine is the engine that all identified servers run, or generic.
	Engine      string  `json:"engine"`
	MaxWait     float64 `json:"max_wait_ms"`
	MaxPause    float64 `json:"max_pause_ms"`
	MaxSlowdown float64 `json:"max_slowdown"`
	CellCount   int     `json:"cell_count"`
	// IsIncomplete reports that a cell did not answer or is still recovering, so the counts may be too low.
	IsIncomplete bool            `json:"is_incomplete"`
	Slots        cell.SlotCounts `json:"slots"`
	RunningCount int             `json:"running_count"`
	// QueuedCount counts requests that wait for their first start, and PausedCount all other waiting requests.
	QueuedCount int `json:"queued_count"`
	PausedCount int `json:"paused_count"`
	// PreemptionCount is cumulative, but falls when a cell moves to another replica.
	PreemptionCount uint64      `json:"preemption_count"`
	Last10Seconds   Statistics  `json:"last_10s"`
	LastMinute      Statistics  `json:"last_minute"`
	Servers         ServerTable `json:"servers"`
	// ZoneLoss counts the slots that are not down. It is absent if no server has a zone.
	ZoneLoss *config.ZoneLoss `json:"zone_loss,omitempty"`
}

// Statistics describes the requests that ended in a period. A request's true length is known only then.
type Statistics struct {
	telemetry.Counts
	// Classes lists short (at most 200 tokens), medium (at most 1,000) and long.
	Classes []ClassStatistics `json:"classes"`
	// PredictionBounds holds the greatest token count of each row and column of Predictions but the last.
	PredictionBounds []int `json:"prediction_bounds"`
	// Predictions is indexed by predicted median length, then by actual length.
	Predictions telemetry.PredictionMatrix `json:"predictions"`
	Slowest     []telemetry.SlowRequest    `json:"slowest"`
}

// ClassStatistics holds the latencies of one class of true reply length.
type ClassStatistics struct {
	Name string `json:"name"`
	// FirstToken runs from the receipt of the request, and includes the server's own time.
	FirstToken telemetry.Quantiles `json:"first_token"`
	// SlotWait runs from acceptance to the first slot.
	SlotWait telemetry.Quantiles `json:"slot_wait"`
}

// ServerUnknown is the state of a server whose cell did not answer. Its slots count as down.
const ServerUnknown cell.ServerState = "unknown"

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
