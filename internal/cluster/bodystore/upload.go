package bodystore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/request"
)

const (
	// uploadTimeout bounds the wait for a majority.
	uploadTimeout        = 30 * time.Second
	preparationTurnBytes = 512 << 10
)

// ErrNotStored reports that no majority stored a body, so its request was not proposed.
var ErrNotStored = errors.New("no majority of replicas stored the request body")

func (store *Store) findLargeParts(spec *request.Spec) (isBodyLarge, isPresentationLarge bool) {
	return len(spec.Body) > store.options.MaxInlineBytes, len(spec.Presentation) > store.options.MaxInlineBytes
}

// NeedsUpload reports whether Commit may store a part of spec outside the log.
func (store *Store) NeedsUpload(spec *request.Spec) bool {
	isBodyLarge, isPresentationLarge := store.findLargeParts(spec)
	return isBodyLarge || isPresentationLarge
}

// CanCommit returns false if spec needs an upload, and a pending removal leaves too few connected voters for that.
// Without a removal, an upload needs the same majority as the log.
func (store *Store) CanCommit(spec *request.Spec) bool {
	if !store.NeedsUpload(spec) {
		return true
	}
	peers, remaining := store.options.Transport, store.options.Cluster.GetRemainingVoters()
	connectedCount := 0
	for _, voter := range remaining {
		if voter == peers.GetName() || peers.GetPeerState(voter) == transport.Connected {
			connectedCount++
		}
	}
	return 2*connectedCount > len(remaining) || len(remaining) == len(store.options.Cluster.GetVoters())
}

// Commit calls propose with the spec to put in the log, and returns its error or ErrNotStored. A large body or
// presentation is replaced by a delta or by its digests, once a majority has synced the chunks that those refer to.
// propose returns once the spec is applied.
func (store *Store) Commit(ctx context.Context, spec *request.Spec, propose func(*request.Spec) error) error {
	logged, chunks := store.buildLoggedSpec(spec)
	return store.commitChunks(ctx, chunks, func() error { return propose(logged) })
}

// commitChunks calls propose once a majority has chunks, and returns once it has confirmed them again.
func (store *Store) commitChunks(ctx context.Context, chunks []preparedChunk, propose func() error) error {
	if len(chunks) == 0 {
		return propose()
	}
	prepared, payloads, selected := newUpload(chunks)
	store.uploads.Store(prepared, time.Now())
	defer store.uploads.Delete(prepared)
	confirmed, err := store.replicate(ctx, prepared, payloads, selected)
	if err == nil && !store.isValid(confirmed) {
		// The check after the commit protects the client. This one protects a request whose leader fails before it.
		err = store.confirmAgain(ctx, prepared, preferredVoters)
	}
	if err != nil {
		return err
	}
	if err := propose(); err != nil {
		return err
	}
	// Only a confirmation after the commit is safe whatever the clocks do. See confirmation.go.
	for ctx.Err() == nil && store.ctx.Err() == nil {
		if store.confirmAgain(ctx, prepared, preferredVoters) == nil {
			return nil
		}
		timing.Sleep(ctx, retryInterval)
	}
	return cmp.Or(context.Cause(ctx), errClosed)
}

// buildLoggedSpec returns the spec for the log, and the chunks that a majority must have for it.
func (store *Store) buildLoggedSpec(spec *request.Spec) (logged *request.Spec, stored []preparedChunk) {
	isBodyLarge, isPresentationLarge := store.findLargeParts(spec)
	if !isBodyLarge && !isPresentationLarge {
		return spec, nil
	}
	logged = spec.WithBody(spec.Body)
	if isBodyLarge {
		chunks := store.prepareChunks(spec.Caller, spec.Body)
		if logged.Body, stored = encodeDelta(chunks, store.options.MaxDeltaBytes); logged.Body == nil {
			stored = chunks
		}
		logged.IsBodyDelta, logged.BodyChunks = logged.Body != nil, listDigests(stored)
		logged.ChunkedByteCount += uint64(len(spec.Body))
	}
	if isPresentationLarge {
		chunks := store.prepareChunks(spec.Caller, spec.Presentation)
		logged.Presentation, logged.PresentationChunks, stored = nil, listDigests(chunks), append(stored, chunks...)
		logged.ChunkedByteCount += uint64(len(spec.Presentation))
	}
	return logged, stored
}

// renewUploads keeps the voters from sweeping the chunks of a slow commit, to which no request refers yet.
func (store *Store) renewUploads() {
	var renewals sync.WaitGroup
	for pending, startTime := range store.uploads.Range {
		if time.Since(startTime.(time.Time)) >= store.getCollectionInterval() {
			renewals.Go(func() {
				_ = store.confirmAgain(store.ctx, pending.(*upload), allVoters) // The next renewal repeats it.
			})
		}
	}
	renewals.Wait()
}

// preparedChunk is one chunk of a body or a presentation.
type preparedChunk struct {
	name    digest
	content []byte
	// record is a reference if this replica has the chunk, or if the content has had it before.
	record record
}

// prepareChunks cuts content, and compresses the chunks that this replica lacks.
// Every chunk goes to every voter, so the peers nearly always have what this replica has.
func (store *Store) prepareChunks(caller string, content []byte) (chunks []preparedChunk) {
	store.preparations <- struct{}{}
	defer func() { <-store.preparations }()
	turnByteCount, isListed := 0, map[digest]bool{}
	for name, chunk := range store.splitter.splitBody(caller, content) {
		if turnByteCount += len(chunk); turnByteCount > preparationTurnBytes { // An image takes turns with smaller bodies.
			<-store.preparations
			store.preparations <- struct{}{}
			turnByteCount = 0
		}
		prepared := preparedChunk{name: name, content: chunk, record: name[:]}
		if !isListed[name] && store.chunks.markUsed(name[:]) != nil {
			prepared.record = compressChunk(name, chunk)
		}
		isListed[name], chunks = true, append(chunks, prepared)
	}
	return chunks
}

func listDigests(chunks []preparedChunk) (digests []byte) {
	for _, chunk := range chunks {
		digests = append(digests, chunk.name[:]...)
	}
	return digests
}

// newUpload also returns the payloads of the first round, and the voters that need them.
func newUpload(chunks []preparedChunk) (prepared *upload, payloads [][]byte, selected audience) {
	prepared, selected = &upload{contents: make(map[digest][]byte, len(chunks))}, preferredVoters
	records := make([]record, 0, len(chunks))
	for _, chunk := range chunks {
		if prepared.contents[chunk.name] != nil {
			continue
		}
		prepared.contents[chunk.name], prepared.digests = chunk.content, append(prepared.digests, chunk.name[:]...)
		if records = append(records, chunk.record); !chunk.record.isReference() {
			selected = allVoters
		}
	}
	return prepared, buildPayloads(records), selected
}

func (store *Store) replicate(ctx context.Context, prepared *upload, payloads [][]byte, selected audience) (confirmation, error) {
	confirmed := store.beginConfirmation()
	err := store.runOnMajority(ctx, uploadTimeout, selected, func(ctx context.Context, voter string) error {
		return store.sendUpload(ctx, voter, prepared, payloads)
	})
	if err != nil {
		return confirmed, fmt.Errorf("%w: %w", ErrNotStored, err)
	}
	return confirmed, nil
}

// confirmAgain sends only references, and the chunks that a voter then asks for.
func (store *Store) confirmAgain(ctx context.Context, prepared *upload, selected audience) error {
	_, err := store.replicate(ctx, prepared, prepared.listReferences(), selected)
	return err
}
