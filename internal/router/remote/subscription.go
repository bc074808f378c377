package remote

import (
	"context"
	"sync/atomic"

	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/request"
	"lengthwise/internal/router"
)

// subscription implements request.Subscription on a mirror.
type subscription struct {
	mirror       *mirror
	updates      chan struct{}
	inlineReader atomic.Pointer[func() bool]
	isCounted    bool
	// isDelivery is set for the keyless SDK call that holds the request, and claim is what it holds it under.
	isDelivery bool
	claim      string
}

// Subscribe implements api.Backend. The subscription fails only if no replica has served it for
// executor.OperationTimeout.
func (backend *Backend) Subscribe(ctx context.Context, caller string, id request.ID) (request.Subscription, error) {
	opened := &subscription{updates: make(chan struct{}, 1)}
	opened.claim, opened.isDelivery = backend.holds.getClaim(id)
	if isNew := backend.joinMirror(mirrorKey{caller, id}, opened); isNew {
		opened.mirror.openFeed()
	}
	view, err := opened.mirror.waitForView(ctx)
	if err != nil {
		opened.Close()
		return nil, err
	}
	if opened.isCounted = !view.IsFinished(); opened.isCounted {
		backend.addReaders(1)
	}
	return opened, nil
}

// Get implements api.Backend.
func (backend *Backend) Get(ctx context.Context, caller string, id request.ID) (request.View, error) {
	snapshot := newMirror(backend, mirrorKey{caller, id}, true)
	defer snapshot.close()
	snapshot.openFeed()
	return snapshot.waitForView(ctx)
}

func (backend *Backend) joinMirror(key mirrorKey, joining *subscription) (isNew bool) {
	backend.mirrorMutex.Lock()
	defer backend.mirrorMutex.Unlock()
	if joining.mirror = backend.mirrors[key]; joining.mirror != nil && joining.mirror.addSubscription(joining) {
		return false
	}
	joining.mirror = newMirror(backend, key, false)
	backend.mirrors[key] = joining.mirror
	return joining.mirror.addSubscription(joining)
}

// leaveMirror returns true if the mirror has no subscription left, and can get none.
func (backend *Backend) leaveMirror(leaving *subscription) (isUnused bool) {
	backend.mirrorMutex.Lock()
	defer backend.mirrorMutex.Unlock()
	left := leaving.mirror
	if isUnused = left.removeSubscription(leaving); isUnused && backend.mirrors[left.mirrorKey] == left {
		delete(backend.mirrors, left.mirrorKey)
	}
	return isUnused
}

func (subscription *subscription) Read() (request.View, error) {
	view, err := subscription.mirror.read()
	if subscription.isDelivery && router.IsClaimRevoked(subscription.claim, view) {
		return request.View{}, router.ErrDeliveryClaimed
	}
	return view, err
}

func (subscription *subscription) Updates() <-chan struct{} { return subscription.updates }

func (subscription *subscription) SetInlineReader(read func() bool) {
	subscription.inlineReader.Store(&read)
}

func (subscription *subscription) Close() {
	backend := subscription.mirror.backend
	if backend.leaveMirror(subscription) {
		subscription.mirror.close()
	}
	if subscription.isCounted {
		subscription.isCounted = false
		backend.addReaders(-1)
	}
}

func (subscription *subscription) notify() {
	if read := subscription.inlineReader.Load(); read == nil || !(*read)() {
		subscription.signalUpdate()
	}
}

func (subscription *subscription) signalUpdate() { wakeup.Send(subscription.updates) }
