package simulator

import (
	"strconv"
	"time"

	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/scheduler"
)

// preemptionLatency is the time from a preemption decision to the disconnect and its confirmation.
const preemptionLatency = 20 * time.Millisecond

// cellHost connects a production cell to simulated servers and clients.
type cellHost struct {
	simulation        *simulation
	cell              *cell.Cell
	configuration     cell.Configure
	servers           []*server
	timer             wakeTimer
	progress          cell.Progress
	waitingBatchCount int
}

func newCellHost(simulation *simulation, index int) *cellHost {
	options := simulation.options.Scheduler
	options.Seed = simulation.options.Workload.Seed<<16 + uint64(index)
	if options.Policy == PolicyOracle {
		options.Policy, options.DisableCalibration = scheduler.PolicyGittins, true
	}
	host := &cellHost{
		simulation: simulation, cell: cell.New(options, virtualEpoch),
		configuration: cell.Configure{Scheduler: options},
	}
	host.timer = wakeTimer{clock: &simulation.clock, callback: func() { host.runStep() }}
	return host
}

func formatSource(leaderIndex int) string { return "replica" + strconv.Itoa(leaderIndex) }

// listSources makes each replica the leader of one shard.
func listSources() (sources cell.SetSources) {
	for index := range replicaCount {
		sources = append(sources, cell.Source{Name: formatSource(index)})
	}
	return sources
}

// addServer takes effect with the next step that has host.configuration among its inputs.
func (host *cellHost) addServer(server *server) {
	host.servers = append(host.servers, server)
	host.configuration.Servers = append(host.configuration.Servers, cell.Server{URL: server.url, Slots: server.slotCount})
}

// runStep steps the cell and applies its output. Whatever that causes in a cell happens in a later event.
func (host *cellHost) runStep(inputs ...cell.Input) {
	simulation, clock := host.simulation, &host.simulation.clock
	output := host.cell.Step(clock.getTime(), inputs...)
	for _, decision := range output.Decisions {
		switch job := simulation.jobs[decision.Job]; decision.Action {
		case cell.ActionAdmit:
			simulation.recordAcceptance(job)
		case cell.ActionRefuse:
			clock.callAfter(0, func() { simulation.handleRefusal(job, decision.Refusal) })
		case cell.ActionGrant:
			if !simulation.serversByURL[decision.Server].submitJob(job) {
				clock.callAfter(0, func() { host.runStep(cell.EndAttempt{Job: job.id, End: cell.EndBusy, TokenCount: job.tokenCount}) })
			}
		case cell.ActionPreempt:
			clock.callAfter(preemptionLatency, func() { host.preemptJob(job) })
		default: // The other actions matter only to timeouts, which are not simulated.
		}
	}
	for _, check := range output.Checks {
		if server := simulation.serversByURL[check.Server]; server.tokenCapacity > 0 {
			clock.callAfter(0, func() {
				host.runStep(cell.CheckResult{Server: server.url, TokenCapacity: server.tokenCapacity, UsedTokenCount: server.countCachedTokens()})
			})
		}
	}
	host.timer.requestWake(output.WakeTime.Sub(virtualEpoch))
}

func (host *cellHost) preemptJob(job *job) {
	attempt := job.attempt
	if attempt == nil || job.isPinned && !job.isBatch {
		return
	}
	if progress := job.describeProgress(attempt.getTokenCount()); progress.WithheldTokenCount > 0 && !job.isBatch {
		host.runStep(cell.Progress{progress}, cell.Pin{Job: job.id})
		return
	}
	attempt.server.closeAttempt(attempt)
	if attempt.hasSlot {
		host.simulation.recordPause(job)
	}
	host.runStep(cell.EndAttempt{Job: job.id, End: cell.EndDisconnected, TokenCount: job.tokenCount})
}

func (host *cellHost) finishJob(job *job) {
	host.simulation.observeLength(job, job.tokenCount, true)
	host.runStep(cell.RemoveJob{Job: job.id, End: cell.EndCompleted, TokenCount: job.tokenCount})
}

func (host *cellHost) reportFirstToken(attempt *attempt) {
	job := attempt.job
	progress := cell.Progress{job.describeProgress(attempt.prefixTokenCount + 1)}
	if sequence := attempt.sequence; sequence != nil {
		fraction := float64(sequence.CachedTokenCount) / float64(sequence.InputTokenCount)
		host.runStep(cell.CachedFraction{Job: job.id, Fraction: fraction})
	}
	if host.simulation.options.PinsReasoning && job.arrival.ReasoningTokenCount > 0 {
		job.isPinned = true
		host.runStep(cell.Pin{Job: job.id}, progress)
	} else {
		host.runStep(progress)
	}
}

func (host *cellHost) reportProgress() {
	host.progress = host.progress[:0]
	for _, server := range host.servers {
		server.advanceTokenClock()
		for _, attempt := range server.running {
			tokenCount := attempt.getTokenCount()
			host.progress = append(host.progress, attempt.job.describeProgress(tokenCount))
			host.simulation.observeLength(attempt.job, tokenCount, false)
		}
		if server.tokenCapacity > 0 {
			result := &host.simulation.result
			result.PeakCacheShare = max(result.PeakCacheShare, float64(server.countCachedTokens())/float64(server.tokenCapacity))
		}
	}
	host.runStep(host.progress)
}
