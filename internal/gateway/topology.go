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
	"lengthwise/internal/scheduling/scheduler"
)

const (
	discoveryInterval = time.Second
	discoveryTimeout  = 5 * time.Second
	settingsInterval  = 100 * time.Millisecond
	// propagationTimeout is the time after which every serving replica has applied a change of the settings.
	propagationTimeout       = 4 * time.Second
	defaultMaxAttempts       = 5
	defaultResumeTimeout     = time.Hour
	defaultGenerationTimeout = 24 * time.Hour
	defaultQuantumTokenCount = scheduler.DefaultQuantumTokenCount
)

// topologyState combines the configuration file, discovery and the live settings.
type topologyState struct {
	mutex sync.Mutex
	// sources holds each pool's last successful discovery, in the order of the configuration.
	sources         []settings.Pool
	overrides       settings.Overrides
	settingsVersion uint64
	// propagationEndTime is zero once propagationTimeout has passed since the last change of the settings.
	propagationEndTime time.Time
	applied            cell.Topology
}

// configureTopology makes configs the pools of the topology. Its first call precedes this replica's leadership of any shard.
// Only the goroutine of runReplica may call it.
func (replica *replica) configureTopology(ctx context.Context, configs []config.Pool) {
	replica.configurePlacement()
	sources := make([]settings.Pool, len(configs))
	for index, poolConfig := range configs {
		sources[index] = settings.Pool{Model: poolConfig.Model, Slots: poolConfig.Slots, Scheduler: poolConfig.Scheduler}
		sources[index].Servers = replica.discoverServers(ctx, &poolConfig)
	}
	replica.updateTopology(func(state *topologyState) bool {
		for _, poolConfig := range configs {
			replica.pools.findPool(poolConfig.Model).config.Store(&poolConfig)
		}
		if replica.loadSettings(state); state.sources != nil {
			state.propagationEndTime = time.Now().Add(propagationTimeout)
		}
		state.sources = sources
		return true
	})
}

// findSource returns nil for a model that is not in the topology.
func (state *topologyState) findSource(model string) *settings.Pool {
	if index := slices.IndexFunc(state.sources, func(source settings.Pool) bool { return source.Model == model }); index >= 0 {
		return &state.sources[index]
	}
	return nil
}

func (replica *replica) startTopologyMonitors() {
	replica.transport.HandleCall(kindServerLists, replica.handleServerListCall)
	replica.startWorker(func(ctx context.Context) {
		timing.RunNowAndPeriodically(ctx, settingsInterval, func() { replica.updateTopology(replica.loadSettings) })
	})
	replica.startWorker(func(ctx context.Context) {
		timing.RunPeriodically(ctx, cell.TickInterval, replica.refreshFailedServers)
	})
	replica.startDiscovery()
}

func (replica *replica) refreshFailedServers() {
	for _, pool := range replica.pools.listPools() {
		// A replica that has given up its shards keeps the last list for the attempts that it still runs.
		if servers, isKnown := replica.cells.ListFailedServers(pool.model); isKnown {
			pool.enginePool.SetFailedServers(servers)
		}
	}
}

// startDiscovery starts a worker for each pool that needs one and has none.
func (replica *replica) startDiscovery() {
	for _, pool := range replica.pools.listPools() {
		if pool.config.Load().HasDiscovery() && !pool.hasDiscoveryWorker {
			pool.hasDiscoveryWorker = true
			replica.startWorker(func(ctx context.Context) {
				timing.RunNowAndPeriodically(ctx, discoveryInterval, func() { replica.refreshServers(ctx, pool) })
			})
		}
	}
}

func (replica *replica) refreshServers(ctx context.Context, pool *pool) {
	if !pool.isServing.Load() {
		return
	}
	poolConfig := pool.config.Load()
	servers := replica.discoverServers(ctx, poolConfig)
	replica.updateTopology(func(state *topologyState) bool {
		source := state.findSource(pool.model)
		if source == nil || poolConfig != pool.config.Load() || slices.Equal(servers, source.Servers) {
			return false
		}
		replica.options.Logger.Info("discovered servers changed",
			"model", source.Model, "previous_count", len(source.Servers), "count", len(servers))
		source.Servers = servers
		return true
	})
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
	for _, pool := range replica.pools.listPools() {
		pool.isServing.Store(state.findSource(pool.model) != nil)
	}
}

// configurePool passes a pool's servers and bounds to its engine pool and the executor, and returns them for the cells.
func (replica *replica) configurePool(state *topologyState, source settings.Pool) cell.Pool {
	scheduler, err := state.overrides.ResolveScheduler(source)
	if err != nil {
		replica.options.Logger.Error("ignoring a live setting", "model", source.Model, "error", err)
	}
	pool, servers := replica.pools.findPool(source.Model), state.overrides.ResolveServers(source)
	urls, cellServers := make([]string, len(servers)), make([]cell.Server, len(servers))
	var drainingURLs []string
	for index, server := range servers {
		if urls[index], cellServers[index] = server.URL, cell.Server(server); server.Draining {
			drainingURLs = append(drainingURLs, server.URL)
		}
	}
	pool.enginePool.SetDrainingServers(drainingURLs)
	pool.enginePool.SetServers(urls)
	replica.configureRunners(source.Model, servers)
	maxWait := scheduler.MaxWait
	if previous := pool.executorPool.Load(); previous != nil && !state.propagationEndTime.IsZero() {
		maxWait = max(maxWait, previous.MaxWait) // A cell on another replica may still admit by the previous bound.
	}
	maxAttempts := cmp.Or(pool.config.Load().MaxAttempts, defaultMaxAttempts)
	pool.executorPool.Store(&executor.Pool{
		EnginePool: pool.enginePool, MaxWait: maxWait, MaxAttempts: maxAttempts,
		// By default one prompt can crash only half of a pool. A single crash can be a coincidence.
		MaxCrashCount:     cmp.Or(pool.config.Load().MaxAttempts, max(2, len(servers)/2)),
		ResumeTimeout:     cmp.Or(pool.config.Load().ResumeTimeout, defaultResumeTimeout),
		GenerationTimeout: cmp.Or(pool.config.Load().GenerationTimeout, defaultGenerationTimeout),
		QuantumTokenCount: cmp.Or(scheduler.QuantumTokenCount, defaultQuantumTokenCount),
	})
	return cell.Pool{Model: source.Model, Servers: cellServers, Scheduler: scheduler.BuildOptions()}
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
			Pool: state.applied.Pools[index], Source: source, EngineStatus: pool.enginePool.GetStatus(), IsDiscoveryFailing: pool.isDiscoveryFailing.Load(),
		}
	}
	return pools
}
