package executor

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"lengthwise/internal/request"
)

// executeCommand runs a command from the replica named sender.
func (leader *leader) executeCommand(ctx context.Context, sender string, command *Command) *Reply {
	var (
		id  []byte
		err error
	)
	switch operation := command.Operation.(type) {
	case *Command_Submit:
		id, err = leader.submit(ctx, sender, command)
	case *Command_FindKey:
		id, err = leader.findKey(ctx, operation.FindKey)
	case *Command_Cancel:
		err = leader.cancelRequest(ctx, sender, operation.Cancel)
	case *Command_Settings:
		err = leader.commit(ctx, &request.Record{Operation: &request.Record_Settings{Settings: operation.Settings}}, sender)
	default:
		return &Reply{Status: ReplyStatus_NOT_LEADER}
	}
	var refusal *request.RefusedError
	switch {
	case err == nil:
		return &Reply{Status: ReplyStatus_OK, Id: id, AppliedIndex: leader.state.GetAppliedIndex()}
	case errors.As(err, &refusal):
		return newRefusalReply(refusal)
	case errors.Is(err, request.ErrKeyConflict):
		return &Reply{Status: ReplyStatus_KEY_CONFLICT}
	default:
		return &Reply{Status: ReplyStatus_INDETERMINATE}
	}
}

// submit returns the ID of the stored request: duplicate check, admission, commit, in that order.
func (leader *leader) submit(ctx context.Context, sender string, command *Command) ([]byte, error) {
	accept := command.GetSubmit()
	releaseClaim, err := leader.claim(ctx, accept)
	if err != nil {
		return nil, err
	}
	if id, err := leader.findDuplicate(sender, command); id != nil || err != nil {
		releaseClaim()
		return id, err
	}
	job, err := leader.admit(ctx, sender, command)
	if err != nil {
		releaseClaim()
		return nil, err
	}
	// From here the request no longer depends on the client: once proposed, it must run.
	accepted := make(chan struct{})
	var acceptError error
	leader.startJob(job, func() error {
		return job.acceptAndRun(accept, func(err error) {
			acceptError = err
			releaseClaim()
			close(accepted)
		})
	})
	if err := leader.waitFor(ctx, accepted); err != nil {
		return nil, err
	}
	return accept.Id, acceptError
}

// claim serializes the submissions of one key, or of one ID without a key, so
// that a duplicate check also covers proposals that are not applied yet.
func (leader *leader) claim(ctx context.Context, accept *request.Accept) (release func(), err error) {
	name := string(accept.KeyDigest)
	if name == "" {
		name = string(accept.Id)
	}
	released := make(chan struct{})
	for {
		leader.mutex.Lock()
		holder := leader.claims[name]
		if holder == nil {
			leader.claims[name] = released
		}
		leader.mutex.Unlock()
		if holder == nil {
			break
		}
		if err := leader.waitFor(ctx, holder); err != nil {
			return nil, err
		}
	}
	return func() {
		leader.mutex.Lock()
		defer leader.mutex.Unlock()
		delete(leader.claims, name)
		close(released)
	}, nil
}

// findDuplicate returns the ID under which the command's request is already stored, or nil.
func (leader *leader) findDuplicate(sender string, command *Command) ([]byte, error) {
	accept := command.GetSubmit()
	if len(accept.KeyDigest) > 0 {
		accept.KeyLookupIndex = leader.state.GetAppliedIndex()
		record, err := leader.state.FindKey(request.KeyDigest(accept.KeyDigest))
		if record != nil && !bytes.Equal(record.Fingerprint, accept.Spec.Fingerprint) {
			return nil, request.ErrKeyConflict
		}
		return record.GetId(), err
	}
	// A peer's command can be overtaken by its own repetition.
	if !command.Repeated && sender == leader.service.name {
		return nil, nil
	}
	if exists, err := leader.state.HasRequest(request.ID(accept.Id)); !exists {
		return nil, err
	}
	return accept.Id, nil
}

// admit returns a job that holds a reservation. A refusal claims that nothing
// is stored, which for a possible duplicate only the current leader can know.
func (leader *leader) admit(ctx context.Context, sender string, command *Command) (*job, error) {
	// An earlier leader can have received only a keyed or a repeated command.
	mayBeDuplicate := command.Repeated || len(command.GetSubmit().KeyDigest) > 0
	if mayBeDuplicate {
		if err := leader.waitForEarlierLeases(ctx); err != nil {
			return nil, err
		}
	}
	job, err := leader.reserve(ctx, sender, command)
	var refusal *request.RefusedError
	if errors.As(err, &refusal) && mayBeDuplicate {
		if err := leader.confirmLeadership(ctx); err != nil {
			return nil, err
		}
	}
	return job, err
}

func (leader *leader) reserve(ctx context.Context, sender string, command *Command) (*job, error) {
	accept, disks := command.GetSubmit(), &leader.service.disks
	pool := leader.service.options.GetPool(accept.Spec.Model)
	switch {
	case pool == nil:
		return nil, fmt.Errorf("model %q is not configured on this replica", accept.Spec.Model)
	case command.SenderDiskFull || disks.isLocalFull.Load() || disks.isMajorityFull.Load():
		return nil, errDiskFull
	case leader.proposer.isBacklogged(pool.MaxWait):
		return nil, errBacklog
	case leader.service.options.Descriptors.IsNearlyExhausted():
		return nil, errFileLimit
	case !pool.EnginePool.WaitForProbe(ctx, operationTimeout/2):
		return nil, errProbing
	case leader.service.options.Node.IsLeaving() && !pool.EnginePool.CanRecover(accept.Spec):
		return nil, errDraining
	}
	view := request.NewView(&request.Entry{Clock: leader.proposer.readClock()}, accept, 0)
	job := leader.newJob(view, pool, sender)
	var err error
	if job.reservation, err = leader.session.Reserve(ctx, job.describe(view), job); err != nil {
		job.cancel(err)
		return nil, err
	}
	return job, nil
}

func (leader *leader) confirmLeadership(ctx context.Context) error {
	if err := leader.service.waitForBarrier(ctx, leader.shard); err != nil {
		return err
	}
	if _, term := leader.service.options.Node.GetLeader(leader.shard); term != leader.term {
		return errLeadershipLost
	}
	return context.Cause(leader.ctx)
}

func (leader *leader) cancelRequest(ctx context.Context, sender string, cancel *Cancel) error {
	if job := leader.findJob(request.ID(cancel.Id)); job != nil {
		job.abort(newCancelledFailure())
		if err := leader.waitFor(ctx, job.done); err != nil {
			return err
		}
	}
	// A job also disappears, without a result, when leadership is lost.
	if err := context.Cause(leader.ctx); err != nil || !cancel.Delete {
		return err
	}
	record := &request.Delete{Id: cancel.Id, Caller: cancel.Caller, Retention: leader.service.options.ResultRetention.Microseconds()}
	return leader.commit(ctx, &request.Record{Operation: &request.Record_Delete{Delete: record}}, sender)
}

func (leader *leader) findKey(ctx context.Context, digest []byte) ([]byte, error) {
	releaseClaim, err := leader.claim(ctx, &request.Accept{KeyDigest: digest})
	if err != nil {
		return nil, err
	}
	record, err := leader.state.FindKey(request.KeyDigest(digest))
	if releaseClaim(); record != nil || err != nil {
		return record.GetId(), err
	}
	return nil, leader.confirmLeadership(ctx)
}
