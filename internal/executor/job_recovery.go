package executor

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/bodystore"
	"lengthwise/internal/cluster/packfile"
	"lengthwise/internal/cluster/store"
	"lengthwise/internal/executor/lifecycle"
	"lengthwise/internal/request"
)

const (
	// maxLongRecoveryCount bounds the inherited long replies that a replica restarts per commit. All at
	// once, their disk reads and prefixes would delay the short replies and the new requests by seconds.
	maxLongRecoveryCount = 24
	// maxRecoveryDelay bounds their wait if commits are slow. The timeouts are spread over its second half.
	maxRecoveryDelay = 5 * time.Second
)

// recoverState reads an inherited request from the local store.
func (job *job) recoverState(isAttaching bool) {
	service, view := job.leader.service, job.machine.GetView()
	service.workers.Go(func() {
		var releasePermit func()
		if pool := job.getPool(); pool != nil && !isAttaching && view.TokenCount >= pool.QuantumTokenCount {
			releasePermit = service.acquireRecoveryPermit(job.ctx)
		}
		timeout := OperationTimeout
		if pool := job.getPool(); pool != nil {
			timeout = pool.ResumeTimeout
		}
		newEvent := func(view request.View) lifecycle.Event { return lifecycle.Recovered{View: view} }
		subscription, err := job.subscribe(timeout)
		if errors.Is(err, packfile.ErrDamaged) {
			newEvent = func(request.View) lifecycle.Event { return lifecycle.NotRecovered{Timeout: timeout} }
			subscription, err = job.leader.state.SubscribeWithoutContent(job.spec.Caller, job.id)
		}
		job.queue.run(func() {
			if job.releaseRecoveryPermit = releasePermit; err == nil {
				job.resume(subscription, newEvent)
			} else {
				job.reportError(err)
			}
			job.returnRecoveryPermit()
		})
	})
}

// acquireRecoveryPermit returns nil if it has waited too long for one.
func (service *Service) acquireRecoveryPermit(ctx context.Context) (release func()) {
	ctx, cancel := context.WithTimeout(ctx, maxRecoveryDelay/2+rand.N(maxRecoveryDelay/2))
	defer cancel()
	if service.recoveryPermits.Acquire(ctx, 1) != nil {
		return nil
	}
	return func() { service.recoveryPermits.Release(1) }
}

// returnRecoveryPermit keeps the permit while the end of the lost attempt commits.
func (job *job) returnRecoveryPermit() {
	if release := job.releaseRecoveryPermit; release != nil && job.machine.GetState() != lifecycle.Stopping {
		job.releaseRecoveryPermit = nil
		release()
	}
}

// subscribe keeps the request in memory on the leader. It repeats a failed disk read
// for OperationTimeout, and for repairTimeout while the store repairs a record from a peer.
func (job *job) subscribe(repairTimeout time.Duration) (*store.Subscription, error) {
	for start := time.Now(); ; {
		subscription, err := job.leader.state.SubscribeWithoutPresentation(job.spec.Caller, job.id)
		isFinal := err == nil || time.Since(start) > OperationTimeout && !errors.Is(err, request.ErrUnavailable) ||
			time.Since(start) > repairTimeout && errors.Is(err, packfile.ErrDamaged)
		if isFinal {
			return subscription, err
		}
		if !timing.Sleep(job.leader.ctx, monitorInterval) {
			return nil, errLeadershipLost
		}
	}
}

// loadBody fails the request only if every replica has answered that it lacks the body.
func (job *job) loadBody() {
	service, spec := job.leader.service, job.machine.GetView().Spec
	hasStartDeadline := job.machine.GetView().FirstTokenTime == 0
	service.workers.Go(func() {
		if !job.waitForBodyMemory(hasStartDeadline) {
			return
		}
		body, err := service.options.Bodies.Load(job.ctx, spec)
		for err != nil && !errors.Is(err, bodystore.ErrLost) && timing.Sleep(job.ctx, monitorInterval) {
			body, err = service.options.Bodies.Load(job.ctx, spec)
		}
		job.queue.run(func() {
			if job.body = body; err == nil {
				job.step(lifecycle.BodyLoaded{})
			} else { // The machine ignores this if job.ctx has ended.
				job.step(lifecycle.Aborted{Failure: lifecycle.NewPromptLostFailure()})
			}
		})
	})
}
