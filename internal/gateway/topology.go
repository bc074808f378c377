package gateway

import (
	"cmp"
	"context"
	"sync"
	"time"

	"lengthwise/internal/admin"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/catalog"
	"lengthwise/internal/config"
	"lengthwise/internal/config/settings"
	"lengthwise/internal/executor"
	"lengthwise/internal/scheduling/scheduler"
)

const (
	settingsInterval = 100 * time.Millisecond
	// propagationTimeout is the time after which every serving replica has applied a change of the settings.
	propagationTimeout       = 4 * time.Second
	defaultMaxAttempts       = 5
	defaultResumeTimeout     = time.Hour
	defaultGenerationTimeout = 24 * time.Hour
	defaultQuantumTokenCount = scheduler.DefaultQuantumTokenCount
)

// topologyState combines the configuration file, the live settings and the catalog.
type topologyState struct {
	mutex sync.Mutex
	// configs holds the configured pools, and schedulers their settings with the live changes.
	configs         []*config.Pool
	schedulers      map[string]config.Scheduler
	overrides       settings.Overrides
	settingsVersion uint64
	// propagationEndTime is zero once propagationTimeout has passed since the last change of the settings.
	propagationEndTime time.Time
	// catalog is the last one that was passed to the pools and the cells.
	catalog *catalog.Catalog
}

// configureTopology makes configs the pools of the topology. Its first call precedes this replica's leadership of any shard.
// Only the goroutine of runReplica may call it.
func (replica *replica) configureTopology(configs []config.Pool) {
	replica.configurePlacement()
	replica.updateTopology(func(state *topologyState) bool {
		if replica.loadSettings(state); state.configs != nil {
			state.propagationEndTime = time.Now().Add(propagationTimeout)
		}
		state.configs = nil
		for _, poolConfig := range configs {
			replica.pools.findPool(poolConfig.Model).config.Store(&poolConfig)
			state.configs = append(state.configs, &poolConfig)
		}
		return true
	})
	replica.catalog.SetPools(replica.pools.listControlledPools(replica.GetSecrets(), replica.options.LookupHost, &replica.leases))
}

func (replica *replica) startTopologyMonitors() {
	replica.startWorker(replica.followCatalog)
	replica.startWorker(func(ctx context.Context) {
		timing.RunNowAndPeriodically(ctx, settingsInterval, func() { replica.updateTopology(replica.loadSettings) })
	})
}

// loadSettings reads the locally applied settings and reports whether the topology must be applied again.
func (replica *replica) loadSettings(state *topologyState) bool {
	if replica.getSettingsVersion() == state.settingsVersion {
		if state.propagationEndTime.IsZero() || time.Now().Before(state.propagationEndTime) {
			return false
		}
		state.propagationEndTime = time.Time{}
		return true
	}
	overrides, version, err := replica.GetLiveSettings()
	if state.settingsVersion = version; err != nil {
		replica.options.Logger.Error("keeping the previous live settings", "error", err)
		return false
	}
	replica.options.Logger.Info("applying live settings", "version", state.settingsVersion)
	state.overrides, state.propagationEndTime = overrides, time.Now().Add(propagationTimeout)
	return true
}

func (replica *replica) getSettingsVersion() uint64 {
	_, layoutVersion := replica.catalog.GetCatalog().GetLayout().ListSettings()
	return replica.router.GetSettings().GetVersion() + layoutVersion
}

// GetLiveSettings implements admin.Replica. A layout begins with the settings that the log had before, and replaces them.
func (replica *replica) GetLiveSettings() (_ settings.Overrides, version uint64, _ error) {
	stored, layout := replica.router.GetSettings(), replica.catalog.GetCatalog().GetLayout()
	if layout != nil {
		values, layoutVersion := layout.ListSettings()
		return settings.NewOverrides(values), stored.GetVersion() + layoutVersion, nil
	}
	overrides, err := settings.DecodeOverrides(stored.GetData())
	return overrides, stored.GetVersion(), err
}

// updateTopology applies the newest catalog to the pools and the cells. If update returns true, it also applies the
// configuration and the live settings.
func (replica *replica) updateTopology(update func(*topologyState) bool) {
	state := &replica.topology
	state.mutex.Lock()
	defer state.mutex.Unlock()
	isReconfigured, current := update(state), replica.catalog.GetCatalog()
	if !replica.partitions.IsVerified() {
		current = nil
	}
	if !isReconfigured && current == state.catalog {
		return
	}
	if state.catalog = current; isReconfigured {
		replica.resolveSchedulers(state)
	}
	for _, pool := range replica.pools.listPools() {
		if servers := current.FindPool(pool.model); isReconfigured || servers != pool.appliedServers {
			replica.configureRunners(pool.model, pool.appliedServers, servers)
			replica.configurePool(state, pool, servers)
			pool.appliedServers = servers
		}
	}
	if replica.cells.SetCatalog(current); isReconfigured {
		options := map[string]scheduler.Options{}
		for model, resolved := range state.schedulers {
			options[model] = resolved.BuildOptions()
		}
		replica.cells.Configure(options)
	}
	for _, pool := range replica.pools.listPools() {
		_, isConfigured := state.schedulers[pool.model]
		pool.isServing.Store(isConfigured)
	}
}

func (replica *replica) resolveSchedulers(state *topologyState) {
	state.schedulers = map[string]config.Scheduler{}
	for _, poolConfig := range state.configs {
		resolved, err := state.overrides.ResolveScheduler(poolConfig)
		if state.schedulers[poolConfig.Model] = resolved; err != nil {
			replica.options.Logger.Error("ignoring a live setting", "model", poolConfig.Model, "error", err)
		}
	}
}

// configureRunners passes the changed servers to the runners, which then keep no connection to one that is down.
func (replica *replica) configureRunners(model string, before, after *catalog.Pool) {
	for previous, server := range catalog.DiffServers(before, after) {
		slotCount := 0
		if server != nil && server.State != catalog.Down {
			slotCount = server.CountSlots()
		}
		replica.runners.SetSlotCount(model, cmp.Or(server, previous).URL, slotCount)
	}
}

// configurePool passes a pool's bounds to the executor. A pool that has left the configuration keeps them.
func (replica *replica) configurePool(state *topologyState, pool *pool, servers *catalog.Pool) {
	scheduler, isConfigured := state.schedulers[pool.model]
	if !isConfigured {
		return
	}
	maxWait := scheduler.MaxWait
	if previous := pool.executorPool.Load(); previous != nil && !state.propagationEndTime.IsZero() {
		maxWait = max(maxWait, previous.MaxWait) // A cell on another replica may still admit by the previous bound.
	}
	maxAttempts := cmp.Or(pool.config.Load().MaxAttempts, defaultMaxAttempts)
	pool.executorPool.Store(&executor.Pool{
		MaxWait: maxWait, MaxAttempts: maxAttempts,
		// By default one prompt can crash only half of a pool. A single crash can be a coincidence.
		MaxCrashCount:     cmp.Or(pool.config.Load().MaxAttempts, max(2, servers.CountServers()/2)),
		ResumeTimeout:     cmp.Or(pool.config.Load().ResumeTimeout, defaultResumeTimeout),
		GenerationTimeout: cmp.Or(pool.config.Load().GenerationTimeout, defaultGenerationTimeout),
		TokenLimit:        pool.config.Load().GetTokenLimit(),
		QuantumTokenCount: cmp.Or(scheduler.QuantumTokenCount, defaultQuantumTokenCount),
	})
}

// ListPools implements admin.Replica.
func (replica *replica) ListPools() []admin.Pool {
	replica.updateTopology(replica.loadSettings)
	state := &replica.topology
	state.mutex.Lock()
	defer state.mutex.Unlock()
	pools := make([]admin.Pool, len(state.configs))
	for index, poolConfig := range state.configs {
		model := poolConfig.Model
		pools[index] = admin.Pool{
			Model: model, Scheduler: state.schedulers[model], Servers: state.catalog.FindPool(model),
			DefaultSlotCount: poolConfig.Slots, EngineStatus: replica.pools.findPool(model).enginePool.GetStatus(),
		}
	}
	return pools
}
