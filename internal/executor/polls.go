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

// GetPollCommitInterval returns the time by which a status call can be newer than Summary.PollClock.
func (service *Service) GetPollCommitInterval() time.Duration {
	return service.options.AbandonAfter / pollCommitsPerGracePeriod
}

// expireInheritedPoll ends the effect of an earlier term's status calls once none can be within AbandonAfter.
// That only suspends the request. Its cancellation counts from this term's start, because a commit may have been lost.
func (job *job) expireInheritedPoll() {
	subscribers, service := &job.subscribers, job.leader.service
	if clock := subscribers.inheritedPollClock; clock != 0 &&
		job.leader.proposer.measureSince(clock)-service.GetPollCommitInterval() > service.options.AbandonAfter {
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
		record := &request.Record{Operation: &request.Record_Poll{Poll: &request.Poll{Serial: poll.Serial}}}
		if err := leader.commit(ctx, record, sender); ctx.Err() == nil {
			return err
		}
	}
	return context.Cause(leader.ctx)
}
