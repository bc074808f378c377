package bodystore

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/packfile"
	"lengthwise/internal/cluster/transport"
)

const (
	// repairInterval bounds the time that a replica lacks the body of a live request without asking for it.
	repairInterval = time.Second
	// fetchedChunkCount is the number of digests in one call of a repair.
	fetchedChunkCount = 1024
	// collectionsPerRetention sets the interval of the collections. A file is swept in every sweepPeriod-th of them.
	collectionsPerRetention = 4
	sweepPeriod             = 6
	// unobtainableTimeout is how long a chunk that no reachable voter can read delays readiness and membership
	// changes. It outlasts a reconnection or a restart, but one request must not keep a cluster out of service.
	unobtainableTimeout = 15 * time.Second
)

func (store *Store) runMaintenance() {
	store.workers.Go(func() { timing.RunPeriodically(store.ctx, store.getCollectionInterval(), store.renewUploads) })
	store.workers.Go(func() { timing.RunPeriodically(store.ctx, packfile.ScrubInterval, store.chunks.scrubFiles) })
	for !store.isCurrent() {
		if !timing.Sleep(store.ctx, retryInterval) {
			return
		}
	}
	store.revokeConfirmations()
	for store.waitForBarriers(store.ctx) != nil {
		if !timing.Sleep(store.ctx, retryInterval) {
			return
		}
	}
	store.workers.Go(func() { timing.RunNowAndPeriodically(store.ctx, store.getCollectionInterval(), store.collectGarbage) })
	for store.repairAll(store.ctx) != nil {
		if !timing.Sleep(store.ctx, retryInterval) {
			return
		}
	}
	store.isRepaired.Store(true)
	store.workers.Go(store.copyDeltas)
	timing.RunPeriodically(store.ctx, repairInterval, func() {
		_ = store.fetchMissing(store.ctx, store.markRecent()) // The next pass repeats it.
	})
}

func (store *Store) getCollectionInterval() time.Duration {
	return store.options.Retention / collectionsPerRetention
}

func (store *Store) isCurrent() bool {
	for index := range store.options.Shards {
		if !store.options.Cluster.IsCurrent(index) {
			return false
		}
	}
	return true
}

// waitForBarriers returns once this replica has applied every request that was committed before the call.
func (store *Store) waitForBarriers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var barriers errgroup.Group
	for index := range store.options.Shards {
		barriers.Go(func() error { return store.options.Cluster.ReadBarrier(ctx, index) })
	}
	return barriers.Wait()
}

// markRecent renews the chunks of the live requests, and returns the digests of the missing ones.
func (store *Store) markRecent() (missing []byte) {
	for index, shard := range store.options.Shards {
		if store.options.Cluster.IsCurrent(index) { // A lagging shard lists requests that have ended.
			for _, digests := range shard.ListRecentBodies() {
				missing = append(missing, store.chunks.markUsed(digests)...)
			}
		}
	}
	return missing
}

// markAll is markRecent for every body that must be kept.
func (store *Store) markAll() (missing []byte, err error) {
	// An upload leaves the list only after its shard has applied the request.
	for pending := range store.uploads.Range {
		store.chunks.markUsed(pending.(*upload).digests)
	}
	for _, shard := range store.options.Shards {
		if err := shard.VisitBodies(func(digests []byte) { missing = append(missing, store.chunks.markUsed(digests)...) }); err != nil {
			return nil, err
		}
	}
	return missing, nil
}

// repairAll returns nil if this replica then has each needed chunk that it can obtain.
func (store *Store) repairAll(ctx context.Context) error {
	missing, err := store.markAll()
	if err != nil {
		return err
	}
	return store.fetchAllMissing(ctx, missing)
}

// fetchAllMissing takes the result of markAll. It ignores errUnobtainable once that has lasted for unobtainableTimeout.
func (store *Store) fetchAllMissing(ctx context.Context, missing []byte) error {
	err := store.fetchMissing(ctx, missing)
	switch startTime := store.unobtainableTime.Load(); {
	case err == nil:
		store.unobtainableTime.Store(nil)
	case !errors.Is(err, errUnobtainable):
	case startTime == nil:
		store.unobtainableTime.Store(new(time.Now()))
	case time.Since(*startTime) >= unobtainableTimeout:
		store.options.Logger.Error("a request body is unavailable; its only copy may be on the replica that the error "+
			"names, so keep that replica's data if you can", "error", err)
		return nil
	}
	return err
}

// fetchMissing returns nil if this replica then has each chunk that any voter has.
func (store *Store) fetchMissing(ctx context.Context, missing []byte) (failure error) {
	storeRecords := func(found []record) error {
		_, err := store.chunks.storePayload(ctx, joinRecords(found))
		return err
	}
	for group := range slices.Chunk(removeFound(missing, nil), fetchedChunkCount*digestSize) {
		_, err := store.fetchChunks(ctx, store.chunks.markUsed(group), storeRecords)
		if err != nil && !errors.Is(err, ErrLost) && (failure == nil || errors.Is(failure, errUnobtainable)) {
			failure = err
		}
	}
	return failure
}

// collectGarbage marks the chunks that are needed, sweeps the files that are due, and repairs the kept bodies.
func (store *Store) collectGarbage() {
	for _, file := range store.chunks.listPartlyIndexedFiles() {
		_ = store.chunks.indexFile(file) // The next collection repeats it.
	}
	now := store.chunks.readClock()
	files := store.chunks.rotateAndListFiles(now - sweepPeriod*store.getCollectionInterval())
	// A lagging replica may be part of the majority of a request that it has not applied yet.
	if !store.isCurrent() || len(files) > 0 && store.waitForBarriers(store.ctx) != nil {
		return
	}
	missing, err := store.markAll()
	if err == nil {
		for _, file := range files {
			err = errors.Join(err, store.chunks.sweepFile(file, now-store.options.Retention, len(missing) > 0))
		}
	}
	if err != nil && store.ctx.Err() == nil {
		store.options.Logger.Warn("unused request bodies were not erased", "error", err)
	}
	if store.isRepaired.Load() {
		ctx, cancel := context.WithTimeout(store.ctx, store.getCollectionInterval())
		defer cancel()
		_ = store.fetchAllMissing(ctx, missing) // The next collection continues it.
	}
}

// WaitUntilReplicated returns once a majority of the voters, with and without those that are being removed, has
// every body that was accepted before the call. That must hold before each change of the membership.
func (store *Store) WaitUntilReplicated(ctx context.Context) error {
	return store.runOnMajority(ctx, uploadTimeout, allVoters, func(ctx context.Context, voter string) error {
		_, err := store.options.Transport.Call(ctx, voter, transport.KindRepairChunks, nil)
		return err
	})
}

func (store *Store) handleRepair(ctx context.Context, _ string, _ []byte) ([]byte, error) {
	if err := store.CheckReady(); err != nil {
		return nil, err
	}
	if err := store.waitForBarriers(ctx); err != nil {
		return nil, err
	}
	return nil, store.repairAll(ctx)
}

// FetchBeforeExit makes one attempt to fetch the missing chunks of every request that was accepted before the call.
// A running replica can lack some until its next collection, but the directory of a stopped one serves as a backup.
func (store *Store) FetchBeforeExit(ctx context.Context) error {
	if err := store.CheckReady(); err != nil {
		return err
	}
	if store.isCurrent() {
		_ = store.waitForBarriers(ctx) // Without a majority, the applied requests still need their bodies.
	}
	missing, err := store.markAll()
	return errors.Join(err, store.fetchMissing(ctx, missing))
}
