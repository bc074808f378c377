package cell

import (
	"slices"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/capacity"
	"lengthwise/internal/scheduling/scheduler"
)

type job struct {
	scheduler.Job
	// acceptTime is the time of the arrival until isAccepted is set by the decision on a Submit.
	acceptTime                     time.Time
	tokenCount, withheldTokenCount int
	isAccepted                     bool
	// refusedSlotCount is the usableSlotCount at which the undecided job last failed the admission test, or 0.
	refusedSlotCount int
	// needsSpareSlot and overflowSlotCount are those of Submit.
	needsSpareSlot    bool
	overflowSlotCount int
	// isUnproven is set while overflowGuard counts the job.
	isUnproven bool
	// isEvicted is set once the cell has moved the job off a server. isEvictionPending is set until that attempt ends.
	isEvicted, isEvictionPending bool
	// wasSilentProbe is set from the job's eviction as a silent probe until its next token.
	wasSilentProbe bool
	// failures lists the failed attempts since the job's last token.
	failures  []failure
	hasFailed bool

	// server is nil while the job waits.
	server  *server
	attempt capacity.Attempt
	// slowReportCount counts the attempt's slow reports since any attempt on its server was fast.
	slowReportCount int
	slowReportTime  time.Time
	// minTokenInterval is the lowest ratio of the job's age to its token count, or 0. Late reports cannot lower it.
	minTokenInterval time.Duration
	// slowdownReportCount counts the attempt's consecutive reports that were slow compared with minTokenInterval.
	slowdownReportCount int
	// lastReportTokenCount is the number of new tokens in the attempt's last report that had any.
	lastReportTokenCount int
	// noticeTime is the time of the last decision about the silence of the attempt.
	noticeTime time.Time
}

type failure struct {
	server *server
	time   time.Time
}

func (cell *Cell) addArrival(arrival scheduler.Job) *job {
	added := &job{Job: arrival, acceptTime: cell.now}
	cell.jobs[added.ID] = added
	return added
}

func (input Submit) applyTo(cell *Cell) {
	cell.setProbeSlotCount(input.Job.ChoiceCount)
	added := cell.addArrival(input.Job)
	added.needsSpareSlot, added.overflowSlotCount = input.NeedsSpareSlot, input.OverflowSlotCount
	added.acceptTime = cell.now.Add(-input.Waited)
	cell.deferredJobs, cell.newJobs = append(cell.deferredJobs, added), append(cell.newJobs, added)
}

func (input Adopt) applyTo(cell *Cell) {
	added := &job{Job: input.Job, acceptTime: cell.now.Add(-input.History.Age), tokenCount: input.History.TokenCount}
	cell.jobs[added.ID] = added
	cell.scheduler.Adopt(input.Job, input.History, cell.now)
	if url := input.History.RunningOn; url != "" {
		server := cell.ensureServer(url)
		if added.tokenCount > 0 {
			server.adoptionTime = cell.now
		}
		cell.occupySlot(added, server)
	}
}

func (input AdoptRelease) applyTo(cell *Cell) {
	cell.scheduler.AdoptRelease(input.Server, input.Age, cell.now)
}

func (input Progress) applyTo(cell *Cell) {
	for _, progress := range input {
		cell.currentJobID = progress.Job
		if job := cell.jobs[progress.Job]; job != nil && job.server != nil {
			if progress.TokenCount <= job.tokenCount {
				cell.recordMissedReport(job)
			}
			cell.recordProgress(job, progress.TokenCount)
			cell.setWithheldTokenCount(job, progress.WithheldTokenCount)
		}
	}
}

func (input EndAttempt) applyTo(cell *Cell) {
	job := cell.jobs[input.Job]
	if job == nil || job.server == nil {
		return
	}
	cell.recordProgress(job, input.TokenCount)
	cell.setWithheldTokenCount(job, job.tokenCount-input.TokenCount)
	cell.scheduler.Requeue(job.ID, job.selectStopReason(input.End), cell.now)
	job.tokenCount, job.withheldTokenCount = input.TokenCount, 0
	cell.vacateSlot(job, input.End)
}

func (input RemoveJob) applyTo(cell *Cell) {
	job := cell.jobs[input.Job]
	if job == nil {
		return
	}
	if job.server != nil {
		cell.recordProgress(job, input.TokenCount)
		cell.vacateSlot(job, input.End)
	}
	cell.scheduler.Finish(job.ID, input.End.GetStopReason(), cell.now)
	cell.overflows.removeJob(job)
	delete(cell.jobs, job.ID)
}

func (input Pin) applyTo(cell *Cell) {
	if job := cell.jobs[input.Job]; job != nil {
		job.Continuable, job.Yields, job.isEvictionPending = false, false, false
		cell.scheduler.Pin(job.ID, cell.now)
	}
}

func (input SetLowPriority) applyTo(cell *Cell) {
	if job := cell.jobs[input.Job]; job != nil && job.LowPriority != input.IsLowPriority {
		job.LowPriority = input.IsLowPriority
		cell.scheduler.SetLowPriority(job.ID, input.IsLowPriority, cell.now)
	}
}

func (cell *Cell) occupySlot(job *job, server *server) {
	job.attempt = server.capacity.StartAttempt(max(1, job.ChoiceCount), cell.now)
	job.server, job.noticeTime = server, cell.now
	if server.prefillEndTime.Before(cell.now) {
		server.prefillEndTime = cell.now
	}
	server.prefillEndTime = server.prefillEndTime.Add(cell.computePrefillTimeout(job))
	job.slowReportCount, job.slowdownReportCount, server.jobs = 0, 0, append(server.jobs, job)
	job.lastReportTokenCount = 0
	cell.recordSpeedGrant(server)
	cell.publishServer(server)
}

func (cell *Cell) vacateSlot(job *job, end AttemptEnd) {
	server := job.server
	cell.recordAttemptEnd(job, end)
	server.capacity.RemoveAttempt(&job.attempt)
	index := slices.Index(server.jobs, job)
	server.jobs = slices.Delete(server.jobs, index, index+1)
	job.server, job.isEvictionPending = nil, false
	if len(server.jobs) == 0 {
		cell.endStall(server)
	}
	cell.publishServer(server)
}

// selectStopReason returns the reason under which the scheduler requeues the job.
func (job *job) selectStopReason(end AttemptEnd) request.StopReason {
	// These resume at once and elsewhere, and say nothing about the time that the server takes to free a slot.
	// The victims that make room after a crash include jobs on the crashed server, whose leaders have not noticed it yet.
	isVictimOfCrash := end == EndDisconnected && (job.server.state == capacity.StateDown || job.server.capacity.IsSuspect())
	if end == EndCannotContinue || job.isEvictionPending || isVictimOfCrash ||
		end == EndBusy && job.server.capacity.MayBeQueued(&job.attempt) {
		return request.StopReason_SERVER_FAILED
	}
	return end.GetStopReason()
}

func (cell *Cell) recordProgress(job *job, tokenCount int) {
	if tokenCount <= job.tokenCount {
		return
	}
	cell.scheduler.ReportProgress(job.ID, tokenCount, cell.now)
	cell.checkSlowdown(job, tokenCount)
	job.lastReportTokenCount = tokenCount - job.tokenCount
	cell.recordSpeedSample(job, job.lastReportTokenCount)
	cell.endStall(job.server)
	cell.recordServerProgress(job, job.lastReportTokenCount)
	cell.overflows.recordToken(job)
	job.tokenCount = tokenCount
}

func (cell *Cell) setWithheldTokenCount(job *job, count int) {
	if count != 0 || job.withheldTokenCount != 0 {
		job.withheldTokenCount = count
		cell.scheduler.SetWithheldTokens(job.ID, count, cell.now)
	}
}
