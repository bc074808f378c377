// Package executor runs the requests of the shards that a replica leads. It executes
// the commands of the routers, admits each request, and drives its lifecycle: it obtains
// slots from the cells, has runners run the attempts, and proposes their records.
//
// Nothing reaches a server or a client before its record is committed. A new leader
// attaches to the attempts that the log shows as open. Preemption and the loss of a
// generation share one path: close the attempt, wait for a slot, and continue from
// the committed output.
package executor

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"lengthwise/internal/base/descriptor"
	"lengthwise/internal/base/overload"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/cluster/bodystore"
	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/cluster/store"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/engine"
	"lengthwise/internal/request"
	"lengthwise/internal/runner"
	"lengthwise/internal/scheduling/cellservice"
)

const (
	// transientRetention is the time for which a result with store: false can still be resumed.
	transientRetention = 2 * time.Minute
	// An idle shard delays the expiry of a result by up to minClockStep, and that of a key by up to maxClockStep.
	minClockStep = time.Second
	maxClockStep = 30 * time.Second
)

// monitorInterval is the period of the checks of disks, load and clocks.
const monitorInterval = 100 * time.Millisecond

// clockStepsPerRetention is the number of entries per ResultRetention with which an idle shard advances its clock.
const clockStepsPerRetention = 60

// Options configures a Service. All fields but Logger are required.
type Options struct {
	Node      *replication.Node
	Store     *store.Store
	Bodies    *bodystore.Store
	Cells     *cellservice.Service
	Transport *transport.Transport
	Runners   *runner.Directory
	// Descriptors is the budget that the local runner charges.
	Descriptors *descriptor.Budget
	// Gate admits the submissions that other replicas forward, and is told the accepted load. Nil admits all.
	Gate *overload.Gate
	// MaxLiveBytes bounds the live requests of the shards that this replica leads. The default is 512 MiB.
	MaxLiveBytes int64
	// GetPool returns nil for an unknown model.
	GetPool func(model string) *Pool
	// ReportReply receives what a reply has shown about its server: a model's name or "", and a bound. It must not block.
	ReportReply func(model, serverURL, name string, limit profile.TokenLimitBound)
	// GetEnginePool returns the client of a model that GetPool knows.
	GetEnginePool func(model string) *engine.Pool
	// RecordForwardedCall receives each embedding or rerank call that has a result.
	RecordForwardedCall func(*request.Summary)
	// ResultRetention and KeyRetention are counted from the end of a request.
	ResultRetention time.Duration
	KeyRetention    time.Duration
	// ResponseRetention replaces ResultRetention for a request with Spec.KeepsBody.
	ResponseRetention time.Duration
	// AbandonAfter is the time without a reader after which a request with no key is cancelled.
	AbandonAfter time.Duration
	Logger       *slog.Logger
}

// Service is one replica's executor. It implements replication.LeadershipObserver.
type Service struct {
	// responseRetention is 0 before SetResponseRetention.
	responseRetention atomic.Int64

	options Options
	name    string
	shards  []*store.Shard
	// leaders holds each shard's most recent local leader, which may have been deposed.
	leaders     []atomic.Pointer[leader]
	readerCount atomic.Int64
	disks       diskTracker
	cpus        cpuTracker
	liveMemory  overload.Budget
	outputPacer outputPacer
	bodyGate    bodyGate
	// isolationTime is when the connections to a majority were last lost or restored, or nil.
	isolationTime   atomic.Pointer[time.Time]
	recoveryPermits *semaphore.Weighted
	// partitions is nil in a cluster without partitions.
	partitions Partitions
	ctx        context.Context
	stop       context.CancelFunc
	workers    sync.WaitGroup

	failures chan error
}

// New registers the service's handlers on options.Transport and starts its monitor.
func New(options Options) *Service {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	shards := options.Store.GetShards()
	service := &Service{
		options:  options,
		name:     options.Transport.GetName(),
		shards:   shards,
		failures: make(chan error, 1),
		leaders:  make([]atomic.Pointer[leader], len(shards)),

		recoveryPermits: semaphore.NewWeighted(maxLongRecoveryCount),
		outputPacer:     newOutputPacer(),
	}
	service.liveMemory.Limit = cmp.Or(options.MaxLiveBytes, overload.DefaultLiveBytes)
	service.liveMemory.GetOtherBytes = service.sumLiveBytes
	service.disks.reports = map[string]diskReport{}
	service.cpus.reportTimes = map[string]time.Time{}
	options.Transport.HandleCall(transport.KindCommand, service.handleCommand)
	options.Transport.HandleCall(transport.KindFindKeys, service.handleFindKeys)
	options.Transport.HandleMessage(transport.KindDiskFull, service.disks.handleReport)
	options.Transport.HandleMessage(transport.KindCPUOverload, service.cpus.handleReport)
	options.Transport.WatchPeers(service.recordIsolation)

	ctx, stop := context.WithCancel(context.Background())
	service.ctx, service.stop = ctx, stop
	service.startReaderTracking(ctx)
	service.workers.Go(func() { service.runMonitor(ctx) })
	service.workers.Go(func() { timing.RunPeriodically(ctx, timeoutCheckInterval, service.checkJobTimeouts) })
	return service
}

// Failed delivers an error after which the replica must stop, so that another leads its shards.
func (service *Service) Failed() <-chan error { return service.failures }

func (service *Service) reportFailure(err error) {
	select {
	case service.failures <- err:
	default:
	}
}

// OnLeadershipAcquired implements replication.LeadershipObserver.
func (service *Service) OnLeadershipAcquired(shard int, term uint64) {
	acquired := newLeader(service, shard, term)
	previous := service.leaders[shard].Swap(acquired)
	service.workers.Go(func() {
		if previous != nil {
			<-previous.done
		}
		acquired.run()
	})
}

// OnLeadershipLost implements replication.LeadershipObserver.
func (service *Service) OnLeadershipLost(shard int, _ uint64) {
	service.leaders[shard].Load().cancel(errLeadershipLost)
}

// OnApply is the store's Options.OnApply.
func (service *Service) OnApply(shard int, term, sequence uint64) {
	if leader := service.leaders[shard].Load(); leader != nil && leader.term == term {
		leader.proposer.markApplied(sequence)
	}
}

// getLeader returns the shard's local leader if it has recovered and is not deposed, and otherwise nil.
func (service *Service) getLeader(shard int) *leader {
	if shard >= len(service.leaders) {
		return nil
	}
	if leader := service.leaders[shard].Load(); leader != nil && leader.isRecovered.Load() && leader.ctx.Err() == nil {
		return leader
	}
	return nil
}

// listLeaders iterates over the local leaders that are not deposed.
func (service *Service) listLeaders(yield func(*leader) bool) {
	for shard := range service.leaders {
		if leader := service.leaders[shard].Load(); leader != nil && leader.ctx.Err() == nil && !yield(leader) {
			return
		}
	}
}

// HasUnrecoverableRequest reports whether a running request of any shard, submitted until latestTime, would not survive
// the loss of its attempt.
func (service *Service) HasUnrecoverableRequest(latestTime time.Time) bool {
	isUnrecoverable := func(view request.View) bool {
		return view.Status == request.Status_RUNNING && !request.ID(view.Id).Time().After(latestTime) &&
			service.failsOnLoss(view)
	}
	return slices.ContainsFunc(service.shards, func(shard *store.Shard) bool {
		return slices.ContainsFunc(shard.ListLive(), isUnrecoverable)
	})
}

// HasRunningForegroundRequest reports whether a client may be waiting for a running request of any shard that was
// submitted until latestTime.
func (service *Service) HasRunningForegroundRequest(latestTime time.Time) bool {
	isAwaited := func(view request.View) bool {
		return view.Status == request.Status_RUNNING && !request.ID(view.Id).Time().After(latestTime) &&
			!view.Spec.GetBackground()
	}
	return slices.ContainsFunc(service.shards, func(shard *store.Shard) bool {
		return slices.ContainsFunc(shard.ListLive(), isAwaited)
	})
}

// CheckReady returns nil if this replica follows every shard and has disk space. An election changes
// nothing: it affects all replicas, so a load balancer would drop them all.
func (service *Service) CheckReady() error {
	if service.disks.isLocalFull.Load() || service.disks.isMajorityFull.Load() {
		return errDiskFull
	}
	return service.CheckRoutable()
}

// CheckRoutable is CheckReady for a load balancer. Full disks of a majority make every replica refuse new requests,
// and each one still serves the stored ones.
func (service *Service) CheckRoutable() error {
	if service.disks.isLocalFull.Load() && !service.disks.isMajorityFull.Load() {
		return errDiskFull
	}
	if service.options.Node.IsBeingRemoved() {
		return ErrBeingRemoved
	}
	for shard := range service.shards {
		if !service.options.Node.IsCurrent(shard) {
			return fmt.Errorf("shard %d: %w", shard, ErrNotCurrent)
		}
	}
	return service.options.Bodies.CheckReady()
}

func (service *Service) runMonitor(ctx context.Context) {
	var isOverBudget bool
	timing.RunPeriodically(ctx, monitorInterval, func() {
		service.advanceIdleClocks()
		isOverBudget = service.limitOutputGrowth(isOverBudget)
		service.admitWaitingBodies()
		service.exchangeDiskReports()
		service.exchangeStreamLoad()
	})
}

func (service *Service) advanceIdleClocks() {
	for leader := range service.listLeaders {
		step := minClockStep
		if !leader.state.HasUnexpiredResults() {
			step = min(max(min(service.options.ResultRetention, service.options.ResponseRetention)/clockStepsPerRetention, minClockStep), maxClockStep)
		}
		leader.proposer.advanceClock(step)
	}
}

// Close waits until every job has left its attempt to the runner. The replication node must be closed first, which deposes the leaders.
func (service *Service) Close() {
	service.stop()
	service.workers.Wait()
}

// SetResponseRetention lowers Options.ResponseRetention for the Responses that end from now on.
func (service *Service) SetResponseRetention(retention time.Duration) {
	service.responseRetention.Store(int64(retention))
}

func (service *Service) getResultRetention(spec *request.Spec) time.Duration {
	switch options := &service.options; {
	case spec.Transient:
		return min(options.ResultRetention, transientRetention)
	case spec.KeepsBody:
		return cmp.Or(time.Duration(service.responseRetention.Load()), options.ResponseRetention)
	default:
		return options.ResultRetention
	}
}

// WaitUntilBodiesReplicated returns once a majority of the voters has every accepted body. It precedes a membership change.
func (service *Service) WaitUntilBodiesReplicated(ctx context.Context) error {
	return request.WrapUnavailable(service.options.Bodies.WaitUntilReplicated(ctx))
}
