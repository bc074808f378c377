package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/catalog/catalogservice"
	"lengthwise/internal/catalog/controller"
	"lengthwise/internal/cluster/database"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/config"
	"lengthwise/internal/frontend/protocol"
	"lengthwise/internal/partition"
	"lengthwise/internal/partition/partitionservice"
	"lengthwise/internal/scheduling/cell"
)

// fenceFileName marks the data of a fenced partition, so that a start needs no other partition to learn of that.
const fenceFileName = "fenced"

// openPartitions precedes every use of the partition's number.
func (replica *replica) openPartitions() {
	minServerCount, _ := strconv.Atoi(replica.options.Getenv(config.TestMinServerCountVariable))
	replica.partitions = partitionservice.New(partitionservice.Options{
		GetLink: func() partitionservice.Link { return replica.links }, Catalog: replica.catalog,
		GetIdentity: replica.getPartitionIdentity, ListReplicas: replica.listOtherPartitions,
		IsServing: func() bool { return replica.node.IsCurrent(catalogservice.Shard) },
		GetKeys:   replica.encodeKeyProgress, MayRetire: replica.isDrained,
		EstimateMissCost: replica.cells.EstimateMissCost, MinServerCount: max(0, minServerCount),
	})
}

func (replica *replica) startPartitions() error {
	for _, links := range replica.listLinks() {
		replica.partitions.Publish(links)
	}
	replica.links.HandleCall(transport.KindCountPrompt, protocol.NewPromptCountHandler(replica.countPromptTokens))
	replica.configureLinks()
	replica.startWorker(replica.partitions.Run)
	return nil
}

// configureLinks follows every change of the configuration.
func (replica *replica) configureLinks() {
	addresses := map[string]string{}
	for _, other := range listForeignReplicas(replica.getConfig(), replica.addresses) {
		addresses[other.Name] = other.Peer
	}
	replica.links.SetPeers(addresses)
}

// listForeignReplicas returns the replicas of the partitions other than self's. A replica that was started without a
// partition has none, because a reload cannot give it one.
func listForeignReplicas(configuration *config.Config, self config.Replica) []config.Replica {
	return slices.DeleteFunc(slices.Clone(configuration.Replicas), func(other config.Replica) bool {
		return self.Partition == "" || other.Partition == self.Partition
	})
}

// checkMembersStay refuses a file that divides this replica's log among partitions, and with which it would not start.
func (replica *replica) checkMembersStay(next *config.Config) error {
	var first config.Replica
	for _, member := range replica.node.GetMembers() {
		listed, err := next.FindReplica(member.Name)
		if first = cmp.Or(first, listed); err == nil && listed.Partition != first.Partition {
			return fmt.Errorf("replicas %s and %s share a log, but have the partitions %q and %q; "+
				"to move a replica, first run `lengthwise replica remove` and delete its data directory",
				first.Name, listed.Name, first.Partition, listed.Partition)
		}
	}
	return nil
}

func (replica *replica) listOtherPartitions() map[string][]string {
	names := map[string][]string{}
	for _, other := range listForeignReplicas(replica.getConfig(), replica.addresses) {
		names[other.Partition] = append(names[other.Partition], other.Name)
	}
	return names
}

// ListReplicas implements admin.Replica.
func (replica *replica) ListReplicas(partitionName string) []config.Replica {
	return replica.getConfig().SelectPartition(partitionName)
}

// listPeers returns the configured replicas that share this one's log, including itself unless it was removed.
func (replica *replica) listPeers() []config.Replica {
	return replica.ListReplicas(replica.addresses.Partition)
}

func (replica *replica) getPartitionIdentity() partition.Identity {
	clusterID, foundingName, isFounded := replica.node.GetFounding()
	identity := partition.Identity{
		Name: replica.addresses.Partition, ClusterID: clusterID, ShardCount: replica.config.ShardCount,
		IsOriginal: foundingName == "" && (isFounded || replica.addresses.Partition == ""),
	}
	// Once a layout is stored, it decides on the servers and settings, even if the name leaves the configuration.
	if self, isMember := replica.catalog.GetCatalog().GetLayout().FindMember(clusterID); isMember {
		identity.Name = cmp.Or(identity.Name, self.Name)
	}
	if identity.Name != "" {
		identity.ConfiguredNames = append(replica.getConfig().ListPartitions(), identity.Name)
		slices.Sort(identity.ConfiguredNames)
		identity.ConfiguredNames = slices.Compact(identity.ConfiguredNames)
	}
	return identity
}

// countPromptTokensAnywhere asks another partition for a pool of which this one has no active server.
func (replica *replica) countPromptTokensAnywhere(ctx context.Context, model string, chatBody []byte) (int, bool) {
	var candidates []string
	for _, status := range replica.partitions.GetView().Partitions {
		switch pool := status.Summary.FindPool(model); {
		case pool == nil || pool.SlotCount == 0 || !status.IsReachable:
		case status.Name == replica.addresses.Partition:
			return replica.countPromptTokens(ctx, model, chatBody)
		default:
			candidates = append(candidates, replica.partitions.ListReplicas(status.Name)...)
		}
	}
	if len(candidates) == 0 {
		return replica.countPromptTokens(ctx, model, chatBody)
	}
	call := protocol.EncodePromptCountCall(model, chatBody)
	reply, _ := replica.links.CallAnyBulk(ctx, candidates, transport.KindCountPrompt, call) // An error means no count.
	return protocol.DecodePromptCount(reply)
}

// reportCells is catalogservice.Options.ReportCells.
func (replica *replica) reportCells() (reports []controller.CellReport) {
	for _, hosted := range replica.cells.GetStatus().Cells {
		report := controller.CellReport{Model: hosted.Model, Profile: hosted.Profile, Index: hosted.Index}
		hasOtherServer := false
		for _, server := range hosted.Servers {
			if server.State != cell.ServerDraining {
				hasOtherServer = true
			} else if server.Short+server.Long+server.Free+server.Blocked > 0 {
				report.UsedURLs = append(report.UsedURLs, server.URL)
			}
		}
		// The log does not show a request that the cell has admitted until its shard's leader has stored it.
		if !hosted.IsRecovering && (hasOtherServer || hosted.QueuedCount == 0) {
			report.Version = hosted.CatalogVersion
		}
		reports = append(reports, report)
	}
	return reports
}

func (directory dataDirectory) checkFence() error {
	if _, err := directory.fs.Stat(directory.fs.PathJoin(directory.path, fenceFileName)); err == nil {
		return fmt.Errorf("data directory %s: %w", directory.path, partitionservice.ErrFenced)
	}
	return nil
}

// storeFence returns an error that wraps partitionservice.ErrFenced.
func (directory dataDirectory) storeFence() error {
	file, err := directory.fs.Create(directory.fs.PathJoin(directory.path, fenceFileName), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Close(), database.SyncDirectory(directory.fs, directory.path))
	}
	return errors.Join(partitionservice.ErrFenced, err)
}
