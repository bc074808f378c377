package cell

import (
	"slices"
	"time"

	"lengthwise/internal/request"
)

const (
	// deposedSlotLifetime and busySlotLifetime end a foreign slot that no trial has tested, as in an idle pool.
	deposedSlotLifetime = 5 * time.Minute
	busySlotLifetime    = 10 * time.Second
	// A refusal within lateReleaseWindow of a disconnect is probably a late release, and blocks a slot for lateSlotLifetime.
	lateReleaseWindow = 3 * time.Second
	lateSlotLifetime  = time.Second
	// disconnectDelay allows a server to notice a closed connection.
	disconnectDelay = 50 * time.Millisecond

	minSlotTrialDelay = time.Second
	maxSlotTrialDelay = 30 * time.Second
)

// foreignSlot is a slot that something other than the cell's jobs probably holds.
type foreignSlot struct {
	// holder is a deposed session, or zero if the server refused an attempt for an unknown reason.
	holder     sessionKey
	expireTime time.Time
}

// foreignSlots tracks one server's foreign slots. A trial offers some of them to the
// scheduler; they are proven free once that many more jobs produce tokens concurrently.
type foreignSlots struct {
	slots          []foreignSlot
	trialSlotCount int
	trialTime      time.Time
	trialDelay     time.Duration
}

func (foreign *foreignSlots) getBlockedCount() int {
	return max(0, len(foreign.slots)-foreign.trialSlotCount)
}

func (foreign *foreignSlots) addSlot(holder sessionKey, lifetime time.Duration, now time.Time) {
	foreign.slots = append(foreign.slots, foreignSlot{holder, now.Add(lifetime)})
	foreign.trialDelay = 0
	foreign.postponeTrial(now)
}

// addBusySlot counts a refused attempt as one lost slot. Such slots expire one by one after the last refusal.
func (foreign *foreignSlots) addBusySlot(lifetime time.Duration, now time.Time) {
	foreign.addSlot(sessionKey{}, lifetime, now)
	for index, slot := range foreign.slots {
		if slot.holder == (sessionKey{}) {
			foreign.slots[index].expireTime = now.Add(lifetime - lifetime/2*time.Duration(index)/time.Duration(len(foreign.slots)))
		}
	}
}

// postponeTrial ends the current trial and backs off.
func (foreign *foreignSlots) postponeTrial(now time.Time) {
	foreign.trialDelay = min(max(3*foreign.trialDelay, minSlotTrialDelay), maxSlotTrialDelay)
	foreign.trialSlotCount, foreign.trialTime = 0, now.Add(foreign.trialDelay)
}

// limitSlotCount applies proof that at most maxCount slots are foreign. Each slot proven free widens the trial.
func (foreign *foreignSlots) limitSlotCount(maxCount int, now time.Time) {
	if freedCount := len(foreign.slots) - max(0, maxCount); freedCount > 0 {
		foreign.slots = foreign.slots[freedCount:]
		foreign.trialSlotCount += freedCount
		foreign.trialTime, foreign.trialDelay = now, 0
	}
}

// advanceTimers expires slots and starts a due trial. With isUrgent, the backoff is at most minSlotTrialDelay.
func (foreign *foreignSlots) advanceTimers(now time.Time, isUrgent bool) {
	if isUrgent && foreign.trialDelay > minSlotTrialDelay {
		foreign.trialTime, foreign.trialDelay = foreign.trialTime.Add(minSlotTrialDelay-foreign.trialDelay), minSlotTrialDelay
	}
	foreign.slots = slices.DeleteFunc(foreign.slots, func(slot foreignSlot) bool { return !now.Before(slot.expireTime) })
	if len(foreign.slots) == 0 {
		foreign.trialSlotCount = 0
	} else if !now.Before(foreign.trialTime) {
		foreign.trialSlotCount = max(1, foreign.trialSlotCount)
	}
}

// updateSlotTrial handles the end of job's attempt on an overcommitted server, which leaves the trial without proof.
// Behind a standing queue, attempts are too short to overlap, so no trial would ever pass. The same
// turnover bounds the wait of a request that the server queues, so the trial widens instead.
func (cell *cell) updateSlotTrial(job *job, reason request.StopReason) {
	foreign := &job.server.foreign
	if !job.progressTime.IsZero() && reason != request.StopReason_LEADER_CHANGED && cell.scheduler.HasStandingQueue() {
		foreign.trialSlotCount = min(foreign.trialSlotCount+1, len(foreign.slots))
	} else {
		foreign.postponeTrial(cell.now)
	}
}

// deposedSession is a session that has a successor or is unreachable, and may still hold connections to servers.
type deposedSession struct {
	replica               string
	probeTime, expireTime time.Time
}

// deposeSession turns the slots of a shard's earlier leaders into foreign slots: those that
// link holds, and those that successor found in the log if the cell never heard from their holder.
func (cell *cell) deposeSession(link *sessionLink, successor *Snapshot) {
	cell.convertJobsToForeignSlots(link)
	if successor.PredecessorTerm > link.key.term {
		cell.holdDeposedSlots(sessionKey{link.key.shard, successor.PredecessorTerm}, successor.PredecessorReplica, successor.PredecessorServers)
	}
}

func (cell *cell) convertJobsToForeignSlots(link *sessionLink) {
	var serverURLs []string
	for _, job := range link.jobs {
		if job.server != nil {
			serverURLs = append(serverURLs, job.server.URL)
		}
		cell.removeJob(job, request.StopReason_LEADER_CHANGED)
	}
	cell.holdDeposedSlots(link.key, link.replica, serverURLs)
}

func (cell *cell) holdDeposedSlots(key sessionKey, replica string, serverURLs []string) {
	if len(serverURLs) == 0 || cell.isReplicaDown(replica) {
		return
	}
	for _, url := range serverURLs {
		server := cell.ensureServer(url)
		server.foreign.addSlot(key, deposedSlotLifetime, cell.now)
		cell.publishCapacity(server)
	}
	cell.deposedSessions[key] = deposedSession{replica: replica, probeTime: cell.now, expireTime: cell.now.Add(deposedSlotLifetime)}
	cell.requestSnapshot(replica, key, 0)
}

func (cell *cell) checkDeposedSessions() {
	for key, deposed := range cell.deposedSessions {
		switch {
		case cell.isReplicaDown(deposed.replica), cell.now.After(deposed.expireTime):
			cell.releaseDeposedSlots(key, cell.getReleaseDelay())
		case cell.now.Sub(deposed.probeTime) >= heartbeatTickCount*tickInterval:
			deposed.probeTime = cell.now
			cell.deposedSessions[key] = deposed
			cell.requestSnapshot(deposed.replica, key, 0)
		}
	}
}

func (cell *cell) getReleaseDelay() time.Duration {
	return max(disconnectDelay, cell.layout.Scheduler.ReleaseDelay)
}

func (cell *cell) releaseDeposedSlots(key sessionKey, delay time.Duration) {
	if _, isDeposed := cell.deposedSessions[key]; !isDeposed {
		return
	}
	delete(cell.deposedSessions, key)
	expireTime := cell.now.Add(delay)
	for _, server := range cell.servers {
		for index, slot := range server.foreign.slots {
			if slot.holder == key {
				server.foreign.slots[index].expireTime = expireTime
			}
		}
	}
}
