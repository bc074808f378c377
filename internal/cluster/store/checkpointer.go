package store

import (
	"cmp"
	"fmt"
	"time"
)

// urgentCheckpointDelay separates two shards' checkpoints while the backlog is large.
const urgentCheckpointDelay = time.Millisecond

// runCheckpoints spreads the shards' checkpoints over the interval, which avoids a burst of CPU, allocation
// and disk writes. Only a shard with changes waits for its turn, so an idle store wakes once per interval.
func (store *Store) runCheckpoints() {
	interval := cmp.Or(store.options.CheckpointInterval, defaultCheckpointInterval)
	for startTime := time.Now(); store.waitForTurn(startTime.Add(interval)); {
		startTime = time.Now()
		err := store.checkpointShards(func(shard *Shard) {
			if shard.hasChanges() {
				store.waitForTurn(startTime.Add(interval * time.Duration(shard.index) / time.Duration(len(store.shards))))
			}
		})
		if err != nil {
			store.fail(err)
		}
	}
}

// waitForTurn returns at turnTime, or early while the backlog is large. It returns false once the store has failed.
func (store *Store) waitForTurn(turnTime time.Time) bool {
	if store.backlog.isLarge() {
		turnTime = time.Now().Add(urgentCheckpointDelay)
	}
	select {
	case <-time.After(time.Until(turnTime)):
	case <-store.backlog.becameLarge:
	case <-store.Failed():
	}
	return store.Err() == nil
}

func (shard *Shard) hasChanges() bool {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return shard.appliedIndex > shard.written.index
}

// checkpointShards writes and flushes a checkpoint of every shard, and then frees pack files. It calls wait before each shard.
func (store *Store) checkpointShards(wait func(*Shard)) error {
	// A stalled write cannot be interrupted, so a timer stops the replica.
	watchdog := time.AfterFunc(time.Hour, func() {
		store.fail(fmt.Errorf("write state in %s: not complete after %s", store.options.Directory, flushTimeout))
	})
	defer watchdog.Stop()
	written, batchCounts := make([]position, len(store.shards)), make([]uint64, len(store.shards))
	writer, hasChanges := newWriteBatch(store.database), false
	for index, shard := range store.shards {
		watchdog.Stop()
		wait(shard)
		watchdog.Reset(flushTimeout)
		err := shard.runUnlessBusy(func() (err error) {
			written[index], err = shard.writeCheckpoint(writer, nil)
			batchCounts[index] = shard.writtenBatchCount.Load()
			return err
		})
		if err != nil {
			return err
		}
		hasChanges = hasChanges || batchCounts[index] > shard.flushedBatchCount.Load()
	}
	if hasChanges {
		if err := store.flush(); err != nil {
			return err
		}
	}
	for index, shard := range store.shards {
		shard.advanceDurablePosition(written[index])
		shard.flushedBatchCount.Store(max(batchCounts[index], shard.flushedBatchCount.Load()))
		if err := shard.runUnlessBusy(shard.cleanUpPacks); err != nil {
			return fmt.Errorf("free the pack files of shard %d: %w", index, err)
		}
	}
	return nil
}

// runUnlessBusy calls write with writePermit. It skips a shard that is receiving a snapshot, which can take minutes.
func (shard *Shard) runUnlessBusy(write func() error) error {
	select {
	case shard.writePermit <- struct{}{}:
		defer func() { <-shard.writePermit }()
		return write()
	default:
		return nil
	}
}

// cleanUpPacks requires that the caller holds writePermit. It does nothing while a restart or an open snapshot could need the data.
func (shard *Shard) cleanUpPacks() error {
	if shard.writtenBatchCount.Load() > shard.flushedBatchCount.Load() || shard.packs.snapshotCount.Load() > 0 {
		return nil
	}
	return shard.packs.cleanUp()
}
