// Package partitionservice connects a replica to the other partitions. It publishes the summary of its own partition,
// polls those of the others, and passes them to the catalog's controller while the replica runs that.
package partitionservice

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/catalog/catalogservice"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/partition"
)

// verificationTimeout lets a replica that has just started connect to the other partitions.
const verificationTimeout = time.Second

// ErrFenced reports that an operator has given the partition's servers and keys to the others.
var ErrFenced = errors.New("this replica's partition was declared lost, and the other partitions have taken its " +
	"servers; stop its replicas, or start them on empty data directories to add it again")

// Options configures a Service. The fields up to EstimateMissCost are required.
type Options struct {
	GetLink func() Link
	Catalog *catalogservice.Service
	// GetIdentity and ListReplicas follow the configuration. The latter is described by WatcherOptions.
	GetIdentity  func() partition.Identity
	ListReplicas func() map[string][]string
	// IsServing reports whether the replica follows a majority of its partition.
	IsServing func() bool
	// EstimateMissCost returns partition.PoolSummary.MissCost.
	EstimateMissCost func(model string) time.Duration

	// GetKeys returns partition.Summary.Keys.
	GetKeys func() []byte
	// MayRetire reports whether a draining partition has no request, result or key left. By default it never retires.
	MayRetire func() bool
	// MinServerCount is described by partition.Input.
	MinServerCount int
}

// Service is safe for concurrent use.
type Service struct {
	*Watcher
	options                Options
	publisher              publisher
	isVerified             atomic.Bool
	fenced, catalogChanged chan struct{}
}

// New returns a Service that does nothing until Run.
func New(options Options) *Service {
	service := &Service{options: options, fenced: make(chan struct{}), catalogChanged: make(chan struct{}, 1)}
	service.publisher.options = &service.options
	service.Watcher = NewWatcher(WatcherOptions{
		GetLink: options.GetLink, ListReplicas: options.ListReplicas, GetLocalSummary: service.publisher.getSummary,
	})
	service.isVerified.Store(len(options.ListReplicas()) == 0)
	return service
}

// Publish answers the polls that arrive on link, which must not have been started.
func (service *Service) Publish(link *transport.Transport) {
	link.HandleCall(transport.KindPartitionSummary, service.publisher.handleCall)
}

// FollowCatalog must be called after each change of the catalog.
func (service *Service) FollowCatalog() {
	service.Refresh()
	wakeup.Send(service.catalogChanged)
}

// Run returns once ctx has ended. It does no periodic work in a cluster without partitions.
func (service *Service) Run(ctx context.Context) {
	for service.GetName() == "" {
		select {
		case <-service.catalogChanged:
		case <-ctx.Done():
			return
		}
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { service.Watcher.Run(ctx) })
	workers.Go(func() { timing.RunPeriodically(ctx, PollInterval, func() { service.advanceLayout(ctx) }) })
	for startTime := time.Now(); timing.Sleep(ctx, PollInterval/2); {
		self, _ := service.FindSelf()
		if self.State == partition.Fenced {
			close(service.fenced)
			return
		}
		if !service.IsVerified() && !service.options.Catalog.GetCatalog().GetLayout().HasLostBuckets(self.Number,
			service.GetView().Layout) && (service.hasReachedAll() || time.Since(startTime) >= verificationTimeout) {
			service.isVerified.Store(true)
		}
	}
}

func (service *Service) hasReachedAll() bool {
	return len(service.listServingSummaries()) >= len(service.options.ListReplicas())
}

func (service *Service) advanceLayout(ctx context.Context) {
	self, _ := service.FindSelf()
	service.options.Catalog.AdvanceLayout(ctx, partition.Input{
		Self: service.options.GetIdentity(), Summaries: service.listServingSummaries(), MinServerCount: service.options.MinServerCount,
		MayRetire: self.State == partition.Draining && service.options.MayRetire != nil && service.options.MayRetire(),
	})
}

// IsVerified reports whether the replica may use the servers of its catalog. After a start it first asks the other
// partitions, because its partition may have been fenced, or restored from a backup that predates a hand-over.
func (service *Service) IsVerified() bool { return service.isVerified.Load() }

// Fenced is closed once the replica has learned that its partition is fenced. It must then stop for good.
func (service *Service) Fenced() <-chan struct{} { return service.fenced }

// ChangeLayout commits change in the local partition, after all that the other partitions have published so far. It
// returns once the view has it.
func (service *Service) ChangeLayout(ctx context.Context, change partition.Change) error {
	service.Poll(ctx)
	err := service.options.Catalog.ChangeLayout(ctx, service.listServingSummaries(), change)
	service.Refresh()
	return err
}

// StartDrain makes the local partition pass its servers to the others. It retires once Options.MayRetire allows that.
func (service *Service) StartDrain(ctx context.Context) error {
	return service.ChangeLayout(ctx, partition.Change{IsDraining: true})
}
