package executor

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"lengthwise/internal/base/phasetrace"
	"lengthwise/internal/executor/lifecycle"
	"lengthwise/internal/request"
)

// executeCommand runs a command from the replica named sender.
func (leader *leader) executeCommand(ctx context.Context, sender string, command *Command) *Reply {
	var (
		id        []byte
		keyStatus *request.KeyStatus
		forwarded *request.ForwardedResult
		err       error
	)
	switch operation := command.Operation.(type) {
	case *Command_Submit:
		id, err = leader.submit(ctx, sender, command)
	case *Command_Forward:
		forwarded, err = leader.forwardCall(ctx, operation.Forward)
	case *Command_FindKey:
		id, err = leader.findKey(ctx, operation.FindKey)
	case *Command_LookUpKey:
		keyStatus, err = leader.lookUpKey(ctx, operation.LookUpKey.KeyDigest, request.KeyLayout(operation.LookUpKey.Layout))
	case *Command_ClaimKey:
		err = leader.claimKey(ctx, sender, operation.ClaimKey)
	case *Command_Cancel:
		err = leader.cancelRequest(ctx, sender, operation.Cancel)
	case *Command_Poll:
		err = leader.recordPoll(ctx, sender, operation.Poll)
	case *Command_ConfirmRead:
		err = leader.commitRead(ctx, sender, request.ID(operation.ConfirmRead))
	case *Command_Claim:
		err = leader.commit(ctx, &request.Record{Operation: &request.Record_Claim{Claim: operation.Claim}}, sender)
	case *Command_ClientAddress:
		record := &request.Record{Operation: &request.Record_ClientAddress{ClientAddress: operation.ClientAddress}}
		err = leader.commit(ctx, record, sender)
	case *Command_WriteObjects:
		record := &request.Record{Operation: &request.Record_WriteObjects{WriteObjects: operation.WriteObjects}}
		err = leader.commit(ctx, record, sender)
	case *Command_Settings:
		err = leader.commit(ctx, &request.Record{Operation: &request.Record_Settings{Settings: operation.Settings}}, sender)
	default:
		return &Reply{Status: ReplyStatus_NOT_LEADER}
	}
	var refusal *request.RefusedError
	outdated, isOutdated := errors.AsType[*request.OutdatedRouteError](err)
	switch {
	case isOutdated:
		return &Reply{Status: ReplyStatus_OUTDATED_ROUTE, KeyStatus: &request.KeyStatus{Layout: []byte(outdated.Layout)}}
	case err == nil:
		return &Reply{
			Status: ReplyStatus_OK, Id: id, KeyStatus: keyStatus, Forwarded: forwarded,
			AppliedIndex: leader.state.GetAppliedIndex(),
		}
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
	phasetrace.Record(request.ID(accept.Id), phasetrace.Submitted)
	lock, err := leader.lockKey(ctx, accept)
	if err != nil {
		return nil, err
	}
	if id, err := leader.findDuplicate(sender, command); id != nil || err != nil {
		lock.release()
		return id, err
	}
	job, err := leader.admit(lock.shareDeferral(ctx), sender, command)
	if err != nil {
		lock.releaseAfterError(err)
		return nil, err
	}
	if !leader.addJob(job) {
		lock.release()
		return nil, errLeadershipLost
	}
	// From here the request no longer depends on the client: once proposed, it must run.
	stored := make(chan struct{})
	var storeError error
	job.submission = &submission{accept: accept, onStored: func(err error) {
		storeError = err
		lock.release()
		close(stored)
	}}
	job.queue.start(func() { job.step(lifecycle.Admitted{}) })
	if err := leader.waitFor(ctx, stored); err != nil {
		return nil, err
	}
	return accept.Id, storeError
}

// findDuplicate returns the ID under which the command's request is already stored, or nil.
func (leader *leader) findDuplicate(sender string, command *Command) ([]byte, error) {
	accept := command.GetSubmit()
	if len(accept.KeyDigest) > 0 {
		accept.KeyLookupIndex = leader.state.GetAppliedIndex()
		record, err := leader.state.FindKey(request.KeyDigest(accept.KeyDigest))
		switch {
		case err != nil:
			return nil, err
		case len(record.GetId()) == 0:
			return nil, leader.checkRoute(accept.Route, record.GetClaim())
		case !bytes.Equal(record.Fingerprint, accept.Spec.Fingerprint):
			return nil, request.ErrKeyConflict
		}
		return record.Id, nil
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
	case leader.state.GetKeyLayout().IsLeaving(request.ID(accept.Id).Partition()):
		return nil, errPartitionDraining
	case command.SenderDiskFull || disks.isLocalFull.Load() || disks.isMajorityFull.Load():
		return nil, errDiskFull
	case leader.proposer.isBacklogged(pool.MaxWait) || !leader.service.options.Bodies.CanCommit(accept.Spec):
		return nil, errBacklog
	case accept.Spec.LowPriority && 2*leader.service.sumLiveBytes() > leader.service.liveMemory.Limit:
		return nil, errNoSpareMemory
	case leader.service.options.Descriptors.IsNearlyExhausted():
		return nil, errFileLimit
	case leader.service.options.Node.IsLeaving() && leader.service.mayFailOnLoss(accept.Spec):
		return nil, errDraining
	}
	// The command may be repeated, so its spec stays unchanged.
	spec := accept.Spec.WithBody(accept.Spec.Body)
	spec.MaxWait = pool.MaxWait.Microseconds()
	if requested := accept.Spec.MaxWait; requested > 0 { // It shortens the wait before the acceptance.
		spec.MaxWait = min(spec.MaxWait, requested)
	}
	entry := &request.Entry{Clock: leader.proposer.readClock()}
	view := request.NewView(entry, &request.Accept{Id: accept.Id, Spec: spec, KeyDigest: accept.KeyDigest}, 0)
	job := leader.newJob(view)
	job.machine = lifecycle.New(job, view)
	job.reader.Store(&sender)
	slotRequest := job.buildSlotRequest(lifecycle.ClaimSlot{})
	reservation, err := leader.session.Reserve(ctx, slotRequest, job)
	if err != nil {
		job.cancel()
		return nil, err
	}
	// While a change of max_wait spreads, the cell's host has another bound than this replica.
	spec.MaxWait = reservation.GetMaxWait().Microseconds()
	if spec.LowPriority { // It waits for spare slots for as long as any request may live.
		spec.MaxWait = pool.GenerationTimeout.Microseconds()
	}
	spec.AcceptanceDelay = reservation.GetAcceptanceDelay().Microseconds()
	job.reservation.Store(reservation)
	return job, nil
}

func (leader *leader) confirmLeadership(ctx context.Context) error {
	if err := leader.service.WaitForBarrier(ctx, leader.shard); err != nil {
		return err
	}
	if _, term := leader.service.options.Node.GetLeader(leader.shard); term != leader.term {
		return errLeadershipLost
	}
	return context.Cause(leader.ctx)
}

func (leader *leader) cancelRequest(ctx context.Context, sender string, cancel *Cancel) error {
	if cancel.Release {
		return leader.releaseRequest(ctx, sender, request.ID(cancel.Id))
	}
	if job := leader.findJob(request.ID(cancel.Id)); job != nil {
		// A successor that found the attempt stopped without this record would take its server for lost.
		operation := &request.Record_Cancellation{Cancellation: &request.Cancellation{Id: cancel.Id}}
		leader.proposer.addRecords([]*request.Record{{Operation: operation}}, sender, urgent, func() {
			job.post(lifecycle.Aborted{Failure: lifecycle.NewCancelledFailure()})
		})
		if err := leader.waitFor(ctx, job.ctx.Done()); err != nil {
			return err
		}
	}
	// A job also disappears, without a result, when leadership is lost.
	if err := context.Cause(leader.ctx); err != nil || !cancel.Delete {
		return err
	}
	// The tombstone must outlast the later turns of a Response, which may still be running.
	options := &leader.service.options
	retention := max(options.ResultRetention, options.ResponseRetention) + options.KeyRetention
	record := &request.Delete{Id: cancel.Id, Caller: cancel.Caller, Retention: retention.Microseconds()}
	return leader.commit(ctx, &request.Record{Operation: &request.Record_Delete{Delete: record}}, sender)
}
