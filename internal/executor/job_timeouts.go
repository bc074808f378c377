package executor

import (
	"slices"
	"time"

	"lengthwise/internal/executor/lifecycle"
)

const (
	// timeoutCheckInterval is the resolution of the timeouts in this file.
	timeoutCheckInterval = time.Second
	// unknownModelTimeout is the time for which a leader that lacks a request's model waits for a replica that has it to
	// take the shard.
	unknownModelTimeout = 30 * time.Second
	// lossWaveGap is the time without the loss of a server that ends a wave of losses. A reply waits for that for
	// maxLossWaveWait at most, because a large pool may never be that quiet.
	lossWaveGap, maxLossWaveWait = 8 * time.Second, 45 * time.Second
)

// FindUnknownModel returns the model of a live request, of any shard, that this replica lacks, or "". Such a replica
// can neither run that request nor host its cell, so it should lead no shard.
func (service *Service) FindUnknownModel() string {
	for _, shard := range service.shards {
		models := shard.ListLiveModels()
		if index := slices.IndexFunc(models, func(model string) bool { return service.options.GetPool(model) == nil }); index >= 0 {
			return models[index]
		}
	}
	return ""
}

func (service *Service) checkJobTimeouts() {
	for leader := range service.listLeaders {
		var jobs []*job
		leader.visitJobs(func(job *job) { jobs = append(jobs, job) })
		for _, job := range jobs {
			job.queue.run(job.checkTimeouts)
		}
	}
}

// checkTimeouts measures by the shard clock, so that no leader change restarts a timeout of the pool.
func (job *job) checkTimeouts() {
	pool, view, now := job.getPool(), job.machine.GetView(), job.leader.proposer.readElapsed()
	switch state := job.machine.GetState(); {
	case pool == nil:
		if time.Since(job.leader.startTime) >= unknownModelTimeout {
			job.step(lifecycle.Aborted{Failure: lifecycle.NewUnknownModelFailure(view.Spec.Model)})
		}
	case job.isAwaitingPool:
		job.beginRecovery()
	case now-time.Duration(view.AcceptClock)*time.Microsecond >= pool.GenerationTimeout:
		job.step(lifecycle.Aborted{Failure: lifecycle.NewGenerationTimeoutFailure(pool.GenerationTimeout)})
	case (state == lifecycle.Waiting || state == lifecycle.Loading) && view.FirstTokenTime != 0 && !view.Spec.LowPriority &&
		now-time.Duration(view.WaitClock)*time.Microsecond >= pool.ResumeTimeout:
		job.step(lifecycle.Aborted{Failure: lifecycle.NewResumeTimeoutFailure(view.Spec.Model, pool.ResumeTimeout)})
	case state == lifecycle.Waiting && view.IsBound():
		job.replaceLostProfile()
	case job.machine.IsStrandedOnLeavingServer():
		job.leaveServer()
	case job.machine.IsAwaitingEndOfLosses():
		waited := now - time.Duration(view.WaitClock)*time.Microsecond
		quietDuration := min(waited, time.Since(job.leader.session.GetLastLossTime(view.Spec.Model)))
		if quietDuration >= lossWaveGap || waited >= maxLossWaveWait {
			job.step(lifecycle.LossesEnded{})
		}
	}
}
