package api

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/request"
)

// fakeBackend is an in-memory Backend whose output the tests supply.
type fakeBackend struct {
	bodyLoadCount atomic.Int64

	mutex    sync.Mutex
	requests map[request.ID]*fakeRequest
	idsByKey map[[2]string]request.ID
	latest   *fakeRequest
	// err, if set, is the result of every Backend call.
	err error
	// errorsByID holds the result of the calls for single requests.
	errorsByID map[request.ID]error
	// onSubmit, if set, runs for each new request before Submit returns.
	onSubmit func(*fakeRequest)
}

type fakeRequest struct {
	id   request.ID
	spec *request.Spec
	// isAttachable is guarded by the backend's mutex.
	isAttachable bool
	mutex        sync.Mutex
	// committed is the result of Get, and local that of Subscription.Read.
	committed, local request.View
	isLagging        bool
	readError        error
	subscriptions    map[*fakeSubscription]struct{}
}

type fakeSubscription struct {
	stored       *fakeRequest
	updates      chan struct{}
	inlineReader func() bool
}

func newFakeBackend() *fakeBackend {
	return &fakeBackend{requests: map[request.ID]*fakeRequest{}, idsByKey: map[[2]string]request.ID{}}
}

func (backend *fakeBackend) Submit(_ context.Context, spec *request.Spec, key string) (request.ID, error) {
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	if backend.err != nil {
		return request.ID{}, backend.err
	}
	if id, exists := backend.idsByKey[[2]string{spec.Caller, key}]; exists && key != "" {
		if !bytes.Equal(backend.requests[id].spec.Fingerprint, spec.Fingerprint) {
			return request.ID{}, request.ErrKeyConflict
		}
		return id, nil
	}
	view := request.View{Summary: &request.Summary{Spec: spec, AcceptTime: time.Now().UnixMicro()}}
	stored := &fakeRequest{id: request.NewID(0, time.Now()), spec: spec, committed: view, local: view, subscriptions: map[*fakeSubscription]struct{}{}}
	backend.requests[stored.id], backend.idsByKey[[2]string{spec.Caller, key}], backend.latest = stored, stored.id, stored
	if backend.onSubmit != nil {
		backend.onSubmit(stored)
	}
	return stored.id, nil
}

func (backend *fakeBackend) AttachRetry(_ context.Context, spec *request.Spec) (request.ID, bool) {
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	for id, stored := range backend.requests {
		if stored.isAttachable && bytes.Equal(stored.spec.Fingerprint, spec.Fingerprint) {
			stored.isAttachable = false
			return id, true
		}
	}
	return request.ID{}, false
}

func (backend *fakeBackend) EndDelivery(id request.ID, isDelivered bool) {
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	backend.requests[id].isAttachable = !isDelivered
}

func (*fakeBackend) RecordPoll(context.Context, *request.Summary) {}

func (backend *fakeBackend) GetKeptBody(ctx context.Context, caller string, id request.ID) ([]byte, error) {
	view, err := backend.Get(ctx, caller, id)
	backend.bodyLoadCount.Add(1)
	return view.GetSpec().GetBody(), err
}

func (backend *fakeBackend) CheckStored(ctx context.Context, caller string, id request.ID) error {
	_, err := backend.Get(ctx, caller, id)
	return err
}

func (backend *fakeBackend) getLatest() *fakeRequest {
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	return backend.latest
}

func (backend *fakeBackend) updateRequest(caller string, id request.ID, update func(*fakeRequest)) error {
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	stored, exists := backend.requests[id]
	switch {
	case backend.err != nil:
		return backend.err
	case backend.errorsByID[id] != nil:
		return backend.errorsByID[id]
	case exists && stored == nil:
		return request.ErrDeleted
	case !exists || stored.spec.Caller != caller:
		return request.ErrNotFound
	}
	update(stored)
	return nil
}

func (backend *fakeBackend) Subscribe(_ context.Context, caller string, id request.ID) (request.Subscription, error) {
	subscription := &fakeSubscription{updates: make(chan struct{}, 1)}
	return subscription, backend.updateRequest(caller, id, func(stored *fakeRequest) {
		subscription.stored = stored
		stored.applyChange(func() { stored.subscriptions[subscription] = struct{}{} })
	})
}

func (backend *fakeBackend) Get(_ context.Context, caller string, id request.ID) (view request.View, err error) {
	err = backend.updateRequest(caller, id, func(stored *fakeRequest) { stored.applyChange(func() { view = stored.committed }) })
	return view, err
}

func (backend *fakeBackend) Cancel(_ context.Context, caller string, id request.ID) error {
	return backend.updateRequest(caller, id, func(stored *fakeRequest) { stored.setFailure(409, "cancelled") })
}

func (backend *fakeBackend) Release(_ context.Context, caller string, id request.ID) error {
	return backend.updateRequest(caller, id, func(*fakeRequest) {})
}

func (*fakeBackend) Forward(_ context.Context, call *request.ForwardedCall) (*request.ForwardedResult, error) {
	return &request.ForwardedResult{Body: call.Spec.Body}, nil
}

func (backend *fakeBackend) Delete(_ context.Context, caller string, id request.ID) error {
	return backend.updateRequest(caller, id, func(*fakeRequest) { backend.requests[id] = nil })
}

func (backend *fakeBackend) CheckReady() error { return backend.err }

func (stored *fakeRequest) applyChange(change func()) {
	stored.mutex.Lock()
	if change(); !stored.isLagging {
		stored.local = stored.committed
	}
	var subscriptions []fakeSubscription
	for subscription := range stored.subscriptions {
		subscriptions = append(subscriptions, *subscription)
	}
	stored.mutex.Unlock()
	for _, subscription := range subscriptions {
		if subscription.inlineReader != nil && subscription.inlineReader() {
			continue
		}
		wakeup.Send(subscription.updates)
	}
}

func (stored *fakeRequest) appendTokens(tokens ...string) {
	stored.applyChange(func() {
		for _, token := range tokens {
			stored.committed.Output = stored.committed.Output.Append(request.TextEvent, []byte(token))
			stored.committed.TokenCount++
		}
	})
}

func (stored *fakeRequest) setResult(status request.Status, result *request.Result) {
	stored.applyChange(func() {
		if previous := stored.committed; previous.Result == nil {
			if result.Usage == nil {
				result.Usage = &request.Usage{PromptTokenCount: 7, CompletionTokenCount: uint32(previous.TokenCount)}
			}
			stored.committed.Summary = &request.Summary{
				Spec: stored.spec, Status: status, Result: result, AcceptTime: previous.AcceptTime, FinishTime: time.Now().UnixMicro(),
			}
		}
	})
}

func (stored *fakeRequest) setRunning() {
	stored.applyChange(func() {
		stored.committed.Summary = &request.Summary{Spec: stored.spec, Status: request.Status_RUNNING, AcceptTime: stored.committed.AcceptTime}
	})
}

func (stored *fakeRequest) setSuccess() {
	stored.setResult(request.Status_COMPLETED, &request.Result{FinishReason: "stop"})
}

func (stored *fakeRequest) setFailure(status uint32, code string) {
	stored.setResult(request.Status_FAILED, &request.Result{Failure: &request.Failure{HttpStatus: status, Type: "server_error", Code: code, Message: "Failed."}})
}

func (stored *fakeRequest) countSubscriptions() (count int) {
	stored.applyChange(func() { count = len(stored.subscriptions) })
	return count
}

func completeImmediately(stored *fakeRequest) {
	stored.appendTokens("Hello", " world")
	stored.setSuccess()
}

func (subscription *fakeSubscription) Read() (request.View, error) {
	subscription.stored.mutex.Lock()
	defer subscription.stored.mutex.Unlock()
	return subscription.stored.local, subscription.stored.readError
}

func (subscription *fakeSubscription) Updates() <-chan struct{} { return subscription.updates }

func (subscription *fakeSubscription) SetInlineReader(read func() bool) {
	subscription.stored.mutex.Lock()
	defer subscription.stored.mutex.Unlock()
	subscription.inlineReader = read
}

func (subscription *fakeSubscription) Close() {
	subscription.stored.applyChange(func() { delete(subscription.stored.subscriptions, subscription) })
}
