package cell

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"
)

// Session is a shard leader's access to the cells for one term. All methods are safe for concurrent use.
type Session struct {
	service     *Service
	key         sessionKey
	predecessor leadership
	ctx         context.Context
	cancel      context.CancelFunc

	mutex sync.Mutex // Guards the session and its pools, links and tickets.
	pools map[string]*sessionPool
	// recoveryTime is zero before MarkRecovered. Nothing is sent until then.
	recoveryTime               time.Time
	lastSerial, lastGeneration uint64
	tickCount                  int
}

// sessionPool is a session's view of one pool.
type sessionPool struct {
	session *Session
	model   string
	// links is indexed by cell.
	links []*cellLink
	// predecessorServers lists the server of each attempt that the previous leader left open.
	predecessorServers []string
}

// Enqueue queues a request that an earlier leader accepted. It never refuses and never blocks.
func (session *Session) Enqueue(job Job, runner Runner) *Ticket {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	pool := session.ensurePool(job.Spec.Model)
	ticket := newTicket(pool, job, runner, ticketWaiting)
	if job.PreviousAttemptOpen {
		pool.predecessorServers = append(pool.predecessorServers, job.PreviousServer)
	}
	if job.PreviousServer != "" {
		ticket.moveTo(pool.links[findServerCell(job.PreviousServer, len(pool.links))])
	} else {
		ticket.moveTo(pool.getAffineLink(ticket))
	}
	return ticket
}

// MarkRecovered reports that every inherited request has been enqueued, and sends the session's state to the cells.
func (session *Session) MarkRecovered() {
	session.mutex.Lock()
	session.recoveryTime = time.Now()
	session.mutex.Unlock()
	session.refreshLinks()
}

// Close frees the session's slots and stops the cells that it hosts. The caller has closed its connections to the servers.
func (session *Session) Close() {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	for link := range session.iterateLinks() {
		link.send(&SessionMessage{Closed: true})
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
		} else if pool := session.pools[model]; pool != nil && !slices.ContainsFunc(pool.links, (*cellLink).hasTickets) {
			delete(session.pools, model)
		}
	}
	for link := range session.iterateLinks() {
		if link.host != session.service.getHost(link.key) {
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
			link.sendProgress()
		}
	}
}

func (session *Session) runTick() {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	session.tickCount++
	for link := range session.iterateLinks() {
		link.silentTickCount++
		link.applyLoadReports()
		link.moveStrandedTickets()
		if (session.tickCount+link.key.index)%heartbeatTickCount == 0 {
			link.sendProgress()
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

// setCellCount moves each running ticket to the cell that owns its server among cellCount cells. The snapshot
// that takes a ticket from its old cell also stops that cell's grants on the server (see cell.refreshOwnership).
func (pool *sessionPool) setCellCount(cellCount int) {
	links := pool.links
	for index := len(links); index < cellCount; index++ {
		links = append(links, &cellLink{pool: pool, key: cellKey{pool.model, index}, tickets: map[uint64]*Ticket{}})
	}
	pool.links = slices.Clip(links[:cellCount])
	for _, link := range links {
		for _, ticket := range slices.Collect(maps.Values(link.tickets)) {
			destination := link
			if ticket.state == ticketRunning {
				destination = links[findServerCell(ticket.server, cellCount)]
			} else if link.key.index >= cellCount {
				destination = pool.getAffineLink(ticket)
			}
			if destination != link {
				ticket.attachTo(destination)
			}
		}
	}
	for _, link := range links {
		link.sendSnapshot()
	}
}
