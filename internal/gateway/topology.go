package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"lengthwise/internal/cell"
	"lengthwise/internal/executor"
)

const (
	discoveryInterval  = time.Second
	discoveryTimeout   = 5 * time.Second
	defaultMaxAttempts = 5
)

// monitorTopology reconfigures the cells when the set of servers changes.
func (replica *replica) monitorTopology(ctx context.Context) {
	repeatUntilDone(ctx, discoveryInterval, func() {
		if replica.discoverServers(ctx) {
			replica.cells.Configure(replica.pools.applyTopology())
		}
	})
}

// discoverServers reloads servers_file and servers_dns and reports whether any pool changed.
// A pool whose discovery fails keeps its servers.
func (replica *replica) discoverServers(ctx context.Context) (hasChanged bool) {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	for model, pool := range replica.pools.byModel {
		if !pool.config.HasDiscovery() {
			continue
		}
		servers, err := pool.config.DiscoverServers(ctx, replica.options.LookupHost)
		if err != nil && !pool.isDiscoveryFailing {
			replica.options.Logger.Warn("server discovery failed; keeping the previous servers", "model", model, "error", err)
		}
		pool.isDiscoveryFailing = err != nil
		if err == nil && !slices.Equal(servers, pool.discoveredServers) {
			pool.discoveredServers, hasChanged = servers, true
		}
	}
	return hasChanged
}

// applyTopology passes each pool's servers and bounds to its upstream client and the executor, and returns them for the cells.
func (pools *poolSet) applyTopology() cell.Topology {
	var topology cell.Topology
	for _, model := range pools.models {
		pool := pools.byModel[model]
		settings := pool.config.Scheduler
		cellPool := cell.Pool{Model: model, Scheduler: settings.BuildOptions()}
		var urls []string
		for _, server := range pool.discoveredServers {
			urls = append(urls, server.URL)
			cellPool.Servers = append(cellPool.Servers, cell.Server{URL: server.URL, Slots: server.Slots})
		}
		pool.upstream.SetServers(urls)
		pool.executorPool.Store(&executor.Pool{
			Upstream: pool.upstream, MaxWait: settings.MaxWait, MaxAttempts: cmp.Or(pool.config.MaxAttempts, defaultMaxAttempts),
		})
		topology.Pools = append(topology.Pools, cellPool)
	}
	pools.topology.Store(&topology)
	return topology
}
