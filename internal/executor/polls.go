package executor

import (
	"context"
	"time"

	"lengthwise/internal/request"
)

// pollClusterVersion is the first cluster version in which every leader executes a Poll.
const pollClusterVersion = 4

// maxPollCommitWait keeps status calls available while commits are slow. The record stays proposed afterwards.
const maxPollCommitWait = time.Second

// RecordPoll returns once the shard's leader counts a status call as reading, so that a crash of this replica
// cannot shorten the request's AbandonAfter. summary is from a preceding Get.
func (service *Service) RecordPoll(ctx context.Context, summary *request.Summary) error {
	if !summary.IsAbandonable() {
		return nil
	}
	poll := &Poll{Id: summary.Id}
	if !summary.WasPolled {
		poll.Serial = summary.Serial
	}
	command := &Command{Shard: uint32(request.ID(summary.Id).Shard()), Operation: &Command_Poll{Poll: poll}}
	if service.GetClusterVersion() < pollClusterVersion {
		// A leader of an earlier release answers NOT_LEADER. It reads the report, which precedes the command.
		report := &ReaderReport{Shard: command.Shard, Ids: [][]byte{summary.Id}}
		service.sendReaderReports(kindPollReport, map[int]*ReaderReport{int(command.Shard): report})
		ctx, cancel := context.WithTimeout(ctx, operationTimeout)
		defer cancel()
		if service.sendCommand(ctx, command).Status != ReplyStatus_INDETERMINATE {
			return nil
		}
	}
	_, err := service.runCommand(ctx, command)
	return err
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
