package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/admin"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/config"
	"lengthwise/internal/config/settings"
	"lengthwise/internal/executor"
	"lengthwise/internal/scheduling/cell"
)

const (
	discoveryInterval = time.Second
	discoveryTimeout  = 5 * time.Second
	settingsInterval  = 100 * time.Millisecond
	// propagationTimeout is the time after which every serving replica has applied a change of the settings.
	propagationTimeout = 4 * time.Second
	defaultMaxAttempts = 5
)

// topologyState combines the configuration file, discovery and the live settings.
type topologyState struct {
	mutex sync.Mutex
	// sources holds each pool's last successful discovery, in the order of poolSet.
	sources         []settings.Pool
	overrides       settings.Overrides
	settingsVersion uint64
	// propagationEndTime is zero once propagationTimeout has passed since the last change of the settings.
	propagationEndTime time.Time
	applied            cell.Topology
}

// configureTopology applies the first topology, before this replica can lead a shard.
func (replica *replica) configureTopology() {
	for _, pool := range replica.pools.listPools() {
		replica.topology.sources = append(replica.topology.sources, replica.buildSource(pool))
	}
	replica.updateTopology(func(state *topologyState) bool {
		replica.loadSettings(state)
		return true
	})
}

func (replica *replica) buildSource(pool *pool) settings.Pool {
	source := settings.Pool{Model: pool.config.Model, Slots: pool.config.Slots, Servers: pool.config.Servers, Scheduler: pool.config.Scheduler}
	if servers, isCurrent := replica.discoverServers(context.Background(), pool); isCurrent {
		source.Servers = servers
	}
	return source
}

func (replica *replica) addToTopology(added *pool) {
	source := replica.buildSource(added)
	replica.updateTopology(func(state *topologyState) bool {
		replica.pools.addPool(added)
		state.sources = append(state.sources, source)
		return true
	})
}

func (replica *replica) startTopologyMonitors() {
	replica.startWorker(func(ctx context.Context) {
		timing.RunNowAndPeriodically(ctx, settingsInterval, func() { replica.updateTopology(replica.loadSettings) })
	})
	for _, pool := range replica.pools.listPools() {
		replica.startDiscovery(pool)
	}
}

func (replica *replica) startDiscovery(pool *pool) {
	if pool.config.HasDiscovery() {
		replica.startWorker(func(ctx context.Context) {
			timing.RunNowAndPeriodically(ctx, discoveryInterval, func() { replica.refreshServers(ctx, pool) })
		})
	}
}

func (replica *replica) refreshServers(ctx context.Context, pool *pool) {
	servers, isCurrent := replica.discoverServers(ctx, pool)
	replica.updateTopology(func(state *topologyState) bool {
		source := &state.sources[slices.Index(replica.pools.listPools(), pool)]
		if !isCurrent || slices.Equal(servers, source.Servers) {
			return false
		}
		replica.options.Logger.Info("discovered servers changed", "model", source.Model, "previous_count", len(source.Servers), "count", len(servers))
		source.Servers = servers
		return true
	})
}

// discoverServers reads servers_file and servers_dns. If it returns false, the pool keeps its servers.
func (replica *replica) discoverServers(ctx context.Context, pool *pool) ([]config.Server, bool) {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	servers, err := pool.config.DiscoverServers(ctx, replica.options.LookupHost)
	if wasFailing := pool.isDiscoveryFailing.Swap(err != nil); err != nil && !wasFailing {
		replica.options.Logger.Warn("server discovery failed; keeping the previous servers", "model", pool.config.Model, "error", err)
	}
	return servers, err == nil
}

// loadSettings reads the locally applied settings and reports whether the topology must be applied again.
func (replica *replica) loadSettings(state *topologyState) bool {
	stored := replica.executor.GetSettings()
	if stored.GetVersion() == state.settingsVersion {
		if state.propagationEndTime.IsZero() || time.Now().Before(state.propagationEndTime) {
			return false
		}
		state.propagationEndTime = time.Time{}
		return true
	}
	state.settingsVersion = stored.GetVersion()
	overrides, err := settings.DecodeOverrides(stored.GetData())
	if err != nil {
		replica.options.Logger.Error("keeping the previous live settings", "error", err)
		return false
	}
	replica.options.Logger.Info("applying live settings", "version", state.settingsVersion)
	state.overrides, state.propagationEndTime = overrides, time.Now().Add(propagationTimeout)
	return true
}

// updateTopology calls update and, if that returns true, reconfigures the pools and the cells.
func (replica *replica) updateTopology(update func(*topologyState) bool) {
	state := &replica.topology
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if !update(state) {
		return
	}
	state.applied = cell.Topology{}
	for _, source := range state.sources {
		state.applied.Pools = append(state.applied.Pools, replica.configurePool(state, source))
	}
	replica.cells.Configure(state.applied)
}

// configurePool passes a pool's servers and bounds to its upstream client and the executor, and returns them for the cells.
func (replica *replica) configurePool(state *topologyState, source settings.Pool) cell.Pool {
	scheduler, err := state.overrides.ResolveScheduler(source)
	if err != nil {
		replica.options.Logger.Error("ignoring a live setting", "model", source.Model, "error", err)
	}
	pool, servers := replica.pools.findPool(source.Model), state.overrides.ResolveServers(source)
	urls := make([]string, len(servers))
	for index, server := range servers {
		urls[index] = server.URL
	}
	pool.upstream.SetServers(urls)
	maxWait := scheduler.MaxWait
	if previous := pool.executorPool.Load(); previous != nil && !state.propagationEndTime.IsZero() {
		maxWait = max(maxWait, previous.MaxWait) // A cell on another replica may still admit by the previous bound.
	}
	pool.executorPool.Store(&executor.Pool{Upstream: pool.upstream, MaxWait: maxWait, MaxAttempts: cmp.Or(pool.config.MaxAttempts, defaultMaxAttempts)})
	return cell.Pool{Model: source.Model, Servers: servers, Scheduler: scheduler.BuildOptions()}
}

// ListPools implements admin.Replica.
func (replica *replica) ListPools() []admin.Pool {
	replica.updateTopology(replica.loadSettings)
	state := &replica.topology
	state.mutex.Lock()
	defer state.mutex.Unlock()
	pools := make([]admin.Pool, len(state.sources))
	for index, source := range state.sources {
		pool := replica.pools.findPool(source.Model)
		pools[index] = admin.Pool{
			Pool: state.applied.Pools[index], Source: source, Upstream: pool.upstream.GetStatus(), IsDiscoveryFailing: pool.isDiscoveryFailing.Load(),
		}
	}
	return pools
}
