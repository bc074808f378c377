package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/net/netutil"

	"lengthwise/internal/admin"
	"lengthwise/internal/admin/dashboard"
	"lengthwise/internal/base/version"
	"lengthwise/internal/cluster/store"
	"lengthwise/internal/request"
	"lengthwise/internal/telemetry"
)

func (replica *replica) startTelemetry() error {
	exporter, err := telemetry.NewSpanExporter(replica.options.Getenv)
	if err != nil {
		return err
	}
	replica.registry = prometheus.NewRegistry()
	replica.recorder = telemetry.NewRecorder(telemetry.Options{
		ReplicaName: replica.addresses.Name, Registerer: replica.registry, SpanExporter: exporter, Logger: replica.options.Logger,
	})
	replica.addCloser("telemetry", replica.recorder.Close)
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
	listener, err := replica.listen("admin", replica.addresses.Admin)
	if err != nil {
		return err
	}
	listener = netutil.LimitListener(listener, replica.options.Descriptors.GetAdminLimit())
	server := admin.NewServer(admin.Options{
		Version:   version.GetVersion(),
		TLS:       replica.buildListenerTLS(),
		Dashboard: dashboard.NewHandler(),
		Logger:    replica.options.Logger,
		Replica:   replica,
		Transport: replica.transport,
		Node:      replica.node,
		Store:     replica.store,
		Bodies:    replica.bodies,
		Cells:     replica.cells,
		Executor:  replica.executor,
		ClientAPI: replica.clientAPI,
		Recorder:  replica.recorder,
		Registry:  replica.registry,
	})
	replica.addCloser("admin API", server.Close)
	go func() { replica.serveErrors <- server.Serve(listener) }()
	return nil
}
