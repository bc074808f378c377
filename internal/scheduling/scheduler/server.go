package scheduler

const (
	// suspensionDuration is the time without grants to a server after it failed or refused an attempt.
	suspensionDuration seconds = 0.25
	// disconnectLatency allows for a closed connection to be noticed by the server.
	disconnectLatency seconds = 0.02
	// slowTokenInterval sets the release delay until a speed has been measured.
	slowTokenInterval seconds = 0.1
	// maxLearnedReleaseDelay bounds the release delay that SERVER_BUSY answers can cause.
	maxLearnedReleaseDelay seconds = 3
)

// serverRecord accounts for one server's slots.
type serverRecord struct {
	name string
	// slotCount is the number of usable slots, which may be below the number in use.
	slotCount                                  int
	runningCount, releasingCount, foreignCount int
	longCount, freeCount                       int
	isListed, hasReleasedLate                  bool
	speed                                      speedEstimator
	// lastRelease is the most recent slot release that has completed.
	lastRelease              *slotRelease
	loadNode, suspensionNode queueNode[serverRecord]
}

// slotRelease is a slot that the server may still hold after a disconnect.
type slotRelease struct {
	server         *serverRecord
	disconnectTime seconds
	node           queueNode[slotRelease]
}

// SetServer adds a server or changes its number of usable slots. Jobs that run on it are unaffected.
func (scheduler *Scheduler) SetServer(name string, usableSlotCount int) {
	scheduler.resizeServer(name, max(0, usableSlotCount), true)
}

// RemoveServer ends grants to a server. Its jobs stay until they are finished or requeued.
func (scheduler *Scheduler) RemoveServer(name string) {
	scheduler.SetForeignSlots(name, 0)
	scheduler.resizeServer(name, 0, false)
}

// SetForeignSlots sets the number of a server's slots that are held by something other than this scheduler's jobs.
func (scheduler *Scheduler) SetForeignSlots(name string, slotCount int) {
	if server := scheduler.servers[name]; server != nil {
		foreignCount := max(0, slotCount)
		scheduler.foreignCount += foreignCount - server.foreignCount
		server.foreignCount = foreignCount
		scheduler.indexServer(server)
	}
}

func (scheduler *Scheduler) resizeServer(name string, slotCount int, isListed bool) {
	server := scheduler.ensureServer(name)
	scheduler.slotCount += slotCount - server.slotCount
	server.slotCount, server.isListed = slotCount, isListed
	scheduler.indexServer(server)
}

func (scheduler *Scheduler) ensureServer(name string) *serverRecord {
	server := scheduler.servers[name]
	if server == nil {
		server = &serverRecord{name: name}
		server.loadNode.item, server.suspensionNode.item = server, server
		scheduler.servers[name] = server
	}
	return server
}

// indexServer updates the free slot counts and the placement order after any change to server.
func (scheduler *Scheduler) indexServer(server *serverRecord) {
	usedCount := server.runningCount + server.releasingCount + server.foreignCount
	freeCount := max(0, server.slotCount-usedCount)
	if server.suspensionNode.queue != nil {
		freeCount = 0
	}
	scheduler.freeCount += freeCount - server.freeCount
	server.freeCount = freeCount
	if freeCount > 0 {
		scheduler.availableServers.setKey(&server.loadNode, float64(usedCount+1)/float64(server.slotCount))
	} else {
		server.loadNode.remove()
	}
	if !server.isListed && usedCount == 0 {
		server.suspensionNode.remove()
		delete(scheduler.servers, server.name)
	}
}

// getCapacity returns the number of slots that jobs can use.
func (scheduler *Scheduler) getCapacity() int {
	return max(scheduler.freeCount, scheduler.slotCount-scheduler.foreignCount)
}

// selectServer returns the server that holds the job's prefix if it has a free
// slot, and otherwise the least-loaded one. At least one slot must be free.
func (scheduler *Scheduler) selectServer(job *jobRecord) *serverRecord {
	if !scheduler.options.DisableAffinity {
		for _, name := range [...]string{job.previousServer, scheduler.affinity.findValue(job.affinityKey)} {
			if server := scheduler.servers[name]; server != nil && server.freeCount > 0 && name != job.avoidedServer {
				return server
			}
		}
	}
	server := scheduler.availableServers.getFirst()
	if server.name == job.avoidedServer && scheduler.availableServers.Len() > 1 {
		return scheduler.availableServers.getSecond()
	}
	return server
}

// getBaseReleaseDelay returns the time for which a server with the given token interval may hold a slot after a disconnect.
func (scheduler *Scheduler) getBaseReleaseDelay(tokenInterval seconds) seconds {
	return max(1.5*tokenInterval, scheduler.options.ReleaseDelay.Seconds()) + disconnectLatency
}

// getReleaseDelay also covers the servers that have released a slot late.
func (scheduler *Scheduler) getReleaseDelay() seconds {
	return max(scheduler.getBaseReleaseDelay(scheduler.getTokenInterval()), scheduler.learnedReleaseDelay.getValue(scheduler.now))
}

func (scheduler *Scheduler) beginRelease(server *serverRecord) {
	release := &slotRelease{server: server, disconnectTime: scheduler.now}
	release.node.item = release
	server.releasingCount++
	delay := scheduler.getBaseReleaseDelay(server.speed.getInterval(scheduler.speed.getInterval(slowTokenInterval)))
	if server.hasReleasedLate {
		delay = max(delay, scheduler.getReleaseDelay())
	}
	scheduler.releases.setKey(&release.node, scheduler.now+delay)
}

// learnReleaseDelay raises the release delay if server refused a slot that a disconnect had vacated shortly before.
func (scheduler *Scheduler) learnReleaseDelay(server *serverRecord) {
	if server.lastRelease == nil {
		return
	}
	elapsed := scheduler.now - server.lastRelease.disconnectTime
	server.lastRelease = nil
	if elapsed < maxLearnedReleaseDelay {
		server.hasReleasedLate = true
		delay := max(min(2*elapsed, maxLearnedReleaseDelay), scheduler.learnedReleaseDelay.getValue(scheduler.now))
		scheduler.learnedReleaseDelay.setValue(delay, scheduler.now)
	}
}

func (scheduler *Scheduler) expireServerTimers() {
	for scheduler.releases.getFirstKey() <= scheduler.now {
		release := scheduler.releases.getFirst()
		release.node.remove()
		release.server.releasingCount--
		release.server.lastRelease = release
		scheduler.indexServer(release.server)
	}
	for scheduler.suspendedServers.getFirstKey() <= scheduler.now {
		server := scheduler.suspendedServers.getFirst()
		server.suspensionNode.remove()
		scheduler.indexServer(server)
	}
}
