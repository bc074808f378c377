package cell

import (
	"slices"

	"lengthwise/internal/scheduling/capacity"
	"lengthwise/internal/scheduling/scheduler"
)

// maxLeasedFraction bounds the slots that are idle under leases.
const maxLeasedFraction = 0.015

// lease is a free slot that a shard leader may use without asking, so that a start needs no round trip.
type lease struct {
	id        scheduler.JobID
	server    *server
	isRevoked bool
}

// RequestLease asks for a lease, under an ID that no job has. ActionLease or ActionRefuse follows.
type RequestLease struct {
	Lease scheduler.JobID
	// Source is the scheduler.Job.Source of the job that will use it.
	Source string
}

// ReturnLease ends an unused lease.
type ReturnLease struct{ Lease scheduler.JobID }

// UseLease ends a lease, in whose slot Job has started. It needs no admission.
type UseLease struct {
	Lease scheduler.JobID
	Job   scheduler.Job
}

// GetLeaseLimit returns the number of leases that the caller may divide among the shard leaders.
// It is 0 while the cell refuses or queues arrivals, because a lease would bypass both.
func (cell *Cell) GetLeaseLimit() int {
	if !cell.isStarted || cell.now.Sub(cell.refusalTime) < capacity.ProbeInterval ||
		cell.scheduler.HasStandingQueue() || cell.isInDoubt() {
		return 0
	}
	return int(maxLeasedFraction * float64(cell.usableSlotCount+len(cell.leases)))
}

// AwaitsProbe reports whether a server needs a submitted job to return to service. The cell gives no lease meanwhile.
func (cell *Cell) AwaitsProbe() bool { return cell.scheduler.AwaitsProbe() }

func (input RequestLease) applyTo(cell *Cell) {
	cell.leaseRequests = append(cell.leaseRequests, input)
}

// decideLeases runs after the admissions of the step, so that it takes no slot from them.
func (cell *Cell) decideLeases() {
	for _, request := range cell.leaseRequests {
		id := request.Lease
		url, maxTokenCount := cell.scheduler.TakeSpareServer(request.Source)
		server := cell.serversByURL[url]
		if server == nil || !server.canLease() || len(cell.leases) >= cell.GetLeaseLimit() {
			cell.addDecision(Decision{Job: id, Action: ActionRefuse, Refusal: &scheduler.Refusal{}})
			continue
		}
		cell.leases = append(cell.leases, &lease{id: id, server: server})
		server.leasedCount++
		cell.publishServer(server)
		cell.addDecision(Decision{Job: id, Action: ActionLease, Server: url, MaxPromptTokenCount: maxTokenCount})
	}
	cell.leaseRequests = cell.leaseRequests[:0]
}

func (server *server) canLease() bool {
	return server.isActive() && server.state == capacity.StateClosed && !server.capacity.IsSuspect() &&
		!server.stall.isStalled() && server.capacity.GetRunningCount()+server.leasedCount <= server.capacity.GetLimit()
}

// revokeLeases asks for the return of the leases that the cell would no longer give.
func (cell *Cell) revokeLeases() {
	if len(cell.leases) == 0 {
		return
	}
	isSuspended := cell.GetLeaseLimit() == 0
	for _, lease := range cell.leases {
		if !lease.isRevoked && (isSuspended || !lease.server.canLease()) {
			lease.isRevoked = true
			cell.addDecision(Decision{Job: lease.id, Action: ActionRevoke})
		}
	}
}

func (input ReturnLease) applyTo(cell *Cell) {
	cell.leaseRequests = slices.DeleteFunc(cell.leaseRequests, func(request RequestLease) bool { return request.Lease == input.Lease })
	cell.endLease(input.Lease)
}

func (input UseLease) applyTo(cell *Cell) {
	server := cell.endLease(input.Lease)
	if server == nil {
		return
	}
	added := cell.addArrival(input.Job)
	if !cell.scheduler.AdmitOn(input.Job, server.URL, cell.now) {
		cell.refusalTime = cell.now
	}
	cell.occupySlot(added, server)
}

// endLease returns the lease's server, or nil for an unknown id.
func (cell *Cell) endLease(id scheduler.JobID) *server {
	index := slices.IndexFunc(cell.leases, func(lease *lease) bool { return lease.id == id })
	if index < 0 {
		return nil
	}
	server := cell.leases[index].server
	cell.leases = slices.Delete(cell.leases, index, index+1)
	server.leasedCount--
	cell.publishServer(server)
	return server
}
