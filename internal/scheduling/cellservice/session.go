package cellservice

import (
	"context"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/scheduling/fit"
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
		reservation.moveTo(pool.findServerLink(job.PreviousServer, job.PreviousProfile))
		return reservation
	}
	server := pool.layout.servers.FindServer(reservation.previousServer)
	if server != nil && pool.layout.profiles.RankProfile(&reservation.request, server.Profile) != fit.Unusable {
		reservation.moveTo(pool.findServerLink(server.URL, server.Profile))
	} else {
		reservation.moveTo(reservation.findDestination())
	}
	return reservation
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
		pool = &sessionPool{session: session}
		session.pools[model] = pool
		if layout := session.service.getPools()[model]; layout != nil {
			pool.applyLayout(layout)
		} else {
			pool.applyLayout(newPoolLayout(model, nil, 0, nil))
		}
	}
	return pool
}

// refreshLinks follows changes of the catalog and of the cells' hosts.
func (session *Session) refreshLinks() {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	for model, layout := range session.service.getPools() {
		switch pool := session.pools[model]; {
		case layout.isRemoved && (pool == nil || !slices.ContainsFunc(pool.links, (*cellLink).hasReservations)):
			delete(session.pools, model)
		case pool == nil:
			session.ensurePool(model)
		case pool.layout != layout:
			pool.applyLayout(layout)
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
		pool.removeUnusedLinks()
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
	pool := session.pools[key.model]
	if pool == nil || session.ctx.Err() != nil {
		return
	}
	if index, exists := pool.searchLinks(key); exists {
		pool.links[index].handleMessage(message)
	} else if message.NeedsSnapshot { // The cell learns that the session has nothing there.
		(&cellLink{pool: pool, key: key}).sendSnapshot()
	}
}
