package router

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/cluster/store"
	"lengthwise/internal/executor"
	"lengthwise/internal/request"
	"lengthwise/internal/router/delivery"
)

// maxRetryCatchUp bounds a keyless retry's wait for shards that are electing a leader.
const maxRetryCatchUp = 2 * time.Second

// ErrDeliveryClaimed ends the subscription of a call whose claim is revoked.
var ErrDeliveryClaimed = fmt.Errorf("a retry on another replica has taken the request: %w", request.ErrUnavailable)

// retryState serves the retries that have no idempotency key.
type retryState struct {
	tracker *delivery.Tracker
	// confirmedTerms holds, by shard, the last term in which this replica is known to have applied all earlier terms.
	confirmedTerms []atomic.Uint64
}

func (router *Router) startRetryTracking(ctx context.Context) {
	router.retries = retryState{
		tracker:        delivery.NewTracker(router.options.Transport, router.claimDelivery),
		confirmedTerms: make([]atomic.Uint64, len(router.shards)),
	}
	for _, shard := range router.shards {
		if shard.GetAppliedIndex() > 0 {
			router.retries.tracker.RecordLoad(shard.ListLive())
		}
	}
	router.workers.Go(func() { router.retries.tracker.Run(ctx) })
}

// OnRestore is the store's Options.OnRestore.
func (router *Router) OnRestore(live []request.View) { router.retries.tracker.RecordLoad(live) }

// OnProgress is part of the store's Options.OnProgress.
func (router *Router) OnProgress(progress store.Progress) {
	if progress.IsAcceptance() {
		router.retries.tracker.RecordAcceptance(progress.Summary)
	} else if progress.Summary.IsFinished() {
		router.retries.tracker.RecordEnd(progress.Summary)
	}
}

// AttachRetry returns an undelivered request with spec's caller and fingerprint that no other call waits for.
func (router *Router) AttachRetry(ctx context.Context, spec *request.Spec) (request.ID, bool) {
	router.catchUpWithElections(ctx)
	id, isFromPeer, isAttached := router.retries.tracker.Attach(ctx, spec)
	if !isAttached {
		return request.ID{}, false
	}
	view, err := router.readView(ctx, spec.Caller, id)
	if err == nil && view.IsFinished() { // If a snapshot replaced its end, the index lacks the failure or the expiry.
		if router.retries.tracker.RecordEnd(view.Summary); !router.retries.tracker.IsCandidate(id) {
			router.EndDelivery(id, true)
			return router.AttachRetry(ctx, spec)
		}
	}
	// A replica that has lost a request to a claim still offers it, although the claimant may have delivered it.
	if claim, _ := router.retries.tracker.GetClaim(id); IsClaimRevoked(claim, view) {
		router.EndDelivery(id, true)
		return router.AttachRetry(ctx, spec)
	}
	if isAbsent(err) || err != nil && isFromPeer {
		router.EndDelivery(id, true)
		return request.ID{}, false
	}
	return id, true
}

// IsClaimRevoked reports whether view has a claim other than claim, which is empty for a request that was never claimed.
func IsClaimRevoked(claim string, view request.View) bool {
	return view.GetDeliveryClaimant() != "" && view.GetDeliveryClaimant() != claim
}

// claimDelivery is a delivery.ClaimFunc.
func (router *Router) claimDelivery(
	ctx context.Context, caller string, id request.ID, claim string, isFirstClaim bool,
) bool {
	ctx, cancel := context.WithTimeout(ctx, maxRetryCatchUp)
	defer cancel()
	view, err := router.readView(ctx, caller, id)
	if err != nil || view.IsFinished() {
		return false
	}
	operation := &executor.Command_Claim{Claim: &request.Claim{Serial: view.Serial, Claimant: claim, IsFirst: isFirstClaim}}
	if _, err = router.RunCommand(ctx, &executor.Command{Shard: uint32(id.Shard()), Operation: operation}); err == nil {
		view, err = router.readView(ctx, caller, id)
	}
	return err == nil && !view.IsFinished() && view.DeliveryClaimant == claim
}

// HoldDelivery implements Destination.
func (router *Router) HoldDelivery(id request.ID) { router.retries.tracker.Hold(id) }

// EndDelivery follows AttachRetry, or the Submit of a retriable spec.
func (router *Router) EndDelivery(id request.ID, isDelivered bool) {
	router.retries.tracker.Release(id, !isDelivered)
}

// catchUpWithElections applies what a crashed leader accepted last. Within a term the local
// log lags far less than an SDK's backoff, so the retries of an overloaded cluster need no barrier.
func (router *Router) catchUpWithElections(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxRetryCatchUp)
	defer cancel()
	var barriers sync.WaitGroup
	for shard := range router.shards {
		confirmedTerm := &router.retries.confirmedTerms[shard]
		if _, term := router.options.Node.GetLeader(shard); term != confirmedTerm.Load() || !router.isShardAvailable(shard) {
			barriers.Go(func() {
				if router.options.Executor.WaitForBarrier(ctx, shard) == nil {
					confirmedTerm.Store(term)
				}
			})
		}
	}
	barriers.Wait()
}
