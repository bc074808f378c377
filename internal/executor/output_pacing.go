package executor

import (
	"bytes"
	"context"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/runner"
)

const (
	// maxUnpacedBytes is the size of the largest update that is proposed at once.
	maxUnpacedBytes = 128 << 10
	// maxPacedBytes bounds a replica's larger updates that await their commit, and so the delay that they add to the
	// heartbeats on the same connections.
	maxPacedBytes = 2 << 20
	// pacedBytesPerSecond lets a follower on a link of 30 MB/s stay current while a faster majority commits.
	pacedBytesPerSecond = 24 << 20
)

// outputPacer admits the large updates of all shards that a replica leads to their proposers, in order of arrival.
type outputPacer struct {
	uncommittedBytes *semaphore.Weighted
	limiter          *rate.Limiter
}

func newOutputPacer() outputPacer {
	return outputPacer{semaphore.NewWeighted(maxPacedBytes), rate.NewLimiter(pacedBytesPerSecond, runner.MaxUpdateBytes)}
}

// reserveBytes blocks until byteCount bytes may be proposed. They count until release is called or ctx ends.
// ctx must have no deadline, so that only its end causes an error.
func (pacer outputPacer) reserveBytes(ctx context.Context, byteCount int) (release func(), err error) {
	weight := int64(min(byteCount, maxPacedBytes))
	if err := pacer.uncommittedBytes.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	reservation, release := context.WithCancel(ctx)
	context.AfterFunc(reservation, func() { pacer.uncommittedBytes.Release(weight) })
	return release, pacer.limiter.WaitN(ctx, min(byteCount, runner.MaxUpdateBytes))
}

func countEventBytes(update *runner.Update) int {
	return len(update.Events) + len(update.End.GetFinalEvents())
}

// receiveUpdate is the runner.Observer's OnUpdate. From the first large update on, the updates pass through a queue,
// whose length the runner's send window bounds.
func (attempt *followedAttempt) receiveUpdate(update *runner.Update) {
	if attempt.pacedUpdates == nil {
		if countEventBytes(update) <= maxUnpacedBytes && update.ReplyModel == "" {
			attempt.handleUpdate(update, nil)
			return
		}
		attempt.pacedUpdates = &serialQueue{isIdle: true}
	}
	queued := &runner.Update{
		Events: bytes.Clone(update.Events), TokenCount: update.TokenCount, Pinned: update.Pinned,
		WithheldTokenCount: update.WithheldTokenCount, RefusesPreemption: update.RefusesPreemption, End: update.End,
		ByteOffset: update.ByteOffset, IsPartial: update.IsPartial, IsPinnedByParts: update.IsPinnedByParts,
		IsServerLeaving: update.IsServerLeaving, IsRunnerLeaving: update.IsRunnerLeaving, ReplyModel: update.ReplyModel,
	}
	attempt.pacedUpdates.post(func() { attempt.paceUpdate(queued) })
}

// paceUpdate drops update only if the job has ended, and then drops every later one too.
func (attempt *followedAttempt) paceUpdate(update *runner.Update) {
	update = attempt.model.filterUpdate(attempt, update)
	job, byteCount := attempt.job, countEventBytes(update)
	if job.ctx.Err() != nil {
		return
	}
	if byteCount <= maxUnpacedBytes {
		attempt.handleUpdate(update, nil)
		return
	}
	for attempt.growth.IsSuspended.Load() && timing.Sleep(job.ctx, monitorInterval) {
	}
	// The reservation of final events ends with the job, which is when they have committed.
	if release, err := job.leader.service.outputPacer.reserveBytes(job.ctx, byteCount); err == nil {
		attempt.handleUpdate(update, func() {
			release()
			job.queue.post(job.acknowledgeOutput)
		})
	}
}
