package executor

import (
	"context"
	"fmt"
	"time"

	"lengthwise/internal/request"
)

// OperationTimeout bounds a client operation. It outlasts the election after a silent failure.
const OperationTimeout = 4 * time.Second

var (
	// ErrNotCurrent reports that this replica's copy of a shard may be stale.
	ErrNotCurrent = fmt.Errorf("this replica is catching up or cut off from the shard's leader: %w", request.ErrUnavailable)
	// ErrBeingRemoved reports that this replica takes no new requests, because it is leaving the cluster.
	ErrBeingRemoved = fmt.Errorf("this replica is being removed from the cluster: %w", request.ErrUnavailable)
)

// IsLeader reports whether this replica leads shard and can execute its commands.
func (service *Service) IsLeader(shard int) bool { return service.getLeader(shard) != nil }

func (service *Service) handleCommand(ctx context.Context, from string, payload []byte) ([]byte, error) {
	var command Command
	if err := command.UnmarshalVTUnsafe(payload); err != nil {
		return nil, fmt.Errorf("decode command from %s: %w", from, err)
	}
	return service.ExecuteCommand(ctx, from, &command).MarshalVT()
}

// ExecuteCommand runs a command of the replica named from, if this replica leads its shard in its term.
func (service *Service) ExecuteCommand(ctx context.Context, from string, command *Command) *Reply {
	leader := service.getLeader(int(command.Shard))
	if leader == nil || leader.term != command.Term {
		return &Reply{Status: ReplyStatus_NOT_LEADER}
	}
	return service.admitAndExecute(ctx, leader, from, command)
}

// GetAllowance returns the time by which this replica's load extends OperationTimeout.
func (service *Service) GetAllowance() time.Duration { return service.options.Gate.GetAllowance() }

// WaitForBarrier blocks until this replica has applied everything that the shard committed before the call.
func (service *Service) WaitForBarrier(ctx context.Context, shard int) error {
	ctx, cancel := context.WithTimeout(ctx, OperationTimeout+service.GetAllowance())
	defer cancel()
	if service.options.Node.IsCurrent(shard) {
		defer service.cancelWhenStale(ctx, shard, cancel).Stop()
	}
	return request.WrapUnavailable(service.options.Node.ReadBarrier(ctx, shard))
}

// cancelWhenStale calls cancel once this replica no longer follows the shard, so that the client can try another.
func (service *Service) cancelWhenStale(ctx context.Context, shard int, cancel context.CancelFunc) *time.Timer {
	return time.AfterFunc(monitorInterval, func() {
		if !service.options.Node.IsCurrent(shard) {
			cancel()
		} else if ctx.Err() == nil {
			service.cancelWhenStale(ctx, shard, cancel)
		}
	})
}
