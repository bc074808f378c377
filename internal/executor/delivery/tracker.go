// Package delivery lets an SDK's automatic retry, which has no idempotency key, attach to the request of its first try.
//
// Every replica indexes the retriable requests in its log by caller and body. Deliberate calls can have equal bodies,
// so a retry takes a request only on proof that no other call has received it or waits for it:
//
//   - The replica whose call ended without a response hands the request over, once.
//   - Every replica either has no call for it or has failed, the request is not streamed, and the retry's claim
//     precedes its result in the log. A replica that is alive after all applies the claim first, and does not answer.
//
// Each claim is unique, and a handover passes it on. So only one call holds the last claim in the log.
//
// Without a proof, the retry becomes a new request. A first try sends no message. See journal/keyless-retries.md.
package delivery

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// Cluster version 2 uses kinds 80 and 81 for another protocol. Each side treats a peer that fails its query as doubt.
const (
	kindQuery           transport.Kind = 82 + iota // concatenated IDs; the reply has one state for each
	kindTake                                       // one ID; the reply is one byte and the claim if the request is handed over
	kindCheckPeer                                  // a replica's name; the reply is not empty if that replica is connected
	kindListUndelivered                            // empty; the reply has a length-prefixed request.Summary for each held or abandoned request
)

const (
	callTimeout = time.Second
	// Concurrent retries of equal bodies can pick the same request. Those that fail back off and pick again.
	maxRoundCount = 10
	maxBackoff    = 40 * time.Millisecond
)

// ClaimFunc commits this replica's claim on an unfinished request, and returns the resulting Summary.DeliveryClaimant.
// isClaimed is false in doubt.
type ClaimFunc func(ctx context.Context, caller string, id request.ID) (claim string, isClaimed bool)

// Tracker is one replica's part.
type Tracker struct {
	transport     *transport.Transport
	index         *index
	backfill      backfill
	claimDelivery ClaimFunc
	// areClaimsBinding reports whether every replica applies claims.
	areClaimsBinding func() bool
}

// NewTracker registers the tracker's handlers. The caller must call Run.
func NewTracker(peers *transport.Transport, claimDelivery ClaimFunc, areClaimsBinding func() bool) *Tracker {
	tracker := &Tracker{transport: peers, index: newIndex(), claimDelivery: claimDelivery, areClaimsBinding: areClaimsBinding}
	peers.HandleCall(kindQuery, func(_ context.Context, _ string, payload []byte) (states []byte, _ error) {
		for _, id := range decodeIDs(payload) {
			states = append(states, byte(tracker.index.getState(id)))
		}
		return states, nil
	})
	peers.HandleCall(kindTake, tracker.handleTake)
	peers.HandleCall(kindCheckPeer, func(_ context.Context, _ string, name []byte) ([]byte, error) {
		if peers.GetPeerState(string(name)) == transport.Connected {
			return []byte{1}, nil
		}
		return nil, nil
	})
	peers.HandleCall(kindListUndelivered, tracker.handleListUndelivered)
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
	if claim == tracker.transport.GetName() { // Without a suffix, this replica's next claim would not revoke it.
		claim = ""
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
		isUnstreamed := openai.HasTrait(spec, openai.TraitUnstreamed)
		tracker.index.addCandidate(request.ID(summary.Id), newBodyKey(spec), isUnstreamed)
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
		if selected.owner != "" && tracker.takeAbandoned(ctx, selected) ||
			selected.owner == "" && tracker.takeOrphan(ctx, spec.Caller, selected.id) {
			return selected.id, selected.owner != "" && selected.owner != tracker.transport.GetName(), true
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
	statesByPeer, isComplete := tracker.queryPeers(ctx, ids)
	for position, id := range ids {
		owner, isOrphan := "", isComplete && tracker.index.isSilentUntilEnd(id)
		addState := func(name string, reported state) {
			if isOrphan = isOrphan && tracker.allowsClaim(reported); reported == abandoned {
				owner = name
			}
		}
		for name, states := range statesByPeer {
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

// allowsClaim includes a transferred request, whose recipient may have failed, only if a claim revokes a handover in flight.
func (tracker *Tracker) allowsClaim(reported state) bool {
	return reported == absent || reported == transferred && tracker.areClaimsBinding()
}

func (tracker *Tracker) takeAbandoned(ctx context.Context, selected availableRequest) bool {
	id := selected.id
	if selected.owner == tracker.transport.GetName() {
		return tracker.index.swapState(id, abandoned, held)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reply, err := tracker.transport.Call(ctx, selected.owner, kindTake, id[:])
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
	if local := tracker.index.getState(id); !tracker.allowsClaim(local) || !tracker.index.swapState(id, local, held) {
		return false
	}
	statesByPeer, isOrphan := tracker.queryPeers(ctx, []request.ID{id})
	for _, states := range statesByPeer {
		isOrphan = isOrphan && tracker.allowsClaim(state(states[0]))
	}
	if isOrphan {
		if claim, isClaimed := tracker.claimDelivery(ctx, caller, id); isClaimed {
			tracker.index.setClaim(id, claim)
			return true
		}
	}
	tracker.Release(id, false)
	return false
}

// queryPeers returns the answers by peer. isComplete reports that hasPeerFailed holds for every peer without one.
func (tracker *Tracker) queryPeers(ctx context.Context, ids []request.ID) (_ map[string][]byte, isComplete bool) {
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
		if tracker.hasPeerFailed(peer.Name) { // The request could end, and rule out a claim, during the call's timeout.
			continue
		}
		calls.Go(func() {
			replies[position], _ = tracker.transport.Call(ctx, peer.Name, kindQuery, slices.Clone(payload))
		})
	}
	calls.Wait()
	statesByPeer, isComplete := map[string][]byte{}, true
	for position, peer := range peers {
		if len(replies[position]) == len(ids) {
			statesByPeer[peer.Name] = replies[position]
		} else if !tracker.hasPeerFailed(peer.Name) {
			isComplete = false
		}
	}
	return statesByPeer, isComplete && !tracker.isSilentPeerReachable(ctx, statesByPeer)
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
				// A peer of an earlier release cannot answer, which must not hide an exit.
				reply, err := tracker.transport.Call(ctx, name, kindCheckPeer, []byte(silent.Name))
				if len(reply) > 0 || err != nil && silent.State == transport.Silent {
					isReachable.Store(true)
				}
			})
		}
	}
	calls.Wait()
	return isReachable.Load()
}

// hasPeerFailed includes a paused or unreachable replica, which may still serve a call, only if a claim stops that call.
func (tracker *Tracker) hasPeerFailed(name string) bool {
	state := tracker.transport.GetPeerState(name)
	return state == transport.Down || state == transport.Silent && tracker.areClaimsBinding()
}

func decodeIDs(payload []byte) (ids []request.ID) {
	for size := len(request.ID{}); len(payload) >= size; payload = payload[size:] {
		ids = append(ids, request.ID(payload))
	}
	return ids
}
