package bodystore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/request"
)

const (
	// uploadTimeout bounds the wait for a majority.
	uploadTimeout = 30 * time.Second
	// stragglerTimeout bounds the memory held for replicas that are slower than the majority. Their repair fetches the rest.
	stragglerTimeout = time.Second
	// maxConcurrentPuts is the number of calls in flight to one peer.
	maxConcurrentPuts    = 3
	preparationTurnBytes = 512 << 10
)

// ErrNotStored reports that no majority stored a body, so its request was not proposed.
var ErrNotStored = errors.New("no majority of replicas stored the request body")

// upload is one body on its way to the voters.
type upload struct {
	// digests names every chunk in order.
	digests []byte
	// payloads hold each distinct chunk once, as a reference if this replica already had it.
	payloads [][]byte
	// references builds the record of each reference, for a peer that lacks the chunk.
	references map[digest]func() record
}

// Commit calls propose with the spec to put in the log, and returns its error or ErrNotStored. A large
// body is first synced on a majority, and replaced by its digests. propose returns once the spec is applied.
func (store *Store) Commit(ctx context.Context, spec *request.Spec, propose func(*request.Spec) error) error {
	if len(spec.Body) <= store.options.MaxInlineBytes || store.options.Cluster.GetClusterVersion() < RequiredClusterVersion {
		return propose(spec)
	}
	startTime, prepared := time.Now(), store.prepareUpload(spec.Caller, spec.Body)
	if err := store.replicate(ctx, prepared); err != nil {
		return err
	}
	logged := spec.WithBody(nil)
	logged.BodyChunks, logged.ChunkedByteCount = prepared.digests, uint64(len(spec.Body))
	if err := propose(logged); err != nil || time.Since(startTime) < store.options.Retention/2 {
		return err
	}
	// The commit took so long that replicas may have erased the chunks, to which nothing referred.
	for ctx.Err() == nil && store.replicate(ctx, store.prepareUpload(spec.Caller, spec.Body)) != nil {
		timing.Sleep(ctx, retryInterval)
	}
	return context.Cause(ctx)
}

func (store *Store) prepareUpload(caller string, body []byte) *upload {
	prepared, isAdded := &upload{references: map[digest]func() record{}}, map[digest]bool{}
	store.preparations <- struct{}{}
	defer func() { <-store.preparations }()
	turnByteCount := 0
	for chunk := range splitBody(body) {
		if turnByteCount += len(chunk); turnByteCount > preparationTurnBytes { // An image takes turns with smaller bodies.
			<-store.preparations
			store.preparations <- struct{}{}
			turnByteCount = 0
		}
		name := computeDigest(caller, chunk)
		if prepared.digests = append(prepared.digests, name[:]...); isAdded[name] {
			continue
		}
		isAdded[name] = true
		// Every chunk goes to every voter, so the peers nearly always have what this replica has.
		if store.chunks.markUsed(name[:]) == nil {
			prepared.references[name] = sync.OnceValue(func() record { return compressChunk(name, chunk) })
			prepared.payloads = appendToPayloads(prepared.payloads, name[:])
		} else {
			prepared.payloads = appendToPayloads(prepared.payloads, compressChunk(name, chunk))
		}
	}
	return prepared
}

func appendToPayloads(payloads [][]byte, added record) [][]byte {
	if len(payloads) == 0 || len(payloads[len(payloads)-1]) >= maxPayloadBytes {
		payloads = append(payloads, nil)
	}
	payloads[len(payloads)-1] = appendRecord(payloads[len(payloads)-1], added)
	return payloads
}

func (store *Store) replicate(ctx context.Context, prepared *upload) error {
	err := store.runOnMajority(ctx, uploadTimeout, func(ctx context.Context, voter string) error {
		return store.sendUpload(ctx, voter, prepared)
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotStored, err)
	}
	return nil
}

// runOnMajority repeats run for each voter until it has succeeded for a majority. Calls that are running then get stragglerTimeout.
func (store *Store) runOnMajority(ctx context.Context, timeout time.Duration, run func(ctx context.Context, voter string) error) error {
	ctx, stopRetries := context.WithTimeout(ctx, timeout)
	defer stopRetries()
	callContext, stopCalls := context.WithCancel(store.ctx)
	defer func() { time.AfterFunc(stragglerTimeout, stopCalls) }()
	voters := store.options.Cluster.GetVoters()
	successes, failures := make(chan struct{}, len(voters)), make(chan error, 1)
	for _, voter := range voters {
		go func() {
			err := run(callContext, voter)
			for err != nil && timing.Sleep(ctx, retryInterval) {
				select {
				case failures <- err:
				default:
				}
				err = run(callContext, voter)
			}
			if err == nil {
				successes <- struct{}{}
			}
		}()
	}
	var lastError error
	for successCount := 0; 2*successCount <= len(voters); {
		select {
		case <-successes:
			successCount++
		case lastError = <-failures:
		case <-ctx.Done():
			return fmt.Errorf("%d of %d replicas confirmed: %w", successCount, len(voters), errors.Join(context.Cause(ctx), lastError))
		}
	}
	return nil
}

func (store *Store) sendUpload(ctx context.Context, voter string, prepared *upload) error {
	var completions [][]byte
	sender := store.getSender(voter)
	for _, payload := range prepared.payloads {
		missing, err := sender.submit(ctx, payload)
		if err != nil {
			return err
		}
		for name := range splitDigests(missing) {
			if buildRecord := prepared.references[name]; buildRecord != nil { // The others belong to the rest of the batch.
				completions = appendToPayloads(completions, buildRecord())
			}
		}
	}
	for _, payload := range completions {
		if _, err := sender.submit(ctx, payload); err != nil {
			return err
		}
	}
	return nil
}

func (store *Store) getSender(voter string) *batcher {
	if voter == store.options.Transport.GetName() {
		return store.chunks.writes
	}
	sender, isFound := store.senders.Load(voter)
	if !isFound {
		sender, _ = store.senders.LoadOrStore(voter, newBatcher(store.ctx, maxConcurrentPuts, func(payload []byte) ([]byte, error) {
			ctx, cancel := context.WithTimeout(store.ctx, uploadTimeout)
			defer cancel()
			return store.options.Transport.CallBulk(ctx, voter, kindPut, payload)
		}))
	}
	return sender.(*batcher)
}
