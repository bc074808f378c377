package gateway

import "lengthwise/internal/cluster/replication"

// configurePlacement follows every change of the configuration.
func (replica *replica) configurePlacement() {
	current := replica.getConfig()
	replica.node.SetPlacementPolicy(replication.PlacementPolicy{
		LeaderCount: current.GetLeaderCount(), Zones: current.MapZones(),
	})
}

// MapZones implements admin.Replica.
func (replica *replica) MapZones() map[string]string { return replica.getConfig().MapZones() }
