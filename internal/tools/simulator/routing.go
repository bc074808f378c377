package simulator

import (
	"slices"

	"lengthwise/internal/scheduling/cell"
)

// drawOtherIndex returns a random index below count, which differs from index if count permits.
func (simulation *simulation) drawOtherIndex(index, count int) int {
	return (index + 1 + simulation.random.IntN(max(1, count-1))) % count
}

// maxRefusalCount is the number of cells whose refusal is final.
const maxRefusalCount = 2

// selectCell returns the index of a cell that has not refused job, or -1.
func (simulation *simulation) selectCell(job *job) int {
	loads := slices.Clone(simulation.cellLoadView)
	for _, index := range job.triedCells {
		loads[index].SlotCount = 0
	}
	key := simulation.keyCounters[job.leaderIndex].SelectKey(job.affinityKeys)
	return cell.SelectCell(loads, key, job.inputTokenCount, simulation.random)
}

// removeJob forgets a job that was refused or has completed.
func (simulation *simulation) removeJob(job *job) {
	delete(simulation.jobs, job.id)
	simulation.keyCounters[job.leaderIndex].Remove(job.affinityKeys)
}

func (simulation *simulation) submitToCell(job *job, index int) {
	job.host, job.triedCells = simulation.hosts[index], append(job.triedCells, index)
	job.host.runStep(cell.Submit{Job: job.description, Waited: simulation.clock.now - job.submitTime})
}

// selectServerFromView routes without a scheduler. A replica's view is the shared one plus its own requests since.
func (simulation *simulation) selectServerFromView(job *job) *server {
	if simulation.options.Routing == RoutingCacheAware {
		return simulation.router.selectServer(simulation, job)
	}
	view := simulation.serverLoadViews[job.arrival.ReplicaIndex]
	index := simulation.random.IntN(len(view))
	otherIndex := simulation.drawOtherIndex(index, len(view))
	if simulation.options.Routing == RoutingLeastLoaded {
		// The scan starts at a random index, so that ties are broken at random.
		for minLoad := slices.Min(view); view[index] != minLoad; {
			index = (index + 1) % len(view)
		}
	} else if view[otherIndex] < view[index] {
		index = otherIndex
	}
	server := simulation.servers[index]
	view[index] += 1 / float64(server.slotCount)
	return server
}

func (simulation *simulation) refreshLoadViews() {
	for index, host := range simulation.hosts {
		simulation.cellLoadView[index] = host.cell.GetLoad()
	}
	if simulation.options.Routing == RoutingCells || simulation.options.Routing == RoutingCacheAware {
		return
	}
	loads := make([]float64, len(simulation.servers))
	for index, server := range simulation.servers {
		loads[index] = float64(server.countOpenRequests()) / float64(server.slotCount)
	}
	for index, view := range simulation.serverLoadViews {
		simulation.serverLoadViews[index] = append(view[:0], loads...)
	}
}
