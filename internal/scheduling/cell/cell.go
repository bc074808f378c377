package cell

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/scheduling/scheduler"
)

const (
	// recoveryTimeout bounds a new cell's wait for the snapshots of all shards.
	recoveryTimeout = 500 * time.Millisecond
	// idleTickCount is the time without a heartbeat after which a cell stops.
	idleTickCount = 200
	// degradedFraction is the usable fraction of the configured slots below which a cell is degraded.
	degradedFraction = 0.9
)

// cell grants the slots of its servers during one epoch. All changes go through update.
type cell struct {
	cellInstance
	service *Service
	logger  *slog.Logger
	ctx     context.Context
	cancel  context.CancelFunc

	mutex sync.Mutex // Guards the remaining fields and the cell's links, jobs and servers.
	// now is the time of the current update.
	now       time.Time
	scheduler *scheduler.Scheduler
	wakeTimer *time.Timer
	wakeTime  time.Time
	// recoveryDeadline is zero once the cell grants slots.
	recoveryDeadline time.Time
	// deferredJobs await an admission decision, in arrival order.
	deferredJobs  []*job
	idleTickCount int

	// links holds the link to the latest known session of each shard.
	links           []*sessionLink
	unflushedLinks  []*sessionLink
	deposedSessions map[sessionKey]deposedSession
	jobs            map[scheduler.JobID]*job
	delayedRetries  []delayedRetry
	lastJobID       scheduler.JobID

	layout *poolLayout
	// The cell owns the servers that all cellCounts assign to it. From moveDeadline on they equal liveCellCounts.
	cellCounts, liveCellCounts []int
	moveDeadline               time.Time
	servers                    map[string]*server
	// health is immutable, and replaced when it changes.
	health *HealthReport
	// trialCandidates lists servers that await a trial job.
	trialCandidates                      []*server
	usableSlotCount, configuredSlotCount int
	speedWindowStart                     time.Time
	ejectionCount                        uint64
}

func newCell(ctx context.Context, service *Service, instance cellInstance, layout *poolLayout) *cell {
	now := time.Now()
	created := &cell{
		cellInstance:     instance,
		service:          service,
		logger:           service.options.Logger.With("model", instance.model, "cell", instance.index, "epoch", instance.epoch),
		scheduler:        scheduler.New(layout.Scheduler, now),
		wakeTimer:        time.NewTimer(recoveryTimeout),
		recoveryDeadline: now.Add(recoveryTimeout),
		deposedSessions:  map[sessionKey]deposedSession{},
		jobs:             map[scheduler.JobID]*job{},
		layout:           layout,
		servers:          map[string]*server{},
		speedWindowStart: now,
	}
	for shard := range service.options.ShardCount {
		created.links = append(created.links, &sessionLink{key: sessionKey{shard: shard}, state: linkClosed})
	}
	created.ctx, created.cancel = context.WithCancel(ctx)
	return created
}

// run drives the cell's timers until its host's session ends or no session uses it.
func (cell *cell) run() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	defer cell.wakeTimer.Stop()
	for {
		select {
		case <-ticker.C:
			cell.update(cell.runTick)
		case <-cell.wakeTimer.C:
			cell.update(func() { cell.wakeTime = time.Time{} })
		case <-cell.ctx.Done():
			cell.notifyStop()
			return
		}
	}
}

// notifyStop makes the sessions avoid the cell without waiting for a timeout.
func (cell *cell) notifyStop() {
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	for _, link := range cell.links {
		if link.state == linkSynchronized {
			cell.requestSnapshot(link.replica, link.key, link.generation)
		}
	}
}

// update applies change, runs the scheduler and sends each session one message with its decisions.
func (cell *cell) update(change func()) {
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	if cell.ctx.Err() != nil {
		return
	}
	cell.now = time.Now()
	change()
	if cell.isRecovering() {
		cell.checkRecovery()
	}
	if !cell.isRecovering() {
		cell.decideAdmissions()
		cell.runScheduler()
	}
	cell.flushLinks()
}

func (cell *cell) isRecovering() bool { return !cell.recoveryDeadline.IsZero() }

func (cell *cell) checkRecovery() {
	isIncomplete := slices.ContainsFunc(cell.links, func(link *sessionLink) bool { return link.state == linkClosed })
	if isIncomplete && cell.now.Before(cell.recoveryDeadline) {
		return
	}
	cell.logger.Info("cell started", "job_count", len(cell.jobs), "all_shards_reported", !isIncomplete)
	cell.recoveryDeadline = time.Time{}
	cell.inheritDownServers()
	cell.markAllLinks()
}

func (cell *cell) runScheduler() {
	decisions := cell.scheduler.Schedule(cell.now)
	for _, grant := range decisions.Grants {
		cell.occupySlot(cell.jobs[grant.Job], cell.servers[grant.Server])
	}
	// All grants are recorded first, so that no job is redirected to a slot granted in the same step.
	for _, grant := range decisions.Grants {
		cell.sendGrant(cell.jobs[grant.Job])
	}
	for _, id := range decisions.Preemptions {
		cell.addDecision(cell.jobs[id], &Decision{Action: Decision_PREEMPT})
	}
	if wakeTime := decisions.WakeTime; !wakeTime.IsZero() && (cell.wakeTime.IsZero() || wakeTime.Before(cell.wakeTime)) {
		cell.wakeTime = wakeTime
		cell.wakeTimer.Reset(wakeTime.Sub(cell.now))
	}
}

func (cell *cell) runTick() {
	for _, link := range cell.links {
		cell.checkLink(link)
	}
	cell.checkDeposedSessions()
	cell.refreshOwnership()
	cell.checkServers()
	cell.refreshHealthReport()
	cell.requeueDueRetries()
	if cell.idleTickCount++; cell.idleTickCount >= idleTickCount {
		cell.cancel()
	}
}

func (cell *cell) flushLinks() {
	for _, link := range cell.unflushedLinks {
		if link.state == linkSynchronized {
			message := cell.buildLoadReport()
			message.Header = newHeader(cell.cellKey, cell.epoch, link.key, link.generation, link.nextOutboundSequence)
			message.Decisions = link.decisions
			if !cell.isRecovering() && link.health != cell.health {
				message.Health, link.health = cell.health, cell.health
			}
			link.nextOutboundSequence++
			cell.service.send(link.replica, kindCellMessage, message)
		}
		link.decisions, link.isUnflushed = link.decisions[:0], false
	}
	cell.unflushedLinks = cell.unflushedLinks[:0]
}

func (cell *cell) buildLoadReport() *CellMessage {
	message := &CellMessage{Load: cell.scheduler.GetLoad(), Recovering: cell.isRecovering(), CellCount: uint32(cell.layout.cellCount)}
	if !math.IsInf(message.Load, 1) {
		message.UsableSlotCount = uint32(cell.usableSlotCount)
	}
	message.Degraded = float64(message.UsableSlotCount) <= degradedFraction*float64(cell.configuredSlotCount)
	return message
}
