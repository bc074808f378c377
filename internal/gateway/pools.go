package gateway

import (
	"fmt"
	"slices"
	"sync/atomic"

	"lengthwise/internal/cluster/store"
	"lengthwise/internal/config"
	"lengthwise/internal/engine"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/executor"
	"lengthwise/internal/scheduling/learner"
	"lengthwise/internal/scheduling/predictor"
)

// poolSet holds the per-model components. Pools are added while the replica runs, and never removed.
type poolSet struct {
	// pools is copy-on-write, in the order of addition.
	pools atomic.Pointer[[]*pool]
}

type pool struct {
	config    *config.Pool
	upstream  *engine.Pool
	predictor *predictor.Predictor
	learner   *learner.Learner

	isDiscoveryFailing atomic.Bool
	executorPool       atomic.Pointer[executor.Pool]
}

func (replica *replica) openPools() error {
	replica.pools = &poolSet{}
	replica.pools.pools.Store(new([]*pool))
	replica.addCleanup(replica.pools.close)
	for _, poolConfig := range replica.config.Pools {
		opened, err := replica.openPool(&poolConfig, len(replica.config.Pools))
		if err != nil {
			return fmt.Errorf("pool %q: %w", poolConfig.Model, err)
		}
		replica.pools.addPool(opened)
	}
	return nil
}

// addPools starts the pools of configs whose models the replica lacks. Only the goroutine of runReplica may call it.
func (replica *replica) addPools(configs []config.Pool) error {
	for _, poolConfig := range configs {
		if replica.pools.findPool(poolConfig.Model) != nil {
			continue
		}
		opened, err := replica.openPool(&poolConfig, len(configs))
		if err != nil {
			return fmt.Errorf("pool %q: %w", poolConfig.Model, err)
		}
		replica.recorder.AddModel(poolConfig.Model)
		replica.addToTopology(opened)
		replica.startDiscovery(opened)
		replica.startProbeResultRequests(opened)
		replica.options.Logger.Info("pool added", "model", poolConfig.Model)
	}
	return nil
}

// openPool gives the pool one of poolCount shares of the idle connections.
func (replica *replica) openPool(poolConfig *config.Pool, poolCount int) (*pool, error) {
	apiKey, err := poolConfig.LoadAPIKey(replica.options.Getenv)
	if err != nil {
		return nil, err
	}
	tlsConfig, err := poolConfig.TLS.LoadConfig()
	if err != nil {
		return nil, err
	}
	opened := &pool{config: poolConfig}
	if opened.predictor, err = poolConfig.Scheduler.LoadPredictor(); err != nil {
		return nil, err
	}
	opened.learner = learner.Start(learner.Options{
		Predictor: opened.predictor,
		FS:        replica.directory.fs,
		LoadBody:  replica.loadBody,
		StatePath: replica.directory.getPredictorPath(poolConfig.Model),
		Logger:    replica.options.Logger,
	})
	var markers adapter.Markers
	if configured := poolConfig.ReasoningMarkers; len(configured) > 0 {
		markers = adapter.Markers{Opening: configured[0], Closing: configured[1]}
	}
	opened.upstream = engine.NewPool(engine.Options{
		Model:                 poolConfig.Model,
		Continuation:          poolConfig.Continuation,
		ReasoningContinuation: poolConfig.ReasoningContinuation,
		ReasoningMarkers:      markers,
		Adapter:               adapter.Find(poolConfig.Engine),
		StreamsToolCalls:      poolConfig.StreamToolCalls,
		StreamInterval:        poolConfig.StreamInterval,
		UsesNativePriority:    poolConfig.NativePriority,
		GetClusterVersion:     func() int { return replica.node.GetClusterVersion() },
		ShareServerProfile: func(server string, profile engine.Profile) {
			replica.shareServerProfile(poolConfig.Model, server, profile)
		},
		DefersProbe:       true,
		APIKey:            apiKey,
		TLS:               tlsConfig,
		Dial:              replica.options.Dial,
		MaxIdleCount:      max(1, replica.options.Descriptors.GetIdleLimit()/poolCount),
		FirstTokenTimeout: poolConfig.FirstTokenTimeout,
		StallTimeout:      poolConfig.StallTimeout,
		BuildTraceparent:  replica.recorder.BuildTraceparent,
		RunPollCycle:      func(cycle func()) { replica.executor.RunPollCycle(cycle) },
		MaxOutputBytes:    int(replica.config.Limits.MaxOutputBytes),
		Logger:            replica.options.Logger,
	})
	return opened, nil
}

func (pools *poolSet) listPools() []*pool { return *pools.pools.Load() }

func (pools *poolSet) addPool(added *pool) {
	pools.pools.Store(new(append(slices.Clone(pools.listPools()), added)))
}

// findPool returns nil for an unknown model.
func (pools *poolSet) findPool(model string) *pool {
	for _, candidate := range pools.listPools() {
		if candidate.config.Model == model {
			return candidate
		}
	}
	return nil
}

func (pools *poolSet) close() {
	for _, closed := range pools.listPools() {
		closed.upstream.Close()
		closed.learner.Close()
	}
}

// getModels omits a pool that is still being added.
func (pools *poolSet) getModels() (models []string) {
	for _, listed := range pools.listPools() {
		if listed.executorPool.Load() != nil {
			models = append(models, listed.config.Model)
		}
	}
	return models
}

func (pools *poolSet) predict(model string, input predictor.Input) predictor.Distribution {
	return pools.findPool(model).predictor.Predict(input)
}

// getExecutorPool returns nil for a model that only another replica or an earlier configuration has.
func (pools *poolSet) getExecutorPool(model string) *executor.Pool {
	if found := pools.findPool(model); found != nil {
		return found.executorPool.Load()
	}
	return nil
}

func (pools *poolSet) recordProgress(progress store.Progress) {
	if found := pools.findPool(progress.Summary.Spec.Model); found != nil {
		found.learner.Record(progress)
	}
}
