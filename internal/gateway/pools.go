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

// poolSet holds the per-model components. The set of models is fixed for the life of the process.
type poolSet struct {
	models  []string
	byModel map[string]*pool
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
	replica.pools = &poolSet{byModel: map[string]*pool{}}
	for index := range replica.config.Pools {
		poolConfig := &replica.config.Pools[index]
		opened, err := replica.openPool(poolConfig)
		if err != nil {
			return fmt.Errorf("pool %q: %w", poolConfig.Model, err)
		}
		replica.pools.models = append(replica.pools.models, poolConfig.Model)
		replica.pools.byModel[poolConfig.Model] = opened
	}
	return nil
}

func (replica *replica) openPool(poolConfig *config.Pool) (*pool, error) {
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
	replica.addCleanup(opened.learner.Close)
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
		MaxIdleCount:      max(1, replica.options.Descriptors.GetIdleLimit()/len(replica.config.Pools)),
		FirstTokenTimeout: poolConfig.FirstTokenTimeout,
		StallTimeout:      poolConfig.StallTimeout,
		BuildTraceparent:  replica.recorder.BuildTraceparent,
		RunPollCycle:      func(cycle func()) { replica.executor.RunPollCycle(cycle) },
		MaxOutputBytes:    int(replica.config.Limits.MaxOutputBytes),
		Logger:            replica.options.Logger,
	})
	replica.addCleanup(opened.upstream.Close)
	return opened, nil
}

func (pools *poolSet) getModels() []string { return pools.models }

func (pools *poolSet) predict(model string, input predictor.Input) predictor.Distribution {
	return pools.byModel[model].predictor.Predict(input)
}

// getExecutorPool returns nil for a model that only another replica or an earlier configuration has.
func (pools *poolSet) getExecutorPool(model string) *executor.Pool {
	if found := pools.byModel[model]; found != nil {
		return found.executorPool.Load()
	}
	return nil
}

func (pools *poolSet) recordProgress(progress store.Progress) {
	if found := pools.byModel[progress.Summary.Spec.Model]; found != nil {
		found.learner.Record(progress)
	}
}

func (pools *poolSet) isProbing() bool {
	return slices.ContainsFunc(pools.models, func(model string) bool { return pools.byModel[model].upstream.IsProbing() })
}
