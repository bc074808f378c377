package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"lengthwise/internal/request"
)

var errStateReplaced = fmt.Errorf("a snapshot replaced the shard's state: %w", request.ErrUnavailable)

// Subscription implements request.Subscription. While it is open, the whole request stays in memory.
type Subscription struct {
	state   *requestState
	updates chan struct{}
	// inlineReader is guarded by state.mutex.
	inlineReader func() bool
}

// Subscribe follows caller's request as of the locally applied log. It returns
// request.ErrNotFound or request.ErrExpired if there is none.
func (shard *Shard) Subscribe(caller string, id request.ID) (*Subscription, error) {
	state, space, err := shard.findRequest(id)
	if err != nil {
		return nil, err
	}
	subscription := &Subscription{state: state, updates: make(chan struct{}, 1)}
	isEvicted, err := shard.attach(subscription, caller)
	if err != nil {
		return nil, err
	}
	if isEvicted {
		stored, err := shard.loadRequest(space, id)
		if err != nil {
			subscription.Close()
			return nil, err
		}
		state.mutex.Lock()
		defer state.mutex.Unlock()
		if stored.isDeleted {
			return nil, request.ErrExpired
		}
		state.reload(stored.view)
	}
	return subscription, nil
}

// HasRequest reports whether the locally applied log has a request, of any caller, with the given ID.
func (shard *Shard) HasRequest(id request.ID) (bool, error) {
	_, err := shard.FindCaller(id)
	if errors.Is(err, request.ErrNotFound) || errors.Is(err, request.ErrExpired) {
		return false, nil
	}
	return err == nil, err
}

// FindCaller returns the owner of a request, or the errors of Subscribe.
func (shard *Shard) FindCaller(id request.ID) (string, error) {
	state, _, err := shard.findRequest(id)
	if err != nil {
		return "", err
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return state.view.Spec.Caller, nil
}

// findRequest looks in memory, then in the database. It also returns the keyspace of the lookup.
func (shard *Shard) findRequest(id request.ID) (state *requestState, space keyspace, err error) {
	shard.mutex.Lock()
	state, space = shard.requests[id], shard.space
	shard.mutex.Unlock()
	if state != nil {
		return state, space, nil
	}
	if state, err = shard.loadRequest(space, id); err == nil && state.expiryClock == 0 {
		// The request was accepted and checkpointed after the lookup in memory.
		return shard.findRequest(id)
	}
	return state, space, err
}

// loadRequest reads a request from the database, or explains its absence.
func (shard *Shard) loadRequest(space keyspace, id request.ID) (*requestState, error) {
	var state *requestState
	err := shard.store.guardRead(func() (err error) {
		state, err = readRequest(shard.store.database, space, id)
		return err
	})
	if err != nil {
		return nil, errors.Join(request.ErrUnavailable, err)
	}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	switch {
	case space != shard.space:
		return nil, errStateReplaced
	case state == nil && bytes.Compare(id[:], shard.lastExpiredID) <= 0:
		return nil, request.ErrExpired
	case state == nil:
		return nil, request.ErrNotFound
	}
	return state, nil
}

// attach registers the subscription, which prevents further eviction and buffering.
func (shard *Shard) attach(subscription *Subscription, caller string) (isEvicted bool, err error) {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	state := subscription.state
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.view.Spec.Caller != caller {
		return false, request.ErrNotFound
	}
	if state.isDeleted || hasExpired(state.expiryClock, shard.clock) {
		return false, request.ErrExpired
	}
	if shard.live[state.view.Serial] == state {
		shard.flushBuffer(state)
	}
	state.subscribers = append(state.subscribers, subscription)
	return state.isEvicted, nil
}

// Read implements request.Subscription.
func (subscription *Subscription) Read() (request.View, error) {
	state := subscription.state
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.isReplaced {
		return request.View{}, errStateReplaced
	}
	view := state.view
	view.Output = slices.Clip(view.Output)
	return view, nil
}

// Updates implements request.Subscription.
func (subscription *Subscription) Updates() <-chan struct{} { return subscription.updates }

func (subscription *Subscription) signalUpdate() {
	select {
	case subscription.updates <- struct{}{}:
	default:
	}
}

// SetInlineReader implements request.Subscription.
func (subscription *Subscription) SetInlineReader(read func() bool) {
	subscription.state.mutex.Lock()
	defer subscription.state.mutex.Unlock()
	subscription.inlineReader = read
}

// Close implements request.Subscription.
func (subscription *Subscription) Close() {
	state := subscription.state
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.subscribers = slices.DeleteFunc(state.subscribers, func(other *Subscription) bool { return other == subscription })
}

// WakeSubscribers signals every subscription of a live request, whether or not it changed.
func (shard *Shard) WakeSubscribers() {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.visitLive((*requestState).wakeSubscribers)
}
