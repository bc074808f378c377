package simulator

import (
	"slices"

	"lengthwise/internal/scheduler"
)

// drawIndexPair returns two random indexes below count, which differ if count permits.
func (simulation *simulation) drawIndexPair(count int) (int, int) {
	first := simulation.random.IntN(count)
	return first, (first + 1 + simulation.random.IntN(max(1, count-1))) % count
}

// admitToCell offers job to the less loaded of two random cells, and to the other if the first refuses.
func (simulation *simulation) admitToCell(job *job) (refusal *scheduler.Refusal) {
	first, second := simulation.drawIndexPair(len(simulation.cells))
	candidates := []*cell{simulation.cells[first], simulation.cells[second]}
	if candidates[1].viewedLoad < candidates[0].viewedLoad {
		slices.Reverse(candidates)
	}
	description := simulation.describeJob(job)
	for _, cell := range slices.Compact(candidates) {
		if refusal = cell.scheduler.Admit(description, simulation.clock.getTime()); refusal == nil {
			job.cell = cell
			break
		}
	}
	return refusal
}

// selectServerFromView routes without a scheduler. A replica's view is the shared one plus its own requests since.
func (simulation *simulation) selectServerFromView(job *job) *server {
	view := simulation.serverLoadViews[job.arrival.ReplicaIndex]
	index, otherIndex := simulation.drawIndexPair(len(view))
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
	for _, cell := range simulation.cells {
		cell.viewedLoad = cell.scheduler.GetLoad()
	}
	if simulation.options.Routing == RoutingCells {
		return
	}
	loads := make([]float64, len(simulation.servers))
	for index, server := range simulation.servers {
		loads[index] = float64(server.busyCount+len(server.queue)) / float64(server.slotCount)
	}
	for index, view := range simulation.serverLoadViews {
		simulation.serverLoadViews[index] = append(view[:0], loads...)
	}
}
