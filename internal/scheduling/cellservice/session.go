package cellservice

import (
	"context"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/scheduling/cell"
)

// Session is a shard leader's access to the cells for one term. All methods are safe for concurrent use.
type Session struct {
	service     *Service
	key         sessionKey
	predecessor leadership
	ctx         context.Context
	cancel      context.CancelFunc

	mutex  sync.Mutex // Guards the session and its pools, links and reservations.
	pools  map[string]*sessionPool
	random *rand.Rand
	// recoveryTime is zero before MarkRecovered. Nothing is sent until then.
	recoveryTime               time.Time
	lastSerial, lastGeneration uint64
}

// sessionPool is a session's view of one pool.
type sessionPool struct {
	session *Session
	model   string
	// links is indexed by cell.
	links []*cellLink
	// roundTrip is the recent mean time for which Reserve waited for a cell.
	roundTrip time.Duration
	liveKeys  cell.KeyCounter
	// loads is the buffer of listLoads.
	loads []cell.Load
}

func newSession(service *Service, key sessionKey) *Session {
	session := &Session{service: service, key: key, pools: map[string]*sessionPool{}, random: rand.New(rand.NewPCG(rand.Uint64(), 0))}
	session.ctx, session.cancel = context.WithCancel(service.ctx)
	return session
}

// Enqueue queues a request that an earlier leader accepted. It never refuses and never blocks.
func (session *Session) Enqueue(job Job, claimant Claimant) *SlotReservation {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	pool := session.ensurePool(job.Spec.Model)
	reservation := newReservation(pool, job, claimant, stateWaiting)
	if job.LostAttempt != nil {
		pool.recordOrphan(job.LostAttempt, job.Spec)
	}
	if job.IsRunning {
		reservation.state, reservation.server = stateRunning, job.PreviousServer
	}
	if job.PreviousServer != "" {
		reservation.moveTo(pool.findServerLink(job.PreviousServer))
	} else {
		reservation.moveTo(pool.getAffineLink(reservation))
	}
	return reservation
}

func (pool *sessionPool) findServerLink(server string) *cellLink {
	return pool.links[cell.FindServerCell(server, len(pool.links))]
}

// MarkRecovered reports that every inherited request has been enqueued, and sends the session's state to the cells.
func (session *Session) MarkRecovered() {
	session.mutex.Lock()
	session.recoveryTime = time.Now()
	session.mutex.Unlock()
	session.refreshLinks()
}

// Close stops the cells that the session hosts, and leaves its slots to the shard's next leader.
func (session *Session) Close() {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	mayHoldConnections := session.service.mayHoldConnections(session.key.shard)
	for link := range session.iterateLinks() {
		link.send(&SessionMessage{Closed: true, KeepsSlots: mayHoldConnections}, urgent)
	}
	session.cancel()
	session.service.mutex.Lock()
	defer session.service.mutex.Unlock()
	delete(session.service.sessions, session.key)
}

func (session *Session) iterateLinks() iter.Seq[*cellLink] {
	return func(yield func(*cellLink) bool) {
		for _, pool := range session.pools {
			for _, link := range pool.links {
				if !yield(link) {
					return
				}
			}
		}
	}
}

func (session *Session) ensurePool(model string) *sessionPool {
	pool := session.pools[model]
	if pool == nil {
		pool = &sessionPool{session: session, model: model}
		session.pools[model] = pool
		cellCount := 1
		if layout := session.service.getPools()[model]; layout != nil {
			cellCount = layout.cellCount
		}
		pool.setCellCount(cellCount)
	}
	return pool
}

// refreshLinks follows changes of the topology and of the cells' hosts.
func (session *Session) refreshLinks() {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	for model, layout := range session.service.getPools() {
		if !layout.isRemoved {
			session.ensurePool(model)
		} else if pool := session.pools[model]; pool != nil && !slices.ContainsFunc(pool.links, (*cellLink).hasReservations) {
			delete(session.pools, model)
		}
	}
	for link := range session.iterateLinks() {
		if link.host != session.service.getCellLeader(link.key) {
			link.sendSnapshot()
		}
	}
}

// probeLinks makes the cells of shard ask for any snapshot that reached their host before it could start them.
func (session *Session) probeLinks(shard int) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	for link := range session.iterateLinks() {
		if link.nextInboundSequence == 0 && link.key.getShard(session.service.options.ShardCount) == shard {
			link.sendHeartbeat(urgent)
		}
	}
}

func (session *Session) runTick(isIdleTick bool) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	for link := range session.iterateLinks() {
		link.runTick(isIdleTick)
	}
	for _, pool := range session.pools {
		pool.recordSettledContexts()
	}
}

// leaveCrashedCells moves the requests that wait for a cell whose host refuses connections.
func (session *Session) leaveCrashedCells() {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	for link := range session.iterateLinks() {
		if !session.service.isPeerDown(link.host.replica) {
			continue
		}
		link.rebalanceReservations()
		for _, reservation := range link.reservations {
			reservation.wakeReserve()
		}
	}
}

func (session *Session) handleMessage(message *CellMessage) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	key := message.Header.getCellKey()
	switch pool := session.pools[key.model]; {
	case pool == nil || session.ctx.Err() != nil:
	case key.index < len(pool.links):
		pool.links[key.index].handleMessage(message)
	case message.NeedsSnapshot: // A cell beyond the cell count may have missed its last snapshot.
		(&cellLink{pool: pool, key: key}).sendSnapshot()
	}
}

// setCellCount moves each running reservation to the cell that owns its server among cellCount cells. The snapshot
// that takes a reservation from its old cell also stops that cell's grants on the server (see host.refreshOwnership).
func (pool *sessionPool) setCellCount(cellCount int) {
	links, previousCount := pool.links, len(pool.links)
	for index := len(links); index < cellCount; index++ {
		links = append(links, &cellLink{pool: pool, key: cellKey{pool.model, index}, reservations: map[uint64]*SlotReservation{}})
	}
	pool.links = slices.Clip(links[:cellCount])
	for _, link := range links {
		orphans := link.orphans
		link.orphans = nil
		for _, orphan := range orphans {
			pool.addOrphan(orphan)
		}
		for _, reservation := range slices.Collect(maps.Values(link.reservations)) {
			destination := link
			if reservation.state == stateRunning {
				destination = pool.findServerLink(reservation.server)
			} else if link.key.index >= cellCount {
				destination = pool.getAffineLink(reservation)
			} else if index := pool.session.random.IntN(cellCount); index >= previousCount && reservation.state == stateWaiting {
				destination = links[index] // A new cell takes its share of the servers, and so of the waiting jobs.
			}
			if destination != link {
				reservation.attachTo(destination)
			}
		}
	}
	for _, link := range links {
		link.isHealthStale = true
		link.sendSnapshot()
	}
}
