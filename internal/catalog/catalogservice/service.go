// Package catalogservice runs the catalog in a replica. It keeps the snapshot of the locally applied log, runs the
// controller while the replica leads the catalog's shard, and forwards outage reports and commands to that leader.
package catalogservice

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/controller"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/cluster/store"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/config/settings"
	"lengthwise/internal/partition"
	"lengthwise/internal/request"
)

// Shard is the shard whose log holds the catalog.
const Shard = 0

// Options configures a Service. All fields are required.
type Options struct {
	Store     *store.Store
	Transport *transport.Transport
	// GetLeader returns a shard's leader and term, or "" if the leader is unknown.
	GetLeader func(shard int) (string, uint64)
	// ReadBarrier returns once this replica has applied all that was committed before the call.
	ReadBarrier func(ctx context.Context, shard int) error
	// Commit returns once change has been applied here. It fails unless this replica leads shard in term.
	Commit func(ctx context.Context, shard int, term uint64, change *request.CatalogChange) error
	// GetIdentity describes the replica's partition, and ReportCells the cells that the replica hosts.
	GetIdentity func() partition.Identity
	ReportCells func() []controller.CellReport
	Logger      *slog.Logger
}

// Service is safe for concurrent use. It implements replication.LeadershipObserver.
type Service struct {
	options    Options
	ctx        context.Context
	stop       context.CancelFunc
	goroutines sync.WaitGroup

	snapshot atomic.Pointer[catalog.Catalog]
	changed  chan struct{}
	pools    atomic.Pointer[[]controller.Pool]
	// term is the last term in which this replica has led Shard, or nil.
	term    atomic.Pointer[leaderTerm]
	outages outageQueue
	load    controller.LoadCache
	// currentLoad is the last result of measureCurrentLoad, or nil. loadRequested asks for another.
	currentLoad   atomic.Pointer[currentLoad]
	loadRequested chan struct{}
}

// leaderTerm is one term of this replica as the leader of Shard.
type leaderTerm struct {
	stop         context.CancelFunc
	poolsChanged chan struct{}
	// controller is nil until it has the pools.
	controller atomic.Pointer[controller.Controller]
}

// New loads the stored catalog, and registers the Service's handlers. The caller must call SetPools before this replica
// can lead, and finally Close.
func New(options Options) (*Service, error) {
	service := &Service{options: options, changed: make(chan struct{}, 1), loadRequested: make(chan struct{}, 1)}
	if err := options.Store.GetShards()[Shard].WatchCatalog(service.applyRows); err != nil {
		return nil, err
	}
	service.ctx, service.stop = context.WithCancel(context.Background())
	service.load.Measure = service.measureLoad
	service.outages.initialize()
	options.Transport.HandleCall(transport.KindCatalogCommand, service.handleCommand)
	options.Transport.HandleCall(transport.KindCellReport, service.handleCellReport)
	service.goroutines.Go(service.sendOutages)
	service.goroutines.Go(service.serveLoadRequests)
	return service, nil
}

// Close stops the controller and every goroutine.
func (service *Service) Close() {
	service.stop()
	service.goroutines.Wait()
}

// GetCatalog returns the locally applied catalog.
func (service *Service) GetCatalog() *catalog.Catalog { return service.snapshot.Load() }

// Changed has a value after GetCatalog has changed. It serves one receiver.
func (service *Service) Changed() <-chan struct{} { return service.changed }

func (service *Service) applyRows(version uint64, rows map[string][]byte, isWhole bool) error {
	delta, err := catalog.DecodeRows(version, rows)
	if err != nil {
		return err
	}
	previous := service.GetCatalog()
	if isWhole {
		previous = nil
	}
	service.snapshot.Store(previous.Apply(delta))
	wakeup.Send(service.changed)
	return nil
}

// SetPools sets the configuration that applies to the catalog while this replica runs the controller.
func (service *Service) SetPools(pools []controller.Pool) {
	service.pools.Store(&pools)
	if term := service.term.Load(); term != nil {
		wakeup.Send(term.poolsChanged)
	}
}

// OnLeadershipAcquired implements replication.LeadershipObserver.
func (service *Service) OnLeadershipAcquired(shard int, termNumber uint64) {
	if shard != Shard {
		return
	}
	ctx, stop := context.WithCancel(service.ctx)
	term := &leaderTerm{stop: stop, poolsChanged: make(chan struct{}, 1)}
	service.term.Store(term)
	service.goroutines.Go(func() { service.runController(ctx, term, termNumber) })
}

// OnLeadershipLost implements replication.LeadershipObserver.
func (service *Service) OnLeadershipLost(shard int, _ uint64) {
	if shard == Shard {
		service.term.Load().stop()
	}
}

func (service *Service) runController(ctx context.Context, term *leaderTerm, termNumber uint64) {
	running := controller.Start(ctx, controller.Options{
		Name:       service.options.Transport.GetName(),
		Identity:   service.options.GetIdentity(),
		GetCatalog: service.GetCatalog,
		Commit: func(ctx context.Context, delta catalog.Delta) error {
			change := &request.CatalogChange{Version: delta.Version, Rows: delta.EncodeRows()}
			return service.options.Commit(ctx, Shard, termNumber, change)
		},
		MeasureLoad:       service.measureLoad,
		ListLegacyServers: service.listLegacyServers,
		Logger:            service.options.Logger,
	})
	defer running.Close()
	defer term.controller.Store(nil)
	for running.SetPools(ctx, *service.pools.Load()) == nil {
		term.controller.Store(running)
		select {
		case <-term.poolsChanged:
		case <-ctx.Done():
		}
	}
}

func (service *Service) measureLoad() controller.Load {
	load := controller.Load{
		SlotCounts: map[controller.ServerKey]int{}, LiveModels: map[string]bool{}, DemandSlotCounts: map[string]int{},
		LiveProfiles: map[controller.ProfileKey]bool{},
	}
	service.options.Store.VisitLoad(func(group store.LoadGroup, count store.LoadCount) {
		load.LiveModels[group.Model] = true
		if group.Server != "" {
			load.SlotCounts[controller.ServerKey{Model: group.Model, URL: group.Server}] += count.SlotCount
		}
		if !group.IsLowPriority {
			load.DemandSlotCounts[group.Model] += count.SlotCount
		}
		load.LiveProfiles[controller.ProfileKey{Model: group.Model, ID: profile.ID(group.ProfileID)}] = true
	})
	return load
}

// listLegacyServers relies on Shard also holding the live settings, so that its leader has all of them.
func (service *Service) listLegacyServers(model string) map[string]settings.ServerOverride {
	overrides, _ := settings.DecodeOverrides(service.options.Store.GetShards()[Shard].GetSettings().GetData())
	return overrides[model].Servers // The wiring logs a format that this release cannot read.
}
