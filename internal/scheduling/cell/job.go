package cell

import (
	"cmp"
	"slices"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/scheduler"
)

// job is a cell's copy of a ticket.
type job struct {
	id   scheduler.JobID
	link *sessionLink
	// ticket is the state last reported in full. Its TokenCount, Continuable and HasFailed are kept current.
	ticket              *TicketState
	acceptTime          time.Time
	evictionCount       int
	isDeferralAnnounced bool

	// server is nil while the job waits. The other fields describe the current attempt.
	server          *server
	grantTokenCount uint32
	// progressTime is the time of the last report of new tokens, or zero before the first.
	progressTime time.Time
	// queueCheckTime is the time of the grant, or of the last preemption on behalf of this attempt.
	queueCheckTime time.Time
}

func (job *job) buildSchedulerJob() scheduler.Job {
	built := scheduler.Job{
		ID:               job.id,
		PromptTokenCount: int(job.ticket.PromptTokenCount),
		MaxTokenCount:    int(job.ticket.MaxTokenCount),
		AffinityKey:      job.ticket.AffinityKey,
		Continuable:      job.ticket.Continuable,
		MayPin:           job.ticket.OffersTools,
	}
	copy(built.Distribution[:], job.ticket.Survival)
	return built
}

func (cell *cell) applyTicketState(link *sessionLink, ticket *TicketState) {
	if known := link.jobs[ticket.Serial]; known != nil {
		cell.recordProgress(known, ticket.TokenCount)
		if !ticket.Continuable {
			cell.pinJob(known)
		}
		return
	}
	cell.lastJobID++
	added := &job{id: cell.lastJobID, link: link, ticket: ticket, acceptTime: cell.now.Add(-time.Duration(ticket.AgeNanoseconds))}
	cell.jobs[added.id], link.jobs[ticket.Serial] = added, added
	if ticket.NeedsAdmission {
		cell.deferredJobs = append(cell.deferredJobs, added)
		return
	}
	cell.adoptJob(added, ticket.Server)
	if ticket.Server != "" {
		cell.occupySlot(added, cell.ensureServer(ticket.Server))
	}
}

// decideAdmissions admits or refuses jobs in arrival order, until the scheduler lacks the evidence for one.
func (cell *cell) decideAdmissions() {
	for ; len(cell.deferredJobs) > 0; cell.deferredJobs = cell.deferredJobs[1:] {
		job := cell.deferredJobs[0]
		if cell.jobs[job.id] == nil {
			continue
		}
		if cell.scheduler.ShouldDefer(job.buildSchedulerJob(), job.acceptTime, cell.now) {
			break
		}
		cell.admitJob(job)
	}
	for _, job := range slices.Backward(cell.deferredJobs) {
		if job.isDeferralAnnounced {
			break
		}
		job.isDeferralAnnounced = true
		cell.addDecision(job, &Decision{Action: Decision_DEFER})
	}
}

func (cell *cell) admitJob(job *job) {
	refusal := cell.scheduler.Admit(job.buildSchedulerJob(), cell.now)
	if refusal == nil {
		cell.addDecision(job, &Decision{Action: Decision_ADMIT})
		return
	}
	cell.addDecision(job, &Decision{Action: Decision_REFUSE, RefusalReason: refusal.Reason, RetryAfterNanoseconds: int64(refusal.RetryAfter)})
	cell.removeJob(job, request.StopReason_NOT_STOPPED)
}

// adoptJob gives the scheduler an accepted job that runs on serverURL, or waits if that is empty.
func (cell *cell) adoptJob(job *job, serverURL string) {
	cell.scheduler.Adopt(job.buildSchedulerJob(), scheduler.History{
		Age:            cell.now.Sub(job.acceptTime),
		Waited:         time.Duration(job.ticket.WaitedNanoseconds),
		TokenCount:     int(job.ticket.TokenCount),
		Started:        job.ticket.Started,
		Interrupted:    job.ticket.Interrupted,
		RunningOn:      serverURL,
		PreviousServer: job.ticket.PreviousServer,
	}, cell.now)
}

// sendGrant announces the job's slot, after overriding the placement of a trial or a retry.
func (cell *cell) sendGrant(job *job) {
	if candidate := cmp.Or(cell.takeTrialCandidate(job), cell.findRetryServer(job)); candidate != nil {
		cell.adoptJob(job, candidate.URL)
		cell.vacateSlot(job, request.StopReason_NOT_STOPPED)
		cell.occupySlot(job, candidate)
	}
	cell.addDecision(job, &Decision{Action: Decision_GRANT, Server: job.server.URL})
}

func (cell *cell) occupySlot(job *job, server *server) {
	job.server, job.grantTokenCount, job.progressTime = server, job.ticket.TokenCount, time.Time{}
	job.queueCheckTime = cell.now
	server.runningCount++
	if server.state == ServerOnTrial && server.trialJob == nil {
		server.trialJob = job
		cell.publishCapacity(server)
	}
}

func (cell *cell) applyTicketUpdate(job *job, update *TicketUpdate) {
	cell.recordProgress(job, update.TokenCount)
	switch reason := request.StopReason(update.StopReason); update.Operation {
	case TicketUpdate_PIN:
		cell.pinJob(job)
	case TicketUpdate_REQUEUE:
		cell.requeueJob(job, reason)
	case TicketUpdate_RELEASE:
		cell.removeJob(job, reason)
	}
}

func (cell *cell) requeueJob(job *job, reason request.StopReason) {
	switch {
	case reason == request.StopReason_SERVER_FAILED && job.ticket.HasFailed && job.progressTime.IsZero():
		cell.delayedRetries = append(cell.delayedRetries, delayedRetry{job.id, cell.now.Add(retryDelay)})
	case reason == request.StopReason_SERVER_BUSY && job.server != nil && job.server.isOvercommitted():
		// SERVER_BUSY would make the scheduler attribute the refused trial to a late release.
		cell.scheduler.Requeue(job.id, request.StopReason_SERVER_FAILED, cell.now)
	default:
		cell.scheduler.Requeue(job.id, reason, cell.now)
	}
	cell.vacateSlot(job, reason)
}

func (cell *cell) pinJob(job *job) {
	job.ticket.Continuable = false
	cell.scheduler.Pin(job.id, cell.now)
}

func (cell *cell) recordProgress(job *job, tokenCount uint32) {
	server := job.server
	if server == nil || tokenCount <= job.ticket.TokenCount {
		return
	}
	cell.scheduler.ReportProgress(job.id, int(tokenCount), cell.now)
	if job.progressTime.IsZero() {
		server.producingCount++
		if server.isOwned {
			server.foreign.limitSlotCount(server.Slots-server.producingCount, cell.now)
			cell.publishCapacity(server)
		}
	} else {
		server.speed.addSample(cell.now.Sub(job.progressTime), int(tokenCount-job.ticket.TokenCount))
	}
	job.ticket.TokenCount = tokenCount
	cell.observeProgress(server, job)
	job.progressTime = cell.now
}

func (cell *cell) removeJob(job *job, reason request.StopReason) {
	cell.scheduler.Finish(job.id, reason, cell.now)
	cell.vacateSlot(job, reason)
	delete(cell.jobs, job.id)
	delete(job.link.jobs, job.ticket.Serial)
}

func (cell *cell) vacateSlot(job *job, reason request.StopReason) {
	server := job.server
	if server == nil {
		return
	}
	isOvercommitted := server.isOvercommitted()
	if isOvercommitted {
		cell.updateSlotTrial(job, reason)
	}
	// A job that got no token from an overcommitted server says nothing about the server's health.
	if server.isOwned && (!isOvercommitted || !job.progressTime.IsZero() || server.trialJob == job) {
		cell.observeStop(server, job, reason)
	}
	server.runningCount--
	if !job.progressTime.IsZero() {
		server.producingCount--
	}
	if server.trialJob == job {
		server.trialJob = nil
	}
	job.server = nil
	job.ticket.HasFailed = job.ticket.HasFailed || reason == request.StopReason_SERVER_FAILED
	cell.publishCapacity(server)
}
