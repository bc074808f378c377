package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"lengthwise/internal/catalog"
	"lengthwise/internal/cluster/store"
	"lengthwise/internal/config"
	"lengthwise/internal/engine"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/probe"
	"lengthwise/internal/executor"
	"lengthwise/internal/request"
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
	prober     *probe.Prober
	predictor  *predictor.Predictor
	learner    *learner.Learner

	initialFiles poolFiles
	// reloadedCertificate, if set, replaces the client certificate of initialFiles.
	reloadedCertificate atomic.Pointer[tls.Certificate]

	// isServing is set while the pool is in the topology and accepts requests.
	isServing    atomic.Bool
	executorPool atomic.Pointer[executor.Pool]
	// appliedServers is what the runners last got of the catalog. The mutex of the topology guards it.
	appliedServers *catalog.Pool
}

func (replica *replica) openPools() error {
	replica.pools = &poolSet{}
	replica.pools.pools.Store(new([]*pool))
	replica.addCleanup(replica.pools.close)
	return replica.addPools(replica.config.Pools)
}

// addPools opens the pools of configs whose models the replica lacks. They serve nothing until they enter the
// topology. Only the goroutine of runReplica may call it.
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
		replica.pools.addPool(opened)
	}
	return nil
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
	getAPIKey := func() string { return replica.reloads.credentials.Load().poolKeys[poolConfig.Model] }
	opened.prober = probe.New(probe.Options{
		Model: poolConfig.GetUpstreamModel(), Engine: poolConfig.Engine, Continuation: poolConfig.Continuation,
		ReasoningContinuation: poolConfig.ReasoningContinuation, Markers: markers, HealthPath: poolConfig.HealthPath,
		IsForwarded: poolConfig.GetEndpoint().IsForwarded(),
		GetAPIKey:   getAPIKey, TLS: opened.buildTLS(), Dial: replica.newServerDialer().DialServer,
	})
	opened.enginePool = engine.NewPool(engine.Options{
		Model:              poolConfig.GetUpstreamModel(),
		HealthPath:         poolConfig.HealthPath,
		ForwardedEndpoint:  poolConfig.GetEndpoint(),
		ReasoningMarkers:   markers,
		StreamsToolCalls:   poolConfig.StreamToolCalls,
		StreamInterval:     poolConfig.StreamInterval,
		UsesNativePriority: poolConfig.NativePriority,
		GetAPIKey:          getAPIKey,
		TLS:                opened.buildTLS(),
		Dial:               replica.newServerDialer().DialServer,
		MaxIdleCount:       max(1, replica.options.Descriptors.GetIdleLimit()/poolCount),
		FirstTokenTimeout:  poolConfig.FirstTokenTimeout,
		StallTimeout:       poolConfig.StallTimeout,
		BuildTraceparent:   replica.recorder.BuildTraceparent,
		MaxOutputBytes:     int(replica.config.Limits.MaxOutputBytes),
		Logger:             replica.options.Logger,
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

// countPromptTokens asks one of the pool's active servers, from a random position on.
func (replica *replica) countPromptTokens(ctx context.Context, model string, chatBody []byte) (int, bool) {
	pool := replica.catalog.GetCatalog().FindPool(model)
	if pool == nil {
		return 0, false
	}
	offset := int(rand.Int32())
	for cellIndex := range pool.Cells {
		servers := pool.Cells[(offset+cellIndex)%len(pool.Cells)].Servers
		for index := range servers {
			if server := servers[(offset/len(pool.Cells)+index)%len(servers)]; server.IsActive() {
				described := pool.BuildServerProfile(server.URL, server.Profile)
				return replica.pools.findPool(model).enginePool.CountPromptTokens(ctx, server.URL, described, chatBody)
			}
		}
	}
	return 0, false
}

func (pools *poolSet) predict(model string, input predictor.Input) predictor.Distribution {
	return pools.findPool(model).predictor.Predict(input)
}

// predictLength is router.Options.PredictLength.
func (pools *poolSet) predictLength(spec *request.Spec) {
	if len(spec.Survival) != predictor.ThresholdCount && pools.findPool(spec.Model) != nil {
		survival := pools.predict(spec.Model, predictor.DecodeInput(spec.PredictorInput))
		spec.Survival = survival[:]
	}
	spec.PredictorInput = nil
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
