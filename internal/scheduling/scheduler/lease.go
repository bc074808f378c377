package scheduler

import (
	"cmp"
	"time"
)

// TakeSpareServer returns a server for a job of source, with a slot that no queued job needs, or "". maxTokenCount is the longest
// prompt that fits its share of the KV cache, or 0 for any. The caller withholds the slot with SetServer.
// No slot is spare while a server awaits a probe, which only a submitted job can run.
func (scheduler *Scheduler) TakeSpareServer(source string) (name string, maxTokenCount int) {
	server := cmp.Or(scheduler.findHomeServer(source), scheduler.availableServers.getFirst())
	server = scheduler.findFasterServer(server, source, func(other *serverRecord) bool { return other.UnprovenSlotCount == 0 })
	if server == nil || server.freeCount <= server.UnprovenSlotCount || scheduler.AwaitsProbe() ||
		scheduler.freeCount <= scheduler.arrivals.Len()+scheduler.starts.Len()+scheduler.continuations.Len() {
		return "", 0
	}
	if server.TokenBudget > 0 {
		maxTokenCount = max(1, (server.TokenBudget-server.tokenCount)/server.freeCount-scheduler.options.QuantumTokenCount)
	}
	return server.name, maxTokenCount
}

// AdmitOn adds an arrival that has just started in a withheld slot of a server. It reports whether it would have got a slot without the lease.
func (scheduler *Scheduler) AdmitOn(job Job, serverName string, now time.Time) bool {
	scheduler.advanceClock(now)
	record := scheduler.newJobRecord(&job)
	record.cachedTokenCount = scheduler.findLongestMatch(record)
	isAdmissible := scheduler.findRefusalReason(record) == "" && scheduler.hasOpenSlot()
	scheduler.recordArrival(record)
	scheduler.admissionCount++
	scheduler.detectOverload(record)
	scheduler.overload.recordStart()
	scheduler.jobs[job.ID], record.isAccepted, record.wasGranted = record, true, true
	scheduler.occupySlot(record, scheduler.ensureServer(serverName), stateRunning)
	return isAdmissible
}

// AwaitsProbe reports whether a server with PreferenceProbe has a free slot.
func (scheduler *Scheduler) AwaitsProbe() bool { return scheduler.probeServers.Len() > 0 }
