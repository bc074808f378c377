// Package protocol defines what front ends and replicas exchange besides the operations of package remote.
//
// A front end asks a replica's client API for the peer addresses, at DiscoveryPath. Over its links it then sends a
// Report to one replica every ReportInterval, and gets the Settings in return.
package protocol

import (
	"time"

	"lengthwise/internal/api"
	"lengthwise/internal/config"
	"lengthwise/internal/telemetry"
)

// ReportInterval bounds the time that a change of the settings, such as a revoked API key, takes to reach a front end.
const ReportInterval = time.Second

// Replica is how a front end reaches one replica.
type Replica struct {
	Name        string `json:"name"`
	PeerAddress string `json:"peer"`
	Partition   string `json:"partition,omitempty"`
}

// Discovery is the answer at api.DiscoveryPath.
type Discovery struct {
	Replicas []Replica `json:"replicas"`
}

// Settings is the part of a replica's configuration that the client API uses. It holds no secret.
type Settings struct {
	Discovery
	// ClusterID is directory.Announcement.ClusterID.
	ClusterID string `json:"cluster_id"`
	// HasPartitions is set once the cluster has numbered its partitions.
	HasPartitions bool            `json:"has_partitions"`
	Pools         []Pool          `json:"pools"`
	Aliases       []config.Alias  `json:"aliases,omitempty"`
	APIKeys       []api.KeyDigest `json:"api_keys,omitempty"`
	// ProtectsClients is config.Secrets.ProtectsClients.
	ProtectsClients bool          `json:"protects_clients"`
	ShutdownGrace   time.Duration `json:"shutdown_grace_ns"`
	Fixed           FixedSettings `json:"fixed"`
}

// FixedSettings take effect when a process starts.
type FixedSettings struct {
	Limits         config.Limits  `json:"limits"`
	Streams        config.Streams `json:"streams"`
	CORS           config.CORS    `json:"cors"`
	RecordsEndUser bool           `json:"records_end_user"`
	FileRetention  time.Duration  `json:"file_retention_ns"`
}

// Pool is one model that accepts requests.
type Pool struct {
	Model    string   `json:"model"`
	Adapters []string `json:"adapters,omitempty"`
	// Type and UpstreamModel are those of config.Pool.
	Type          string `json:"type,omitempty"`
	UpstreamModel string `json:"upstream_model,omitempty"`
	// ContextLength is 0 if it is unknown.
	ContextLength       int  `json:"context_length,omitempty"`
	NeedsCacheIsolation bool `json:"needs_cache_isolation,omitempty"`
}

// Report is the argument of transport.KindFrontendReport.
type Report struct {
	Version         string `json:"version"`
	ConnectionCount int64  `json:"connection_count"`
	StreamCount     int64  `json:"stream_count"`
	// Activity describes the front end's calls, by model.
	Activity map[string]*telemetry.Activity `json:"activity"`
	// SettingsDigest is that of the encoded Settings that the front end has. If it is current, the reply is empty.
	SettingsDigest uint64 `json:"settings_digest"`
}
