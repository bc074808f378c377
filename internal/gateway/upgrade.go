package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/database"
	"lengthwise/internal/cluster/datadirectory"
	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/config"
)

// An earlier release refuses the data that this one has opened, and this one cannot run beside it. So a replica opens
// such data only once the whole cluster is being upgraded. See journal/upgrade-by-restart.md.

const (
	versionPollInterval = 50 * time.Millisecond
	// upgradeLogDelay keeps the message out of an upgrade whose replicas start a moment apart.
	upgradeLogDelay    = time.Second
	upgradeLogInterval = 10 * time.Second
)

// waitForUpgradeOfPeers returns at once unless an earlier release wrote the data. It changes no file.
func waitForUpgradeOfPeers(ctx context.Context, options *Options, directory dataDirectory) error {
	isOutdated, err := replication.HasOutdatedLog(directory.fs, directory.getReplicaPath(datadirectory.Log))
	if err != nil && !errors.Is(err, database.ErrCorrupt) { // The start handles damage.
		return fmt.Errorf("read the format of the log in %s: %w", directory.path, err)
	}
	if !isOutdated {
		return nil
	}
	stopped, err := newStoppedReplica(options)
	if err != nil {
		return err
	}
	listener, err := stopped.listen("peer", stopped.addresses.Peer)
	if err != nil {
		return err
	}
	versions := transport.VersionExchange{Dial: options.Dial, UsesTLS: stopped.GetSecrets().ClusterSecret != ""}
	var server sync.WaitGroup
	server.Go(func() { versions.Serve(listener) })
	defer server.Wait()
	defer listener.Close()
	peers, log, startTime := listUpgradePeers(options), rate.Sometimes{Interval: upgradeLogInterval}, time.Now()
	for {
		outdated, unreachable := classifyPeers(ctx, versions, peers)
		if len(outdated) == 0 && 2*len(unreachable) < len(peers)+1 {
			options.Logger.Info("converting the data of an earlier release, which cannot open it afterwards")
			timing.Sleep(ctx, 2*versionPollInterval) // The other waiting replicas see this one before its port closes.
			return nil
		}
		if time.Since(startTime) >= upgradeLogDelay {
			log.Do(func() {
				options.Logger.Error("waiting for the upgrade of the other replicas: restart all replicas together with "+
					"this release, or start the earlier release here again; the data directory is unchanged",
					"replicas_of_earlier_release", outdated, "unreachable_replicas", unreachable)
			})
		}
		if !timing.Sleep(ctx, versionPollInterval) {
			return nil
		}
	}
}

// listUpgradePeers returns the other configured replicas, or the other survivors of a forced membership.
func listUpgradePeers(options *Options) []config.Replica {
	forced := options.Replication.ForceMembers
	return slices.DeleteFunc(options.Config.ListPeers(options.Name), func(peer config.Replica) bool {
		return peer.Name == options.Name || len(forced) > 0 && !slices.Contains(forced, peer.Name)
	})
}

// classifyPeers returns the names of the peers that run an earlier release, and of those that do not answer.
func classifyPeers(
	ctx context.Context, versions transport.VersionExchange, peers []config.Replica,
) (outdated, unreachable []string) {
	peerVersions, errs := make([]int, len(peers)), make([]error, len(peers))
	var fetches sync.WaitGroup
	for index, peer := range peers {
		fetches.Go(func() { peerVersions[index], errs[index] = versions.FetchVersion(ctx, peer.Peer) })
	}
	fetches.Wait()
	for index, peer := range peers {
		if errs[index] != nil {
			unreachable = append(unreachable, peer.Name)
		} else if peerVersions[index] < transport.MinVersion {
			outdated = append(outdated, peer.Name)
		}
	}
	return outdated, unreachable
}
