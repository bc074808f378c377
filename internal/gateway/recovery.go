package gateway

import (
	"errors"
	"slices"

	"lengthwise/internal/cluster/syncmarker"
	"lengthwise/internal/config"
)

// openSyncMarker sets options.Replication.SyncMarker, and returns the function that closes it.
// Without a marker the replica loses no data, but cannot prove its log after a crash.
func openSyncMarker(options *Options) (closeMarker func()) {
	marker, err := syncmarker.Open(syncmarker.Owner{
		RuntimeDirectory: options.RuntimeDirectory, DataDirectory: options.DataDirectory, ReplicaName: options.Name,
	})
	if err != nil {
		options.Logger.Warn("running without a sync marker, so after a crash this replica needs more than a bare "+
			"majority; set --runtime-dir to a writable directory on tmpfs", "error", err)
		return func() {}
	}
	options.Logger.Debug("opened the sync marker", "path", marker.GetPath())
	options.Replication.SyncMarker = marker
	return func() { _ = marker.Close() } // Nothing is buffered.
}

func hasOnlyLoopbackPeers(loaded *config.Config) bool {
	return !slices.ContainsFunc(loaded.Replicas, func(replica config.Replica) bool {
		return !config.IsLoopbackAddress(replica.Peer)
	})
}

// checkRecovered returns what the replica waits for before it can take part in its cluster, or nil.
func (replica *replica) checkRecovered() error {
	if reason := replica.node.GetWaitReason(); reason != "" {
		return errors.New(reason)
	}
	return nil
}
