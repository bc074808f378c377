package gateway

import (
	"github.com/prometheus/client_golang/prometheus"

	"lengthwise/internal/admin"
	"lengthwise/internal/admin/dashboard"
	"lengthwise/internal/backup"
	"lengthwise/internal/base/version"
	"lengthwise/internal/cluster/store"
	"lengthwise/internal/engine/interruption"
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
	if replica.options.Gate != nil { // Without a gate the replica has no process of its own, as in a simulation.
		replica.startWorker(replica.recorder.MonitorSuspensions)
	}
	return nil
}

// recordProgress is the store's Options.OnProgress. Every replica applies every record, so only the shard's leader
// adds it to the statistics that are summed over the replicas.
func (replica *replica) recordProgress(progress store.Progress) {
	replica.pools.recordProgress(progress)
	summary, spec := progress.Summary, progress.Summary.Spec
	if progress.IsAcceptance() {
		replica.bodies.RecordAcceptance(request.ID(summary.Id).Shard(), spec)
	}
	replica.recorder.RecordLoad(summary, progress.FromTokenCount, progress.TokenCount)
	switch {
	case !replica.isLeader(request.ID(summary.Id).Shard()):
	case summary.IsFinished():
		replica.recorder.RecordResult(summary, progress.TokenCount)
		if summary.Pinned && replica.FindPinCause(spec) == "" {
			replica.recorder.RecordPin(spec.Model, request.PinCauseOutput)
		}
	case progress.IsAcceptance():
		replica.recorder.RecordAcceptance(spec, replica.FindPinCause(spec))
	}
}

// FindPinCause implements admin.Replica. A request counts as pinned only if no profile with a server preempts it.
func (replica *replica) FindPinCause(spec *request.Spec) (cause string) {
	for _, listed := range replica.catalog.GetCatalog().FindPool(spec.Model).ListProfiles() {
		if listed.ServerCount > 0 {
			if cause = interruption.NewRules(listed.Profile, spec).GetObstacle(); cause == "" {
				break
			}
		}
	}
	return cause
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
		Catalog:   replica.catalog,
		Cells:     replica.cells,
		Executor:  replica.executor,
		Router:    replica.router,
		Frontends: replica.frontends,
		ClientAPI: replica.clientAPI,
		Recorder:  replica.recorder,
		Registry:  replica.registry,

		Backup: backup.Source{
			Node: replica.node, Store: replica.store, Bodies: replica.bodies,
			FS: replica.directory.fs, Directory: replica.directory.getReplicaPath(""),
		},

		Partitions: replica.partitions,
		Links:      replica.links,

		Registrations:         replica.startRegistrationRelay(),
		GetRegistrationTokens: func() []string { return replica.reloads.credentials.Load().registrationTokens },

		MaxConnections: replica.options.Descriptors.GetAdminLimit(),
	})
	replica.addCloser("admin API", server.Close)
	go func() { replica.serveErrors <- server.Serve(listener) }()
	return nil
}
