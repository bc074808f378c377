// Package delivery lets an SDK's automatic retry, which has no idempotency key, attach to the request of its first try.
//
// Every replica indexes the retriable requests in its log by caller and body. Deliberate calls can have equal bodies,
// so a retry takes a request only on proof that no other call has received it or waits for it:
//
//   - The replica whose call ended without a response hands the request over, once.
//   - Every replica either has no call for it or has failed, the request is not streamed, and the retry's claim
//     precedes its result in the log. A replica that is alive after all applies the claim first, and does not answer.
//     A replica that is only silent counts as failed once the first try has timed out, if no retry has taken the request.
//
// Each claim is unique, and a handover passes it on. So only one call holds the last claim in the log.
//
// A call of another process is held on the replicas that serve it, and outlives them. Losing such a hold makes the state
// absent, which permits only the second proof. The call checks its own claim against the log, wherever it reads.
//
// Without a proof, the retry becomes a new request. A first try sends no message. See journal/keyless-retries.md.
package delivery

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/request"
)

const (
	callTimeout = time.Second
	// Concurrent retries of equal bodies can pick the same request. Those that fail back off and pick again.
	maxRoundCount = 10
	maxBackoff    = 40 * time.Millisecond
)

// ClaimFunc commits claim as the Summary.DeliveryClaimant of an unfinished request. It returns false in doubt, and with
// isFirstClaim also if the request has a claim already.
type ClaimFunc func(ctx context.Context, caller string, id request.ID, claim string, isFirstClaim bool) bool

// Tracker is one replica's part.
type Tracker struct {
	transport     *transport.Transport
	index         *index
	backfill      backfill
	claimDelivery ClaimFunc
}

// NewTracker registers the tracker's handlers. The caller must call Run.
func NewTracker(peers *transport.Transport, claimDelivery ClaimFunc) *Tracker {
	tracker := &Tracker{transport: peers, index: newIndex(), claimDelivery: claimDelivery}
	peers.HandleCall(transport.KindDeliveryQuery, func(_ context.Context, _ string, payload []byte) ([]byte, error) {
		var states []byte
		for _, id := range decodeIDs(payload) {
			states = append(states, byte(tracker.index.getState(id)))
		}
		return states, nil
	})
	peers.HandleCall(transport.KindDeliveryTake, tracker.handleTake)
	peers.HandleCall(transport.KindCheckPeer, func(_ context.Context, _ string, name []byte) ([]byte, error) {
		if peers.GetPeerState(string(name)) == transport.Connected {
			return []byte{1}, nil
		}
		return nil, nil
	})
	peers.HandleCall(transport.KindListUndelivered, tracker.handleListUndelivered)
	return tracker
}

func (tracker *Tracker) handleTake(_ context.Context, _ string, payload []byte) ([]byte, error) {
	ids := decodeIDs(payload)
	if len(ids) != 1 {
		return nil, nil
	}
	claim, isTransferred := tracker.index.transferAbandoned(ids[0])
	if !isTransferred {
		return nil, nil
	}
	return append([]byte{byte(transferred)}, claim...), nil
}

// Run removes expired requests until ctx ends.
func (tracker *Tracker) Run(ctx context.Context) {
	timing.RunPeriodically(ctx, finishedRetention/4, func() { tracker.index.removeExpired(time.Now()) })
}

// RecordAcceptance indexes a request that the local log has accepted.
func (tracker *Tracker) RecordAcceptance(summary *request.Summary) {
	if spec := summary.Spec; spec.GetRetriable() {
		tracker.index.addCandidate(request.ID(summary.Id), spec, time.Now())
	}
}

// RecordEnd notes the end of a request in the local log.
func (tracker *Tracker) RecordEnd(summary *request.Summary) {
	if summary.Spec.GetRetriable() {
		tracker.index.recordEnd(request.ID(summary.Id), summary)
	}
}

// IsCandidate reports whether the index has the request, and it has not expired.
func (tracker *Tracker) IsCandidate(id request.ID) bool {
	return tracker.index.isCandidate(id, time.Now())
}

// Hold reserves a new request for the local call that is about to submit it.
func (tracker *Tracker) Hold(id request.ID) { tracker.index.swapState(id, absent, held) }

// Adopt is Hold for a call of another process, which has acquired the request under claim, possibly on another replica.
// It returns false unless the local state is absent.
func (tracker *Tracker) Adopt(id request.ID, claim string) bool {
	isAdopted := tracker.index.swapState(id, absent, held)
	if isAdopted && claim != "" {
		tracker.index.setClaim(id, claim)
	}
	return isAdopted
}

// GetClaim reports whether a local call holds the request, and under which Summary.DeliveryClaimant.
func (tracker *Tracker) GetClaim(id request.ID) (claim string, isHeld bool) {
	return tracker.index.getClaim(id)
}

// Release ends Hold or Attach. With isAbandoned, a later retry can take the request. It does not block.
func (tracker *Tracker) Release(id request.ID, isAbandoned bool) {
	next := absent
	if isAbandoned {
		next = abandoned
	}
	tracker.index.swapState(id, held, next)
}

// Attach holds and returns an undelivered request with spec's caller and fingerprint. Without a local candidate it
// sends no message, except for the backfill after RecordLoad. isFromPeer is set if another replica has handed the request over.
func (tracker *Tracker) Attach(ctx context.Context, spec *request.Spec) (id request.ID, isFromPeer, isAttached bool) {
	for range maxRoundCount {
		fetchCount := tracker.backfill.fetchCount.Load()
		available := tracker.selectAvailable(ctx, tracker.index.listCandidates(newBodyKey(spec), time.Now()))
		if len(available) == 0 {
			if tracker.fetchCandidates(ctx); tracker.backfill.fetchCount.Load() != fetchCount {
				continue
			}
			break
		}
		selected := available[rand.IntN(len(available))]
		if selected.owner == "" && tracker.takeOrphan(ctx, spec.Caller, selected.id) {
			return selected.id, false, true
		}
		if selected.owner != "" && tracker.takeAbandoned(ctx, selected) {
			tracker.recordRetry(ctx, spec.Caller, selected.id)
			return selected.id, selected.owner != tracker.transport.GetName(), true
		}
		if !timing.Sleep(ctx, rand.N(maxBackoff)) {
			break
		}
	}
	return request.ID{}, false, false
}

// availableRequest is a request that no call waits for.
type availableRequest struct {
	id request.ID
	// owner is the replica on which it is abandoned. It is empty for an orphan, whose call ended with its process.
	owner string
}

func (tracker *Tracker) selectAvailable(ctx context.Context, ids []request.ID) (available []availableRequest) {
	if len(ids) == 0 {
		return nil
	}
	answers := tracker.queryPeers(ctx, ids)
	for position, id := range ids {
		owner, isOrphan := "", tracker.isEveryCallKnown(answers, id) && tracker.index.isSilentUntilEnd(id)
		addState := func(name string, reported state) {
			if isOrphan = isOrphan && allowsClaim(reported); reported == abandoned {
				owner = name
			}
		}
		for name, states := range answers.statesByPeer {
			addState(name, state(states[position]))
		}
		// The local state takes precedence, because a handover cannot replace an abandoned one.
		addState(tracker.transport.GetName(), tracker.index.getState(id))
		if owner != "" || isOrphan {
			available = append(available, availableRequest{id, owner})
		}
	}
	return available
}

// allowsClaim includes a transferred request, whose recipient may have failed, because a claim revokes a handover.
func allowsClaim(reported state) bool {
	return reported == absent || reported == transferred
}

func (tracker *Tracker) takeAbandoned(ctx context.Context, selected availableRequest) bool {
	id := selected.id
	if selected.owner == tracker.transport.GetName() {
		return tracker.index.swapState(id, abandoned, held)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reply, err := tracker.transport.Call(ctx, selected.owner, transport.KindDeliveryTake, id[:])
	if err != nil || len(reply) == 0 {
		return false
	}
	if !tracker.index.swapState(id, absent, held) && !tracker.index.swapState(id, transferred, held) {
		return false
	}
	tracker.index.setClaim(id, string(bytes.TrimPrefix(reply, []byte{byte(transferred)})))
	return true
}

// takeOrphan holds id before it asks again, so that two replicas do not both claim it.
func (tracker *Tracker) takeOrphan(ctx context.Context, caller string, id request.ID) bool {
	if local := tracker.index.getState(id); !allowsClaim(local) || !tracker.index.swapState(id, local, held) {
		return false
	}
	answers := tracker.queryPeers(ctx, []request.ID{id})
	isOrphan := tracker.isEveryCallKnown(answers, id)
	for _, states := range answers.statesByPeer {
		isOrphan = isOrphan && allowsClaim(state(states[0]))
	}
	if claim := tracker.generateClaim(); isOrphan && tracker.claimDelivery(ctx, caller, id, claim, answers.hasSilentPeer) {
		tracker.index.setClaim(id, claim)
		return true
	}
	tracker.Release(id, false)
	return false
}

// recordRetry commits a request's first claim, so that the timeout of its first try no longer proves that no call waits.
// The call keeps the request even if that fails, because it has been handed over.
func (tracker *Tracker) recordRetry(ctx context.Context, caller string, id request.ID) {
	if claim, _ := tracker.index.getClaim(id); claim == "" && tracker.index.isSilentUntilEnd(id) {
		claim = tracker.generateClaim()
		tracker.index.setClaim(id, claim)
		tracker.claimDelivery(ctx, caller, id, claim, true)
	}
}

func (tracker *Tracker) generateClaim() string {
	return fmt.Sprintf("%s/%016x", tracker.transport.GetName(), rand.Uint64())
}

// peerAnswers is the result of a query of all peers.
type peerAnswers struct {
	statesByPeer map[string][]byte
	// isComplete reports that every peer without an answer has exited or is silent, also towards the other peers.
	isComplete    bool
	hasSilentPeer bool
}

// isEveryCallKnown reports whether no first try can wait for the request on a peer that has not answered.
func (tracker *Tracker) isEveryCallKnown(answers peerAnswers, id request.ID) bool {
	return answers.isComplete && (!answers.hasSilentPeer || tracker.index.hasFirstTryTimedOut(id, time.Now()))
}

func (tracker *Tracker) queryPeers(ctx context.Context, ids []request.ID) peerAnswers {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var payload []byte
	for _, id := range ids {
		payload = append(payload, id[:]...)
	}
	peers := tracker.transport.GetStatus()
	replies := make([][]byte, len(peers))
	var calls sync.WaitGroup
	for position, peer := range peers {
		if peer.State != transport.Connected { // The request could end, and rule out a claim, during the timeout.
			continue
		}
		calls.Go(func() {
			ids := slices.Clone(payload)
			replies[position], _ = tracker.transport.Call(ctx, peer.Name, transport.KindDeliveryQuery, ids)
		})
	}
	calls.Wait()
	answers := peerAnswers{statesByPeer: map[string][]byte{}, isComplete: true}
	for position, peer := range peers {
		switch state := tracker.transport.GetPeerState(peer.Name); {
		case len(replies[position]) == len(ids):
			answers.statesByPeer[peer.Name] = replies[position]
		case state == transport.Silent:
			answers.hasSilentPeer = true
		case state != transport.Down:
			answers.isComplete = false
		}
	}
	answers.isComplete = answers.isComplete && !tracker.isSilentPeerReachable(ctx, answers.statesByPeer)
	return answers
}

// isSilentPeerReachable reports whether a peer that has answered may be connected to one that is silent or down here. Then
// only a link has failed, and a claim would abort a healthy call.
func (tracker *Tracker) isSilentPeerReachable(ctx context.Context, statesByPeer map[string][]byte) bool {
	var isReachable atomic.Bool
	var calls sync.WaitGroup
	for _, silent := range tracker.transport.GetStatus() {
		if silent.State == transport.Connected {
			continue
		}
		for name := range statesByPeer {
			calls.Go(func() {
				// A failed call must not hide an exit.
				reply, err := tracker.transport.Call(ctx, name, transport.KindCheckPeer, []byte(silent.Name))
				if len(reply) > 0 || err != nil && silent.State == transport.Silent {
					isReachable.Store(true)
				}
			})
		}
	}
	calls.Wait()
	return isReachable.Load()
}

func decodeIDs(payload []byte) (ids []request.ID) {
	for size := len(request.ID{}); len(payload) >= size; payload = payload[size:] {
		ids = append(ids, request.ID(payload))
	}
	return ids
}
