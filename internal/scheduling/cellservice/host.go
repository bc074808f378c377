package cellservice

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/panics"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/scheduler"
)

// idleTimeout stops a cell that no session uses.
const idleTimeout = 3 * failoverTimeout

// host runs one cell during one epoch. It turns the sessions' messages into inputs, and the cell's decisions into messages.
type host struct {
	cellInstance
	service        *Service
	ctx            context.Context
	cancel         context.CancelFunc
	inbox          chan func()
	statusRequests chan chan cell.CellStatus
	isReady        atomic.Bool

	// Only the goroutine of run uses the remaining fields.
	cell *cell.Cell
	// inputs awaits the next step.
	inputs   []cell.Input
	tickTime time.Time
	// recoveryDeadline is zero once the cell grants slots.
	recoveryDeadline time.Time
	idleDuration     time.Duration

	// links holds the link to the latest known session of each shard.
	links []*sessionLink
	// holderReplicas holds the replica of each session that has left orphans or is unreachable.
	holderReplicas map[sessionKey]string
	jobs           map[scheduler.JobID]*hostedJob
	leases         map[scheduler.JobID]*hostedLease
	lastJobID      scheduler.JobID
	// health is immutable, and replaced when it changes.
	health *HealthReport

	// sources is the last cell.SetSources.
	sources   cell.SetSources
	layout    *poolLayout
	seed      uint64
	ownership ownership
	// isOwnershipStale makes the next step call refreshOwnership.
	isOwnershipStale bool
	// configuration and laterAssignments describe the last cell.Configure.
	configuration    cellConfiguration
	laterAssignments []*Assignment
}

func newHost(ctx context.Context, service *Service, instance cellInstance, layout *poolLayout) *host {
	now := time.Now()
	created := &host{
		cellInstance:     instance,
		service:          service,
		inbox:            make(chan func(), queueSize),
		statusRequests:   make(chan chan cell.CellStatus),
		tickTime:         cell.ComputeTickTime(now),
		recoveryDeadline: now.Add(silenceTimeout),
		holderReplicas:   map[sessionKey]string{},
		jobs:             map[scheduler.JobID]*hostedJob{},
		leases:           map[scheduler.JobID]*hostedLease{},
		layout:           layout,
		seed:             rand.Uint64(),
		isOwnershipStale: true,
	}
	created.cell = cell.New(created.getSchedulerOptions(), now)
	for shard := range service.options.ShardCount {
		created.links = append(created.links, &sessionLink{key: sessionKey{shard: shard}, state: linkClosed})
	}
	created.ctx, created.cancel = context.WithCancel(ctx)
	return created
}

// post queues handle for the host's goroutine, or drops it if the inbox is full. The links and the tick recover from that.
func (host *host) post(handle func()) {
	select {
	case host.inbox <- handle:
	default:
	}
}

// run serves the cell until its shard's session ends or no session uses it.
func (host *host) run() {
	wakeTime := host.tickTime
	timer := time.NewTimer(time.Until(wakeTime))
	defer timer.Stop()
	for {
		var statusReply chan cell.CellStatus
		select {
		case handle := <-host.inbox:
			handle()
		case statusReply = <-host.statusRequests:
		case <-timer.C:
			wakeTime = time.Time{}
		case <-host.ctx.Done():
		}
		if host.ctx.Err() != nil {
			host.notifyStop()
			return
		}
		for range len(host.inbox) {
			(<-host.inbox)()
		}
		if nextTime := host.runStep(time.Now()); wakeTime.IsZero() || nextTime.Before(wakeTime) {
			wakeTime = nextTime
			timer.Reset(time.Until(wakeTime))
		}
		if statusReply != nil {
			status := host.cell.GetStatus()
			status.CatalogVersion = host.ownership.version
			statusReply <- status
		}
	}
}

// runStep passes the collected inputs to the cell, sends each session one message, and returns the time of the next step.
func (host *host) runStep(now time.Time) time.Time {
	isTickDue := !now.Before(host.tickTime)
	if isTickDue {
		host.tickTime = cell.ComputeTickTime(now)
		host.runTick()
	}
	if host.isOwnershipStale {
		host.isOwnershipStale = false
		host.refreshOwnership()
	}
	if host.isRecovering() {
		host.checkRecovery(now)
	}
	var output *cell.Output
	if err := panics.Catch(func() { output = host.cell.Step(now, host.inputs...) }); err != nil {
		host.stopAfterPanic(err)
		return now
	}
	clear(host.inputs)
	host.inputs = host.inputs[:0]
	for _, decision := range output.Decisions {
		host.addDecision(decision)
	}
	for _, check := range output.Checks {
		host.startCheck(check)
	}
	for _, serverURL := range output.Pings {
		host.startPing(serverURL)
	}
	for _, outage := range output.Outages {
		host.service.options.ReportOutage(host.model, outage.Server, outage.Epoch)
	}
	for _, event := range output.Events {
		host.enqueueLog("server state changed", "server", event.Server, "state", event.State, "cause", event.Cause)
	}
	if isTickDue || !host.isReady.Load() {
		host.isReady.Store(host.cell.HasVerifiedCapacity() && !host.layout.isRemoved)
	}
	if isTickDue {
		host.refreshHealthReport()
		host.reportExcludedJobs()
		host.probeHolders()
	}
	host.flushLinks()
	wakeTimes := []time.Time{output.WakeTime, host.tickTime}
	if host.isRecovering() {
		wakeTimes = append(wakeTimes, host.recoveryDeadline)
	}
	return slices.MinFunc(wakeTimes, time.Time.Compare)
}

func (host *host) addInput(input cell.Input) { host.inputs = append(host.inputs, input) }

func (host *host) runTick() {
	host.refreshSources()
	host.closeCrashedSessions()
	for _, link := range host.links {
		host.checkSilence(link)
	}
	host.refreshLayout()
	host.findUnlinkedSessions()
	if host.idleDuration += cell.TickInterval; host.idleDuration >= idleTimeout {
		host.cancel()
	}
}

func (host *host) isRecovering() bool { return !host.recoveryDeadline.IsZero() }

func (host *host) checkRecovery(now time.Time) {
	isIncomplete := slices.ContainsFunc(host.links, func(link *sessionLink) bool { return link.state == linkClosed })
	if isIncomplete && now.Before(host.recoveryDeadline) {
		return
	}
	host.enqueueLog("cell started", "job_count", len(host.jobs), "all_shards_reported", !isIncomplete)
	host.recoveryDeadline = time.Time{}
	var start cell.Start
	for _, link := range host.links {
		start.DownServers = append(start.DownServers, link.health.GetDownServers()...)
		start.EjectedServers = append(start.EjectedServers, link.health.GetEjectedServers()...)
		link.markUnflushed(urgent)
	}
	start.DownServers, start.EjectedServers = buildSortedSet(start.DownServers), buildSortedSet(start.EjectedServers)
	host.addInput(start)
	if host.service.hasSilentPeer() {
		host.addInput(cell.PingAll{})
	}
	host.health = &HealthReport{DownServers: start.DownServers, EjectedServers: start.EjectedServers}
}

func (host *host) refreshHealthReport() {
	down, ejected := host.cell.ListFailedServers()
	if !host.isRecovering() &&
		(!slices.Equal(down, host.health.DownServers) || !slices.Equal(ejected, host.health.EjectedServers)) {
		host.health = &HealthReport{DownServers: down, EjectedServers: ejected}
	}
}

func (host *host) refreshLayout() {
	host.layout, host.isOwnershipStale = host.service.getPools()[host.model], true
}

// refreshSources tells the cell which replica leads each shard.
func (host *host) refreshSources() {
	var zones map[string]string
	if mapZones := host.service.options.MapZones; mapZones != nil {
		zones = mapZones()
	}
	sources := make(cell.SetSources, len(host.links))
	for shard, link := range host.links {
		sources[shard] = cell.Source{Name: link.replica, Zone: zones[link.replica]}
	}
	if !slices.Equal(sources, host.sources) {
		host.sources = sources
		host.addInput(sources)
	}
}

func buildSortedSet(values []string) []string {
	slices.Sort(values)
	return slices.Compact(values)
}

func (host *host) startCheck(check cell.Check) {
	host.service.goroutines.Go(func() {
		ctx, cancel := timing.WithScheduledTimeout(host.ctx, cmp.Or(check.Timeout, cell.CheckTimeout))
		defer cancel()
		host.deliverInput(host.service.options.CheckServer(ctx, host.model, check))
	})
}

// notifyStop makes the sessions avoid the cell without waiting for a timeout.
func (host *host) notifyStop() {
	for _, link := range host.links {
		if link.state == linkSynchronized {
			host.requestSnapshot(link.replica, link.key, link.generation, urgent)
		}
	}
}

// fetchStatus returns false if the cell has stopped, or only waits to do so.
func (host *host) fetchStatus() (status cell.CellStatus, isUsed bool) {
	reply := make(chan cell.CellStatus, 1)
	select {
	case host.statusRequests <- reply:
	case <-host.ctx.Done():
		return status, false
	}
	select {
	case status = <-reply:
	case <-host.ctx.Done():
		return status, false
	}
	status.Model, status.Profile, status.Index, status.Epoch = host.model, host.profile, host.index, host.epoch
	status.Shard = host.getShard(host.service.options.ShardCount)
	isEmpty := len(status.Servers)+status.QueuedCount+status.PausedCount+status.YieldedCount == 0
	return status, !isEmpty || host.service.getPools()[host.model].findCell(host.cellKey) != nil
}

func (host *host) enqueueLog(message string, arguments ...any) {
	identity := []any{"model", host.model, "cell", host.index, "profile", host.profile.String(), "epoch", host.epoch}
	host.service.enqueueLog(slog.LevelInfo, message, append(identity, arguments...)...)
}
