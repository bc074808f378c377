package cellservice

import "lengthwise/internal/scheduling/cell"

func (key sessionKey) getHolder() cell.Holder { return cell.Holder{Shard: key.shard, Term: key.term} }

// getSuccessorHolder names the slots that are kept for the shard's next leader. No session has term 0.
func (key sessionKey) getSuccessorHolder() cell.Holder { return cell.Holder{Shard: key.shard} }

// deposeSession withholds the slots of a shard's earlier leaders: those that link
// holds, and those that successor found in the log if the cell never heard from their holder.
func (host *host) deposeSession(link *sessionLink, successor *Snapshot) {
	host.holdSlotsOfLink(link)
	if successor.PredecessorTerm > link.key.term {
		host.holdSlots(sessionKey{link.key.shard, successor.PredecessorTerm}, successor.PredecessorReplica, successor.PredecessorServers)
	}
}

func (host *host) holdSlotsOfLink(link *sessionLink) {
	host.holdSlots(link.key, link.replica, host.vacateLink(link))
}

// vacateLink removes the jobs and leases of link, and returns the server of each slot that they held.
func (host *host) vacateLink(link *sessionLink) []string {
	serverURLs := host.invalidateLeases(link)
	for _, job := range link.jobs {
		serverURLs = append(serverURLs, job.listSlots()...)
		host.removeJob(job, cell.EndDisconnected, 0)
	}
	return serverURLs
}

func (host *host) holdSlots(key sessionKey, replica string, serverURLs []string) {
	if len(serverURLs) == 0 || host.service.isPeerDown(replica) {
		return
	}
	host.addInput(cell.HoldSlots{Holder: key.getHolder(), Servers: serverURLs})
	host.deposedReplicas[key] = replica
	host.requestSnapshot(replica, key, 0, urgent)
}

func (host *host) releaseDeposedSlots(key sessionKey, isAdopted bool) {
	if _, isDeposed := host.deposedReplicas[key]; isDeposed {
		delete(host.deposedReplicas, key)
		host.addInput(cell.ReleaseSlots{Holder: key.getHolder(), IsImmediate: isAdopted})
	}
}

// probeDeposedSessions asks each deposed session whether it has ended, until its hold expires.
func (host *host) probeDeposedSessions() {
	for key, replica := range host.deposedReplicas {
		if host.cell.HasHold(key.getHolder()) {
			host.requestSnapshot(replica, key, 0, deferred)
		} else {
			delete(host.deposedReplicas, key)
		}
	}
}
