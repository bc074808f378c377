// Package cell gives every generation slot one owner. A cell is a set of servers of one profile, their capacity, and
// the scheduler that alone grants their slots.
//
// A Cell is a state machine: Step takes the time and inputs and returns decisions. It has no mutex, clock, goroutine or
// global randomness, so equal inputs produce equal outputs, in package cellservice and in the simulator alike.
package cell

import (
	"math/rand/v2"
	"time"

	"lengthwise/internal/scheduling/scheduler"
)

// TickInterval is the period of progress reports, and the resolution of the timers of server health.
const TickInterval = 200 * time.Millisecond

// ComputeTickTime returns the first multiple of TickInterval after now, so that the ticks of a process share one wake-up.
func ComputeTickTime(now time.Time) time.Time {
	return now.Add(now.Truncate(TickInterval).Sub(now) + TickInterval) // Add keeps the monotonic reading.
}

// Cell grants the slots of its servers. It is not safe for concurrent use.
type Cell struct {
	scheduler *scheduler.Scheduler
	maxWait   time.Duration
	random    *rand.Rand
	// now is the time of the current step, and output its result.
	now      time.Time
	output   Output
	tickTime time.Time
	// isStarted is set by Start. Until then the cell collects jobs and decides nothing.
	isStarted bool
	// expectsServers and idleCheckInterval are those of the last Configure.
	expectsServers    bool
	idleCheckInterval time.Duration
	// lastJobTime is the last time at which the cell had a job.
	lastJobTime time.Time

	jobs map[scheduler.JobID]*job
	// currentJobID is 0 except during the input or the admission of one job.
	currentJobID scheduler.JobID
	// deferredJobs have yet to be passed to the scheduler, and newJobs to get their first answer. Both are in arrival order.
	deferredJobs, newJobs []*job
	overflows             overflowGuard
	doubt                 startDoubt

	// servers and serversByURL hold the same servers. The slice fixes the order of iteration.
	servers      []*server
	serversByURL map[string]*server
	sources      []Source
	holds        []*hold
	leases       []*lease
	// leaseRequests holds those of the current step.
	leaseRequests []RequestLease
	// refusalTime is the last time at which an arrival failed the admission test.
	refusalTime time.Time
	// usableSlotCount is the sum of the servers' limits.
	usableSlotCount, configuredSlotCount int
	// lastResortSlotCount is the sum of the servers' lastResortLimit.
	lastResortSlotCount int
	// criticalStartCount and slotShortage are those of the last scheduler.Decisions.
	criticalStartCount, slotShortage int
	// hasStableServer tells that a server in service is not preemptible.
	hasStableServer bool
	// medianTokenInterval is that of the servers in service, or 0.
	medianTokenInterval time.Duration
	// medianStallTime is the median stallState.recentTime of the servers in service.
	medianStallTime time.Duration
	// areDelaysStale is set from a change of a server's delay until publishDelays.
	areDelaysStale bool
	sampling       speedSampling
	// probeDispatchDelay is the time, beyond its prefill, from the grant to the first token of the last job that was
	// moved as a silent probe. Slow commits cause that delay on every server.
	probeDispatchDelay time.Duration
	ejectionCount      uint64
}

// New returns a cell without servers or jobs. options.Seed seeds all of its randomness.
func New(options scheduler.Options, now time.Time) *Cell {
	return &Cell{
		scheduler:    scheduler.New(options, now),
		random:       rand.New(rand.NewPCG(options.Seed, 1)),
		tickTime:     ComputeTickTime(now),
		jobs:         map[scheduler.JobID]*job{},
		serversByURL: map[string]*server{},
	}
}

// Step applies inputs in order and returns the decisions that follow. The result is valid until the next call,
// which is due at Output.WakeTime at the latest. An input that names an unknown job or server is ignored.
func (cell *Cell) Step(now time.Time, inputs ...Input) *Output {
	cell.now = now
	cell.output = Output{
		Decisions: cell.output.Decisions[:0], Checks: cell.output.Checks[:0], Events: cell.output.Events[:0],
	}
	// Replies may be paused for lack of KV cache, whose size a new cell learns from its first checks.
	if !cell.isStarted {
		cell.scheduler.DelayResumptions(now.Add(3 * TickInterval))
	}
	for _, input := range inputs {
		cell.applyInput(input)
	}
	if len(cell.jobs) > 0 {
		cell.lastJobTime = now
	}
	if !now.Before(cell.tickTime) {
		cell.runTick()
	}
	cell.output.WakeTime = cell.tickTime
	if cell.isStarted {
		cell.publishDelays()
		cell.submitArrivals()
		cell.resolveDoubt()
		cell.decideLeases()
		cell.revokeLeases()
		cell.runScheduler()
		cell.announceDeferrals()
	}
	return &cell.output
}

// GetMaxWait returns the bound by which the cell admits jobs.
func (cell *Cell) GetMaxWait() time.Duration { return cell.maxWait }

func (cell *Cell) runScheduler() {
	decisions := cell.scheduler.Schedule(cell.now)
	cell.criticalStartCount, cell.slotShortage = decisions.CriticalStartCount, decisions.SlotShortage
	for _, id := range decisions.Acceptances {
		cell.acceptJob(cell.jobs[id])
	}
	for _, refusal := range decisions.Refusals {
		cell.refuseJob(cell.jobs[refusal.Job], refusal)
	}
	for _, grant := range decisions.Grants {
		job := cell.jobs[grant.Job]
		cell.occupySlot(job, cell.serversByURL[grant.Server])
		cell.addDecision(Decision{
			Job: grant.Job, Action: ActionGrant, Server: grant.Server,
			IsOnlyServer: job.hasFailed && !cell.scheduler.HasAlternativeServer(grant.Job),
		})
	}
	for _, id := range decisions.Preemptions {
		cell.addDecision(Decision{Job: id, Action: ActionPreempt})
	}
	if !decisions.WakeTime.IsZero() && decisions.WakeTime.Before(cell.output.WakeTime) {
		cell.output.WakeTime = decisions.WakeTime
	}
}

func (cell *Cell) runTick() {
	cell.tickTime = ComputeTickTime(cell.now)
	cell.expireHolds()
	cell.removeUnusedServers()
	cell.refreshPoolSummary()
	for _, server := range cell.servers {
		if server.isDormant() {
			continue
		}
		server.capacity.AdvanceClock(cell.now)
		if server.isMonitored() {
			cell.requestDueCheck(server)
			cell.requestDuePing(server)
		} else if server.needsIdleCheck() {
			cell.requestDueCheck(server)
		}
		cell.checkSilentAttempts(server)
		cell.reportLongPrefill(server)
		cell.reportOutage(server)
		cell.freeSlotForDescription(server)
		cell.publishServer(server)
	}
	cell.refreshDelays()
	cell.endBackoffsWithoutCapacity()
	cell.retryBlockedSlots()
}

func (cell *Cell) addDecision(decision Decision) {
	cell.output.Decisions = append(cell.output.Decisions, decision)
}

// LacksSuitableServer reports whether servers are in service, but none of them has the slots for the admitted job.
func (cell *Cell) LacksSuitableServer(id scheduler.JobID) bool {
	return cell.scheduler.LacksSuitableServer(id)
}
