package executor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/semaphore"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/request"
)

const (
	// maxControlBytes is the size of the largest command that shares the connection with heartbeats.
	maxControlBytes = 256 << 10
	// maxBulkCommands leaves part of a peer's bulk lane to the chunks that its own submissions wait for.
	maxBulkCommands = 8
	// uploadTimePerMiB extends the timeout of a submission by the time to send its body to every replica.
	uploadTimePerMiB = 500 * time.Millisecond
	// minUploadTime extends it by five round trips of the slowest supported links, for a body's connections and confirmations.
	minUploadTime = 4 * time.Second
)

const (
	// operationTimeout bounds a client operation. It outlasts the election after a silent failure.
	operationTimeout = 4 * time.Second
	retryInterval    = 5 * time.Millisecond
)

var (
	errNotCurrent     = fmt.Errorf("this replica is catching up or cut off from the shard's leader: %w", request.ErrUnavailable)
	errCommandPending = fmt.Errorf("the shard's leader refused the request, but may still accept an earlier copy of it: %w", request.ErrUnavailable)
)

// runCommand repeats command at the shard's current leader until it has a
// definite reply, then waits until its effect is visible locally.
func (service *Service) runCommand(ctx context.Context, command *Command) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout+service.computeUploadTime(command))
	defer cancel()
	shard := int(command.Shard)
	service.waitForInitialCatchUp(ctx, shard)
	var indeterminateTerm uint64
	for service.options.Node.IsCurrent(shard) {
		reply := service.sendCommand(ctx, command)
		switch reply.Status {
		case ReplyStatus_OK:
			if command.GetFindKey() != nil || command.GetPoll() != nil { // It has no effect to wait for.
				return reply, nil
			}
			return reply, wrapUnavailable(service.shards[shard].WaitUntilApplied(ctx, reply.AppliedIndex))
		case ReplyStatus_KEY_CONFLICT:
			return nil, request.ErrKeyConflict
		case ReplyStatus_REFUSED:
			if command.Term == indeterminateTerm {
				return nil, errCommandPending
			}
			return nil, &request.RefusedError{
				Cause: reply.RefusalCause, Reason: reply.RefusalReason, RetryAfter: time.Duration(reply.RetryAfter),
			}
		case ReplyStatus_INDETERMINATE:
			command.Repeated, indeterminateTerm = true, command.Term
		}
		if !timing.Sleep(ctx, retryInterval) {
			return nil, wrapUnavailable(ctx.Err())
		}
	}
	return nil, errNotCurrent
}

// waitForInitialCatchUp blocks while the shard is not current, within operationTimeout of the service's start. A load balancer
// without health checks sends requests that early, and cannot repeat a keyless one. Later, another replica is the faster way.
func (service *Service) waitForInitialCatchUp(ctx context.Context, shard int) {
	for !service.options.Node.IsCurrent(shard) && time.Since(service.startTime) < operationTimeout {
		if !timing.Sleep(ctx, retryInterval) {
			return
		}
	}
}

func (service *Service) sendCommand(ctx context.Context, command *Command) *Reply {
	var name string
	name, command.Term = service.options.Node.GetLeader(int(command.Shard))
	if name == service.name {
		return service.executeCommand(ctx, name, command)
	}
	if service.options.Transport.GetPeerState(name) != transport.Connected {
		return &Reply{Status: ReplyStatus_NOT_LEADER}
	}
	var reply Reply
	payload, err := service.callLeader(ctx, name, transport.MustMarshal(command))
	if err != nil || reply.UnmarshalVT(payload) != nil {
		return &Reply{Status: ReplyStatus_INDETERMINATE}
	}
	return &reply
}

func (service *Service) handleCommand(ctx context.Context, from string, payload []byte) ([]byte, error) {
	var command Command
	if err := command.UnmarshalVTUnsafe(payload); err != nil {
		return nil, fmt.Errorf("decode command from %s: %w", from, err)
	}
	return service.executeCommand(ctx, from, &command).MarshalVT()
}

func (service *Service) executeCommand(ctx context.Context, from string, command *Command) *Reply {
	leader := service.getLeader(int(command.Shard))
	if leader == nil || leader.term != command.Term {
		return &Reply{Status: ReplyStatus_NOT_LEADER}
	}
	return service.admitAndExecute(ctx, leader, from, command)
}

// selectShard picks the shard of a request without a key. A shard led here saves
// a round trip, so it wins unless it has clearly more work than a random other.
func (service *Service) selectShard() int {
	shardCount := len(service.shards)
	offset := rand.IntN(shardCount)
	local, reachable, localCount := -1, -1, 0
	for step := range shardCount {
		shard := (offset + step) % shardCount
		if service.getLeader(shard) != nil {
			if localCount++; rand.IntN(localCount) == 0 {
				local = shard
			}
		}
		if reachable < 0 && service.isShardAvailable(shard) {
			reachable = shard
		}
	}
	switch {
	case reachable < 0:
		return offset
	case local < 0 || 4*service.shards[local].CountLive() > 5*service.shards[reachable].CountLive()+64:
		return reachable
	default:
		return local
	}
}

func (service *Service) isShardAvailable(shard int) bool {
	name, _ := service.options.Node.GetLeader(shard)
	return service.options.Node.IsCurrent(shard) && service.options.Transport.GetPeerState(name) == transport.Connected
}

// wrapUnavailable marks a non-nil err as request.ErrUnavailable.
func wrapUnavailable(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", request.ErrUnavailable, err)
}

func (service *Service) computeUploadTime(command *Command) time.Duration {
	spec := command.GetSubmit().GetSpec()
	if spec == nil || !service.options.Bodies.NeedsUpload(spec) {
		return 0
	}
	return minUploadTime + time.Duration(len(spec.Body)>>20)*uploadTimePerMiB
}

// callLeader sends an encoded command, on the bulk lane if it is large.
func (service *Service) callLeader(ctx context.Context, name string, command []byte) ([]byte, error) {
	if len(command) <= maxControlBytes {
		return service.options.Transport.Call(ctx, name, kindCommand, command)
	}
	value, _ := service.bulkPermits.LoadOrStore(name, semaphore.NewWeighted(maxBulkCommands))
	permits := value.(*semaphore.Weighted)
	if err := permits.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer permits.Release(1)
	return service.options.Transport.CallBulk(ctx, name, kindCommand, command)
}
