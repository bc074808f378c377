package delivery

import (
	"slices"
	"sync"
	"time"

	"lengthwise/internal/request"
)

const (
	// finishedRetention is the time after its end for which a retry can attach to a request. The SDKs back off for at most 8 s.
	finishedRetention = time.Minute
	// maxAge bounds a candidate whose end this replica missed. The SDKs give up on a call after 10 minutes.
	maxAge = 30 * time.Minute
	// maxCandidateCount bounds the requests that one retry asks about.
	maxCandidateCount = 1024
)

// state is what one replica knows about a request. The values are part of the peer format.
type state byte

const (
	unknown state = iota
	undelivered
	// held means that a call on the replica waits for the request.
	held
	delivered
)

// bodyKey is equal for the requests of one caller with the same body.
type bodyKey struct{ caller, fingerprint string }

func newBodyKey(spec *request.Spec) bodyKey { return bodyKey{spec.Caller, string(spec.Fingerprint)} }

type candidate struct {
	key        bodyKey
	expiryTime time.Time
}

// index is one replica's knowledge of the retriable requests.
type index struct {
	mutex      sync.Mutex
	candidates map[request.ID]candidate
	idsByKey   map[bodyKey]map[request.ID]struct{}
	heldIDs    map[request.ID]struct{}
	// deliveredIDs holds two generations. A notice can arrive before the local log has the request.
	deliveredIDs [2]map[request.ID]struct{}
}

func newIndex() *index {
	return &index{
		candidates: map[request.ID]candidate{}, idsByKey: map[bodyKey]map[request.ID]struct{}{},
		heldIDs: map[request.ID]struct{}{}, deliveredIDs: [2]map[request.ID]struct{}{{}, {}},
	}
}

func (index *index) addCandidate(id request.ID, key bodyKey) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if index.isDeliveredLocked(id) {
		return
	}
	index.candidates[id] = candidate{key: key, expiryTime: id.Time().Add(maxAge)}
	if index.idsByKey[key] == nil {
		index.idsByKey[key] = map[request.ID]struct{}{}
	}
	index.idsByKey[key][id] = struct{}{}
}

// recordEnd drops a failed request, because its retry deserves a new attempt.
func (index *index) recordEnd(id request.ID, summary *request.Summary) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if summary.Status == request.Status_FAILED {
		index.removeLocked(id)
	} else if ended, exists := index.candidates[id]; exists {
		ended.expiryTime = time.UnixMicro(summary.FinishTime).Add(finishedRetention)
		index.candidates[id] = ended
	}
}

func (index *index) markDelivered(ids ...request.ID) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	for _, id := range ids {
		index.removeLocked(id)
		index.deliveredIDs[0][id] = struct{}{}
	}
}

// tryHold returns false if another local call holds id.
func (index *index) tryHold(id request.ID) bool {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	_, isHeld := index.heldIDs[id]
	index.heldIDs[id] = struct{}{}
	return !isHeld
}

func (index *index) release(id request.ID) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	delete(index.heldIDs, id)
}

// listCandidates returns the newest undelivered requests with key that no local call holds.
func (index *index) listCandidates(key bodyKey, now time.Time) (ids []request.ID) {
	index.mutex.Lock()
	for id := range index.idsByKey[key] {
		if _, isHeld := index.heldIDs[id]; !isHeld && now.Before(index.candidates[id].expiryTime) {
			ids = append(ids, id)
		}
	}
	index.mutex.Unlock()
	slices.SortFunc(ids, func(left, right request.ID) int { return slices.Compare(right[:], left[:]) })
	return ids[:min(len(ids), maxCandidateCount)]
}

func (index *index) getState(id request.ID) state {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	_, isHeld := index.heldIDs[id]
	_, isCandidate := index.candidates[id]
	switch {
	case index.isDeliveredLocked(id):
		return delivered
	case isHeld:
		return held
	case isCandidate:
		return undelivered
	default:
		return unknown
	}
}

// removeExpired also forgets the older generation of delivered IDs.
func (index *index) removeExpired(now time.Time) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	for id, candidate := range index.candidates {
		if !now.Before(candidate.expiryTime) {
			index.removeLocked(id)
		}
	}
	index.deliveredIDs = [2]map[request.ID]struct{}{{}, index.deliveredIDs[0]}
}

func (index *index) isDeliveredLocked(id request.ID) bool {
	_, isRecent := index.deliveredIDs[0][id]
	_, isOlder := index.deliveredIDs[1][id]
	return isRecent || isOlder
}

func (index *index) removeLocked(id request.ID) {
	if removed, exists := index.candidates[id]; exists {
		delete(index.candidates, id)
		if delete(index.idsByKey[removed.key], id); len(index.idsByKey[removed.key]) == 0 {
			delete(index.idsByKey, removed.key)
		}
	}
}
