package remote

import (
	"context"
	"slices"
	"sync"

	"lengthwise/internal/request"
)

// holdSet has the retriable requests for which this process's keyless calls wait. Each replica that serves such a call
// is told, so that no retry takes its request. If none knows, a retry may take it through a claim in the log, and the
// call's subscription then fails: two calls never share a reply.
type holdSet struct {
	mutex sync.Mutex
	holds map[request.ID]*hold
}

type hold struct {
	claim string
	// sessions are those that have been told.
	sessions []*session
}

// addHold returns false if another call of this process holds the request.
func (set *holdSet) addHold(id request.ID, added *hold) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.holds[id] != nil {
		return false
	}
	if set.holds == nil {
		set.holds = map[request.ID]*hold{}
	}
	set.holds[id] = added
	return true
}

func (set *holdSet) getClaim(id request.ID) (claim string, isHeld bool) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if found := set.holds[id]; found != nil {
		return found.claim, true
	}
	return "", false
}

// announceHold precedes each submission and each feed of a request, held or not.
func (set *holdSet) announceHold(id request.ID, target *session) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if found := set.holds[id]; found != nil {
		found.announce(id, target)
	}
}

func (hold *hold) announce(id request.ID, target *session) {
	if !slices.Contains(hold.sessions, target) {
		hold.sessions = append(hold.sessions, target)
		target.deferControl(&Control_Hold{Hold: &Hold{Id: id[:], Claim: hold.claim}})
	}
}

// removeHold returns nil if the request is not held.
func (set *holdSet) removeHold(id request.ID) *hold {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	defer delete(set.holds, id)
	return set.holds[id]
}

// release abandons the request on heir, unless that is nil. Two replicas would each hand it to a retry.
func (hold *hold) release(id request.ID, heir *session) {
	if heir != nil {
		hold.announce(id, heir)
		heir.sendControl(&Control_Release{Release: &Release{Id: id[:], IsAbandoned: true}})
	}
	for _, target := range hold.sessions {
		if target != heir {
			target.deferControl(&Control_Release{Release: &Release{Id: id[:]}})
		}
	}
}

// HoldDelivery implements router.Destination.
func (backend *Backend) HoldDelivery(id request.ID) { backend.holds.addHold(id, &hold{}) }

// EndDelivery implements api.Backend.
func (backend *Backend) EndDelivery(id request.ID, isDelivered bool) {
	ended := backend.holds.removeHold(id)
	switch {
	case ended == nil:
	case isDelivered:
		ended.release(id, nil)
	default:
		heir := backend.routes.Load().selectReader(id.Shard(), nil)
		if index := slices.IndexFunc(ended.sessions, (*session).isOpen); index >= 0 {
			heir = ended.sessions[index]
		}
		ended.release(id, heir)
	}
}

// AttachRetry implements api.Backend.
func (backend *Backend) AttachRetry(ctx context.Context, spec *request.Spec) (request.ID, bool) {
	operation := &Call_AttachRetry{AttachRetry: &request.Spec{Caller: spec.Caller, Fingerprint: spec.Fingerprint}}
	attached := make(chan request.ID)
	// The call outlives ctx, because the link would keep a request whose answer nobody has read.
	go func() {
		defer close(attached)
		if id, isAttached := backend.takeRequest(context.WithoutCancel(ctx), operation); isAttached {
			select {
			case attached <- id:
			case <-ctx.Done():
				backend.EndDelivery(id, false)
			}
		}
	}()
	select {
	case id, isAttached := <-attached:
		return id, isAttached
	case <-ctx.Done():
		return request.ID{}, false
	}
}

func (backend *Backend) takeRequest(ctx context.Context, operation *Call_AttachRetry) (id request.ID, isAttached bool) {
	_ = backend.retryOnReplicas(ctx, drawShard(), func(target *session) error { // The retry then becomes a new request.
		answer, err := target.call(ctx, operation)
		if err != nil || !isID(answer.GetHold().GetId()) {
			return err
		}
		id = request.ID(answer.Hold.Id)
		taken := &hold{claim: answer.Hold.Claim, sessions: []*session{target}}
		// The call that has lost the request may not have ended yet, and Subscribe could not tell the two apart.
		if isAttached = backend.holds.addHold(id, taken); !isAttached {
			taken.release(id, target)
		}
		return nil
	})
	return id, isAttached
}
