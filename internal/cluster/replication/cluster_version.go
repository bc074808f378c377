package replication

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/cluster/wal"
)

// The cluster version selects the formats that replicas may write and send. A new cluster starts at the latest
// version that all founders support. After an upgrade it rises only with FinalizeUpgrade, so that the previous
// build can be started again until then. The version only rises, so it needs no consensus: it is the first byte
// of every envelope, and a recipient stores it ahead of the entries in that message. A log that holds data of
// a version therefore also holds a record that older builds refuse.

// ErrUpgradeIncomplete means that a member may still run an older build.
var ErrUpgradeIncomplete = errors.New("upgrade is incomplete")

func (e envelope) getSupportedVersion() uint64 {
	return uint64(uint8(e.flags >> supportedVersionShift))
}

// GetClusterVersion returns the version whose formats every member knows, which is at least transport.MinVersion.
// It falls only if an empty replica joins another cluster. Replicas learn of a change at slightly different
// times, so it decides what to propose, store and send, never how an entry is applied.
func (n *Node) GetClusterVersion() int { return int(n.clusterVersion.Load()) }

// setClusterVersion may lower the version only of a replica without entries.
func (n *Node) setClusterVersion(version uint64) {
	version = max(version, transport.MinVersion)
	n.clusterVersion.Store(version)
	n.options.Transport.SetClusterVersion(int(version))
}

func (n *Node) raiseClusterVersion(version uint64) {
	if version <= n.clusterVersion.Load() {
		return
	}
	n.setClusterVersion(version)
	if n.identity != nil {
		n.options.Logger.Info("cluster version raised; older builds can no longer join", "cluster_version", version)
		n.queueReplicaRecord()
	}
}

// FinalizeUpgrade raises the cluster version to the latest one of this build, which ends the possibility of a
// rollback. It wraps ErrUpgradeIncomplete unless every member is reachable and supports that version. It returns
// once this replica has stored the version and every reachable member uses it. The call is idempotent.
func (n *Node) FinalizeUpgrade(ctx context.Context) error {
	var sequence uint64
	err := n.callOnLoop(func() error {
		if n.clusterVersion.Load() < n.supportedVersion && n.isRecovering() {
			return fmt.Errorf("%w: replica %s has not caught up, so it may not know all members",
				ErrUpgradeIncomplete, n.options.Name)
		}
		err := n.raiseClusterVersionIfSupported()
		sequence = n.lastSequence
		return err
	})
	for isComplete := false; err == nil && !isComplete; {
		time.Sleep(tickInterval)
		err = n.callOnLoop(func() error {
			isComplete = n.syncedSequence >= sequence && !slices.ContainsFunc(slices.Collect(maps.Values(n.peers)),
				func(p *peer) bool { return p.isReachable() && p.received.clusterVersion < n.supportedVersion })
			return ctx.Err()
		})
	}
	return err
}

// raiseClusterVersionIfSupported requires that all members, of any shard, are running a build as recent as this one.
func (n *Node) raiseClusterVersionIfSupported() error {
	if n.clusterVersion.Load() == n.supportedVersion {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(n.peerAddresses)) {
		p := n.getPeer(name)
		if !p.isReachable() {
			return fmt.Errorf("%w: replica %s is unreachable; start it or remove it", ErrUpgradeIncomplete, name)
		}
		if version := p.received.getSupportedVersion(); version < n.supportedVersion {
			return fmt.Errorf("%w: replica %s supports cluster_version=%d, expected %d; upgrade it",
				ErrUpgradeIncomplete, name, version, n.supportedVersion)
		}
	}
	n.raiseClusterVersion(n.supportedVersion)
	return nil
}

// exchangeClusterVersion adopts the sender's version, and refuses a sender that does not support the local one.
func (n *Node) exchangeClusterVersion(header envelope) error {
	if supported, required := header.getSupportedVersion(), n.clusterVersion.Load(); supported < required {
		return fmt.Errorf("peer supports cluster_version=%d, expected %d: upgrade it", supported, required)
	}
	if header.clusterID != 0 && n.identity == nil { // An earlier message can have come from another cluster.
		n.setClusterVersion(header.clusterVersion)
	} else if header.clusterID != 0 {
		n.raiseClusterVersion(header.clusterVersion)
	}
	return nil
}

// HasOutdatedLog reports whether a release before transport.MinVersion wrote the last record of the log in directory.
// It changes no file.
func HasOutdatedLog(files vfs.FS, directory string) (bool, error) {
	value, err := wal.ReadLastRecord(files, directory)
	if errors.Is(err, wal.ErrFormat1) {
		return true, nil
	}
	return len(value) > 0 && value[0] < transport.MinVersion, err
}
