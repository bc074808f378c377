package executor

import (
	"bytes"
	"context"
	"errors"
	"time"

	"lengthwise/internal/base/deferral"
	"lengthwise/internal/request"
)

// keyLock serializes the submissions of one key, or of one ID without a key, so
// that a duplicate check also covers proposals that are not applied yet.
type keyLock struct {
	leader *leader
	name   string
	// deferred is closed once the holder waits for a slot, which it does for maxDelay at most.
	deferred chan struct{}
	maxDelay time.Duration
	// released is closed after refusal is set, if the holder's request, which has fingerprint, was refused by
	// the pool of model.
	released    chan struct{}
	refusal     *request.RefusedError
	fingerprint []byte
	model       string
}

// lockKey waits for the lock of accept. If that has a spec and the holder of an equal one is refused meanwhile, it
// returns that refusal, so that concurrent copies have one wait and one verdict.
func (leader *leader) lockKey(ctx context.Context, accept *request.Accept) (*keyLock, error) {
	lock := &keyLock{
		leader: leader, name: string(accept.KeyDigest), fingerprint: accept.Spec.GetFingerprint(), model: accept.Spec.GetModel(),
		deferred: make(chan struct{}), released: make(chan struct{}),
	}
	if lock.name == "" {
		lock.name = string(accept.Id)
	}
	for {
		leader.mutex.Lock()
		holder := leader.keyLocks[lock.name]
		if holder == nil {
			leader.keyLocks[lock.name] = lock
		}
		leader.mutex.Unlock()
		if holder == nil {
			return lock, nil
		}
		if err := holder.waitForRelease(ctx); err != nil {
			return nil, err
		}
		if holder.model != lock.model { // A copy that has moved on to a fallback gets that pool's own verdict.
			continue
		}
		if holder.refusal != nil && accept.Spec != nil && bytes.Equal(holder.fingerprint, lock.fingerprint) {
			if err := leader.confirmLeadership(ctx); err != nil { // The holder's confirmation may precede this call.
				return nil, err
			}
			return nil, holder.refusal
		}
	}
}

func (lock *keyLock) waitForRelease(ctx context.Context) error {
	select {
	case <-lock.deferred:
		deferral.Report(ctx, lock.maxDelay)
	case <-lock.released:
	case <-ctx.Done():
	case <-lock.leader.ctx.Done():
	}
	return lock.leader.waitFor(ctx, lock.released)
}

// shareDeferral returns the holder's context, whose deferral also applies to the calls that wait for the lock.
func (lock *keyLock) shareDeferral(ctx context.Context) context.Context {
	return deferral.WithObserver(ctx, func(maxDelay time.Duration) {
		lock.maxDelay = maxDelay
		close(lock.deferred)
	})
}

// releaseAfterError passes err on to the waiting copies if it is a refusal.
func (lock *keyLock) releaseAfterError(err error) {
	lock.refusal, _ = errors.AsType[*request.RefusedError](err)
	lock.release()
}

func (lock *keyLock) release() {
	lock.leader.mutex.Lock()
	defer lock.leader.mutex.Unlock()
	delete(lock.leader.keyLocks, lock.name)
	close(lock.released)
}
