package cell

import "lengthwise/internal/scheduling/capacity"

// Outage reports that a server stopped answering during Epoch. Another process may return at its address.
type Outage struct {
	Server string
	Epoch  uint64
}

// outageState tracks the report of one outage.
type outageState uint8

const (
	outageNone outageState = iota
	outageUnreported
	outageReported
)

// recordReachability takes the result of a health check or a ping. A server that answers and only fails to generate
// has no outage, because its description would end the evidence against it.
func (server *server) recordReachability(isReachable bool) {
	switch {
	case isReachable:
		server.outage = outageNone
	case server.capacity.GetState() == capacity.StateDown:
		server.outage, server.needsIdentity = max(server.outage, outageUnreported), true
	default:
		server.needsIdentity = true
	}
}

// reportOutage waits until nothing holds a slot of server, because a description needs one.
func (cell *Cell) reportOutage(server *server) {
	if server.outage == outageUnreported && server.isOwned && !server.IsOutOfService && len(server.jobs) == 0 &&
		!server.capacity.HasHeldSlots() {
		server.outage = outageReported
		cell.output.Outages = append(cell.output.Outages, Outage{Server: server.URL, Epoch: server.Epoch})
	}
}

// freeSlotForDescription preempts one job of a full server that cannot enter service without a free slot.
func (cell *Cell) freeSlotForDescription(server *server) {
	if !server.NeedsFreeSlot || !server.isOwned || server.capacity.GetRunningCount() < server.Slots {
		return
	}
	var victim *job
	for _, job := range server.jobs {
		if job.isEvictionPending {
			return
		}
		if job.Continuable && job.withheldTokenCount == 0 && (victim == nil || job.tokenCount > victim.tokenCount) {
			victim = job
		}
	}
	if victim != nil {
		victim.isEvictionPending = true
		cell.addDecision(Decision{Job: victim.ID, Action: ActionPreempt})
	}
}
