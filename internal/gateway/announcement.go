package gateway

import (
	"cmp"
	"context"
	"slices"

	"lengthwise/internal/api/directory"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/replication"
)

// buildAnnouncement returns the zero value until the replica has joined a cluster.
func (replica *replica) buildAnnouncement() directory.Announcement {
	// A running proxy must still recognize the survivors after a forced membership.
	clusterID := replica.node.GetStatus().FoundingClusterID
	if layout := replica.partitions.GetView().Layout; layout != nil {
		clusterID = layout.Members[0].ClusterID
	} else if _, hasNumber := replica.getPartition(); !hasNumber {
		clusterID = ""
	}
	members, config := replica.node.GetMembers(), replica.getConfig()
	if clusterID == "" {
		return directory.Announcement{}
	}
	view := directory.Directory{KeepAliveInterval: config.Streams.KeepAlive}
	addresses := replica.router.GetClientAddresses()
	for _, member := range members {
		id := directory.ComputeMemberID(clusterID, member.Name)
		address := cmp.Or(addresses[member.Name], member.ListenAddress)
		view.Members = append(view.Members, directory.Member{ID: id, Address: address})
	}
	for shard := range config.ShardCount {
		name, _ := replica.node.GetLeader(shard)
		isLeader := func(member replication.Member) bool { return member.Name == name }
		view.Leaders = append(view.Leaders, slices.IndexFunc(members, isLeader))
	}
	if replica.addresses.Partition != "" {
		replica.describePartitions(&view, clusterID)
	}
	announcement := view.BuildAnnouncement(directory.ComputeMemberID(clusterID, replica.addresses.Name))
	announcement.ClusterID = directory.ComputeVersion(clusterID)
	return announcement
}

// commitClientAddress keeps this replica's listen address in the log. The other replicas' configurations name the
// address at which it ran when they started, or the one at which it will run.
func (replica *replica) commitClientAddress(ctx context.Context) {
	configured, _ := replica.config.FindReplica(replica.options.Name) // loadIdentity has found it.
	timing.RunNowAndPeriodically(ctx, directory.AnnouncementLifetime, func() {
		if err := replica.router.CommitClientAddress(ctx, configured.Listen); err != nil {
			replica.options.Logger.Debug("cannot commit the listen address", "error", err)
		}
	})
}
