package gateway

import (
	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/config"
)

// ListMembers converts the configured replicas of one partition.
func ListMembers(peers []config.Replica) []replication.Member {
	var members []replication.Member
	for _, member := range peers {
		members = append(members, replication.Member{
			Name: member.Name, ListenAddress: member.Listen, PeerAddress: member.Peer, AdminAddress: member.Admin,
		})
	}
	return members
}

// configurePlacement follows every change of the configuration.
func (replica *replica) configurePlacement() {
	current := replica.getConfig()
	replica.node.ReloadAddresses(ListMembers(replica.listPeers()))
	replica.node.SetPlacementPolicy(replication.PlacementPolicy{
		LeaderCount: current.GetLeaderCount(), Zones: current.MapZones(),
	})
}

// MapZones implements admin.Replica.
func (replica *replica) MapZones() map[string]string { return replica.getConfig().MapZones() }
