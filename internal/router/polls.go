package router

import (
	"context"
	"time"

	"lengthwise/internal/executor"
	"lengthwise/internal/request"
)

// RecordPoll waits until the shard's leader counts a status call as reading, so that a crash of this replica
// cannot shorten the request's AbandonAfter. summary is from a preceding Get, and stays valid if no leader answers.
func (router *Router) RecordPoll(ctx context.Context, summary *request.Summary) {
	if !summary.IsAbandonable() {
		return
	}
	poll := &executor.Poll{Id: summary.Id}
	if router.isPollCommitDue(summary) {
		poll.Serial = summary.Serial
	}
	shard := uint32(request.ID(summary.Id).Shard())
	_, _ = router.RunCommand(ctx, &executor.Command{Shard: shard, Operation: &executor.Command_Poll{Poll: poll}})
}

func (router *Router) isPollCommitDue(summary *request.Summary) bool {
	shardClock := time.Since(router.shards[request.ID(summary.Id).Shard()].GetClockOrigin())
	return !summary.WasPolled ||
		shardClock-time.Duration(summary.PollClock)*time.Microsecond > router.options.Executor.GetPollCommitInterval()
}

// confirmRead returns nil once the request cannot be abandoned within AbandonAfter of this read.
func (router *Router) confirmRead(ctx context.Context, summary *request.Summary) error {
	if summary.IsFinished() || summary.UnreadDuration <= router.options.AbandonAfter.Microseconds() {
		return nil
	}
	shard := uint32(request.ID(summary.Id).Shard())
	operation := &executor.Command_ConfirmRead{ConfirmRead: summary.Id}
	_, err := router.RunCommand(ctx, &executor.Command{Shard: shard, Operation: operation})
	return err
}
