package cellservice

import (
	"cmp"
	"slices"
	"time"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/cell"
)

// An attempt reaches a server only after its record has committed, so a new leader finds in the log every connection
// that an earlier one may hold. It either attaches to the attempt and keeps the slot, or reports it as an orphan.
// The cell withholds an orphan's slot until its replica states that the connection is closed.

func (key sessionKey) getHolder() cell.Holder { return cell.Holder{Shard: key.shard, Term: key.term} }

// getSuccessorHolder names the slots that are kept for the shard's next leader. No session has term 0.
func (key sessionKey) getSuccessorHolder() cell.Holder { return cell.Holder{Shard: key.shard} }

// recordOrphan notes the slots of an open attempt that nobody follows, for the later snapshots.
func (pool *sessionPool) recordOrphan(attempt *request.Attempt, spec *request.Spec) *Orphan {
	// An attempt of a release without runners belongs to the previous leader.
	predecessor := pool.session.predecessor
	orphan := &Orphan{
		Replica: cmp.Or(attempt.Runner.GetReplica(), predecessor.replica), Term: cmp.Or(attempt.Runner.GetTerm(), predecessor.term),
		Server: attempt.Server, SlotCount: max(spec.ChoiceCount, 1), Profile: attempt.ProfileId,
	}
	pool.orphans = append(pool.orphans, orphan)
	pool.findServerLink(orphan.Server, profile.ID(orphan.Profile))
	return orphan
}

// listOrphans returns those on the servers of the link's cell.
func (link *cellLink) listOrphans() (orphans []*Orphan) {
	pool := link.pool
	if recoveryTime := pool.session.recoveryTime; !recoveryTime.IsZero() && time.Since(recoveryTime) > cell.EvidenceLifetime {
		pool.orphans = nil
	}
	for _, orphan := range pool.orphans {
		if pool.layout.findAttemptCell(orphan.Server, profile.ID(orphan.Profile)) == link.key {
			orphans = append(orphans, orphan)
		}
	}
	return orphans
}

func (host *host) holdOrphans(shard int, orphans ...*Orphan) {
	serversByRunner := map[leadership][]string{}
	for _, orphan := range orphans {
		if runner := (leadership{orphan.Replica, orphan.Term}); runner.term != 0 {
			serversByRunner[runner] = append(serversByRunner[runner], slices.Repeat([]string{orphan.Server}, int(orphan.SlotCount))...)
		}
	}
	for runner, serverURLs := range serversByRunner {
		host.holdSlots(sessionKey{shard, runner.term}, runner.replica, serverURLs)
	}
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

// hasSessionCrashed reports whether the session of key has lost its connections. A firewall can refuse the connections
// of a live replica, so that replica must also have lost the shard. If a majority refuses it, it stops its attempts.
func (service *Service) hasSessionCrashed(key sessionKey, replica string) bool {
	_, term := service.options.GetLeader(key.shard)
	return term > key.term && service.isPeerDown(replica)
}

// holdSlots withholds slots whose connections the session of key has opened on replica.
func (host *host) holdSlots(key sessionKey, replica string, serverURLs []string) {
	if len(serverURLs) == 0 || host.service.hasSessionCrashed(key, replica) {
		return
	}
	host.addInput(cell.HoldSlots{Holder: key.getHolder(), Servers: serverURLs})
	host.holderReplicas[key] = replica
	host.requestSnapshot(replica, key, 0, urgent)
}

// releaseHeldSlots ends holdSlots. isAccountedFor means that a snapshot has listed the slots that are still in use.
func (host *host) releaseHeldSlots(key sessionKey, isAccountedFor bool) {
	if _, isHeld := host.holderReplicas[key]; isHeld {
		delete(host.holderReplicas, key)
		host.addInput(cell.ReleaseSlots{Holder: key.getHolder(), IsImmediate: isAccountedFor})
	}
}

// probeHolders asks each holder whether its connections are closed, until its hold expires.
func (host *host) probeHolders() {
	for key, replica := range host.holderReplicas {
		if host.cell.HasHold(key.getHolder()) {
			host.requestSnapshot(replica, key, 0, deferred)
		} else {
			delete(host.holderReplicas, key)
		}
	}
}

// mayHoldConnections reports whether servers may still run attempts of shard that no leader follows at this replica.
func (service *Service) mayHoldConnections(shard int) bool {
	// Servers that are cut off have not seen the connections close.
	return service.isolation.isCutOffFromServers.Load() || service.options.HasDetachedAttempts(shard)
}
