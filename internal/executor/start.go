package executor

import (
	"time"

	"lengthwise/internal/request"
)

// restartGracePeriod extends max_wait for a request whose attempt ended before the first token.
// It has no output to lose, so it does not wait indefinitely for the pool to recover.
const restartGracePeriod = time.Minute

// waitForSlot commits the start of the next attempt, unless the job is aborted or misses max_wait first.
func (job *job) waitForSlot() error {
	grants := job.reservation.Grants()
	var startDeadline <-chan time.Time
	maxWait := job.getMaxWait()
	if job.view.StartTime == 0 {
		remaining := maxWait - job.leader.proposer.measureSince(job.view.AcceptClock)
		if startDeadline = time.After(remaining); remaining <= 0 {
			grants = nil
		}
	} else if job.view.FirstTokenTime == 0 {
		startDeadline = time.After(maxWait + restartGracePeriod - job.leader.proposer.measureSince(job.view.WaitClock))
	}
	select {
	case grant := <-grants:
		start := &request.Start{Serial: job.view.Serial, Attempt: job.view.AttemptCount + 1, Server: grant.Server}
		job.pool.EnginePool.WarmConnection(grant.Server) // The handshake overlaps the commit.
		wasPreempted := job.view.GetLastAttempt().GetStopReason() == request.StopReason_PREEMPTED
		job.isRecovering.Store(!wasPreempted)
		return job.commit(&request.Record{Operation: &request.Record_Start{Start: start}}, job.selectUrgency(wasPreempted))
	case <-startDeadline:
		if job.getMaxWait() <= maxWait {
			job.abort(newStartTimeoutFailure(job.view.Spec.Model, maxWait))
		}
	case <-job.readers.changes:
	case <-job.ctx.Done():
	}
	return nil
}

// getMaxWait returns the greater of the bound that admitted the request and the current
// one, by which the cell schedules it, so that no change of the bound fails it.
func (job *job) getMaxWait() time.Duration {
	spec := job.view.Spec
	return max(time.Duration(spec.MaxWait)*time.Microsecond, job.leader.service.options.GetPool(spec.Model).MaxWait)
}
