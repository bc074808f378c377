package executor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/cluster/store"
	"lengthwise/internal/executor/delivery"
	"lengthwise/internal/request"
)

// maxRetryCatchUp bounds a keyless retry's wait for shards that are electing a leader.
const maxRetryCatchUp = 2 * time.Second

// bindingClaimClusterVersion is the first cluster version in which no replica ignores a delivery claim.
const bindingClaimClusterVersion = 4

var errDeliveryClaimed = fmt.Errorf("a retry on another replica has taken the request: %w", request.ErrUnavailable)

// retryState serves the retries that have no idempotency key.
type retryState struct {
	tracker *delivery.Tracker
	// confirmedTerms holds, by shard, the last term in which this replica is known to have applied all earlier terms.
	confirmedTerms []atomic.Uint64
}

func (service *Service) startRetryTracking(ctx context.Context) {
	service.retries = retryState{
		tracker:        delivery.NewTracker(service.options.Transport, service.claimDelivery, service.areClaimsBinding),
		confirmedTerms: make([]atomic.Uint64, len(service.shards)),
	}
	for _, shard := range service.shards {
		if shard.GetAppliedIndex() > 0 {
			service.retries.tracker.RecordLoad(shard.ListLive())
		}
	}
	service.workers.Go(func() { service.retries.tracker.Run(ctx) })
}

// OnRestore is the store's Options.OnRestore.
func (service *Service) OnRestore(live []request.View) { service.retries.tracker.RecordLoad(live) }

// OnProgress is part of the store's Options.OnProgress.
func (service *Service) OnProgress(progress store.Progress) {
	if progress.IsAcceptance() {
		service.retries.tracker.RecordAcceptance(progress.Summary)
	} else if progress.Summary.IsFinished() {
		service.retries.tracker.RecordEnd(progress.Summary)
	}
}

// AttachRetry returns an undelivered request with spec's caller and fingerprint that no other call waits for.
func (service *Service) AttachRetry(ctx context.Context, spec *request.Spec) (request.ID, bool) {
	service.catchUpWithElections(ctx)
	id, isFromPeer, isAttached := service.retries.tracker.Attach(ctx, spec)
	if !isAttached {
		return request.ID{}, false
	}
	view, err := service.readView(ctx, spec.Caller, id)
	if err == nil && view.IsFinished() { // If a snapshot replaced its end, the index lacks the failure or the expiry.
		if service.retries.tracker.RecordEnd(view.Summary); !service.retries.tracker.IsCandidate(id) {
			service.EndDelivery(id, true)
			return service.AttachRetry(ctx, spec)
		}
	}
	// A replica that has lost a request to a claim still offers it, although the claimant may have delivered it.
	if claim, _ := service.retries.tracker.GetClaim(id); isClaimRevoked(claim, view) {
		service.EndDelivery(id, true)
		return service.AttachRetry(ctx, spec)
	}
	if isAbsent(err) || err != nil && isFromPeer {
		service.EndDelivery(id, true)
		return request.ID{}, false
	}
	return id, true
}

// isClaimRevoked reports whether view has a claim other than claim, which is empty for a request that was never claimed.
func isClaimRevoked(claim string, view request.View) bool {
	return view.GetDeliveryClaimant() != "" && view.GetDeliveryClaimant() != claim
}

func (service *Service) areClaimsBinding() bool {
	return service.GetClusterVersion() >= bindingClaimClusterVersion
}

func (service *Service) claimDelivery(ctx context.Context, caller string, id request.ID) (claim string, isClaimed bool) {
	ctx, cancel := context.WithTimeout(ctx, maxRetryCatchUp)
	defer cancel()
	view, err := service.readView(ctx, caller, id)
	if err != nil {
		return "", false
	}
	command := &Command{
		Shard: uint32(id.Shard()), Operation: &Command_ClaimDelivery{ClaimDelivery: view.Serial},
		ClaimSuffix: fmt.Sprintf("/%016x", rand.Uint64()),
	}
	if _, err = service.runCommand(ctx, command); err == nil {
		view, err = service.readView(ctx, caller, id)
	}
	claim = view.GetDeliveryClaimant() // A leader of an earlier release omits the suffix.
	return claim, err == nil && !view.IsFinished() && strings.TrimSuffix(claim, command.ClaimSuffix) == service.name
}

// EndDelivery follows AttachRetry, or the Submit of a retriable spec.
func (service *Service) EndDelivery(id request.ID, isDelivered bool) {
	service.retries.tracker.Release(id, !isDelivered)
}

// catchUpWithElections applies what a crashed leader accepted last. Within a term the local
// log lags far less than an SDK's backoff, so the retries of an overloaded cluster need no barrier.
func (service *Service) catchUpWithElections(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxRetryCatchUp)
	defer cancel()
	var barriers sync.WaitGroup
	for shard := range service.shards {
		confirmedTerm := &service.retries.confirmedTerms[shard]
		if _, term := service.options.Node.GetLeader(shard); term != confirmedTerm.Load() || !service.isShardAvailable(shard) {
			barriers.Go(func() {
				if service.waitForBarrier(ctx, shard) == nil {
					confirmedTerm.Store(term)
				}
			})
		}
	}
	barriers.Wait()
}
