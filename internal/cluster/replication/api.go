// Package replication runs a fixed number of Raft groups (shards) in which
// every replica votes. All shards share one transport and one group-committed
// log. An entry is applied only after a majority has synced it.
//
// A replica never trusts its own disk to be recent: after every start it takes
// no part in a shard until enough peers have reported their log positions or
// confirmed its own, and it does not campaign until it has caught up. See docs/replication.md.
//
// Usage: Open and Start (before Transport.Start), then RequestReplication, ReadBarrier,
// GetLeader and the other methods of Node from any goroutine, and finally Close.
package replication

import (
	"errors"
	"io"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/cluster/database"
	"lengthwise/internal/cluster/recovery"
	"lengthwise/internal/cluster/transport"
)

var (
	// ErrCorrupt means that the log is damaged. The caller moves the whole
	// data directory aside and starts empty.
	ErrCorrupt = database.ErrCorrupt
	// ErrIncompatible means that the data directory was written with another
	// replica name, shard count or format version.
	ErrIncompatible = errors.New("data directory is incompatible")
	// ErrClosed means that the node has been closed or has failed.
	ErrClosed = errors.New("replication node is closed")
	// ErrFoundingPending means that not every configured replica has reported that it is empty.
	ErrFoundingPending = errors.New("no cluster is founded yet")
	// ErrFoundingRefused means that a replica has, or once had, the data of a cluster.
	ErrFoundingRefused = errors.New("no cluster was founded")
	// ErrInvalidMembership means that a membership change was refused.
	ErrInvalidMembership = errors.New("invalid membership change")
)

// StateMachine is the replicated state of one shard. Apply and
// Restore are never called concurrently for one shard.
type StateMachine interface {
	// Apply receives every committed index in order, starting at 1. data is nil
	// for no-op and membership entries; otherwise it is immutable and may be
	// retained, which also retains the network buffer that it is a slice of.
	// An error is fatal to the node.
	Apply(index, term uint64, data []byte) error
	// GetDurableIndex returns the last index whose effect survives a crash.
	// Replay starts after it, and the log is never truncated past it. It may be
	// called concurrently with the other methods and must not block.
	GetDurableIndex() uint64
	// GetDurablePosition adds the term of that entry, or 0 if it is unknown.
	GetDurablePosition() (index, term uint64)
	// OpenSnapshot captures the state as of the last applied index. It runs concurrently with the other methods.
	OpenSnapshot() (Snapshot, error)
	// Restore atomically and durably replaces the state with a snapshot. reader
	// returns io.EOF only after a complete snapshot. On error the old state stays.
	Restore(index uint64, reader io.Reader) error
}

// Snapshot is a state machine's state at one index. WriteTo runs concurrently
// with Apply.
type Snapshot interface {
	Index() uint64
	io.WriterTo
	io.Closer
}

// LeadershipObserver receives leadership changes in order with the shard's
// Apply calls. Its methods must not block.
type LeadershipObserver interface {
	// OnLeadershipAcquired follows the application of every entry of earlier terms.
	OnLeadershipAcquired(shard int, term uint64)
	// OnLeadershipLost follows each OnLeadershipAcquired once, at the latest in Close.
	OnLeadershipLost(shard int, term uint64)
}

// MarkerStore holds a replica's sync marker. It must lose the marker rather than return an earlier one.
type MarkerStore interface {
	// Load returns the zero value if there is no marker.
	Load() (recovery.Marker, error)
	// Store follows every sync of the log. An error is fatal to the node.
	Store(recovery.Marker) error
}

// Member is one replica and its addresses.
type Member struct {
	Name          string
	ListenAddress string
	PeerAddress   string
	AdminAddress  string
}

// Options configures a Node. Zero values select the defaults.
type Options struct {
	// Name is this replica's name in Members.
	Name string
	// Members lists the founding replicas. Once a cluster exists, the replicated
	// membership decides who votes, and this list only supplies addresses.
	Members []Member
	// Partition names the partition of Members, or is empty. ForeignNames lists the replicas of the other partitions,
	// with which this one must share no log.
	Partition    string
	ForeignNames []string
	// ShardCount is fixed at founding. The default is len(StateMachines).
	ShardCount int
	// Directory holds the log.
	Directory string
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// Transport must not have been started: Open registers handlers on it.
	Transport *transport.Transport
	// StateMachines has one element per shard.
	StateMachines []StateMachine
	Logger        *slog.Logger
	// GetAllowance, if set, is overload.Gate.GetAllowance.
	GetAllowance func() time.Duration
	// IsShortOfCPU, if set, is overload.Gate.IsShortOfCPU.
	IsShortOfCPU func() bool

	// SyncMarker lets the replica prove its log after a crash of its process. The default is lost with the Node.
	SyncMarker MarkerStore
	// FoundsWithoutInit founds a cluster as soon as all Members run and are empty. It is off because an outdated list
	// of empty replicas then founds a second cluster. Turn it on only if all replicas run on one machine. Otherwise
	// call FoundCluster. See journal/founding.md.
	FoundsWithoutInit bool
	// HasDiscardedData means that this replica once had data that was moved aside. It may
	// join a cluster, but no cluster is founded with it: that would hide the loss of the earlier one.
	HasDiscardedData bool

	// LogRetention and LogRetentionBytes bound the applied entries kept on disk
	// for lagging replicas. The defaults are 5 minutes and 1 GiB.
	LogRetention      time.Duration
	LogRetentionBytes int64

	// AssumeIntactLog is an operator step: the replica votes without waiting for
	// its peers' log positions, which restores service when only a bare majority
	// is running. It is off because a restored or truncated log then loses
	// acknowledged entries. Turn it on for one start, on a directory known not
	// to be an old copy. See journal/recovery-rule.md.
	AssumeIntactLog bool
	// ForceMembers is an operator step after the permanent loss of a majority:
	// the named replicas become the only members. It is off because entries that
	// no survivor holds are lost. Set the same names for one start on every
	// survivor. See journal/recovery-rule.md.
	ForceMembers []string
}

// Status is a snapshot of a node's state and counters.
type Status struct {
	// ClusterID is empty until the replica has founded or joined a cluster.
	ClusterID string
	// FoundingClusterID is like ClusterID, but a forced membership does not change it.
	FoundingClusterID string
	Shards            []ShardStatus
	// LogBytes is the size of the retained log records.
	LogBytes int64
	// SyncCount, SyncDuration and WrittenBytes are totals of log group commits.
	SyncCount    uint64
	SyncDuration time.Duration
	WrittenBytes uint64
	// DiskSlow is true while slow log syncs keep leadership off this replica.
	DiskSlow bool
	// SentMessageCount counts Raft messages, SentBatchCount the transport
	// messages that carried them.
	SentMessageCount      uint64
	SentBatchCount        uint64
	LeaderChangeCount     uint64
	ReceivedSnapshotCount uint64
}

// ShardStatus is one shard's state on this replica.
type ShardStatus struct {
	Leader       string
	Term         uint64
	CommitIndex  uint64
	AppliedIndex uint64
	// Current is the value of IsCurrent.
	Current bool
	// Recovering is true from a start until the log has reached the positions
	// that the peers reported.
	Recovering bool
}
