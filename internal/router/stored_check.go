package router

import (
	"context"

	"lengthwise/internal/request"
)

// CheckStored returns the error of Get without loading the request's content.
func (router *Router) CheckStored(ctx context.Context, caller string, id request.ID) error {
	if err := router.checkShard(id); err != nil {
		return err
	}
	if err := router.options.Executor.WaitForBarrier(ctx, id.Shard()); err != nil {
		return err
	}
	err := router.shards[id.Shard()].CheckStored(caller, id)
	if isAbsent(err) {
		return err
	}
	return request.WrapUnavailable(err)
}
