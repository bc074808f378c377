package routing

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lengthwise/internal/executor"
	"lengthwise/internal/request"
)

// maxLookupCount bounds the repetitions of a lookup. Each follows a change of the layout.
const maxLookupCount = 4

var errLayoutChanging = fmt.Errorf("the key layout keeps changing: %w", request.ErrUnavailable)

// lookupScope tells which of a key's homes a lookup asks.
type lookupScope bool

const (
	// previousHomes suffices before a submission, which the current home checks.
	previousHomes lookupScope = false
	allHomes      lookupScope = true
)

// keyLookup is the result of a lookup under one layout.
type keyLookup struct {
	*snapshot
	plan request.KeyPlan
	// found describes the key's request, or is nil.
	found *request.KeyStatus
	// voidNonces names the claims that were found without a request.
	voidNonces []uint64
}

// lookUpKey searches for the key's request under a layout that all the homes that it asks accept. It sends nothing for
// previousHomes unless a partition is joining, draining or lost.
func (backend *Backend) lookUpKey(ctx context.Context, digest request.KeyDigest, scope lookupScope) (keyLookup, error) {
	for range maxLookupCount {
		lookup := keyLookup{snapshot: backend.layouts.getSnapshot("")}
		lookup.plan = lookup.layout.PlanKey(digest)
		homes := lookup.plan.PreviousHomes
		if scope == allHomes {
			homes = lookup.plan.ListHomes()
		}
		err := backend.searchHomes(ctx, digest, homes, &lookup)
		if !isOutdatedRoute(err) {
			return lookup, err
		}
	}
	return keyLookup{}, errLayoutChanging
}

// searchHomes fills in lookup. A request that it finds makes the failure of another home irrelevant.
func (backend *Backend) searchHomes(ctx context.Context, digest request.KeyDigest, homes []uint8, lookup *keyLookup) error {
	var firstError error
	for _, home := range homes {
		status, err := backend.readKey(ctx, home, digest, lookup.layout)
		claim := status.GetClaim()
		if claim != nil && !lookup.layout.HasLeft(uint8(claim.Partition)) {
			status, err = backend.readKey(ctx, uint8(claim.Partition), digest, lookup.layout)
		}
		switch {
		case len(status.GetId()) > 0:
			lookup.found = status
			return nil
		case err != nil && firstError == nil:
			firstError = err
		case err == nil && claim != nil:
			lookup.voidNonces = append(lookup.voidNonces, claim.Nonce)
		}
	}
	return firstError
}

// readKey seals the key's shard in a partition with layout, and returns what it stores.
func (backend *Backend) readKey(
	ctx context.Context, number uint8, digest request.KeyDigest, layout request.KeyLayout,
) (*request.KeyStatus, error) {
	operation := &executor.Command_LookUpKey{LookUpKey: &executor.KeyLookup{KeyDigest: digest[:], Layout: []byte(layout)}}
	reply, err := backend.runKeyCommand(ctx, number, digest, &executor.Command{Operation: operation})
	if err != nil {
		return nil, err
	}
	status, sealed := reply.KeyStatus, request.KeyLayout(reply.KeyStatus.GetLayout())
	if backend.layouts.getSnapshot(sealed); len(status.GetId()) == 0 && !layout.Covers(sealed) {
		return nil, &request.OutdatedRouteError{Layout: sealed}
	}
	return status, nil
}

// isNewerThan reports whether a submission with lookup's route may succeed where one with that of last was outdated.
func (lookup keyLookup) isNewerThan(last keyLookup) bool {
	return !last.layout.Covers(lookup.layout) || !slices.Equal(lookup.voidNonces, last.voidNonces)
}

// FindKey implements api.Backend.
func (backend *Backend) FindKey(ctx context.Context, caller, idempotencyKey string) (request.ID, bool, error) {
	if id, isID := request.ParseID(idempotencyKey); isID {
		return id, true, nil
	}
	lookup, err := backend.lookUpKey(ctx, request.DigestKey(caller, idempotencyKey), allHomes)
	if lookup.found == nil {
		return request.ID{}, false, err
	}
	return request.ID(lookup.found.Id), true, nil
}

// IsKeyUnused implements api.Backend. An overloaded process calls it for most requests, so it uses the home's batched
// lookup, which answers only if the home needs no other partition for that.
func (backend *Backend) IsKeyUnused(ctx context.Context, caller, idempotencyKey string) (bool, error) {
	if _, isID := request.ParseID(idempotencyKey); isID {
		return false, nil
	}
	digest := request.DigestKey(caller, idempotencyKey)
	if plan := backend.GetKeyLayout().PlanKey(digest); plan.HasHome && len(plan.PreviousHomes) == 0 {
		isUnused, err := backend.getPartition(plan.Home).IsDigestUnused(ctx, digest)
		if !isOutdatedRoute(err) {
			return isUnused, err
		}
	}
	lookup, err := backend.lookUpKey(ctx, digest, allHomes)
	return err == nil && lookup.found == nil, err
}

func isOutdatedRoute(err error) bool {
	_, isOutdated := errors.AsType[*request.OutdatedRouteError](err)
	return isOutdated
}
