package router

import (
	"context"
	"errors"
	"fmt"

	"lengthwise/internal/executor"
	"lengthwise/internal/request"
)

// Subscribe follows caller's request on this replica.
func (router *Router) Subscribe(ctx context.Context, caller string, id request.ID) (request.Subscription, error) {
	subscription, view, err := router.openReader(ctx, caller, id)
	if err != nil {
		return nil, err
	}
	if view.Spec.Retriable {
		subscription.claim, subscription.isDelivery = router.retries.tracker.GetClaim(id)
	}
	if subscription.isLoad = subscription.isCounted; subscription.isLoad {
		router.options.Executor.AddReaders(1)
	}
	return subscription, nil
}

// openReader returns a subscription that the leader counts as the request's reader.
func (router *Router) openReader(
	ctx context.Context, caller string, id request.ID,
) (*clientSubscription, request.View, error) {
	subscription, view, err := router.openSubscription(ctx, caller, id)
	if err != nil {
		return nil, view, err
	}
	if err := router.confirmRead(ctx, view.Summary); err != nil {
		subscription.Close()
		return nil, view, err
	}
	if subscription.isCounted = !view.IsFinished(); subscription.isCounted {
		router.countReader(id, view.Status)
	}
	return subscription, view, nil
}

func (router *Router) openSubscription(
	ctx context.Context, caller string, id request.ID,
) (*clientSubscription, request.View, error) {
	if err := router.checkShard(id); err != nil {
		return nil, request.View{}, err
	}
	shard := router.shards[id.Shard()]
	stored, err := shard.Subscribe(caller, id)
	if isAbsent(err) {
		// Absence from a lagging copy proves nothing.
		if err = router.options.Executor.WaitForBarrier(ctx, id.Shard()); err == nil {
			stored, err = shard.Subscribe(caller, id)
		}
	}
	if err != nil {
		return nil, request.View{}, err
	}
	subscription := &clientSubscription{Subscription: stored, router: router, id: id}
	view, err := subscription.Read()
	if err != nil {
		subscription.Close()
		return nil, request.View{}, err
	}
	return subscription, view, nil
}

// Get returns the state of caller's request, including everything committed before the call.
func (router *Router) Get(ctx context.Context, caller string, id request.ID) (request.View, error) {
	if err := router.checkShard(id); err != nil {
		return request.View{}, err
	}
	// Even a terminal result needs the barrier, because it may have been deleted.
	if err := router.options.Executor.WaitForBarrier(ctx, id.Shard()); err != nil {
		return request.View{}, err
	}
	view, err := router.readView(ctx, caller, id)
	if err != nil {
		return request.View{}, err
	}
	return view, router.confirmRead(ctx, view.Summary)
}

// Cancel ends caller's request as failed, unless it has already ended.
func (router *Router) Cancel(ctx context.Context, caller string, id request.ID) error {
	return router.sendCancel(ctx, &executor.Cancel{Id: id[:], Caller: caller})
}

// Release lets caller's request be cancelled once it has no reader, although it has a key.
func (router *Router) Release(ctx context.Context, caller string, id request.ID) error {
	return router.sendCancel(ctx, &executor.Cancel{Id: id[:], Caller: caller, Release: true})
}

// Delete cancels caller's request if it is live and erases its result. Its key stays reserved.
func (router *Router) Delete(ctx context.Context, caller string, id request.ID) error {
	return router.sendCancel(ctx, &executor.Cancel{Id: id[:], Caller: caller, Delete: true})
}

func (router *Router) sendCancel(ctx context.Context, cancel *executor.Cancel) error {
	id := request.ID(cancel.Id)
	subscription, view, err := router.openSubscription(ctx, cancel.Caller, id) // A release must not count as a poll.
	if err == nil {
		subscription.Close()
	}
	// The command does not need the presentation, which is loaded only for the request's own caller.
	if !errors.Is(err, request.ErrLost) && (err != nil || view.IsFinished() && !cancel.Delete) {
		return err
	}
	operation := &executor.Command_Cancel{Cancel: cancel}
	_, err = router.RunCommand(ctx, &executor.Command{Shard: uint32(id.Shard()), Operation: operation})
	return err
}

// checkShard returns nil if id names a shard that this replica follows.
func (router *Router) checkShard(id request.ID) error {
	if err := router.checkOwnership(id); err != nil {
		return err
	}
	if !router.options.Node.IsCurrent(id.Shard()) {
		return executor.ErrNotCurrent
	}
	return nil
}

// checkOwnership returns nil unless id names no shard, or a member of the cluster other than this replica's partition.
// The latter reaches a replica that has yet to be restarted with the partitions.
func (router *Router) checkOwnership(id request.ID) error {
	if id.Shard() >= len(router.shards) {
		return request.ErrNotFound
	}
	if layout := router.shards[id.Shard()].GetKeyLayout(); layout != "" {
		state := layout.GetState(id.Partition())
		own, _ := router.options.GetPartition()
		if id.Partition() != own && state != request.MemberUnknown && !layout.HasLeft(id.Partition()) {
			return fmt.Errorf("this replica's configuration lacks partition %d: %w", id.Partition(), request.ErrUnavailable)
		}
	}
	return nil
}

func isAbsent(err error) bool {
	return errors.Is(err, request.ErrNotFound) || errors.Is(err, request.ErrExpired)
}

// readView returns the locally applied state of caller's request. It counts as a poll.
func (router *Router) readView(ctx context.Context, caller string, id request.ID) (request.View, error) {
	subscription, view, err := router.openSubscription(ctx, caller, id)
	if err != nil {
		return request.View{}, err
	}
	if subscription.Close(); !view.IsFinished() {
		router.readers.recordPoll(id)
	}
	return view, nil
}

// GetKeptBody returns the body of caller's request, with the errors of Get, or request.ErrNotFound without Spec.KeepsBody.
func (router *Router) GetKeptBody(ctx context.Context, caller string, id request.ID) ([]byte, error) {
	if err := router.checkOwnership(id); err != nil {
		return nil, err
	}
	if err := router.options.Executor.WaitForBarrier(ctx, id.Shard()); err != nil {
		return nil, err
	}
	spec, err := router.shards[id.Shard()].ReadKeptBody(caller, id)
	if err != nil {
		return nil, err
	}
	body, err := router.options.Bodies.Load(ctx, spec)
	if errors.Is(err, request.ErrLost) {
		return nil, err
	}
	return body, request.WrapUnavailable(err)
}
