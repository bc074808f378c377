package router

import (
	"context"
	"fmt"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/executor"
	"lengthwise/internal/request"
)

// retryInterval is the delay before a command is repeated.
const retryInterval = 5 * time.Millisecond

var errCommandPending = fmt.Errorf(
	"the shard's leader refused the request, but may still accept an earlier copy of it: %w", request.ErrUnavailable)

// SendFunc sets command.Term and sends command once to the leader of that term. An error means that nothing was sent,
// and that no further try is worth its time. It must not wrap request.ErrNotSent.
type SendFunc func(ctx context.Context, command *executor.Command) (*executor.Reply, error)

// RepeatCommand sends command until it has a definite reply. It returns a reply whose status is OK, or an error of
// package request.
func RepeatCommand(ctx context.Context, command *executor.Command, send SendFunc) (*executor.Reply, error) {
	var indeterminateTerm uint64
	for {
		reply, err := send(ctx, command)
		if err != nil {
			return nil, wrapCommandFailure(command, err)
		}
		switch reply.Status {
		case executor.ReplyStatus_OK:
			return reply, nil
		case executor.ReplyStatus_KEY_CONFLICT:
			return nil, request.ErrKeyConflict
		case executor.ReplyStatus_REFUSED, executor.ReplyStatus_OUTDATED_ROUTE:
			if command.Term == indeterminateTerm {
				return nil, errCommandPending
			}
			return nil, decodeRejection(reply)
		case executor.ReplyStatus_INDETERMINATE:
			command.Repeated, indeterminateTerm = true, command.Term
		}
		if !timing.Sleep(ctx, retryInterval) {
			return nil, wrapCommandFailure(command, ctx.Err())
		}
	}
}

// decodeRejection returns the error of a reply which says that nothing is stored.
func decodeRejection(reply *executor.Reply) error {
	if reply.Status == executor.ReplyStatus_OUTDATED_ROUTE {
		return &request.OutdatedRouteError{Layout: request.KeyLayout(reply.KeyStatus.GetLayout())}
	}
	return &request.RefusedError{
		Cause: reply.RefusalCause, Reason: reply.RefusalReason, RetryAfter: time.Duration(reply.RetryAfter),
	}
}

func wrapCommandFailure(command *executor.Command, cause error) error {
	if command.Repeated {
		return request.WrapUnavailable(cause)
	}
	return request.WrapNotSent(cause)
}
