package executor

import (
	"context"
	"time"

	"lengthwise/internal/request"
)

// maxPollCommitWait keeps status calls available while commits are slow. The record stays proposed afterwards.
const maxPollCommitWait = time.Second

// pollCommitsPerGracePeriod is the number of a request's status calls that are committed per AbandonAfter, at most.
const pollCommitsPerGracePeriod = 4

// RecordPoll waits until the shard's leader counts a status call as reading, so that a crash of this replica
// cannot shorten the request's AbandonAfter. summary is from a preceding Get, and stays valid if no leader answers.
func (service *Service) RecordPoll(ctx context.Context, summary *request.Summary) {
	if !summary.IsAbandonable() {
		return
	}
	command := buildPollCommand(summary, service.isPollCommitDue(summary))
	report := &ReaderReport{Shard: command.Shard, Ids: [][]byte{summary.Id}}
	service.sendReaderReports(kindPollReport, map[int]*ReaderReport{int(command.Shard): report})
	_, _ = service.runCommand(ctx, command)
}

// buildPollCommand returns a command that a leader without Command.Poll reads as the cancellation of no request.
// Its reply then acknowledges the report that precedes the command.
func buildPollCommand(summary *request.Summary, isCommitDue bool) *Command {
	poll := &Poll{Id: summary.Id}
	if isCommitDue {
		poll.Serial = summary.Serial
	}
	var zeroID request.ID
	return &Command{
		Shard: uint32(request.ID(summary.Id).Shard()), Poll: poll, Operation: &Command_Cancel{Cancel: &Cancel{Id: zeroID[:]}},
	}
}

func (service *Service) isPollCommitDue(summary *request.Summary) bool {
	shardClock := time.Since(service.shards[request.ID(summary.Id).Shard()].GetClockOrigin())
	return !summary.WasPolled || shardClock-time.Duration(summary.PollClock)*time.Microsecond > service.getPollCommitInterval()
}

// getPollCommitInterval returns the time by which a status call can be newer than Summary.PollClock.
func (service *Service) getPollCommitInterval() time.Duration {
	return service.options.AbandonAfter / pollCommitsPerGracePeriod
}

// expireInheritedPoll ends the effect of an earlier term's status calls once none can be within AbandonAfter.
// That only suspends the request. Its cancellation counts from this term's start, because a commit may have been lost.
func (job *job) expireInheritedPoll() {
	subscribers, service := &job.subscribers, job.leader.service
	if clock := subscribers.inheritedPollClock; clock != 0 &&
		job.leader.proposer.measureSince(clock)-service.getPollCommitInterval() > service.options.AbandonAfter {
		subscribers.isPolled, subscribers.inheritedPollClock = false, 0
	}
}

func (leader *leader) recordPoll(ctx context.Context, sender string, poll *Poll) error {
	leader.mutex.Lock()
	if job := leader.jobs[request.ID(poll.Id)]; job != nil {
		job.recordReader(sender, true)
		job.subscribers.hasReceivedPoll, job.subscribers.reportCountSincePoll = true, 0
	}
	leader.mutex.Unlock()
	if poll.Serial != 0 {
		ctx, cancel := context.WithTimeout(ctx, maxPollCommitWait)
		defer cancel()
		stop := &request.Stop{Serial: poll.Serial, WasPolled: true}
		record := &request.Record{Operation: &request.Record_Stop{Stop: stop}}
		if err := leader.commit(ctx, record, sender); ctx.Err() == nil {
			return err
		}
	}
	return context.Cause(leader.ctx)
}
