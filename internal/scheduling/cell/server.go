package cell

import "time"

// ServerState tells how a cell uses a server.
type ServerState string

const (
	// ServerHealthy offers all its slots.
	ServerHealthy ServerState = "healthy"
	// ServerWarming is in slow start and offers a growing part of its slots.
	ServerWarming ServerState = "warming"
	// ServerDown fails its health check.
	ServerDown ServerState = "down"
	// ServerEjected failed an attempt or generated too slowly, and waits for its backoff to end.
	ServerEjected ServerState = "ejected"
	// ServerOnTrial gets one request, whose outcome readmits or ejects it.
	ServerOnTrial ServerState = "trial"
	// ServerDraining finishes its attempts and gets no grants. It appears only in a ServerStatus.
	ServerDraining ServerState = "draining"
)

const (
	slowStartDuration = 4 * time.Second
	// slowStartFraction is the part of its slots that a warming server offers at first.
	slowStartFraction = 0.25
)

// server is a cell's record of a server that it owns, or on which a job or a deposed leader holds a slot.
type server struct {
	Server
	health
	isOwned bool
	// producingCount counts the running jobs whose attempt has produced a token.
	runningCount, producingCount int
	foreign                      foreignSlots
	speed                        speedWindow
	// disconnectTime is the time of the last preemption or cancellation.
	disconnectTime time.Time
	// tokenInterval is the result of the last complete speed window.
	tokenInterval time.Duration
	published     capacity
}

// capacity is a server's state as the scheduler knows it.
type capacity struct {
	isListed                bool
	slotCount, foreignCount int
}

func (value capacity) getUsableCount() int { return value.slotCount - value.foreignCount }

func (cell *cell) ensureServer(url string) *server {
	if cell.servers[url] == nil {
		cell.servers[url] = &server{Server: Server{URL: url}}
	}
	return cell.servers[url]
}

// isActive reports whether the topology lets the cell grant the server's slots.
func (server *server) isActive() bool { return server.isOwned && !server.Draining }

func (server *server) isServing() bool {
	return server.isActive() && (server.state == ServerHealthy || server.state == ServerWarming)
}

func (server *server) isGenerating(now time.Time) bool {
	return now.Sub(server.progressTime) < progressTimeout
}

// getFreeSlotCount is negative if jobs were granted slots that count as foreign.
func (server *server) getFreeSlotCount() int {
	return server.Slots - server.runningCount - len(server.foreign.slots)
}

// isOvercommitted reports whether a trial of foreign slots is running.
func (server *server) isOvercommitted() bool {
	return server.foreign.trialSlotCount > 0 && server.getFreeSlotCount() < 0
}

func (server *server) computeCapacity(now time.Time) capacity {
	foreignCount := server.foreign.getBlockedCount()
	slotCount := 0
	switch {
	case !server.isActive():
	case server.state == ServerHealthy:
		slotCount = server.Slots
	case server.state == ServerWarming:
		fraction := slowStartFraction + (1-slowStartFraction)*float64(now.Sub(server.stateTime))/float64(slowStartDuration)
		slotCount = max(1, int(fraction*float64(server.Slots)))
	case server.state == ServerOnTrial && server.isTrialOpen && server.trialJob == nil:
		slotCount = server.runningCount + foreignCount + 1
	case server.state == ServerOnTrial:
		slotCount = server.runningCount
	}
	slotCount = min(slotCount, server.Slots)
	return capacity{isListed: server.isOwned, slotCount: slotCount, foreignCount: min(foreignCount, slotCount)}
}

// publishCapacity passes any change of the server's capacity to the scheduler.
func (cell *cell) publishCapacity(server *server) {
	current := server.computeCapacity(cell.now)
	if current == server.published {
		return
	}
	cell.usableSlotCount += current.getUsableCount() - server.published.getUsableCount()
	server.published = current
	if current.isListed {
		cell.scheduler.SetServer(server.URL, current.slotCount)
		cell.scheduler.SetForeignSlots(server.URL, current.foreignCount)
	} else {
		cell.scheduler.RemoveServer(server.URL)
	}
}

func (cell *cell) countServers(matches func(*server) bool) int {
	count := 0
	for _, server := range cell.servers {
		if matches(server) {
			count++
		}
	}
	return count
}

// checkServers runs the timers of all servers.
func (cell *cell) checkServers() {
	cell.trialCandidates = cell.trialCandidates[:0]
	isUrgent := cell.scheduler.HasStandingQueue()
	for url, server := range cell.servers {
		server.foreign.advanceTimers(cell.now, isUrgent)
		if server.isOwned {
			cell.advanceHealth(server)
			cell.startDueCheck(server)
			cell.publishCapacity(server)
		} else if server.runningCount == 0 && len(server.foreign.slots) == 0 {
			delete(cell.servers, url)
		}
	}
	cell.preemptForQueuedAttempts()
	if cell.now.Sub(cell.speedWindowStart) >= speedWindowDuration {
		cell.ejectSlowServers()
	}
}
