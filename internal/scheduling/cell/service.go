// Package cell gives every generation slot one owner. A cell is a set of servers
// and the scheduler that alone grants their slots; it runs on the leader of a
// designated shard, whose term is its epoch. Each shard leader has a Session,
// which holds a Ticket for each of its requests and a link to each cell.
//
// Sessions hold the authoritative state and cells a copy. A link starts with a
// snapshot of its tickets, followed by numbered messages in both directions.
// After a gap or a change of epoch the session sends a new snapshot and ignores
// all answers to earlier ones, so a lost, late or duplicated message can neither
// leak a slot nor grant it twice.
package cell

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/cluster/transport"
)

const (
	defaultServersPerCell = 200
	// Silence is counted in executed ticks, so a pause of the local process is not attributed to a peer.
	tickInterval = 50 * time.Millisecond
	// heartbeatTickCount is the period of a link's progress reports.
	heartbeatTickCount = 4
	// silentTickCount is the silence after which either end stops relying on a link.
	silentTickCount = 14
)

// Transport is the part of *transport.Transport that a Service uses.
type Transport interface {
	HandleMessage(kind transport.Kind, handler func(from string, payload []byte))
	HandleCall(kind transport.Kind, handler func(ctx context.Context, from string, payload []byte) ([]byte, error))
	Send(to string, kind transport.Kind, payload []byte) bool
	Call(ctx context.Context, to string, kind transport.Kind, payload []byte) ([]byte, error)
	GetPeerState(name string) transport.PeerState
	GetStatus() []transport.PeerStatus
}

// Options configures a Service. The fields up to CheckHealth are required.
type Options struct {
	Name       string
	Transport  Transport
	ShardCount int
	// GetLeader returns a shard's leader and term, or "" if the leader is unknown. It is first called after Configure.
	GetLeader func(shard int) (string, uint64)
	// CheckHealth returns nil if the server answers its health check.
	CheckHealth func(ctx context.Context, model, serverURL string) error
	Logger      *slog.Logger
	// ServersPerCell is the target size of a cell. The default is 200.
	ServersPerCell int
	// LoadViewDelay delays the cells' load reports. It gains nothing in production, so it is off.
	// Turn it on to measure herding with stale views (journal/slot-ownership.md).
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
	isolation  isolationState
	readiness  readinessState

	refusalCount, moveCount, snapshotCount atomic.Uint64

	// mutex may be acquired under the mutex of a session or a cell, never the reverse.
	mutex    sync.RWMutex
	pools    map[string]*poolLayout // Copy-on-write; nil before Configure.
	leaders  []shardLeaders
	sessions map[sessionKey]*Session
	cells    map[cellInstance]*cell
}

// cellInstance names a cell in one epoch.
type cellInstance struct {
	cellKey
	epoch uint64
}

// New registers the Service's handlers with options.Transport. Call Configure next.
func New(options Options) *Service {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.ServersPerCell = cmp.Or(options.ServersPerCell, defaultServersPerCell)
	service := &Service{
		options:  options,
		leaders:  make([]shardLeaders, options.ShardCount),
		sessions: map[sessionKey]*Session{},
		cells:    map[cellInstance]*cell{},
	}
	service.ctx, service.cancel = context.WithCancel(context.Background())
	registerHandler(service, kindSessionMessage, service.routeSessionMessage)
	registerHandler(service, kindCellMessage, service.routeCellMessage)
	registerHandler(service, kindAnnouncement, service.handleAnnouncement)
	registerHandler(service, kindCapacityProbe, service.handleCapacityProbe)
	options.Transport.HandleCall(kindServerSample, service.handleServerSample)
	return service
}

// Configure applies topology to running sessions and cells. Replicas may disagree on it.
func (service *Service) Configure(topology Topology) {
	pools := map[string]*poolLayout{}
	for _, pool := range topology.Pools {
		pools[pool.Model] = newPoolLayout(pool, service.options.ServersPerCell)
	}
	service.mutex.Lock()
	for model, previous := range service.pools {
		if pools[model] == nil {
			removed := *previous
			removed.isRemoved = true
			pools[model] = &removed
		}
	}
	if service.pools == nil && service.ctx.Err() == nil {
		service.goroutines.Go(func() { runPeriodically(service.ctx, tickInterval, service.runTick) })
		service.goroutines.Go(func() { runPeriodically(service.ctx, sampleInterval, service.sampleServers) })
	}
	service.pools = pools
	service.mutex.Unlock()
	for _, hosted := range service.listCells() {
		hosted.update(hosted.refreshLayout)
	}
	for _, session := range service.listSessions() {
		session.refreshLinks()
	}
}

// OpenSession starts the session of a shard that this replica leads in term. The
// replica hosts the cells designated to that shard until the session is closed.
func (service *Service) OpenSession(shard int, term uint64) *Session {
	session := &Session{service: service, key: sessionKey{shard, term}, pools: map[string]*sessionPool{}}
	session.ctx, session.cancel = context.WithCancel(service.ctx)
	service.observeLeader(shard, leadership{service.options.Name, term})
	service.mutex.Lock()
	if previous := service.leaders[shard].previous; previous.term < term {
		session.predecessor = previous
	}
	service.sessions[session.key] = session
	service.mutex.Unlock()
	announcement := &Announcement{Shard: uint32(shard), Term: term}
	service.send(service.options.Name, kindAnnouncement, announcement)
	for _, peer := range service.options.Transport.GetStatus() {
		service.send(peer.Name, kindAnnouncement, announcement)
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

func runPeriodically(ctx context.Context, interval time.Duration, run func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			run()
		}
	}
}

func (service *Service) runTick() {
	for shard := range service.options.ShardCount {
		if replica, term := service.options.GetLeader(shard); replica != "" {
			service.observeLeader(shard, leadership{replica, term})
		}
	}
	for _, session := range service.listSessions() {
		session.refreshLinks()
		session.runTick()
	}
	service.checkCellReachability()
	service.probeCapacity()
}

func (service *Service) observeLeader(shard int, observed leadership) {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	if current := service.leaders[shard].current; observed.term > current.term {
		service.leaders[shard] = shardLeaders{current: observed, previous: current}
	}
}

// getHost returns the last known host of a cell.
func (service *Service) getHost(key cellKey) leadership {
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

func (service *Service) listCells() []*cell {
	service.mutex.RLock()
	defer service.mutex.RUnlock()
	return slices.Collect(maps.Values(service.cells))
}
