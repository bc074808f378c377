package remote

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/executor"
	"lengthwise/internal/request"
	"lengthwise/internal/router"
)

var errNoLeader = fmt.Errorf("the shard's leader has not answered within %s", executor.OperationTimeout)

// Backend implements api.Backend and router.Destination for one partition. It sets no timeout on a call: the replica
// bounds its work, and a silent link ends.
type Backend struct {
	router.Submitter
	partition  uint8
	addReaders func(delta int)
	routes     atomic.Pointer[routeTable]
	holds      holdSet

	mirrorMutex sync.Mutex
	mirrors     map[mirrorKey]*mirror
}

// GetShardCount returns 0 until a replica has sent its status.
func (backend *Backend) GetShardCount() int { return len(backend.routes.Load().shards) }

// GetLeader returns the name of the connected replica that leads a shard, or "".
func (backend *Backend) GetLeader(shard int) string {
	if routes := backend.routes.Load().getShard(shard); routes.rank > 1 {
		return routes.commander.link.GetPeerName()
	}
	return ""
}

// CheckReady returns nil if any replica of the partition can accept and run a request.
func (backend *Backend) CheckReady() error { return backend.routes.Load().readyError }

// CheckRoutable is CheckReady without the generation servers.
func (backend *Backend) CheckRoutable() error { return backend.routes.Load().routableError }

// SelectShard implements router.Destination.
func (backend *Backend) SelectShard(ctx context.Context, keyDigest []byte) (partition uint8, shard int, err error) {
	if backend.GetShardCount() == 0 {
		if err := backend.retryOnReplicas(ctx, 0, func(*session) error { return nil }); err != nil {
			return 0, 0, request.WrapNotSent(err)
		}
	}
	routes := backend.routes.Load()
	if len(keyDigest) > 0 {
		return backend.partition, request.KeyDigest(keyDigest).Shard(len(routes.shards)), nil
	}
	return backend.partition, routes.preferredShards[rand.IntN(len(routes.preferredShards))], nil
}

func (backend *Backend) repeatCommand(ctx context.Context, command *executor.Command) (*executor.Reply, error) {
	var deadline time.Time
	return router.RepeatCommand(ctx, command, func(ctx context.Context, command *executor.Command) (*executor.Reply, error) {
		if !deadline.IsZero() && time.Now().After(deadline) {
			return nil, errNoLeader
		}
		reply, err := backend.sendCommand(ctx, command)
		// The first try does not count, because a submission may wait for a slot.
		if deadline.IsZero() {
			deadline = time.Now().Add(executor.OperationTimeout)
		}
		return reply, err
	})
}

// sendCommand is a router.SendFunc.
func (backend *Backend) sendCommand(ctx context.Context, command *executor.Command) (*executor.Reply, error) {
	table, shard := backend.routes.Load(), int(command.Shard)
	routes := table.getShard(shard)
	switch {
	case table.isDown(shard):
		return nil, errNoReplica
	case routes.commander == nil || !routes.commander.isOpen():
		return &executor.Reply{Status: executor.ReplyStatus_NOT_LEADER}, nil
	}
	if accept := command.GetSubmit(); accept != nil {
		backend.holds.announceHold(request.ID(accept.Id), routes.commander)
	}
	command.Term = routes.term
	answer, err := routes.commander.call(ctx, &Call_Command{Command: command})
	if err != nil || answer.Reply == nil {
		return &executor.Reply{Status: executor.ReplyStatus_INDETERMINATE}, nil //nolint:nilerr // The caller repeats it.
	}
	if accept := command.GetSubmit(); accept != nil && len(answer.Survival) > 0 {
		accept.Spec.Survival = answer.Survival
	}
	return answer.Reply, nil
}

// CheckStored implements api.Backend.
func (backend *Backend) CheckStored(ctx context.Context, caller string, id request.ID) error {
	_, err := backend.callReplica(ctx, id.Shard(), &Call_CheckStored{CheckStored: newTarget(caller, id)})
	return err
}

// GetKeptBody implements api.Backend.
func (backend *Backend) GetKeptBody(ctx context.Context, caller string, id request.ID) ([]byte, error) {
	answer, err := backend.callReplica(ctx, id.Shard(), &Call_GetKeptBody{GetKeptBody: newTarget(caller, id)})
	return answer.GetBody(), err
}

// RecordPoll implements api.Backend.
func (backend *Backend) RecordPoll(ctx context.Context, summary *request.Summary) {
	if summary.IsAbandonable() {
		spec := summary.Spec.WithBody(nil)
		spec.Presentation = nil
		// The status call stays valid if no leader answers.
		_, _ = backend.callReplica(ctx, request.ID(summary.Id).Shard(), &Call_RecordPoll{RecordPoll: summary.WithSpec(spec)})
	}
}

// Cancel implements api.Backend.
func (backend *Backend) Cancel(ctx context.Context, caller string, id request.ID) error {
	_, err := backend.callReplica(ctx, id.Shard(), &Call_Cancel{Cancel: newTarget(caller, id)})
	return err
}

// Release implements api.Backend.
func (backend *Backend) Release(ctx context.Context, caller string, id request.ID) error {
	_, err := backend.callReplica(ctx, id.Shard(), &Call_Release{Release: newTarget(caller, id)})
	return err
}

// Delete implements api.Backend.
func (backend *Backend) Delete(ctx context.Context, caller string, id request.ID) error {
	isRepeated := false
	return backend.retryOnReplicas(ctx, id.Shard(), func(target *session) error {
		_, err := target.call(ctx, &Call_Delete{Delete: newTarget(caller, id)})
		if isRepeated && errors.Is(err, request.ErrDeleted) { // Only the answer to an earlier try was lost.
			return nil
		}
		isRepeated = true
		return err
	})
}

// Call runs the handler of kind on one current replica, once.
func (backend *Backend) Call(ctx context.Context, kind transport.Kind, payload []byte) ([]byte, error) {
	target := backend.routes.Load().selectReader(drawShard(), nil)
	if target == nil {
		return nil, request.WrapNotSent(errNoReplica)
	}
	reply, err := target.link.Call(ctx, kind, payload)
	return reply, request.WrapUnavailable(err)
}

func (backend *Backend) callReplica(ctx context.Context, shard int, operation isCall_Operation) (*Answer, error) {
	var answer *Answer
	err := backend.retryOnReplicas(ctx, shard, func(target *session) (err error) {
		answer, err = target.call(ctx, operation)
		return err
	})
	return answer, err
}

// retryOnReplicas runs try on replicas that follow shard until its error is not request.ErrUnavailable.
func (backend *Backend) retryOnReplicas(ctx context.Context, shard int, try func(target *session) error) error {
	var failed *session
	for pacing := newRetries(); ; {
		table, err := backend.routes.Load(), errNoReplica
		if target := table.selectReader(shard, failed); target != nil {
			err, failed = try(target), target
		}
		if !errors.Is(err, request.ErrUnavailable) || table.isDown(shard) {
			return err
		}
		if delay, hasTime := pacing.getNextDelay(); !hasTime || !timing.Sleep(ctx, delay) {
			return err
		}
	}
}

// drawShard spreads the calls that concern no shard over the leaders.
func drawShard() int { return rand.IntN(math.MaxInt32) }
