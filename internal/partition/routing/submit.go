package routing

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"lengthwise/internal/base/overload"
	"lengthwise/internal/request"
)

// maxSubmissionCount bounds the submissions of a call with a key. All but the last have definitely stored nothing.
const maxSubmissionCount = 6

var errNoHome = fmt.Errorf("every partition is draining, so none takes a new key: %w", request.ErrUnavailable)

// Submit implements api.Backend.
func (backend *Backend) Submit(ctx context.Context, spec *request.Spec, idempotencyKey string) (request.ID, error) {
	if id, isID := request.ParseID(idempotencyKey); isID {
		view, err := backend.Get(ctx, spec.Caller, id)
		if err == nil && !bytes.Equal(view.Spec.Fingerprint, spec.Fingerprint) {
			err = request.ErrKeyConflict
		}
		return id, err
	}
	placement := backend.newPlacement(ctx, spec)
	if idempotencyKey == "" {
		return placement.submitWithoutKey(ctx)
	}
	return placement.submitWithKey(ctx, request.DigestKey(spec.Caller, idempotencyKey))
}

func (placement *placement) submitWithoutKey(ctx context.Context) (request.ID, error) {
	backend, preferred := placement.backend, placement.backend.getPreferredPartition()
	for {
		target, err := placement.selectTarget(backend.layouts.getSnapshot(""), preferred)
		if err != nil {
			return request.ID{}, err
		}
		id, err := placement.submit(ctx, target, &request.Accept{})
		if !hasStoredNothing(err) {
			return id, err
		}
		placement.exclude(target, err)
	}
}

func (placement *placement) submitWithKey(ctx context.Context, digest request.KeyDigest) (request.ID, error) {
	backend := placement.backend
	placement.seed = binary.LittleEndian.Uint64(digest[:])
	lookup, err := backend.lookUpKey(ctx, digest, previousHomes)
	// The answer of a home that may be down is awaited before another partition holds a slot for the request.
	isHomeChecked := err == nil && lookup.found == nil && !lookup.isReachable(lookup.plan.Home)
	if isHomeChecked {
		lookup, err = backend.lookUpKey(ctx, digest, allHomes)
	}
	for range maxSubmissionCount {
		switch {
		case lookup.found != nil:
			return backend.joinRequest(ctx, placement.spec, lookup.found)
		case err != nil:
			return request.ID{}, err
		case !lookup.plan.HasHome:
			return request.ID{}, errNoHome
		}
		target, selectionError := placement.selectTarget(lookup.snapshot, int(lookup.plan.Home))
		if selectionError != nil && isHomeChecked {
			return request.ID{}, selectionError
		} else if selectionError != nil { // A refusal claims that no partition has the key.
			lookup, err = backend.lookUpKey(ctx, digest, allHomes)
			isHomeChecked = true
			continue
		}
		route := &request.KeyRoute{Layout: []byte(lookup.layout), Home: uint32(lookup.plan.Home), VoidNonces: lookup.voidNonces}
		id, submitError := placement.submit(ctx, target, &request.Accept{KeyDigest: digest[:], Route: route})
		if !hasStoredNothing(submitError) {
			return id, submitError
		}
		last := lookup
		refusal, isRefused := errors.AsType[*request.RefusedError](submitError)
		// The home refuses a request only after its own lookup. A refusal for CPU is too quick to outdate an earlier one.
		isHomeChecked = isRefused && (target == lookup.plan.Home || isHomeChecked && refusal.Cause == overload.RefusalCause)
		if !isRefused {
			lookup, err = backend.lookUpKey(ctx, digest, allHomes)
			isHomeChecked = true
		}
		if !isOutdatedRoute(submitError) || err != nil || !lookup.isNewerThan(last) {
			placement.exclude(target, submitError)
		}
	}
	return request.ID{}, errLayoutChanging
}

// hasStoredNothing reports whether a submission that has returned err can never take effect.
func hasStoredNothing(err error) bool {
	_, isRefused := errors.AsType[*request.RefusedError](err)
	return isOutdatedRoute(err) || isRefused || errors.Is(err, request.ErrNotSent)
}

// joinRequest answers a submission whose key has a request.
func (backend *Backend) joinRequest(ctx context.Context, spec *request.Spec, found *request.KeyStatus) (request.ID, error) {
	if !bytes.Equal(found.Fingerprint, spec.Fingerprint) {
		return request.ID{}, request.ErrKeyConflict
	}
	// A key outlives its result.
	id := request.ID(found.Id)
	_, err := backend.Get(ctx, spec.Caller, id)
	return id, err
}
