package router

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"lengthwise/internal/base/deferral"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/executor"
	"lengthwise/internal/request"
)

const (
	// maxBulkCommands leaves part of a peer's bulk lane to the chunks that its own submissions wait for.
	maxBulkCommands = 8
	// uploadTimePerMiB extends the timeout of a submission by the time to send its body to every replica.
	uploadTimePerMiB = 500 * time.Millisecond
	// minUploadTime extends it by five round trips of the slowest supported links, for a body's connections and confirmations.
	minUploadTime = 4 * time.Second
)

var errNoPartition = request.WrapNotSent(errors.New("this replica's partition has no number yet, or is fenced"))

// RunCommand implements Destination. On return, the command's effect is visible locally.
func (router *Router) RunCommand(ctx context.Context, command *executor.Command) (*executor.Reply, error) {
	if command.GetSubmit() != nil {
		if router.options.Node.IsBeingRemoved() {
			return nil, request.WrapNotSent(executor.ErrBeingRemoved)
		}
		router.options.PredictLength(command.GetSubmit().Spec)
		command.SenderDiskFull = router.options.Executor.IsDiskFull()
	}
	ctx, cancel := deferral.WithTimeout(ctx, router.computeTimeout(command)+router.options.Executor.GetAllowance())
	defer cancel()
	shard := int(command.Shard)
	router.waitForInitialCatchUp(ctx, shard)
	reply, err := RepeatCommand(ctx, command, router.sendCommand)
	hasEffect := command.GetFindKey() == nil && command.GetLookUpKey() == nil && command.GetPoll() == nil &&
		command.GetForward() == nil
	if err != nil || !hasEffect {
		return reply, err
	}
	return reply, request.WrapUnavailable(router.shards[shard].WaitUntilApplied(ctx, reply.AppliedIndex))
}

// waitForInitialCatchUp blocks while the shard is not current, within executor.OperationTimeout of the router's start.
// A load balancer without health checks sends requests that early, and cannot repeat a keyless one. Later, another
// replica is the faster way.
func (router *Router) waitForInitialCatchUp(ctx context.Context, shard int) {
	for !router.options.Node.IsCurrent(shard) && time.Since(router.startTime) < executor.OperationTimeout {
		if !timing.Sleep(ctx, retryInterval) {
			return
		}
	}
}

// sendCommand is a SendFunc.
func (router *Router) sendCommand(ctx context.Context, command *executor.Command) (*executor.Reply, error) {
	if !router.options.Node.IsCurrent(int(command.Shard)) {
		return nil, executor.ErrNotCurrent
	}
	var name string
	name, command.Term = router.options.Node.GetLeader(int(command.Shard))
	return router.sendToLeader(ctx, router.name, name, command), nil
}

// sendToLeader passes the command of sender to the replica with the given name.
func (router *Router) sendToLeader(ctx context.Context, sender, name string, command *executor.Command) *executor.Reply {
	if name == router.name {
		return router.options.Executor.ExecuteCommand(ctx, sender, command)
	}
	if router.options.Transport.GetPeerState(name) != transport.Connected {
		return &executor.Reply{Status: executor.ReplyStatus_NOT_LEADER}
	}
	var reply executor.Reply
	payload, err := router.callLeader(ctx, name, transport.MustMarshal(command), command.GetForward().GetHasLargeResult())
	if err != nil || reply.UnmarshalVT(payload) != nil {
		return &executor.Reply{Status: executor.ReplyStatus_INDETERMINATE}
	}
	return &reply
}

// GetShardCount returns the number of shards of each partition.
func (router *Router) GetShardCount() int { return len(router.shards) }

// SelectShard implements Destination.
func (router *Router) SelectShard(_ context.Context, keyDigest []byte) (partition uint8, shard int, err error) {
	partition, isServing := router.options.GetPartition()
	switch {
	case !isServing:
		return 0, 0, errNoPartition
	case len(keyDigest) > 0:
		return partition, request.KeyDigest(keyDigest).Shard(len(router.shards)), nil
	default:
		return partition, router.selectKeylessShard(), nil
	}
}

// selectKeylessShard picks the shard of a request without a key. A shard led here saves
// a round trip, so it wins unless it has clearly more work than a random other.
func (router *Router) selectKeylessShard() int {
	shardCount := len(router.shards)
	offset := rand.IntN(shardCount)
	local, reachable, localCount := -1, -1, 0
	for step := range shardCount {
		shard := (offset + step) % shardCount
		if router.options.Executor.IsLeader(shard) {
			if localCount++; rand.IntN(localCount) == 0 {
				local = shard
			}
		}
		if reachable < 0 && router.isShardAvailable(shard) {
			reachable = shard
		}
	}
	switch {
	case reachable < 0:
		return offset
	case local < 0 || 4*router.shards[local].CountLive() > 5*router.shards[reachable].CountLive()+64:
		return reachable
	default:
		return local
	}
}

func (router *Router) isShardAvailable(shard int) bool {
	name, _ := router.options.Node.GetLeader(shard)
	return router.options.Node.IsCurrent(shard) && router.options.Transport.GetPeerState(name) == transport.Connected
}

// computeTimeout bounds all tries of command.
func (router *Router) computeTimeout(command *executor.Command) time.Duration {
	if forwarded := command.GetForward(); forwarded != nil { // The leader extends it once it has the call.
		return executor.OperationTimeout + time.Duration(len(forwarded.Spec.Body)>>20)*uploadTimePerMiB
	}
	spec := command.GetSubmit().GetSpec()
	if spec == nil || !router.options.Bodies.NeedsUpload(spec) {
		return executor.OperationTimeout
	}
	return computeUploadTimeout(len(spec.Body))
}

func computeUploadTimeout(byteCount int) time.Duration {
	return executor.OperationTimeout + minUploadTime + time.Duration(byteCount>>20)*uploadTimePerMiB
}

// callLeader sends an encoded command, on the bulk lane if it or its reply is large.
func (router *Router) callLeader(ctx context.Context, name string, command []byte, hasLargeReply bool) ([]byte, error) {
	if len(command) <= transport.MaxSharedCallBytes && !hasLargeReply {
		return router.options.Transport.Call(ctx, name, transport.KindCommand, command)
	}
	value, _ := router.bulkPermits.LoadOrStore(name, semaphore.NewWeighted(maxBulkCommands))
	permits := value.(*semaphore.Weighted)
	if err := permits.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	releasePermit := sync.OnceFunc(func() { permits.Release(1) })
	defer releasePermit()
	ctx = deferral.WithObserver(ctx, func(time.Duration) { releasePermit() })
	return router.options.Transport.CallBulk(ctx, name, transport.KindCommand, command)
}
