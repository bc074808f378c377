package gateway

import (
	"lengthwise/internal/api"
	"lengthwise/internal/api/directory"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/partition/routing"
)

func (replica *replica) openRouting() error {
	replica.routing = routing.New(routing.Options{
		GetView:   replica.partitions.GetView,
		GetRemote: func(number uint8) routing.Partition { return replica.remotes.GetBackend(number) },
		Local:     replica.router, GetLocalNumber: replica.getPartition,
	})
	replica.executor.JoinPartitions(replica.routing)
	if replica.addresses.Partition != "" {
		replica.routing.RegisterMetrics(replica.registry)
	}
	return nil
}

// selectStorage is an api.Selector. A stored layout counts even if the replica's file names no partition.
func (replica *replica) selectStorage() api.Storage {
	if replica.partitions.GetName() == "" {
		return replica.router
	}
	return replica.routing
}

// encodeKeyProgress is partitionservice.Options.GetKeys.
func (replica *replica) encodeKeyProgress() []byte {
	return transport.MustMarshal(replica.store.GetKeyProgress())
}

// isDrained is partitionservice.Options.MayRetire.
func (replica *replica) isDrained() bool {
	number, hasNumber := replica.getPartition()
	return hasNumber && replica.store.IsDrained(number)
}

// describePartitions replaces the members and leaders in view by those of all partitions. All replicas list the same
// members in the same order, so that a proxy gets the directory again only after a change.
func (replica *replica) describePartitions(view *directory.Directory, clusterID string) {
	view.Members = nil
	for shard := range view.Leaders {
		view.Leaders[shard] = -1
	}
	indexes := map[string]int{}
	for _, configured := range replica.getConfig().Replicas {
		indexes[configured.Name] = len(view.Members)
		id := directory.ComputeMemberID(clusterID, configured.Name)
		view.Members = append(view.Members, directory.Member{ID: id, Address: configured.Listen})
	}
	own, hasNumber := replica.getPartition()
	replica.routing.DescribePartitions(view, func(number uint8) (leaders []int) {
		for shard := range replica.config.ShardCount {
			name, _ := replica.node.GetLeader(shard)
			if !hasNumber || number != own {
				name = replica.remotes.GetBackend(number).GetLeader(shard)
			}
			index, isListed := indexes[name]
			if !isListed {
				index = -1
			}
			leaders = append(leaders, index)
		}
		return leaders
	})
}
