package gateway

import (
	"context"
	"sync"
	"time"

	"lengthwise/internal/api"
	"lengthwise/internal/cluster/transport"
)

const drainPollInterval = 10 * time.Millisecond

const (
	maxTransferDelay = 5 * time.Second
	// refusalTimeout is the partition that a pinned reply survives.
	refusalTimeout = 5 * time.Second
	// restartPreparationTimeout covers a round trip to the peers and a sync of the log.
	restartPreparationTimeout = time.Second
)

// The deadlines of a shutdown, as fractions of shutdown_grace.
const (
	replyDeadline    = api.ReplyGraceShare
	transferDeadline = 0.95
)

// drain fails readiness, then hands over leadership and clients within shutdown_grace. It returns as soon as that ends no reply.
func (replica *replica) drain() {
	start, grace := time.Now(), replica.getConfig().ShutdownGrace
	computeDeadline := func(fraction float64) time.Time { return start.Add(time.Duration(fraction * float64(grace))) }
	replica.options.Logger.Info("shutting down", "shutdown_grace", grace.String())
	replica.isDraining.Store(true)
	var steps sync.WaitGroup
	steps.Go(func() { replica.transferLeadership(computeDeadline(transferDeadline)) })
	steps.Go(func() { replica.clientAPI.Drain(start, grace) })
	steps.Go(func() { replica.completeBodies(computeDeadline(replyDeadline)) })
	steps.Wait()
	replica.waitForAttempts(start, computeDeadline(replyDeadline))
	ctx, cancel := context.WithTimeout(context.Background(), restartPreparationTimeout)
	defer cancel()
	replica.node.PrepareRestart(ctx)
	replica.options.Logger.Info("replica drained", "aborted_stream_count", replica.clientAPI.GetStatus().StreamCount)
}

func (replica *replica) transferLeadership(transferDeadline time.Time) {
	replica.node.BeginDrain()
	replica.node.SetLeadershipEligible(false)
	// A transfer takes a round trip. One that fails for longer is left to an election.
	if limit := time.Now().Add(maxTransferDelay); limit.Before(transferDeadline) {
		transferDeadline = limit
	}
	waitUntil(transferDeadline, func() bool { return !replica.hasSuccessor() || replica.isTrueForAllShards(replica.hasRemoteLeader) })
}

// waitForAttempts gives up once a majority has exited. A firewall or a restart also refuses connections, but briefly.
func (replica *replica) waitForAttempts(drainStart, deadline time.Time) {
	majorityTime := time.Now()
	waitUntil(deadline, func() bool {
		if 2*replica.countVoters(transport.Down) < len(replica.node.GetVoters()) {
			majorityTime = time.Now()
		}
		return time.Since(majorityTime) >= refusalTimeout || !replica.isNeededByAttempts(drainStart)
	})
}

// isNeededByAttempts reports whether an exit would interrupt an attempt that a successor follows, or could fail a reply.
// The runner keeps starting attempts meanwhile, because this replica leads again if its successors stop too.
func (replica *replica) isNeededByAttempts(drainStart time.Time) bool {
	status := replica.runners.GetLocalRunner().GetStatus()
	if replica.isTrueForAllShards(func(shard int) bool { return !replica.node.IsCurrent(shard) }) {
		return status.AttemptCount > 0 // The runner decides how long its attempts wait for a majority.
	}
	if replica.hasSuccessor() && replica.isTrueForAllShards(replica.hasRemoteLeader) {
		return status.AttemptCount > 0
	}
	// The exit may stop the cluster. Later requests do not count, because other leaders accept them without end.
	endsMajority := !replica.hasSuccessor() && replica.countVoters(transport.Connected) > 0
	if endsMajority && replica.executor.HasRunningForegroundRequest(drainStart) {
		return true // Another replica would abort the reply's stream.
	}
	return status.InheritedCount > 0 || replica.executor.HasUnrecoverableRequest(drainStart)
}

// hasRemoteLeader is false during an election, which may need this replica's vote.
func (replica *replica) hasRemoteLeader(shard int) bool {
	name, _ := replica.node.GetLeader(shard)
	return name != "" && name != replica.addresses.Name
}

// hasSuccessor reports whether a majority of the voters remains connected without this replica.
func (replica *replica) hasSuccessor() bool {
	return 2*replica.countVoters(transport.Connected) > len(replica.node.GetVoters())
}

// countVoters returns the number of other voters in state.
func (replica *replica) countVoters(state transport.PeerState) (count int) {
	for _, voter := range replica.node.GetVoters() {
		if voter != replica.addresses.Name && replica.transport.GetPeerState(voter) == state {
			count++
		}
	}
	return count
}

func (replica *replica) isTrueForAllShards(predicate func(shard int) bool) bool {
	for shard := range replica.config.ShardCount {
		if !predicate(shard) {
			return false
		}
	}
	return true
}

// waitUntil polls condition until it holds or deadline passes.
func waitUntil(deadline time.Time, condition func() bool) {
	for !condition() && time.Now().Before(deadline) {
		time.Sleep(drainPollInterval)
	}
}
