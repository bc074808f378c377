package gateway

import (
	"context"
	"crypto/tls"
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

// poolSet holds the per-model components. A pool that leaves the configuration stays in it, for its accepted requests.
type poolSet struct {
	// pools is copy-on-write, in the order of addition.
	pools atomic.Pointer[[]*pool]
}

type pool struct {
	model      string
	config     atomic.Pointer[config.Pool]
	enginePool *engine.Pool
	predictor  *predictor.Predictor
	learner    *learner.Learner

	initialFiles poolFiles
	// reloadedCertificate, if set, replaces the client certificate of initialFiles.
	reloadedCertificate atomic.Pointer[tls.Certificate]

	// isServing is set while the pool is in the topology and accepts requests.
	isServing          atomic.Bool
	isDiscoveryFailing atomic.Bool
	serverLists        serverListStore
	executorPool       atomic.Pointer[executor.Pool]
	// hasDiscoveryWorker belongs to the goroutine of runReplica.
	hasDiscoveryWorker bool
}

func (replica *replica) openPools() error {
	replica.pools = &poolSet{}
	replica.pools.pools.Store(new([]*pool))
	replica.addCleanup(replica.pools.close)
	_, err := replica.addPools(replica.config.Pools)
	return err
}

// addPools opens the pools of configs whose models the replica lacks, and returns them even with an error.
// They serve nothing until they enter the topology. Only the goroutine of runReplica may call it.
func (replica *replica) addPools(configs []config.Pool) (added []*pool, err error) {
	for _, poolConfig := range configs {
		if replica.pools.findPool(poolConfig.Model) != nil {
			continue
		}
		opened, err := replica.openPool(&poolConfig, len(configs))
		if err != nil {
			return added, fmt.Errorf("pool %q: %w", poolConfig.Model, err)
		}
		replica.recorder.AddModel(poolConfig.Model)
		replica.pools.addPool(opened)
		added = append(added, opened)
	}
	return added, nil
}

// openPool gives the pool one of poolCount shares of the idle connections.
func (replica *replica) openPool(poolConfig *config.Pool, poolCount int) (*pool, error) {
	files, err := loadPoolFiles(poolConfig)
	if err != nil {
		return nil, err
	}
	opened := &pool{model: poolConfig.Model, initialFiles: files}
	opened.config.Store(poolConfig)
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
	opened.enginePool = engine.NewPool(engine.Options{
		Model:                 poolConfig.Model,
		Continuation:          poolConfig.Continuation,
		ReasoningContinuation: poolConfig.ReasoningContinuation,
		ReasoningMarkers:      markers,
		Adapter:               adapter.Find(poolConfig.Engine),
		StreamsToolCalls:      poolConfig.StreamToolCalls,
		StreamInterval:        poolConfig.StreamInterval,
		UsesNativePriority:    poolConfig.NativePriority,
		ShareServerProfile: func(server string, profile engine.Profile) {
			replica.shareServerProfile(poolConfig.Model, server, profile)
		},
		ShareProbeResult: func(result engine.ProbeResult) {
			replica.broadcastProbeResult(probeResultMessage{Model: poolConfig.Model, ProbeResult: result})
		},
		DefersProbe:       true,
		GetAPIKey:         func() string { return replica.reloads.credentials.Load().poolKeys[poolConfig.Model] },
		TLS:               opened.buildTLS(),
		Dial:              replica.newServerDialer().DialServer,
		MaxIdleCount:      max(1, replica.options.Descriptors.GetIdleLimit()/poolCount),
		FirstTokenTimeout: poolConfig.FirstTokenTimeout,
		StallTimeout:      poolConfig.StallTimeout,
		BuildTraceparent:  replica.recorder.BuildTraceparent,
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
		if candidate.model == model {
			return candidate
		}
	}
	return nil
}

func (pools *poolSet) close() {
	for _, closed := range pools.listPools() {
		closed.enginePool.Close()
		closed.learner.Close()
	}
}

func (pools *poolSet) getModels() (models []string) {
	for _, listed := range pools.listPools() {
		if listed.isServing.Load() {
			models = append(models, listed.model)
		}
	}
	return models
}

func (pools *poolSet) countPromptTokens(ctx context.Context, model string, chatBody []byte) (int, bool) {
	return pools.findPool(model).enginePool.CountPromptTokens(ctx, chatBody)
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
