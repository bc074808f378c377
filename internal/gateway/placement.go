package gateway

import (
	"context"
	"strconv"
	"time"

	"lengthwise/internal/base/runtimetuning"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/placement"
	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/config"
	"lengthwise/internal/runner"
	"lengthwise/internal/scheduling/cell"
)

const utilizationInterval = 500 * time.Millisecond

// configurePlacement follows every change of the configuration or the servers.
func (replica *replica) configurePlacement(topology cell.Topology) {
	current := replica.getConfig()
	replica.node.SetPlacementPolicy(replication.PlacementPolicy{
		LeaderCount: resolveLeaderCount(current.Leaders, topology), Zones: current.MapZones(),
	})
}

// resolveLeaderCount lets all replicas lead if any server has no sidecar, because a leader reads those servers itself.
func resolveLeaderCount(leaders string, topology cell.Topology) int {
	if leaders != config.LeadersAuto {
		if count, err := strconv.Atoi(leaders); err == nil {
			return count
		}
		return placement.AllLeaders
	}
	count := placement.AllLeaders
	for _, pool := range topology.Pools {
		for _, server := range pool.Servers {
			if !runner.IsSidecar(server.URL) {
				return placement.AllLeaders
			}
			count = placement.AdaptiveLeaders
		}
	}
	return count
}

func (replica *replica) reportUtilization(ctx context.Context) {
	timing.RunPeriodically(ctx, utilizationInterval, func() {
		replica.node.SetCPUUtilization(runtimetuning.GetUtilization())
	})
}

// MapZones implements admin.Replica.
func (replica *replica) MapZones() map[string]string { return replica.getConfig().MapZones() }
