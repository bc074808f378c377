package bodystore

import (
	"context"
	"slices"
	"sync"

	"lengthwise/internal/cluster/transport"
)

const (
	// maxConcurrentPuts is the number of bulk calls in flight to one peer.
	maxConcurrentPuts = 3
	// maxControlBytes is the size of the largest payload that shares the connection with the log.
	maxControlBytes = 4 << 10
)

// upload is one request's chunks on their way to the voters.
type upload struct {
	// contents holds each distinct chunk, for a voter that lacks one, and digests their names.
	contents map[digest][]byte
	digests  []byte
	// transfers maps a voter's name to its *transfer.
	transfers sync.Map
}

// transfer is the progress of an upload on one voter.
type transfer struct {
	// permit admits one round at a time. References that overtook their chunks would make a slow voter ask for those again.
	permit chan struct{}
	// isVerified is set once the voter has written or read each chunk. It belongs to the holder of permit.
	isVerified bool
}

// listReferences returns payloads that send a voter only the chunks that it lacks.
func (prepared *upload) listReferences() (payloads [][]byte) {
	return buildPayloads(slices.Collect(slices.Chunk(record(prepared.digests), digestSize)))
}

// buildPayloads starts another payload once one has maxPayloadBytes.
func buildPayloads(records []record) (payloads [][]byte) {
	for len(records) > 0 {
		count := 0
		for size := 0; count < len(records) && size < maxPayloadBytes; count++ {
			size += records[count].getEncodedSize()
		}
		payloads, records = append(payloads, joinRecords(records[:count])), records[count:]
	}
	return payloads
}

// sendUpload returns nil once voter has each chunk of prepared, of which payloads has a record or a reference.
// A voter that has verified them for this upload only looks them up: a start indexes no chunk that it has not verified.
func (store *Store) sendUpload(ctx context.Context, voter string, prepared *upload, payloads [][]byte) error {
	value, _ := prepared.transfers.LoadOrStore(voter, &transfer{permit: make(chan struct{}, 1)})
	progress := value.(*transfer)
	select {
	case progress.permit <- struct{}{}:
		defer func() { <-progress.permit }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	var missing []byte
	if progress.isVerified {
		var err error
		if missing, err = store.options.Transport.Call(ctx, voter, transport.KindRenewChunks, prepared.digests); err != nil {
			return err
		}
		payloads = nil
	}
	for _, payload := range payloads {
		reply, err := store.sendPayload(ctx, voter, payload)
		if missing = append(missing, reply...); err != nil {
			return err
		}
	}
	var completions []record
	for name := range splitDigests(removeFound(missing, nil)) {
		if content := prepared.contents[name]; content != nil { // The others belong to the rest of the batch.
			completions = append(completions, compressChunk(name, content))
		}
	}
	for _, payload := range buildPayloads(completions) {
		if _, err := store.sendPayload(ctx, voter, payload); err != nil {
			return err
		}
	}
	progress.isVerified = true
	return nil
}

func (store *Store) sendPayload(ctx context.Context, voter string, payload []byte) (missing []byte, err error) {
	if voter == store.options.Transport.GetName() {
		return store.chunks.storePayload(ctx, payload)
	}
	if len(payload) <= maxControlBytes {
		return store.options.Transport.Call(ctx, voter, transport.KindPutChunks, payload)
	}
	sender, isFound := store.senders.Load(voter)
	if !isFound {
		sender, _ = store.senders.LoadOrStore(voter, newBatcher(store.ctx, maxConcurrentPuts, func(payload []byte) ([]byte, error) {
			ctx, cancel := context.WithTimeout(store.ctx, uploadTimeout)
			defer cancel()
			return store.options.Transport.CallBulk(ctx, voter, transport.KindPutChunks, payload)
		}))
	}
	return sender.(*batcher).submit(ctx, payload)
}

func (store *Store) handleRenew(_ context.Context, _ string, digests []byte) (missing []byte, err error) {
	return store.chunks.markUsed(digests), nil
}
