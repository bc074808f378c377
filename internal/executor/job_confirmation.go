package executor

import (
	"context"
	"time"

	"lengthwise/internal/base/timing"
)

const (
	// maxUnconfirmedCommitDelay is the silence after which the other replicas replace a leader.
	maxUnconfirmedCommitDelay = 700 * time.Millisecond
	// minConfirmationLifetime lets an attempt start on links whose round trip exceeds maxUnconfirmedCommitDelay.
	minConfirmationLifetime = 100 * time.Millisecond
)

// confirmLateCommit precedes the dispatch of an attempt whose record was proposed at proposalTime. After a pause, a
// leader can learn of that commit when a successor has already replaced the attempt. It fails only if the term ends.
func (job *job) confirmLateCommit(proposalTime time.Time) error {
	job.confirmationExpiry.Store(new(proposalTime.Add(maxUnconfirmedCommitDelay)))
	if !job.renewConfirmation(job.leader.ctx) {
		return errLeadershipLost
	}
	return nil
}

// renewConfirmation is runner.Observer.ConfirmLeadership. It asks a majority only after confirmationExpiry.
func (job *job) renewConfirmation(ctx context.Context) bool {
	for {
		startTime := time.Now()
		if expiry := job.confirmationExpiry.Load(); expiry != nil && !startTime.After(*expiry) {
			return true
		}
		if job.leader.confirmLeadership(ctx) == nil {
			lifetime := max(maxUnconfirmedCommitDelay, time.Since(startTime)+minConfirmationLifetime)
			job.confirmationExpiry.Store(new(startTime.Add(lifetime)))
		} else if job.leader.ctx.Err() != nil || !timing.Sleep(ctx, retryInterval) {
			return false
		}
	}
}
