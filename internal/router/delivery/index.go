package delivery

import (
	"slices"
	"sync"
	"time"

	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

const (
	// finishedRetention is the time after its end for which a retry can attach to a request. The SDKs back off for at
	// most 8 s.
	finishedRetention = time.Minute
	// maxAge bounds a candidate whose end this replica missed. The SDKs give up on a call after 10 minutes.
	maxAge = 30 * time.Minute
	// maxCandidateCount bounds the requests that one retry asks about.
	maxCandidateCount = 1024
)

// state is what the calls on one replica have done with a request. The values are part of the peer format.
type state byte

const (
	// absent means that no call had the request since the replica started, or that one delivered it.
	absent state = iota
	// held means that a call waits for the request.
	held
	// abandoned means that the last call ended without a response. At most one replica has this state
	// under a claim that is not revoked.
	abandoned
	// transferred means that a call on another replica has taken the abandoned request.
	transferred
)

// bodyKey is equal for the requests of one caller with the same body.
type bodyKey struct{ caller, fingerprint string }

func newBodyKey(spec *request.Spec) bodyKey { return bodyKey{spec.Caller, string(spec.Fingerprint)} }

type candidate struct {
	key        bodyKey
	expiryTime time.Time
	// isSilentUntilEnd is set while the request is unfinished, if its client gets nothing before the end.
	isSilentUntilEnd bool
	// timeoutTime is when the first try has timed out at the latest, or zero if that is unknown.
	timeoutTime time.Time
}

// index is one replica's knowledge of the retriable requests.
type index struct {
	mutex      sync.Mutex
	candidates map[request.ID]candidate
	idsByKey   map[bodyKey]map[request.ID]struct{}
	states     map[request.ID]state
	// claims has the Summary.DeliveryClaimant under which a state that is not absent was acquired, if any.
	claims map[request.ID]string
}

func newIndex() *index {
	return &index{
		candidates: map[request.ID]candidate{}, idsByKey: map[bodyKey]map[request.ID]struct{}{},
		states: map[request.ID]state{}, claims: map[request.ID]string{},
	}
}

func (index *index) addCandidate(id request.ID, spec *request.Spec, now time.Time) {
	added := candidate{
		key: newBodyKey(spec), expiryTime: id.Time().Add(maxAge),
		isSilentUntilEnd: openai.HasTrait(spec, openai.TraitUnstreamed),
	}
	if spec.CallTimeout > 0 {
		added.timeoutTime = now.Add(time.Duration(spec.CallTimeout) * time.Microsecond)
	}
	index.mutex.Lock()
	defer index.mutex.Unlock()
	index.addLocked(id, added)
}

// addMissingCandidate leaves a candidate from the local log unchanged.
func (index *index) addMissingCandidate(id request.ID, added candidate) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if _, exists := index.candidates[id]; !exists {
		index.addLocked(id, added)
	}
}

func (index *index) addLocked(id request.ID, added candidate) {
	key := added.key
	index.candidates[id] = added
	if index.idsByKey[key] == nil {
		index.idsByKey[key] = map[request.ID]struct{}{}
	}
	index.idsByKey[key][id] = struct{}{}
}

// recordEnd drops a failed request, because its retry must start a new one.
func (index *index) recordEnd(id request.ID, summary *request.Summary) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if summary.Status == request.Status_FAILED {
		index.removeLocked(id)
	} else if ended, exists := index.candidates[id]; exists {
		expiryTime := time.UnixMicro(summary.FinishTime).Add(finishedRetention)
		index.candidates[id] = candidate{key: ended.key, expiryTime: expiryTime}
	}
}

func (index *index) isSilentUntilEnd(id request.ID) bool {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	return index.candidates[id].isSilentUntilEnd
}

func (index *index) hasFirstTryTimedOut(id request.ID, now time.Time) bool {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	timeoutTime := index.candidates[id].timeoutTime
	return !timeoutTime.IsZero() && !now.Before(timeoutTime)
}

func (index *index) isCandidate(id request.ID, now time.Time) bool {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	return now.Before(index.candidates[id].expiryTime)
}

// listUndelivered returns the keys of the candidates that are held or abandoned.
func (index *index) listUndelivered() map[request.ID]bodyKey {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	keys := map[request.ID]bodyKey{}
	for id, state := range index.states {
		if listed, exists := index.candidates[id]; exists && state != transferred {
			keys[id] = listed.key
		}
	}
	return keys
}

func (index *index) getState(id request.ID) state {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	return index.states[id]
}

// swapState changes the state of id to next and returns true if it is expected.
func (index *index) swapState(id request.ID, expected, next state) bool {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if index.states[id] != expected {
		return false
	}
	if index.states[id] = next; next == absent {
		delete(index.states, id)
		delete(index.claims, id)
	}
	return true
}

// transferAbandoned changes the state of id from abandoned to transferred, and returns its claim.
func (index *index) transferAbandoned(id request.ID) (claim string, isTransferred bool) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if index.states[id] != abandoned {
		return "", false
	}
	index.states[id] = transferred
	return index.claims[id], true
}

func (index *index) getClaim(id request.ID) (claim string, isHeld bool) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	return index.claims[id], index.states[id] == held
}

// setClaim is for the call that holds id.
func (index *index) setClaim(id request.ID, claim string) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	index.claims[id] = claim
}

// listCandidates returns the newest requests with key that no local call holds.
func (index *index) listCandidates(key bodyKey, now time.Time) (ids []request.ID) {
	index.mutex.Lock()
	for id := range index.idsByKey[key] {
		if index.states[id] != held && now.Before(index.candidates[id].expiryTime) {
			ids = append(ids, id)
		}
	}
	index.mutex.Unlock()
	slices.SortFunc(ids, func(left, right request.ID) int { return slices.Compare(right[:], left[:]) })
	return ids[:min(len(ids), maxCandidateCount)]
}

// removeExpired keeps the state of a recent request that is no candidate, because the local log may still receive it.
func (index *index) removeExpired(now time.Time) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	for id, candidate := range index.candidates {
		if !now.Before(candidate.expiryTime) {
			index.removeLocked(id)
		}
	}
	for id, state := range index.states {
		_, isCandidate := index.candidates[id]
		if !isCandidate && state != held && now.Sub(id.Time()) > finishedRetention {
			delete(index.states, id)
			delete(index.claims, id)
		}
	}
}

func (index *index) removeLocked(id request.ID) {
	if removed, exists := index.candidates[id]; exists {
		delete(index.candidates, id)
		if delete(index.idsByKey[removed.key], id); len(index.idsByKey[removed.key]) == 0 {
			delete(index.idsByKey, removed.key)
		}
	}
}
