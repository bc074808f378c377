package remote

import (
	"context"
	"errors"
	"sync"
	"time"

	"lengthwise/internal/base/deferral"
	"lengthwise/internal/base/overload"
	"lengthwise/internal/executor"
	"lengthwise/internal/request"
	"lengthwise/internal/router"
)

// RunCommand implements router.Destination. It refuses a submission itself if the shard's leader lacks the CPU time.
func (backend *Backend) RunCommand(ctx context.Context, command *executor.Command) (*executor.Reply, error) {
	accept, target := command.GetSubmit(), backend.routes.Load().getShard(int(command.Shard)).commander
	if accept == nil || target == nil || command.Repeated {
		return backend.repeatCommand(ctx, command)
	}
	if !target.throttle.TryEnter() {
		if backend.mayRefuse(ctx, target, accept) {
			return nil, executor.NewLeaderSaturationRefusal()
		}
		return backend.repeatCommand(ctx, command)
	}
	var leave sync.Once
	startTime := time.Now()
	// A submission that waits for a slot uses no CPU.
	ctx = deferral.WithObserver(ctx, func(time.Duration) { leave.Do(func() { target.throttle.Leave(startTime, false) }) })
	reply, err := backend.repeatCommand(ctx, command)
	refusal, isRefused := errors.AsType[*request.RefusedError](err)
	leave.Do(func() { target.throttle.Leave(startTime, isRefused && refusal.Cause == overload.RefusalCause) })
	return reply, err
}

// mayRefuse reports whether accept is known not to repeat a stored request. A refusal outside the key's home claims
// nothing about the key.
func (backend *Backend) mayRefuse(ctx context.Context, target *session, accept *request.Accept) bool {
	if len(accept.KeyDigest) == 0 || accept.Route != nil && accept.Route.Home != uint32(backend.partition) {
		return true
	}
	return target.findKey(ctx, request.KeyDigest(accept.KeyDigest)) == executor.KeyUnused
}

// IsDigestUnused implements router.Destination.
func (backend *Backend) IsDigestUnused(ctx context.Context, digest request.KeyDigest) (bool, error) {
	_, shard, err := backend.SelectShard(ctx, digest[:])
	if err != nil {
		return false, err
	}
	state := executor.KeyUndecided
	if target := backend.routes.Load().selectReader(shard, nil); target != nil {
		state = target.findKey(ctx, digest)
	}
	return backend.DecideKey(ctx, digest, state)
}

func (session *session) findKey(ctx context.Context, digest request.KeyDigest) executor.KeyState {
	return session.keyBatcher.AddKey(session.link.GetPeerName(), digest).WaitForState(ctx)
}

func (session *session) runKeyRound(round router.KeyRound) {
	for _, batch := range round {
		answer, _ := session.call(session.link.GetContext(), &Call_FindKeys{FindKeys: batch.Digests})
		batch.Finish(answer.GetKeyStates())
	}
}
