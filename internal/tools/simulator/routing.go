package simulator

import (
	"slices"

	"lengthwise/internal/scheduling/scheduler"
)

// drawOtherIndex returns a random index below count, which differs from index if count permits.
func (simulation *simulation) drawOtherIndex(index, count int) int {
	return (index + 1 + simulation.random.IntN(max(1, count-1))) % count
}

// admitToCell draws between the job's affine cell and a random one, and tries the other if the first refuses.
func (simulation *simulation) admitToCell(job *job) (refusal *scheduler.Refusal) {
	description := simulation.describeJob(job)
	affineIndex := int(description.AffinityKey>>33) % len(simulation.cells)
	candidates := []*cell{simulation.cells[affineIndex], simulation.cells[simulation.drawOtherIndex(affineIndex, len(simulation.cells))]}
	if len(simulation.cells) > 1 && simulation.random.Float64() < scheduler.ComputeDiversionProbability(candidates[0].viewedLoad, candidates[1].viewedLoad, true) {
		slices.Reverse(candidates)
	}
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
	for _, cell := range simulation.cells {
		cell.viewedLoad = scheduler.CellLoad{JobsPerSlot: cell.scheduler.GetLoad(), SlotCount: cell.slotCount}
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
