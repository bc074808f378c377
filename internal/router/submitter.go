package router

import (
	"bytes"
	"context"
	"errors"
	"time"

	"lengthwise/internal/executor"
	"lengthwise/internal/request"
)

// Destination is a way to reach one partition: through the local replica, or through links to its replicas.
type Destination interface {
	// SelectShard returns the shard of keyDigest, or one for a new request if keyDigest is empty.
	SelectShard(ctx context.Context, keyDigest []byte) (partition uint8, shard int, err error)
	// RunCommand is RepeatCommand at the shard's current leader.
	RunCommand(ctx context.Context, command *executor.Command) (*executor.Reply, error)
	// IsDigestUnused returns true if nothing is stored or pending under digest, so that a refusal may claim it.
	IsDigestUnused(ctx context.Context, digest request.KeyDigest) (bool, error)
	// HoldDelivery reserves a new retriable request for the call that is about to submit it.
	HoldDelivery(id request.ID)
	EndDelivery(id request.ID, isDelivered bool)
	Get(ctx context.Context, caller string, id request.ID) (request.View, error)
}

// Submitter implements the methods of api.Backend that take an idempotency key.
type Submitter struct{ destination Destination }

// NewSubmitter returns the Submitter that destination embeds.
func NewSubmitter(destination Destination) Submitter { return Submitter{destination} }

// Submit admits a request and returns its ID once a majority has stored it.
// For a known idempotency key it returns the existing ID. A key in ID form is only looked up.
func (submitter Submitter) Submit(ctx context.Context, spec *request.Spec, idempotencyKey string) (request.ID, error) {
	if id, isID := request.ParseID(idempotencyKey); isID {
		view, err := submitter.destination.Get(ctx, spec.Caller, id)
		if err == nil && !bytes.Equal(view.Spec.Fingerprint, spec.Fingerprint) {
			err = request.ErrKeyConflict
		}
		return id, err
	}
	if idempotencyKey == "" {
		return submitter.SubmitAccept(ctx, &request.Accept{Spec: spec})
	}
	digest := request.DigestKey(spec.Caller, idempotencyKey)
	return submitter.SubmitAccept(ctx, &request.Accept{Spec: spec, KeyDigest: digest[:]})
}

// SubmitAccept is Submit for a key that is already digested. It sets accept.Id.
func (submitter Submitter) SubmitAccept(ctx context.Context, accept *request.Accept) (request.ID, error) {
	destination := submitter.destination
	partition, shard, err := destination.SelectShard(ctx, accept.KeyDigest)
	if err != nil {
		return request.ID{}, err
	}
	id := request.NewPartitionID(partition, shard, time.Now())
	if accept.Id = id[:]; accept.Spec.Retriable {
		destination.HoldDelivery(id)
	}
	command := &executor.Command{Shard: uint32(shard), Operation: &executor.Command_Submit{Submit: accept}}
	reply, err := destination.RunCommand(ctx, command)
	if err != nil {
		_, isRefused := errors.AsType[*request.RefusedError](err)
		destination.EndDelivery(id, isRefused || errors.Is(err, request.ErrNotSent))
		return request.ID{}, err
	}
	if existingID := request.ID(reply.Id); existingID != id {
		// A key outlives its result, and a deposed leader may not know of a deletion.
		_, err = destination.Get(ctx, accept.Spec.Caller, existingID)
		return existingID, err
	}
	return id, nil
}

// IsKeyUnused returns true if nothing is stored or pending under caller's idempotency key.
func (submitter Submitter) IsKeyUnused(ctx context.Context, caller, idempotencyKey string) (bool, error) {
	if _, isID := request.ParseID(idempotencyKey); isID {
		return false, nil
	}
	return submitter.destination.IsDigestUnused(ctx, request.DigestKey(caller, idempotencyKey))
}

// FindKey asks the leader for the ID that caller's idempotency key names. A key in ID form names itself.
func (submitter Submitter) FindKey(ctx context.Context, caller, idempotencyKey string) (request.ID, bool, error) {
	if id, isID := request.ParseID(idempotencyKey); isID {
		return id, true, nil
	}
	return submitter.FindDigest(ctx, request.DigestKey(caller, idempotencyKey))
}

// FindDigest is FindKey for a key that is already digested.
func (submitter Submitter) FindDigest(ctx context.Context, digest request.KeyDigest) (request.ID, bool, error) {
	_, shard, err := submitter.destination.SelectShard(ctx, digest[:])
	if err != nil {
		return request.ID{}, false, err
	}
	command := &executor.Command{Shard: uint32(shard), Operation: &executor.Command_FindKey{FindKey: digest[:]}}
	reply, err := submitter.destination.RunCommand(ctx, command)
	if err != nil || len(reply.Id) == 0 {
		return request.ID{}, false, err
	}
	return request.ID(reply.Id), true, nil
}

// Forward runs an embedding or rerank call on the leader of any shard, which has a session with every cell.
func (submitter Submitter) Forward(ctx context.Context, call *request.ForwardedCall) (*request.ForwardedResult, error) {
	_, shard, err := submitter.destination.SelectShard(ctx, nil)
	if err != nil {
		return nil, err
	}
	command := &executor.Command{Shard: uint32(shard), Operation: &executor.Command_Forward{Forward: call}}
	reply, err := submitter.destination.RunCommand(ctx, command)
	return reply.GetForwarded(), err
}
