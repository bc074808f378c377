package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"sync"
	"unsafe"
	"weak"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"lengthwise/internal/cluster/packfile"
	"lengthwise/internal/request"
)

const (
	// maxConcurrentLoads bounds the threads, descriptors and temporary memory of reading requests from disk.
	maxConcurrentLoads = 16
	// minSharedBytes is the size from which a loaded output or presentation is shared while anything refers to it.
	minSharedBytes = 64 << 10
)

// loader makes the readers of one stored request share one load and one copy of its output.
type loader struct {
	permits *semaphore.Weighted
	// presentationPermits is separate, because those loads can wait for a peer.
	presentationPermits *semaphore.Weighted
	flights             singleflight.Group

	mutex   sync.Mutex
	outputs map[string]sharedOutput
}

// sharedOutput is a slice that does not keep its array from being collected.
type sharedOutput struct {
	start weak.Pointer[byte]
	size  int
}

func (loader *loader) initialize() {
	loader.presentationPermits = semaphore.NewWeighted(maxConcurrentLoads / 2)
	loader.permits, loader.outputs = semaphore.NewWeighted(maxConcurrentLoads), map[string]sharedOutput{}
}

func (loader *loader) findShared(key string) []byte {
	loader.mutex.Lock()
	defer loader.mutex.Unlock()
	shared := loader.outputs[key]
	if start := shared.start.Value(); start != nil {
		return unsafe.Slice(start, shared.size)
	}
	return nil
}

func (loader *loader) share(key string, output []byte) {
	if len(output) < minSharedBytes {
		return
	}
	loader.mutex.Lock()
	defer loader.mutex.Unlock()
	maps.DeleteFunc(loader.outputs, func(_ string, shared sharedOutput) bool { return shared.start.Value() == nil })
	loader.outputs[key] = sharedOutput{start: weak.Make(&output[0]), size: len(output)}
}

func (shard *Shard) getReader() requestReader {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return requestReader{shard.store.database, shard.space, shard.packs}
}

// runLoad calls read with a permit. A cleanup can remove a record between the reads of its location
// and of its data. The location is then gone too, so only an error that repeats means damage.
// Reads of request id then fail with request.ErrUnavailable until it is repaired.
func (shard *Shard) runLoad(reader requestReader, id request.ID, read func() error) error {
	store := shard.store
	if store.loader.permits.Acquire(store.failure, 1) != nil {
		return errors.Join(request.ErrUnavailable, store.Err())
	}
	defer store.loader.permits.Release(1)
	err, previousMessage := store.guardRead(read), ""
	for errors.Is(err, packfile.ErrDamaged) && err.Error() != previousMessage {
		previousMessage, err = err.Error(), store.guardRead(read)
	}
	switch {
	case reader.space != shard.getReader().space:
		return errStateReplaced
	case err == nil || errors.Is(err, request.ErrExpired):
		return err
	case errors.Is(err, packfile.ErrDamaged):
		store.damage.report(shard.index, id, err)
	}
	return errors.Join(request.ErrUnavailable, err)
}

// findRequest looks in memory, then on disk. It also returns the reader of the request's keyspace.
func (shard *Shard) findRequest(id request.ID) (*requestState, requestReader, error) {
	for {
		shard.mutex.Lock()
		state, reader := shard.requests[id], requestReader{shard.store.database, shard.space, shard.packs}
		shard.mutex.Unlock()
		if state != nil {
			return state, reader, nil
		}
		err := shard.runLoad(reader, id, func() (err error) {
			state, err = reader.readState(id)
			return err
		})
		switch {
		case err != nil:
			return nil, reader, err
		case state == nil:
			return nil, reader, shard.explainAbsence(id)
		case state.expiryClock != 0:
			return state, reader, nil
		}
		// The request was accepted and checkpointed after the lookup in memory.
	}
}

func (shard *Shard) explainAbsence(id request.ID) error {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if bytes.Compare(id[:], shard.lastExpiredID) <= 0 {
		return request.ErrExpired
	}
	return request.ErrNotFound
}

// loadContent reads what was evicted from a request. The result for one segmentCount never changes, so it can be shared.
func (shard *Shard) loadContent(reader requestReader, id request.ID, segmentCount uint32) (content, error) {
	loader, key := &shard.store.loader, fmt.Sprint(id, reader.space.generation, segmentCount)
	result, err, _ := loader.flights.Do(key, func() (any, error) {
		loaded := content{output: loader.findShared(key)}
		if loaded.output != nil {
			return loaded, nil
		}
		err := shard.runLoad(reader, id, func() (err error) {
			loaded, err = reader.readContent(id, segmentCount)
			return err
		})
		if err == nil && loaded.body == nil {
			loader.share(key, loaded.output)
		}
		return loaded, err
	})
	return result.(content), err
}
