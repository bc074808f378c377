package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"lengthwise/internal/admin"
	"lengthwise/internal/api"
	"lengthwise/internal/base/panics"
	"lengthwise/internal/batch/batchservice"
	"lengthwise/internal/catalog/catalogservice"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/catalog/registration"
	"lengthwise/internal/cluster/bodystore"
	"lengthwise/internal/cluster/datadirectory"
	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/cluster/store"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/config"
	"lengthwise/internal/executor"
	"lengthwise/internal/request"
	"lengthwise/internal/router"
	"lengthwise/internal/runner"
	"lengthwise/internal/scheduling/cellservice"
	"lengthwise/internal/telemetry"
)

// replica holds the components of a running replica.
type replica struct {
	options Options
	// config is the configuration at the start. getConfig returns it with the reloaded keys.
	config    *config.Config
	directory dataDirectory
	// addresses holds the replica's name and the addresses that it listens on.
	addresses config.Replica
	reloads   reloadState

	pools     *poolSet
	registry  *prometheus.Registry
	recorder  *telemetry.Recorder
	transport *transport.Transport
	linkState
	store     *store.Store
	node      *replication.Node
	bodies    *bodystore.Store
	catalog   *catalogservice.Service
	leases    registration.Table
	cells     *cellservice.Service
	runners   *runner.Directory
	executor  *executor.Service
	router    *router.Router
	clientAPI *api.Server
	batches   *batchservice.Service
	usage     usageRecorders

	topology   topologyState
	isDraining atomic.Bool
	// openedNode is node, for the goroutines that start before it is set.
	openedNode atomic.Pointer[replication.Node]
	// serveErrors receives the result of each HTTP server.
	serveErrors chan error
	// discards receives a value once the damaged data may be discarded.
	discards chan error
	// cleanups run in reverse order when the replica stops.
	cleanups []func()
}

// runReplica leaves the last reloaded configuration in options.
func runReplica(ctx context.Context, options *Options, directory dataDirectory) error {
	replica := &replica{
		options:     *options,
		config:      options.Config,
		directory:   directory,
		serveErrors: make(chan error, 2),
	}
	replica.discards = make(chan error, 1)
	replica.reloads.config.Store(options.Config)
	replica.reloads.requests = make(chan chan admin.ReloadResult)
	defer func() { options.Config = replica.getConfig() }()
	defer replica.close()
	steps := []func() error{
		replica.loadIdentity,
		replica.openStore,
		replica.startTelemetry,
		replica.startUsageRecorders,
		replica.openPools,
		replica.openTransport,
		replica.openRunners,
		replica.startReplication,
		replica.openLinks,
		replica.openRouting,
		replica.startPartitions,
		replica.startClientAPI,
		replica.startBatches,
		replica.startMonitors,
		replica.startAdminAPI,
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	replica.startLinks()
	replica.transport.Start()
	options.Logger.Info(
		"replica started",
		"listen",
		replica.addresses.Listen,
		"peer",
		replica.addresses.Peer,
		"admin",
		replica.addresses.Admin,
	)
	for {
		select {
		case <-ctx.Done():
			replica.drain()
			return nil
		case <-options.ReloadSignals:
			replica.reload()
		case result := <-replica.reloads.requests:
			result <- replica.reload()
		case err := <-replica.serveErrors:
			return fmt.Errorf("serve HTTP: %w", err)
		case err := <-replica.node.Failed():
			return errors.Join(err, replica.store.Err(), replica.store.GetIndexDamage())
		case err := <-replica.executor.Failed():
			return errors.Join(err, replica.store.Err(), replica.store.GetIndexDamage())
		case <-replica.store.Failed():
			return errors.Join(replica.store.Err(), replica.store.GetIndexDamage())
		case <-replica.partitions.Fenced():
			return directory.storeFence()
		case err := <-replica.discards:
			return err
		}
	}
}

func (replica *replica) addCleanup(cleanup func()) {
	replica.cleanups = append(replica.cleanups, cleanup)
}

// addCloser adds a cleanup whose error is only logged: whatever was acknowledged is already durable.
func (replica *replica) addCloser(component string, closeComponent func() error) {
	replica.addCleanup(func() {
		if err := closeComponent(); err != nil {
			replica.options.Logger.Warn("close failed", "component", component, "error", err)
		}
	})
}

func (replica *replica) close() {
	for _, cleanup := range slices.Backward(replica.cleanups) {
		cleanup()
	}
}

// startWorker runs work on a goroutine until the replica stops.
func (replica *replica) startWorker(work func(context.Context)) {
	ctx, stop := context.WithCancel(context.Background())
	var worker sync.WaitGroup
	worker.Go(func() { work(ctx) })
	replica.addCleanup(func() {
		stop()
		worker.Wait()
	})
}

func (replica *replica) listen(key, address string) (net.Listener, error) {
	listener, err := replica.options.Listen(address)
	if err != nil {
		return nil, fmt.Errorf("bind the %s address of replica %s: %w", key, replica.addresses.Name, err)
	}
	return listener, nil
}

func (replica *replica) loadIdentity() error {
	configured, err := replica.config.FindReplica(replica.options.Name)
	if err != nil {
		return err
	}
	if replica.addresses, err = configured.BindAddresses(replica.options.BindIP); err != nil {
		return err
	}
	loaded, err := replica.loadCredentials(replica.config)
	replica.reloads.credentials.Store(loaded)
	return err
}

func (replica *replica) openStore() (err error) {
	options := replica.options.Store
	options.Directory, options.FS = replica.directory.getReplicaPath(datadirectory.State), replica.directory.fs
	options.ShardCount, options.Logger = replica.config.ShardCount, replica.options.Logger
	options.OnApply = func(shard int, term, sequence uint64) { replica.executor.OnApply(shard, term, sequence) }
	options.ListCopies, options.LoadPresentation = replica.listCopies, replica.loadPresentation
	options.FetchDamagedParts = replica.fetchDamagedParts
	options.OnRestore = func(live []request.View) { replica.router.OnRestore(live) }
	options.OnProgress = func(progress store.Progress) {
		replica.router.OnProgress(progress)
		replica.recordMetricsAndUsage(progress)
	}
	if replica.store, err = store.OpenReadOnly(options); err == nil {
		replica.addCloser("store", replica.store.Close)
	}
	return err
}

// recordMetricsAndUsage logs a panic of either recorder, because it runs on the goroutine that applies the log.
func (replica *replica) recordMetricsAndUsage(progress store.Progress) {
	metricsError := panics.Catch(func() { replica.recordProgress(progress) })
	if err := errors.Join(metricsError, panics.Catch(func() { replica.recordUsage(progress) })); err != nil {
		replica.options.Logger.Error("recording a request's metrics or usage panicked", "error", err)
	}
}

func (replica *replica) openTransport() error {
	listener, err := replica.listen("peer", replica.addresses.Peer)
	if err != nil {
		return err
	}
	secrets := replica.GetSecrets()
	replica.transport, err = transport.New(transport.Options{
		Name:            replica.addresses.Name,
		Secret:          secrets.ClusterSecret,
		SecondarySecret: secrets.SecondarySecret,
		Listener:        listener,
		Dial:            replica.options.Dial,
		GetAllowance:    replica.options.Gate.GetAllowance,
		Logger:          replica.options.Logger,
	})
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	replica.addCleanup(replica.transport.Close)
	return nil
}

func (replica *replica) buildReplicationOptions() replication.Options {
	options := replica.options.Replication
	options.Directory, options.FS = replica.directory.getReplicaPath(datadirectory.Log), replica.directory.fs
	options.Name, options.Transport, options.Logger = replica.addresses.Name, replica.transport, replica.options.Logger
	options.Members, options.Partition = ListMembers(replica.listPeers()), replica.addresses.Partition
	for _, other := range listForeignReplicas(replica.config, replica.addresses) {
		options.ForeignNames = append(options.ForeignNames, other.Name)
	}
	for _, shard := range replica.store.GetShards() {
		options.StateMachines = append(options.StateMachines, shard)
	}
	return options
}

func (replica *replica) startReplication() (err error) {
	if replica.node, err = replication.Open(replica.buildReplicationOptions()); err != nil {
		return err
	}
	replica.openedNode.Store(replica.node)
	replica.restoreClocks()
	replica.store.ExchangeClocks(replica.transport, func() string { return replica.node.GetStatus().ClusterID })
	// replication.Open has checked the state against the log.
	if err := replica.store.EnableWrites(); err != nil {
		return errors.Join(err, replica.node.Close())
	}
	if err := replica.openBodies(); err != nil {
		return errors.Join(err, replica.node.Close())
	}
	if err := replica.openCatalog(); err != nil {
		return errors.Join(err, replica.node.Close())
	}
	replica.cells = replica.newCellService()
	replica.addCleanup(replica.cells.Close)
	replica.openPartitions()
	replica.executor = executor.New(executor.Options{
		Node:         replica.node,
		Store:        replica.store,
		Bodies:       replica.bodies,
		Cells:        replica.cells,
		Runners:      replica.runners,
		Transport:    replica.transport,
		Descriptors:  replica.options.Descriptors,
		Gate:         replica.options.Gate,
		MaxLiveBytes: int64(replica.config.Limits.MaxLiveBytes),
		GetPool:      replica.pools.getExecutorPool,
		ReportReply: func(model, url, name string, limit profile.TokenLimitBound) {
			replica.catalog.ReportReply(model, url, name, limit)
		},
		GetEnginePool:       replica.pools.findEnginePool,
		RecordForwardedCall: replica.recordForwardedCall,
		ResultRetention:     replica.config.Retention.Results,
		ResponseRetention:   replica.config.Retention.Responses,
		KeyRetention:        replica.config.Retention.Keys,
		AbandonAfter:        replica.config.Streams.AbandonAfter,
		Logger:              replica.options.Logger,
	})
	replica.addCleanup(replica.executor.Close)
	replica.router = router.New(router.Options{
		Node: replica.node, Store: replica.store, Bodies: replica.bodies, Transport: replica.transport,
		Executor: replica.executor, GetPartition: replica.getPartition, PredictLength: replica.pools.predictLength,
		AbandonAfter: replica.config.Streams.AbandonAfter, MaxObjectBytes: int64(replica.config.Limits.MaxStoredFileBytes),
	})
	replica.addCleanup(replica.router.Close)
	replica.configureTopology(replica.config.Pools)
	replica.node.Start(leadershipObservers{replica.executor, replica.catalog})
	replica.addCloser("replication", replica.node.Close)
	return nil
}
