package gateway

import (
	"github.com/prometheus/client_golang/prometheus"

	"lengthwise/internal/admin"
	"lengthwise/internal/request"
	"lengthwise/internal/store"
	"lengthwise/internal/telemetry"
	"lengthwise/internal/version"
)

func (replica *replica) startTelemetry() error {
	replica.registry = prometheus.NewRegistry()
	replica.recorder = telemetry.NewRecorder(telemetry.Options{
		Models:     replica.pools.models,
		Registerer: replica.registry,
		Logger:     replica.options.Logger,
	})
	replica.addCleanup(replica.recorder.Close)
	return nil
}

// recordProgress is the store's Options.OnProgress. Every replica applies every result, so only the shard's leader records it.
func (replica *replica) recordProgress(progress store.Progress) {
	replica.pools.recordProgress(progress)
	if summary := progress.Summary; summary.IsFinished() && replica.isLeader(request.ID(summary.Id).Shard()) {
		replica.recorder.RecordResult(summary, progress.TokenCount)
	}
}

func (replica *replica) isLeader(shard int) bool {
	name, _ := replica.node.GetLeader(shard)
	return name == replica.addresses.Name
}

func (replica *replica) startAdminAPI() error {
	tlsConfig, err := replica.config.TLS.LoadConfig()
	if err != nil {
		return err
	}
	listener, err := replica.listen("admin", replica.addresses.Admin)
	if err != nil {
		return err
	}
	server := admin.NewServer(admin.Options{
		Version:   version.GetVersion(),
		Secret:    replica.secrets.ClusterSecret,
		TLS:       tlsConfig,
		Logger:    replica.options.Logger,
		Replica:   replica,
		Transport: replica.transport,
		Node:      replica.node,
		Store:     replica.store,
		Cells:     replica.cells,
		ClientAPI: replica.clientAPI,
		Recorder:  replica.recorder,
		Registry:  replica.registry,
	})
	replica.addCloser("admin API", server.Close)
	go func() { replica.serveErrors <- server.Serve(listener) }()
	return nil
}

// ListPools implements admin.Replica.
func (replica *replica) ListPools() []admin.Pool {
	var pools []admin.Pool
	for _, applied := range replica.pools.topology.Load().Pools {
		pools = append(pools, admin.Pool{Pool: applied, Upstream: replica.pools.byModel[applied.Model].upstream.GetStatus()})
	}
	return pools
}
