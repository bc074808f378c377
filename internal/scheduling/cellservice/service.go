// Package cellservice connects shard leaders to cells. A cell runs on the leader of a designated shard, whose term is its
// epoch. Each shard leader has a Session, which holds a SlotReservation for each of its requests and a link to each cell.
//
// Sessions hold the authoritative state and cells a copy. A link starts with a snapshot of its reservations, followed by
// numbered messages in both directions. After a gap or a change of epoch the session sends a new snapshot and ignores
// all answers to earlier ones, so a lost, late or duplicated message can neither leak a slot nor grant it twice.
//
// Each hosted cell has one goroutine and a bounded inbox. A session is guarded by its mutex, under which nothing blocks or logs.
package cellservice

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/catalog"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/scheduler"
)

// Silence is counted in executed ticks, so a pause of the local process is not attributed to a peer.
const (
	// silenceTimeout ends the wait for any answer: on a link, from a shard to a new cell, or from a sampled server.
	// It allows for one lost heartbeat of an idle link.
	silenceTimeout = 4 * cell.TickInterval
	// failoverTimeout outlasts the detection of a silent replica, an election and the recovery of its cells.
	failoverTimeout = 15 * cell.TickInterval
)

// queueSize bounds a cell's inbox and the queue of log records.
const queueSize = 4096

// Transport is the part of *transport.Transport that a Service uses.
type Transport interface {
	HandleMessage(kind transport.Kind, handler func(from string, payload []byte))
	HandleCall(kind transport.Kind, handler func(ctx context.Context, from string, payload []byte) ([]byte, error))
	Send(to string, kind transport.Kind, payload []byte) bool
	SendDeferred(to string, kind transport.Kind, payload []byte) bool
	Call(ctx context.Context, to string, kind transport.Kind, payload []byte) ([]byte, error)
	GetPeerState(name string) transport.PeerState
	GetStatus() []transport.PeerStatus
	WatchPeers(watcher func(peer string, state transport.PeerState))
}

// Options configures a Service. The fields up to WarmConnection are required, except for MapZones.
type Options struct {
	Name       string
	Transport  Transport
	ShardCount int
	// GetLeader returns a shard's leader and term, or "" if the leader is unknown. It is first called after Configure.
	GetLeader func(shard int) (string, uint64)
	// CheckServer runs a health check. It returns when ctx ends, or earlier.
	CheckServer func(ctx context.Context, model string, check cell.Check) cell.CheckResult
	// IsReachable reports whether the server gives any answer before ctx ends.
	IsReachable func(ctx context.Context, model, serverURL string) bool
	// IsReceivingFrom reports whether the replies of a server keep arriving at this replica.
	IsReceivingFrom func(serverURL string) bool
	// HasDetachedAttempts reports whether this replica runs an attempt of shard that no leader follows. It must not block.
	HasDetachedAttempts func(shard int) bool
	// PingHost reports whether the server's host accepts or refuses a connection before ctx ends.
	PingHost func(ctx context.Context, serverURL string) bool
	// ReportOutage asks for a new description of a server that has stopped answering in epoch. It must not block.
	ReportOutage func(model, serverURL string, epoch uint64)
	// ReportMismatch asks for one of a server that has contradicted its profile. It must not block.
	ReportMismatch func(model, serverURL string)
	// MapZones returns the zone of each replica that has one. It may be nil.
	MapZones func() map[string]string
	// WarmConnection announces a request to the server. It must not block.
	WarmConnection func(model, serverURL string)
	Logger         *slog.Logger
	// LoadViewDelay delays the cells' load reports. It gains nothing in production, so it is off. Turn it on
	// to run the herd workload, which has no other way to make a replica's views stale (journal/slot-ownership.md).
	LoadViewDelay time.Duration
}

// leadership is one replica's term as the leader of a shard.
type leadership struct {
	replica string
	term    uint64
}

// shardLeaders holds the last two observed leaders of a shard.
type shardLeaders struct{ current, previous leadership }

// Service is one replica's sessions and the cells that they host. All methods are safe for concurrent use.
type Service struct {
	options    Options
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	logQueue   chan func()
	isolation  isolationState
	readiness  readinessState
	catalogLag catalogLag
	// isIdleTick is set in every second tick, the only ones in which an idle replica sends anything. Only runTick uses it.
	isIdleTick bool

	refusalCount, moveCount, snapshotCount, leasedStartCount atomic.Uint64

	// mutex may be acquired under the mutex of a session, never the reverse.
	mutex    sync.RWMutex
	pools    map[string]*poolLayout // Copy-on-write; nil before Configure.
	catalog  *catalog.Catalog
	leaders  []shardLeaders
	sessions map[sessionKey]*Session
	hosts    map[cellInstance]*host
}

// New registers the Service's handlers with options.Transport. Call Configure next.
func New(options Options) *Service {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	service := &Service{
		options:  options,
		logQueue: make(chan func(), queueSize),
		leaders:  make([]shardLeaders, options.ShardCount),
		sessions: map[sessionKey]*Session{},
		hosts:    map[cellInstance]*host{},
	}
	service.isolation.sampleRequests = make(chan struct{}, 1)
	service.ctx, service.cancel = context.WithCancel(context.Background())
	registerHandler(service, transport.KindSessionMessage, service.routeSessionMessage)
	registerHandler(service, transport.KindCellMessage, service.routeCellMessage)
	registerHandler(service, transport.KindCellAnnouncement, service.handleAnnouncement)
	registerHandler(service, transport.KindReadinessQuery, service.handleReadinessQuery)
	options.Transport.HandleCall(transport.KindServerSample, service.handleServerSample)
	options.Transport.WatchPeers(service.handlePeerState)
	return service
}

// Configure sets the pools, with the options of their schedulers. Replicas may disagree on both.
func (service *Service) Configure(options map[string]scheduler.Options) {
	service.updateLayouts(func() map[string]*poolLayout {
		if service.pools == nil && service.ctx.Err() == nil {
			service.goroutines.Go(service.writeLog)
			service.goroutines.Go(func() { timing.RunPeriodically(service.ctx, cell.TickInterval, service.runTick) })
			service.goroutines.Go(service.runSampler)
		}
		pools := map[string]*poolLayout{}
		for model, previous := range service.pools {
			pools[model] = service.buildLayout(model, previous.options, true)
		}
		for model, poolOptions := range options {
			pools[model] = service.buildLayout(model, poolOptions, false)
		}
		return pools
	})
}

// SetCatalog applies a later version of the catalog to the sessions and cells. Its cost depends on the changed cells.
func (service *Service) SetCatalog(current *catalog.Catalog) {
	service.updateLayouts(func() map[string]*poolLayout {
		service.catalog = current
		pools := maps.Clone(service.pools)
		for model, previous := range pools {
			pools[model] = service.buildLayout(model, previous.options, previous.isRemoved)
		}
		return pools
	})
}

// buildLayout returns the current layout if nothing has changed. A removed pool keeps its last servers.
func (service *Service) buildLayout(model string, options scheduler.Options, isRemoved bool) *poolLayout {
	previous, servers := service.pools[model], service.catalog.FindPool(model)
	if isRemoved {
		servers = cmp.Or(servers, previous.servers)
	}
	if previous != nil && previous.servers == servers && previous.options == options && previous.isRemoved == isRemoved {
		return previous
	}
	layout := newPoolLayout(model, servers, service.catalog.GetVersion(), previous)
	layout.options, layout.isRemoved = options, isRemoved
	return layout
}

// updateLayouts calls build under mutex, and passes the resulting layouts on.
func (service *Service) updateLayouts(build func() map[string]*poolLayout) {
	service.mutex.Lock()
	previous := service.pools
	pools := build()
	service.pools = pools
	service.mutex.Unlock()
	for _, hosted := range service.listHosts() {
		hosted.post(hosted.refreshLayout)
	}
	for _, session := range service.listSessions() {
		session.refreshLinks()
	}
	for model, layout := range previous {
		if pools[model] != layout {
			close(layout.replaced)
		}
	}
}

// FindPool returns the servers and profiles of model, or nil.
func (service *Service) FindPool(model string) *catalog.Pool {
	if layout := service.getPools()[model]; layout != nil {
		return layout.servers
	}
	return nil
}

func (service *Service) getCatalogVersion() uint64 {
	service.mutex.RLock()
	defer service.mutex.RUnlock()
	return service.catalog.GetVersion()
}

// OpenSession starts the session of a shard that this replica leads in term. The
// replica hosts the cells designated to that shard until the session is closed.
func (service *Service) OpenSession(shard int, term uint64) *Session {
	session := newSession(service, sessionKey{shard, term})
	service.observeLeader(shard, leadership{service.options.Name, term})
	service.mutex.Lock()
	if previous := service.leaders[shard].previous; previous.term < term {
		session.predecessor = previous
	}
	service.sessions[session.key] = session
	service.mutex.Unlock()
	announcement := &Announcement{Shard: uint32(shard), Term: term}
	service.send(service.options.Name, transport.KindCellAnnouncement, announcement, urgent)
	for _, peer := range service.options.Transport.GetStatus() {
		service.send(peer.Name, transport.KindCellAnnouncement, announcement, urgent)
	}
	return session
}

// Close stops every cell and goroutine. It tells no peer, because only Session.Close proves that slots are free.
func (service *Service) Close() {
	service.mutex.Lock()
	service.cancel()
	service.mutex.Unlock()
	service.goroutines.Wait()
}

// GetStatus returns a snapshot. Its cost depends on the number of servers in hosted cells, not of jobs.
func (service *Service) GetStatus() cell.Status {
	status := cell.Status{
		RefusalCount: service.refusalCount.Load(), MoveCount: service.moveCount.Load(),
		SnapshotCount: service.snapshotCount.Load(), LeasedStartCount: service.leasedStartCount.Load(), IsIsolated: service.IsIsolated(),
	}
	for _, hosted := range service.listHosts() {
		if hostedStatus, isUsed := hosted.fetchStatus(); isUsed {
			status.Cells = append(status.Cells, hostedStatus)
		}
	}
	slices.SortFunc(status.Cells, func(left, right cell.CellStatus) int {
		return cmp.Or(cmp.Compare(left.Model, right.Model), cmp.Compare(left.Index, right.Index),
			cmp.Compare(left.Profile, right.Profile))
	})
	return status
}

// enqueueLog never blocks: it drops the record if the log has fallen behind.
func (service *Service) enqueueLog(level slog.Level, message string, arguments ...any) {
	select {
	case service.logQueue <- func() { service.options.Logger.Log(context.Background(), level, message, arguments...) }:
	default:
	}
}

func (service *Service) writeLog() {
	for {
		select {
		case write := <-service.logQueue:
			write()
		case <-service.ctx.Done():
			return
		}
	}
}

func (service *Service) runTick() {
	for shard := range service.options.ShardCount {
		if replica, term := service.options.GetLeader(shard); replica != "" {
			service.observeLeader(shard, leadership{replica, term})
		}
	}
	service.isIdleTick = !service.isIdleTick
	for _, session := range service.listSessions() {
		session.refreshLinks()
		session.runTick(service.isIdleTick)
	}
	service.checkCellReachability()
	service.catalogLag.runTick(service.getCatalogVersion())
	if service.isIdleTick {
		service.queryReadiness()
		wakeup.Send(service.isolation.sampleRequests)
	}
}

// handlePeerState acts on the transport's failure detector at once, as the elections do, not at the next tick.
func (service *Service) handlePeerState(replica string, state transport.PeerState) {
	if state == transport.Connected || service.ctx.Err() != nil {
		return
	}
	for _, hosted := range service.listHosts() {
		if state == transport.Silent {
			hosted.post(func() { hosted.handleSilentPeer(replica) })
		} else {
			hosted.post(hosted.closeCrashedSessions)
		}
	}
	for _, session := range service.listSessions() {
		session.leaveCrashedCells()
	}
}

func (service *Service) isPeerDown(replica string) bool {
	return service.options.Transport.GetPeerState(replica) == transport.Down
}

func (service *Service) isPeerConnected(replica string) bool {
	return service.options.Transport.GetPeerState(replica) == transport.Connected
}

func (service *Service) observeLeader(shard int, observed leadership) {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	if current := service.leaders[shard].current; observed.term > current.term {
		service.leaders[shard] = shardLeaders{current: observed, previous: current}
	}
}

// getCellLeader returns the last known leader of the shard that hosts a cell.
func (service *Service) getCellLeader(key cellKey) leadership {
	service.mutex.RLock()
	defer service.mutex.RUnlock()
	return service.leaders[key.getShard(len(service.leaders))].current
}

func (service *Service) getPools() map[string]*poolLayout {
	service.mutex.RLock()
	defer service.mutex.RUnlock()
	return service.pools
}

func (service *Service) listSessions() []*Session {
	service.mutex.RLock()
	defer service.mutex.RUnlock()
	return slices.Collect(maps.Values(service.sessions))
}

func (service *Service) listHosts() []*host {
	service.mutex.RLock()
	defer service.mutex.RUnlock()
	return slices.Collect(maps.Values(service.hosts))
}
