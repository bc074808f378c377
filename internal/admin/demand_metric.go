package admin

import (
	"context"
	"net/http"
	"time"

	"lengthwise/internal/telemetry"
)

// sharedDemandLifetime is the interval at which the history of the load changes.
const sharedDemandLifetime = telemetry.LoadPeriodSeconds * time.Second

// neededServers holds Demand.NeededServerCount by model, the only metric that describes the whole cluster.
type neededServers map[string]int

// selectNeededServers omits a pool whose view is partial, which would make an autoscaler shrink it during a failover.
func selectNeededServers(status *ClusterStatus) neededServers {
	counts := neededServers{}
	for index := range status.Pools {
		if pool := &status.Pools[index]; status.hasMajority() && pool.IsFullyReported() && pool.Demand.SlotsPerServer > 0 {
			counts[pool.Model] = pool.Demand.NeededServerCount
		}
	}
	return counts
}

// demandCache lets scrapes share a gathering of the status.
type demandCache struct {
	// permit guards the other fields. It is held across the calls to the peers.
	permit     chan struct{}
	counts     neededServers
	gatherTime time.Time
}

func (cache *demandCache) getCounts(maxAge time.Duration, gather func() *ClusterStatus) neededServers {
	cache.permit <- struct{}{}
	defer func() { <-cache.permit }()
	if now := time.Now(); now.Sub(cache.gatherTime) >= maxAge {
		cache.counts, cache.gatherTime = selectNeededServers(gather()), now
	}
	return cache.counts
}

func (server *Server) getSharedDemand(*http.Request) (neededServers, error) {
	return server.scrapeCache.getCounts(sharedDemandLifetime, server.gatherClusterStatus), nil
}

// fetchNeededServers asks the first of the other partitions, if there is one. So two replicas gather the status for
// all scrapes. If each did, their cost would grow with the square of the cluster's size.
func (server *Server) fetchNeededServers() neededServers {
	if names := server.listOtherPartitions(); server.options.Partitions.GetName() != "" && len(names) > 0 {
		ctx, cancel := context.WithTimeout(context.Background(), 3*reportTimeout)
		defer cancel()
		counts, _ := callPartition[neededServers](ctx, server, names[0], newForwardedCall(http.MethodGet, "demand", nil))
		if len(counts) > 0 { // A partition that is down or joining has none.
			return counts
		}
	}
	return server.scrapeCache.getCounts(statusLifetime, server.gatherClusterStatus)
}
