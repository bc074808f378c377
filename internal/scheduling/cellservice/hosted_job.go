package cellservice

import (
	"cmp"
	"slices"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/scheduler"
)

// hostedJob ties a job of the cell to a session's reservation.
type hostedJob struct {
	id     scheduler.JobID
	link   *sessionLink
	serial uint64
	// server is empty while the job waits.
	server    string
	slotCount int
}

// listSlots returns the job's server once for each slot that it holds.
func (job *hostedJob) listSlots() []string {
	if job.server == "" {
		return nil
	}
	return slices.Repeat([]string{job.server}, job.slotCount)
}

var wireActions = [...]Decision_Action{
	cell.ActionAdmit: Decision_ADMIT, cell.ActionRefuse: Decision_REFUSE, cell.ActionGrant: Decision_GRANT,
	cell.ActionPreempt: Decision_PREEMPT, cell.ActionDefer: Decision_DEFER, cell.ActionDecline: Decision_DECLINE,
}

func (host *host) applyChanges(link *sessionLink, message *SessionMessage) {
	link.silence = 0
	for _, state := range message.Reservations {
		host.applyReservationState(link, state)
	}
	host.holdOrphans(link.key.shard, message.MovedOrphans...)
	if message.CatalogVersion > link.catalogVersion {
		link.catalogVersion, host.isOwnershipStale = message.CatalogVersion, true
		host.service.catalogLag.recordVersion(message.CatalogVersion)
	}
	if message.Assignment != nil {
		link.assignment, host.isOwnershipStale = message.Assignment, true
	}
	host.applyLeaseChanges(link, message)
	host.applyProgress(link, message)
	if message.Update == nil {
		link.markUnflushed(deferred)
	} else if job := link.jobs[message.Update.Serial]; job != nil {
		host.applyUpdate(job, message.Update)
	}
}

func (host *host) applyReservationState(link *sessionLink, state *ReservationState) {
	if known := link.jobs[state.Serial]; known != nil {
		update := &ReservationUpdate{Operation: ReservationUpdate_REPORT, TokenCount: state.TokenCount, LowPriority: state.LowPriority}
		if host.applyUpdate(known, update); !state.Continuable && !state.Yields {
			host.addInput(cell.Pin{Job: known.id})
		}
		return
	}
	host.lastJobID++
	added := &hostedJob{id: host.lastJobID, link: link, serial: state.Serial, server: state.Server}
	added.slotCount = max(1, int(state.ChoiceCount))
	host.jobs[added.id], link.jobs[added.serial] = added, added
	job := scheduler.Job{
		ID: added.id, Source: link.replica, PromptTokenCount: int(state.PromptTokenCount), MaxTokenCount: int(state.MaxTokenCount),
		AffinityKey: state.AffinityKey, Continuable: state.Continuable, MayPin: state.OffersTools, LowPriority: state.LowPriority,
		ChoiceCount: added.slotCount, PrefixHashes: state.PrefixHashes, Client: scheduler.Client(state.Client), Yields: state.Yields,
	}
	job.MaxWait, job.HighPriority = time.Duration(state.MaxWaitNanoseconds), state.HighPriority
	copy(job.Distribution[:], state.Survival)
	if state.NeedsAdmission {
		host.addInput(cell.Submit{
			Job: job, NeedsSpareSlot: state.NeedsSpareSlot, OverflowSlotCount: int(state.OverflowSlotCount),
			Waited: time.Duration(state.WaitedNanoseconds),
		})
		return
	}
	if lease := scheduler.JobID(state.LeaseId); host.takeLease(link, lease) {
		host.addInput(cell.UseLease{Lease: lease, Job: job})
		return
	}
	host.addInput(cell.Adopt{Job: job, History: scheduler.History{
		Age: time.Duration(state.AgeNanoseconds), Waited: time.Duration(state.WaitedNanoseconds), TokenCount: int(state.TokenCount),
		Started: state.Started, Interrupted: state.Interrupted, RunningOn: state.Server, PreviousServer: state.PreviousServer,
		FailedServer: state.FailedServer, GrantTokenCount: int(state.GrantTokenCount),
	}})
}

func (host *host) applyProgress(link *sessionLink, message *SessionMessage) {
	count := min(len(message.ProgressSerials), len(message.ProgressTokenCounts))
	if count == 0 {
		return
	}
	input := make(cell.Progress, 0, count)
	for index := range count {
		if job := link.jobs[message.ProgressSerials[index]]; job != nil {
			progress := cell.JobProgress{Job: job.id, TokenCount: int(message.ProgressTokenCounts[index])}
			if index < len(message.ProgressWithheldCounts) {
				progress.WithheldTokenCount = int(message.ProgressWithheldCounts[index])
			}
			input = append(input, progress)
		}
	}
	host.addInput(input)
}

func (host *host) applyUpdate(job *hostedJob, update *ReservationUpdate) {
	end := cmp.Or(cell.AttemptEnd(update.AttemptEnd), cell.ConvertStopReason(request.StopReason(update.StopReason)))
	if fraction := update.CachedFraction; fraction != nil {
		host.addInput(cell.CachedFraction{Job: job.id, Fraction: float64(*fraction)})
	}
	switch tokenCount := int(update.TokenCount); update.Operation {
	case ReservationUpdate_REQUEUE:
		if update.Orphan != nil {
			host.holdOrphans(job.link.key.shard, update.Orphan)
		}
		job.server = ""
		host.addInput(cell.EndAttempt{Job: job.id, End: end, TokenCount: tokenCount})
	case ReservationUpdate_RELEASE:
		host.removeJob(job, end, tokenCount)
	case ReservationUpdate_PIN:
		host.addInput(cell.Progress{{Job: job.id, TokenCount: tokenCount}})
		host.addInput(cell.Pin{Job: job.id})
	case ReservationUpdate_REPORT:
		host.addInput(cell.Progress{{Job: job.id, TokenCount: tokenCount}})
		host.addInput(cell.SetLowPriority{Job: job.id, IsLowPriority: update.LowPriority})
	}
}

func (host *host) removeJob(job *hostedJob, end cell.AttemptEnd, tokenCount int) {
	host.addInput(cell.RemoveJob{Job: job.id, End: end, TokenCount: tokenCount})
	host.forgetJob(job)
}

func (host *host) forgetJob(job *hostedJob) {
	delete(host.jobs, job.id)
	delete(job.link.jobs, job.serial)
}

// addDecision adds decision to the next message of its job's link.
func (host *host) addDecision(decision cell.Decision) {
	if lease := host.leases[decision.Job]; lease != nil {
		host.addLeaseDecision(lease, decision)
		return
	}
	job := host.jobs[decision.Job]
	if job == nil { // A later input of the same step removed it.
		return
	}
	switch message := job.link.markUnflushed(deferred); decision.Action {
	case cell.ActionServerProgresses:
		message.ProgressingSerials = append(message.ProgressingSerials, job.serial)
	case cell.ActionServerSuspected:
		message.SuspectedSerials = append(message.SuspectedSerials, job.serial)
	case cell.ActionServerPrefills:
		message.LongPrefillSerials = append(message.LongPrefillSerials, job.serial)
	case cell.ActionServerHasFreeSlot:
		message.FreeSlotSerials = append(message.FreeSlotSerials, job.serial)
	default:
		encoded := &Decision{
			Serial: job.serial, Action: wireActions[decision.Action], Server: decision.Server,
			IsOnlyServer: decision.IsOnlyServer,
		}
		if decision.Action == cell.ActionAdmit {
			encoded.MaxWaitNanoseconds = int64(host.cell.GetMaxWait())
		}
		if refusal := decision.Refusal; refusal != nil {
			encoded.RefusalReason, encoded.RetryAfterNanoseconds = refusal.Reason, int64(refusal.RetryAfter)
			encoded.RefusalCause = refusal.Cause
		}
		if decision.Action == cell.ActionRefuse || decision.Action == cell.ActionDecline {
			host.forgetJob(job)
		}
		job.server = cmp.Or(decision.Server, job.server)
		message.Decisions = append(message.Decisions, encoded)
		job.link.markUnflushed(urgent)
	}
}

// reportExcludedJobs lets the sessions move the jobs that only another cell may be able to run.
func (host *host) reportExcludedJobs() {
	if len(host.layout.cells) == 1 || host.isRecovering() {
		return
	}
	for _, job := range host.jobs {
		if job.server == "" && host.cell.LacksSuitableServer(job.id) {
			message := job.link.markUnflushed(deferred)
			message.ExcludedSerials = append(message.ExcludedSerials, job.serial)
		}
	}
}
