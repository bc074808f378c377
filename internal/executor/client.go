package executor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"lengthwise/internal/request"
)

var errBeingRemoved = fmt.Errorf("this replica is being removed from the cluster: %w", request.ErrUnavailable)

// Submit admits a request and returns its ID once a majority has stored it.
// For a known idempotency key it returns the existing ID. A key in ID form is only looked up.
func (service *Service) Submit(ctx context.Context, spec *request.Spec, idempotencyKey string) (request.ID, error) {
	if id, isID := request.ParseID(idempotencyKey); isID {
		view, err := service.Get(ctx, spec.Caller, id)
		if err == nil && !bytes.Equal(view.Spec.Fingerprint, spec.Fingerprint) {
			err = request.ErrKeyConflict
		}
		return id, err
	}
	if service.options.Node.IsBeingRemoved() {
		return request.ID{}, errBeingRemoved
	}
	accept := &request.Accept{Spec: spec}
	var shard int
	if idempotencyKey == "" {
		shard = service.selectShard()
	} else {
		digest := request.DigestKey(spec.Caller, idempotencyKey)
		shard, accept.KeyDigest = digest.Shard(len(service.shards)), digest[:]
	}
	id := request.NewID(shard, time.Now())
	if accept.Id = id[:]; spec.Retriable {
		service.retries.tracker.Hold(id)
	}
	reply, err := service.runCommand(ctx, &Command{
		Shard: uint32(shard), SenderDiskFull: service.disks.isLocalFull.Load(), Operation: &Command_Submit{Submit: accept},
	})
	if err != nil {
		_, isRefused := errors.AsType[*request.RefusedError](err)
		service.retries.tracker.Release(id, !isRefused)
		return request.ID{}, err
	}
	if existingID := request.ID(reply.Id); existingID != id {
		// A key outlives its result, and a deposed leader may not know of a deletion.
		_, err = service.Get(ctx, spec.Caller, existingID)
		return existingID, err
	}
	return id, nil
}

// Subscribe follows caller's request on this replica.
func (service *Service) Subscribe(ctx context.Context, caller string, id request.ID) (request.Subscription, error) {
	subscription, view, err := service.openSubscription(ctx, caller, id)
	if err != nil {
		return nil, err
	}
	if view.Spec.Retriable {
		subscription.claim, subscription.isDelivery = service.retries.tracker.GetClaim(id)
	}
	if subscription.isCounted = !view.IsFinished(); subscription.isCounted {
		service.countReader(id, view.Status)
	}
	return subscription, nil
}

func (service *Service) openSubscription(ctx context.Context, caller string, id request.ID) (*clientSubscription, request.View, error) {
	if err := service.checkShard(id); err != nil {
		return nil, request.View{}, err
	}
	shard := service.shards[id.Shard()]
	stored, err := shard.Subscribe(caller, id)
	if isAbsent(err) {
		// Absence from a lagging copy proves nothing.
		if err = service.waitForBarrier(ctx, id.Shard()); err == nil {
			stored, err = shard.Subscribe(caller, id)
		}
	}
	if err != nil {
		return nil, request.View{}, err
	}
	subscription := &clientSubscription{Subscription: stored, service: service, id: id}
	view, err := subscription.Read()
	if err != nil {
		subscription.Close()
		return nil, request.View{}, err
	}
	return subscription, view, nil
}

// Get returns the state of caller's request, including everything committed before the call.
func (service *Service) Get(ctx context.Context, caller string, id request.ID) (request.View, error) {
	if err := service.checkShard(id); err != nil {
		return request.View{}, err
	}
	// Even a terminal result needs the barrier, because it may have been deleted.
	if err := service.waitForBarrier(ctx, id.Shard()); err != nil {
		return request.View{}, err
	}
	return service.readView(ctx, caller, id)
}

// Cancel ends caller's request as failed, unless it has already ended.
func (service *Service) Cancel(ctx context.Context, caller string, id request.ID) error {
	return service.sendCancel(ctx, &Cancel{Id: id[:], Caller: caller})
}

// Delete cancels caller's request if it is live and erases its result. Its key stays reserved.
func (service *Service) Delete(ctx context.Context, caller string, id request.ID) error {
	return service.sendCancel(ctx, &Cancel{Id: id[:], Caller: caller, Delete: true})
}

func (service *Service) sendCancel(ctx context.Context, cancel *Cancel) error {
	id := request.ID(cancel.Id)
	view, err := service.readView(ctx, cancel.Caller, id)
	// The command does not need the presentation, which is loaded only for the request's own caller.
	if !errors.Is(err, request.ErrLost) && (err != nil || view.IsFinished() && !cancel.Delete) {
		return err
	}
	_, err = service.runCommand(ctx, &Command{Shard: uint32(id.Shard()), Operation: &Command_Cancel{Cancel: cancel}})
	return err
}

// GetClusterVersion returns the version whose stored formats every replica knows.
func (service *Service) GetClusterVersion() int { return service.options.Node.GetClusterVersion() }

// checkShard returns nil if id names a shard that this replica follows.
func (service *Service) checkShard(id request.ID) error {
	if id.Shard() >= len(service.shards) {
		return request.ErrNotFound
	}
	if !service.options.Node.IsCurrent(id.Shard()) {
		return errNotCurrent
	}
	return nil
}

func isAbsent(err error) bool {
	return errors.Is(err, request.ErrNotFound) || errors.Is(err, request.ErrExpired)
}

// readView returns the locally applied state of caller's request. It counts as a poll.
func (service *Service) readView(ctx context.Context, caller string, id request.ID) (request.View, error) {
	subscription, view, err := service.openSubscription(ctx, caller, id)
	if err != nil {
		return request.View{}, err
	}
	if subscription.Close(); !view.IsFinished() {
		service.readers.recordPoll(id)
	}
	return view, nil
}

// waitForBarrier blocks until this replica has applied everything that the shard committed before the call.
func (service *Service) waitForBarrier(ctx context.Context, shard int) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	if service.options.Node.IsCurrent(shard) {
		defer service.cancelWhenStale(ctx, shard, cancel).Stop()
	}
	return wrapUnavailable(service.options.Node.ReadBarrier(ctx, shard))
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

// GetKeptBody returns the body of caller's request, with the errors of Get, or request.ErrNotFound without Spec.KeepsBody.
func (service *Service) GetKeptBody(ctx context.Context, caller string, id request.ID) ([]byte, error) {
	if id.Shard() >= len(service.shards) {
		return nil, request.ErrNotFound
	}
	if err := service.waitForBarrier(ctx, id.Shard()); err != nil {
		return nil, err
	}
	spec, err := service.shards[id.Shard()].ReadKeptBody(caller, id)
	if err != nil {
		return nil, err
	}
	body, err := service.options.Bodies.Load(ctx, spec)
	if errors.Is(err, request.ErrLost) {
		return nil, err
	}
	return body, wrapUnavailable(err)
}
