package simulator

import (
	"strconv"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/scheduler"
)

const (
	// progressPeriod is the interval at which a cell learns the token counts of its jobs.
	progressPeriod = 250 * time.Millisecond
	// An attempt with more than sparseTokenCount tokens reports only every sparseProgressPeriod. Its
	// rank hardly changes in that time, and its reports would dominate the simulation's cost.
	sparseTokenCount     = 512
	sparseProgressPeriod = 8 * progressPeriod
	// preemptionLatency is the time from a preemption decision to the disconnect and its confirmation.
	preemptionLatency = 20 * time.Millisecond
)

// cell connects a production scheduler to simulated servers.
type cell struct {
	simulation *simulation
	scheduler  *scheduler.Scheduler
	// servers is indexed by the decimal name that the scheduler knows.
	servers []*server
	timer   wakeTimer
	// viewedLoad is the load at the last refresh of the load view.
	viewedLoad scheduler.CellLoad
	slotCount  int
}

func newCell(simulation *simulation, index int) *cell {
	options := simulation.options.Scheduler
	options.Seed = simulation.options.Workload.Seed<<16 + uint64(index)
	if options.Policy == PolicyOracle {
		options.Policy, options.DisableCalibration = scheduler.PolicyGittins, true
	}
	cell := &cell{simulation: simulation, scheduler: scheduler.New(options, virtualEpoch)}
	cell.timer = wakeTimer{clock: &simulation.clock, callback: cell.applyDecisions}
	return cell
}

func (cell *cell) addServer(server *server) {
	cell.scheduler.SetServer(strconv.Itoa(len(cell.servers)), server.slotCount)
	cell.servers = append(cell.servers, server)
	cell.slotCount += server.slotCount
	cell.applyDecisions()
}

func (cell *cell) applyDecisions() {
	clock := &cell.simulation.clock
	decisions := cell.scheduler.Schedule(clock.getTime())
	for _, grant := range decisions.Grants {
		serverIndex, _ := strconv.Atoi(grant.Server) // addServer produced the name.
		if !cell.servers[serverIndex].submitJob(cell.simulation.jobs[grant.Job]) {
			cell.scheduler.Requeue(grant.Job, request.StopReason_SERVER_BUSY, clock.getTime())
			cell.timer.requestWake(clock.now)
		}
	}
	for _, id := range decisions.Preemptions {
		job := cell.simulation.jobs[id]
		clock.callAfter(preemptionLatency, func() { cell.preemptJob(job) })
	}
	if !decisions.WakeTime.IsZero() {
		cell.timer.requestWake(decisions.WakeTime.Sub(virtualEpoch))
	}
}

func (cell *cell) preemptJob(job *job) {
	attempt, now := job.attempt, cell.simulation.clock.getTime()
	if attempt == nil {
		return
	}
	attempt.server.closeAttempt(attempt)
	if attempt.hasSlot {
		cell.simulation.recordPause(job)
	}
	cell.scheduler.ReportProgress(job.id, job.tokenCount, now)
	cell.scheduler.Requeue(job.id, request.StopReason_PREEMPTED, now)
	cell.applyDecisions()
}

func (cell *cell) finishJob(job *job) {
	now := cell.simulation.clock.getTime()
	cell.simulation.observeLength(job, job.tokenCount, true)
	cell.scheduler.ReportProgress(job.id, job.tokenCount, now)
	cell.scheduler.Finish(job.id, request.StopReason_FINISHED, now)
	cell.applyDecisions()
}

func (cell *cell) reportProgress() {
	now := cell.simulation.clock.getTime()
	isSparseReportDue := cell.simulation.clock.now%sparseProgressPeriod == 0
	for _, server := range cell.servers {
		server.advanceTokenClock()
		for _, attempt := range server.decoding {
			tokenCount := attempt.getTokenCount()
			if !isSparseReportDue && tokenCount-attempt.prefixTokenCount > sparseTokenCount {
				continue
			}
			cell.scheduler.ReportProgress(attempt.job.id, tokenCount, now)
			cell.simulation.observeLength(attempt.job, tokenCount, false)
		}
	}
	cell.applyDecisions()
}
