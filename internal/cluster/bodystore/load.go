package bodystore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/request"
)

// Load returns the body of spec. It fetches the chunks that this replica lacks,
// and repeats that until it has them, ctx ends, the result is ErrLost, or none has arrived for loadTimeout.
func (store *Store) Load(ctx context.Context, spec *request.Spec) ([]byte, error) {
	var records []record
	store.chunks.visitIntact(spec.BodyChunks, func(stored []byte) { records = append(records, slices.Clone(stored)) })
	progressTime := time.Now()
	collect := func(found []record) error {
		records, progressTime = append(records, found...), time.Now()
		return nil
	}
	for missing := removeFound(spec.BodyChunks, records); len(missing) > 0; {
		var err error
		if missing, err = store.fetchChunks(ctx, missing, collect); errors.Is(err, ErrLost) {
			if store.chunks.hasAllRecords(missing) {
				err = errors.Join(request.ErrUnavailable, err) // Each use reads a damaged record again.
			}
			return nil, err
		} else if err != nil && (time.Since(progressTime) >= loadTimeout || !timing.Sleep(ctx, retryInterval)) {
			return nil, errors.Join(request.ErrUnavailable, context.Cause(ctx), err)
		}
	}
	return assembleBody(spec, records)
}

// LoadPresentation is Load for Spec.PresentationChunks.
func (store *Store) LoadPresentation(ctx context.Context, spec *request.Spec) ([]byte, error) {
	return store.Load(ctx, &request.Spec{Caller: spec.Caller, BodyChunks: spec.PresentationChunks})
}

// assembleBody takes the records of Spec.BodyChunks, in any order.
func assembleBody(spec *request.Spec, records []record) (body []byte, err error) {
	if !spec.IsBodyChunked() {
		return spec.Body, nil
	}
	digests := spec.BodyChunks
	if spec.IsBodyDelta {
		var included []record
		if digests, included, err = decodeDelta(spec.Body); err != nil {
			return nil, err
		}
		records = append(records, included...)
	}
	recordsByDigest := make(map[digest]record, len(records))
	for _, stored := range records {
		recordsByDigest[stored.getDigest()] = stored
	}
	capacity := 0 // The decoder grows a full buffer by one chunk only, which would copy the body for each chunk.
	for name := range splitDigests(digests) {
		capacity += recordsByDigest[name].estimateContentSize()
	}
	body = make([]byte, 0, capacity)
	for name := range splitDigests(digests) {
		if body, err = appendChunk(body, spec.Caller, recordsByDigest[name]); err != nil {
			return nil, err
		}
	}
	return body, nil
}

// removeFound returns, once each, the digests that are not those of found.
func removeFound(digests []byte, found []record) (missing []byte) {
	isCovered := make(map[digest]bool, len(found))
	for _, stored := range found {
		isCovered[stored.getDigest()] = true
	}
	for name := range splitDigests(digests) {
		if !isCovered[name] {
			isCovered[name], missing = true, append(missing, name[:]...)
		}
	}
	return missing
}

// fetchChunks asks one voter after another, and passes their records to collect. It returns the digests that are still missing.
// The error is errUnobtainable if the only voters that may have them are not connected or cannot read their files.
func (store *Store) fetchChunks(ctx context.Context, missing []byte, collect func([]record) error) ([]byte, error) {
	// This replica comes last: it has more only if it was still indexing its files.
	name := store.options.Transport.GetName()
	peers := slices.DeleteFunc(store.options.Cluster.GetVoters(), func(voter string) bool { return voter == name })
	rand.Shuffle(len(peers), func(left, right int) { peers[left], peers[right] = peers[right], peers[left] })
	failure := ErrLost
	for _, peer := range append(peers, name) {
		for len(missing) > 0 {
			found, err := store.callFetch(ctx, peer, missing)
			if err != nil && !store.isUnobtainable(peer, err) {
				failure = err
			} else if err != nil && errors.Is(failure, ErrLost) {
				failure = fmt.Errorf("%w: %w", errUnobtainable, err)
			}
			if len(found) == 0 {
				break
			}
			if err := collect(found); err != nil {
				return missing, err
			}
			missing = removeFound(missing, found)
		}
	}
	if len(missing) == 0 {
		return nil, nil
	}
	return missing, failure
}

func (store *Store) isUnobtainable(peer string, fetchErr error) bool {
	if remote, isRemote := errors.AsType[*transport.RemoteError](fetchErr); isRemote {
		return remote.Message == errUnreadable.Error()
	}
	return errors.Is(fetchErr, transport.ErrUnreachable) && store.options.Transport.GetPeerState(peer) != transport.Connected
}

func (store *Store) callFetch(ctx context.Context, peer string, digests []byte) ([]record, error) {
	payload, err := store.options.Transport.CallBulkWithIdleTimeout(
		ctx, peer, transport.KindFetchChunks, digests, callTimeout)
	if err != nil {
		return nil, err
	}
	return splitRecords(payload)
}

// handleFetch answers that it has none of the chunks only if that is certain.
func (store *Store) handleFetch(_ context.Context, _ string, digests []byte) (payload []byte, err error) {
	isIndexed := store.chunks.isIndexed.Load()
	isPartlyIndexed := len(store.chunks.listPartlyIndexedFiles()) > 0
	records, err := store.chunks.readRecords(digests, maxPayloadBytes)
	switch {
	case len(records) > 0:
		return joinRecords(records), nil
	case !isIndexed:
		return nil, errRepairing
	case err != nil || isPartlyIndexed:
		return nil, errUnreadable
	default:
		return nil, nil
	}
}
