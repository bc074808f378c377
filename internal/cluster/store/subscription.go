package store

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/cluster/packfile"
	"lengthwise/internal/request"
)

var errStateReplaced = fmt.Errorf("a snapshot replaced the shard's state: %w", request.ErrUnavailable)

// Subscription implements request.Subscription. While it is open, the whole request stays in memory.
type Subscription struct {
	state *requestState
	shard *Shard
	// updates is nil for a subscriber that never waits. The request's output may then pass through its buffer.
	updates chan struct{}
	// inlineReader is set once, under state.mutex.
	inlineReader func() bool
	// isUpdatePending is set from a change until its delivery begins.
	isUpdatePending atomic.Bool
	// presentation is Spec.Presentation, which state may lack. summary is bareSummary with it.
	presentation         []byte
	bareSummary, summary *request.Summary
	// omitsOutput is set if the stored part of the output was not loaded.
	omitsOutput bool
	// isClosed is guarded by state.mutex.
	isClosed bool
}

// Subscribe follows caller's request as of the locally applied log. It returns
// request.ErrNotFound or request.ErrExpired if there is none, and request.ErrResultLost if no voter can read it.
func (shard *Shard) Subscribe(caller string, id request.ID) (*Subscription, error) {
	subscription, err := shard.subscribe(caller, id, true)
	return subscription, shard.convertLoss(id, resultPart, err)
}

// SubscribeWithoutPresentation is Subscribe for a caller that neither renders nor waits. Its views may lack
// Spec.Presentation, and its Updates is nil.
func (shard *Shard) SubscribeWithoutPresentation(caller string, id request.ID) (*Subscription, error) {
	return shard.subscribe(caller, id, false)
}

// SubscribeWithoutContent is SubscribeWithoutPresentation for a live request whose records may be damaged. Its views
// have no output, and may lack the body.
func (shard *Shard) SubscribeWithoutContent(caller string, id request.ID) (*Subscription, error) {
	state, _, err := shard.findRequest(id)
	if err != nil {
		return nil, err
	}
	subscription := &Subscription{state: state, shard: shard, omitsOutput: true}
	_, err = shard.attach(subscription, caller)
	return subscription, err
}

func (state *requestState) hasFailedForDamage() bool {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return state.view.GetResult().GetFailure().GetCode() == request.CodeDamaged
}

func (shard *Shard) subscribe(caller string, id request.ID, isClient bool) (*Subscription, error) {
	state, reader, err := shard.findRequest(id)
	if err != nil {
		return nil, err
	}
	subscription := &Subscription{state: state, shard: shard}
	if isClient {
		subscription.updates = make(chan struct{}, 1)
	}
	evictedSegmentCount, err := shard.attach(subscription, caller)
	if err != nil {
		return nil, err
	}
	if isClient {
		if subscription.presentation, err = shard.loadPresentation(reader, id, state); err != nil {
			subscription.Close()
			return nil, err
		}
	}
	if evictedSegmentCount > 0 {
		evicted, err := shard.loadContent(reader, id, evictedSegmentCount)
		if subscription.omitsOutput = errors.Is(err, packfile.ErrDamaged) && state.hasFailedForDamage(); subscription.omitsOutput {
			return subscription, nil
		} else if err != nil {
			subscription.Close()
			return nil, err
		}
		state.mutex.Lock()
		state.reload(evicted)
		state.mutex.Unlock()
	}
	shard.store.loader.shareVisibleCopy(state)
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

// CheckStored returns request.ErrNotFound, ErrExpired or ErrDeleted if caller has no such request.
func (shard *Shard) CheckStored(caller string, id request.ID) error {
	state, _, err := shard.findRequest(id)
	if err != nil {
		return err
	}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return shard.checkAccess(state, caller)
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

// attach registers the subscription, which prevents further eviction, and a client's also buffering.
func (shard *Shard) attach(subscription *Subscription, caller string) (evictedSegmentCount uint32, err error) {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	state := subscription.state
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if err := shard.checkAccess(state, caller); err != nil {
		return 0, err
	}
	shard.flushBuffer(state)
	if state.subscriberCount++; subscription.updates != nil {
		state.subscribers = append(state.subscribers, subscription)
	}
	return state.evictedSegmentCount, nil
}

// checkAccess requires that the caller holds the mutexes of the shard and of state.
func (shard *Shard) checkAccess(state *requestState, caller string) error {
	if state.view.Spec.Caller != caller {
		return request.ErrNotFound
	}
	if hasExpired(state.expiryClock, shard.clock) {
		return request.ErrExpired
	}
	if state.isDeleted {
		return request.ErrDeleted
	}
	return nil
}

// Read implements request.Subscription.
func (subscription *Subscription) Read() (request.View, error) { return subscription.readView(false) }

// readView returns the output as it is stored if includesInvisibleOutput is set.
func (subscription *Subscription) readView(includesInvisibleOutput bool) (request.View, error) {
	state := subscription.state
	subscription.lockCurrentState()
	defer state.mutex.Unlock()
	if state.isReplaced {
		return request.View{}, errStateReplaced
	}
	view := state.view
	if subscription.omitsOutput {
		view.Output = nil
	} else if !includesInvisibleOutput {
		view.Output = state.getVisibleOutput()
	}
	view.Summary, view.Output = subscription.addPresentation(view.Summary), slices.Clip(view.Output)
	return view, nil
}

// lockCurrentState returns with the request's mutex held, and none of its output in a buffer.
func (subscription *Subscription) lockCurrentState() {
	state := subscription.state
	if state.mutex.Lock(); state.mayBeBuffered {
		state.mutex.Unlock()
		shard := subscription.shard
		shard.mutex.Lock()
		defer shard.mutex.Unlock()
		state.mutex.Lock()
		shard.flushBuffer(state)
	}
}

// Updates implements request.Subscription.
func (subscription *Subscription) Updates() <-chan struct{} { return subscription.updates }

func (subscription *Subscription) signalUpdate() { wakeup.Send(subscription.updates) }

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
	if !subscription.isClosed {
		subscription.isClosed = true
		state.subscriberCount--
	}
	state.subscribers = slices.DeleteFunc(state.subscribers, func(other *Subscription) bool { return other == subscription })
}

// WakeSubscribers signals every subscription of a live request, whether or not it changed.
func (shard *Shard) WakeSubscribers() {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.visitLive((*requestState).wakeSubscribers)
}
