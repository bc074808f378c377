package executor

import (
	"context"
	"time"

	"lengthwise/internal/request"
)

// Each leader gives a request without a reader a whole AbandonAfter, because a read need not leave a record. So that
// frequent leader changes do not keep the request for ever, the leaders add up their time in Summary.unread_duration.
// A read is answered without resetting that sum only while a whole AbandonAfter remains until its limit.
// See journal/bugs/leader-changes-keep-unread-request.md.

// unreadCommitsPerGracePeriod is the number of a readerless request's Unread records per AbandonAfter.
const unreadCommitsPerGracePeriod = 10

// unreadState is part of subscriberState.
type unreadState struct {
	// inherited is the sum of the earlier leaders.
	inherited time.Duration
	// isProposed is set while the log may have a sum above 0.
	isProposed bool
}

// countUnreadTime runs at each report interval without a reader, and reports whether the sum has reached its limit.
// The caller holds the leader's mutex.
func (job *job) countUnreadTime(graceReportCount int64) (isExhausted bool) {
	subscribers, gracePeriod := &job.subscribers, job.leader.service.options.AbandonAfter
	interval := gracePeriod / time.Duration(graceReportCount)
	sum := subscribers.unread.inherited + interval*time.Duration(subscribers.missedReportCount)
	if subscribers.missedReportCount%max(graceReportCount/unreadCommitsPerGracePeriod, 1) == 0 {
		subscribers.unread.isProposed = true
		job.leader.proposer.addRecords([]*request.Record{newUnreadRecord(job.id, sum)}, "", deferred, nil)
	}
	// The record that follows a read can be one step ahead of the sum that the read has seen.
	return sum-gracePeriod-gracePeriod/unreadCommitsPerGracePeriod > gracePeriod
}

// resetUnreadTime follows each report of a reader. The caller holds the leader's mutex.
func (job *job) resetUnreadTime() {
	if job.subscribers.unread.isProposed {
		job.leader.proposer.addRecords([]*request.Record{newUnreadRecord(job.id, 0)}, "", deferred, nil)
	}
	job.subscribers.unread = unreadState{}
}

func newUnreadRecord(id request.ID, sum time.Duration) *request.Record {
	unread := &request.Unread{Id: id[:], Duration: sum.Microseconds()}
	return &request.Record{Operation: &request.Record_Unread{Unread: unread}}
}

func (leader *leader) commitRead(ctx context.Context, sender string, id request.ID) error {
	leader.mutex.Lock()
	if job := leader.jobs[id]; job != nil {
		job.recordReader(sender, true)
	}
	leader.mutex.Unlock()
	return leader.commit(ctx, newUnreadRecord(id, 0), sender)
}

// releaseRequest makes a request with a key abandonable. Later leaders find that in its summary.
func (leader *leader) releaseRequest(ctx context.Context, sender string, id request.ID) error {
	operation := &request.Record_Cancellation{Cancellation: &request.Cancellation{Id: id[:], IsRelease: true}}
	if err := leader.commit(ctx, &request.Record{Operation: operation}, sender); err != nil {
		return err
	}
	leader.mutex.Lock()
	defer leader.mutex.Unlock()
	if job := leader.jobs[id]; job != nil {
		job.subscribers.isAbandonable = !job.spec.Background
	}
	return nil
}
