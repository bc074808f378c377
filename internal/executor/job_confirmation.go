package executor

import (
	"context"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/transport"
)

const (
	// maxUnconfirmedCommitDelay is the silence after which the other replicas replace a leader.
	maxUnconfirmedCommitDelay = 700 * time.Millisecond
	// minConfirmationLifetime lets an attempt start on links whose round trip exceeds maxUnconfirmedCommitDelay.
	minConfirmationLifetime   = 100 * time.Millisecond
	confirmationRetryInterval = 5 * time.Millisecond
)

// leadershipConfirmation is a period in which no successor can have replaced this leader. A majority has answered a
// message from startTime. The period ends early if this replica loses its connections to a majority.
type leadershipConfirmation struct{ startTime, expiryTime time.Time }

// confirmLateCommit precedes the dispatch of an attempt whose record was proposed at proposalTime. After a pause, a
// leader can learn of that commit when a successor has already replaced the attempt. It fails only if the term ends.
func (job *job) confirmLateCommit(proposalTime time.Time) error {
	// Replicas that this leader does not hear acknowledge its entries until the moment at which they replace it.
	if job.leader.service.isConnectedToMajority("") {
		job.confirmation.Store(&leadershipConfirmation{proposalTime, proposalTime.Add(maxUnconfirmedCommitDelay)})
	}
	if !job.renewConfirmation(job.leader.ctx) {
		return errLeadershipLost
	}
	return nil
}

// renewConfirmation is runner.Observer.ConfirmLeadership. It asks a majority only if the confirmation has ended.
func (job *job) renewConfirmation(ctx context.Context) bool {
	for !job.isConfirmed() {
		startTime := time.Now()
		if job.leader.confirmLeadership(ctx) == nil {
			lifetime := max(maxUnconfirmedCommitDelay, time.Since(startTime)+minConfirmationLifetime)
			job.confirmation.Store(&leadershipConfirmation{startTime, startTime.Add(lifetime)})
		} else if job.leader.ctx.Err() != nil || !timing.Sleep(ctx, confirmationRetryInterval) {
			return false
		}
	}
	return true
}

func (job *job) isConfirmed() bool {
	confirmation, isolationTime := job.confirmation.Load(), job.leader.service.isolationTime.Load()
	return confirmation != nil && !time.Now().After(confirmation.expiryTime) &&
		(isolationTime == nil || !isolationTime.After(confirmation.startTime))
}

// recordIsolation watches the peers. If a majority depends on peer, there was none either before or after its change.
func (service *Service) recordIsolation(peer string, _ transport.PeerState) {
	if !service.isConnectedToMajority(peer) {
		service.isolationTime.Store(new(time.Now()))
	}
}

func (service *Service) isConnectedToMajority(excludedPeer string) bool {
	voters, connectedCount := service.options.Node.GetVoters(), 0
	for _, voter := range voters {
		if voter != excludedPeer && service.options.Transport.GetPeerState(voter) == transport.Connected {
			connectedCount++
		}
	}
	return connectedCount > len(voters)/2
}
