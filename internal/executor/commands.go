package executor

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"lengthwise/internal/executor/lifecycle"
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
		if command.Poll != nil {
			err = leader.recordPoll(ctx, sender, command.Poll)
		} else {
			err = leader.cancelRequest(ctx, sender, operation.Cancel)
		}
	case *Command_ClaimDelivery:
		claim := &request.Stop{Serial: operation.ClaimDelivery, DeliveryClaimant: sender + command.ClaimSuffix}
		err = leader.commit(ctx, &request.Record{Operation: &request.Record_Stop{Stop: claim}}, sender)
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
	unlockKey, err := leader.lockKey(ctx, accept)
	if err != nil {
		return nil, err
	}
	if id, err := leader.findDuplicate(sender, command); id != nil || err != nil {
		unlockKey()
		return id, err
	}
	job, err := leader.admit(ctx, sender, command)
	if err != nil {
		unlockKey()
		return nil, err
	}
	if !leader.addJob(job) {
		unlockKey()
		return nil, errLeadershipLost
	}
	// From here the request no longer depends on the client: once proposed, it must run.
	stored := make(chan struct{})
	var storeError error
	job.submission = &submission{accept: accept, onStored: func(err error) {
		storeError = err
		unlockKey()
		close(stored)
	}}
	job.queue.start(func() { job.step(lifecycle.Admitted{}) })
	if err := leader.waitFor(ctx, stored); err != nil {
		return nil, err
	}
	return accept.Id, storeError
}

// lockKey serializes the submissions of one key, or of one ID without a key, so
// that a duplicate check also covers proposals that are not applied yet.
func (leader *leader) lockKey(ctx context.Context, accept *request.Accept) (release func(), err error) {
	name := string(accept.KeyDigest)
	if name == "" {
		name = string(accept.Id)
	}
	released := make(chan struct{})
	for {
		leader.mutex.Lock()
		holder := leader.keyLocks[name]
		if holder == nil {
			leader.keyLocks[name] = released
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
		delete(leader.keyLocks, name)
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
	case leader.proposer.isBacklogged(pool.MaxWait) || !leader.service.options.Bodies.CanCommit(accept.Spec):
		return nil, errBacklog
	case leader.service.options.Descriptors.IsNearlyExhausted():
		return nil, errFileLimit
	case !pool.EnginePool.WaitForProbe(ctx, operationTimeout/2):
		return nil, errProbing
	case leader.service.options.Node.IsLeaving() && !pool.EnginePool.CanRecover(accept.Spec):
		return nil, errDraining
	}
	// The command may be repeated, so its spec stays unchanged.
	spec := accept.Spec.WithBody(accept.Spec.Body)
	spec.MaxWait = pool.MaxWait.Microseconds()
	entry := &request.Entry{Clock: leader.proposer.readClock()}
	view := request.NewView(entry, &request.Accept{Id: accept.Id, Spec: spec, KeyDigest: accept.KeyDigest}, 0)
	job := leader.newJob(view)
	job.machine = lifecycle.New(job, view)
	job.reader.Store(&sender)
	slotRequest := job.buildSlotRequest(lifecycle.ClaimSlot{CanPreempt: job.CanPreempt(spec)})
	reservation, err := leader.session.Reserve(ctx, slotRequest, job)
	if err != nil {
		job.cancel()
		return nil, err
	}
	// While a change of max_wait spreads, the cell's host has another bound than this replica.
	spec.MaxWait = reservation.GetMaxWait().Microseconds()
	job.reservation.Store(reservation)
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
		job.post(lifecycle.Aborted{Failure: lifecycle.NewCancelledFailure()})
		if err := leader.waitFor(ctx, job.ctx.Done()); err != nil {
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
	unlockKey, err := leader.lockKey(ctx, &request.Accept{KeyDigest: digest})
	if err != nil {
		return nil, err
	}
	record, err := leader.state.FindKey(request.KeyDigest(digest))
	if unlockKey(); record != nil || err != nil {
		return record.GetId(), err
	}
	return nil, leader.confirmLeadership(ctx)
}
