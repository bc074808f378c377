package store

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"

	"lengthwise/internal/request"
)

const restoreBatchBytes = 1 << 20

var errSnapshotIncomplete = errors.New("the sender of a snapshot had no intact copy")

// Restore implements replication.StateMachine. Subscriptions to live requests fail afterwards.
func (shard *Shard) Restore(index uint64, source io.Reader) error {
	shard.writePermit <- struct{}{}
	defer func() { <-shard.writePermit }()
	if err := shard.replaceState(index, source); err != nil {
		return fmt.Errorf("restore shard %d at index %d: %w", shard.index, index, err)
	}
	return nil
}

func (shard *Shard) replaceState(index uint64, source io.Reader) error {
	store, previousSpace := shard.store, shard.space
	writer := newWriteBatch(store.database)
	// Nothing else would release this shard's part of the backlog during the transfer.
	if _, err := shard.writeCheckpoint(writer, nil); err != nil {
		return err
	}
	incompleteIDs := map[request.ID]bool{}
	restored, err := store.receiveSnapshot(previousSpace.withGeneration(previousSpace.generation+1), source, incompleteIDs)
	if err == nil && restored.appliedIndex != index {
		err = fmt.Errorf("snapshot has applied index %d", restored.appliedIndex)
	}
	if err != nil {
		if removeErr := store.removeOtherPacks(previousSpace); removeErr != nil {
			store.fail(removeErr) // The next restore would write into the same files.
		}
		return err
	}
	if err := shard.activateGeneration(restored); err != nil {
		return err
	}
	// A repair inspects the active generation, so it would dismiss an earlier report.
	for id := range incompleteIDs {
		store.damage.report(shard.index, id, errSnapshotIncomplete)
	}
	writer.deleteRange(previousSpace.buildBounds())
	if err := errors.Join(writer.commit(), store.removeOtherPacks(restored.space)); err != nil {
		store.fail(err) // The next start removes the previous generation.
	}
	return nil
}

// receiveSnapshot writes the stream into space and loads the result.
// It adds the requests with a missing record to incompleteIDs.
func (store *Store) receiveSnapshot(
	space keyspace, source io.Reader, incompleteIDs map[request.ID]bool,
) (shardState, error) {
	reader := bufio.NewReaderSize(source, snapshotBufferBytes)
	writer, packs := newWriteBatch(store.database), store.openPacks(space, nil)
	writer.deleteRange(space.buildBounds())
	var (
		item SnapshotItem
		// isResponse describes the request of the current segment.
		isResponse bool
		// lastOrdinaryClock is lastExpiryClock without the lists of Responses.
		lastExpiryClock, lastOrdinaryClock int64
	)
	readItem := func() { writer.recordError(protodelim.UnmarshalOptions{MaxSize: -1}.UnmarshalFrom(reader, &item)) }
	readItem()
	writer.recordError(checkFormat(item.Value))
	for readItem(); writer.err == nil && len(item.Key) > 0; readItem() {
		if isSegmentKey(item.Key) {
			var segment Segment
			if writer.recordError(segment.UnmarshalVT(item.Value)); writer.err == nil {
				if !segment.isComplete() {
					incompleteIDs[parseSegmentKey(item.Key).id] = true
				}
				if parseSegmentKey(item.Key).index == 0 {
					isResponse = segment.mayBeResponse()
				}
				writer.recordError(packs.moveContent(&segment, isResponse))
				writer.setMessage(space.buildKey(item.Key), &segment)
			}
		} else {
			writer.setBytes(space.buildKey(item.Key), item.Value)
		}
		if clock, isResultList := parseResultListKey(item.Key); isResultList {
			if lastExpiryClock = max(lastExpiryClock, clock); item.Key[len(item.Key)-1] != responseList {
				lastOrdinaryClock = max(lastOrdinaryClock, clock)
			}
		}
		if writer.batch.Len() >= restoreBatchBytes {
			writer.recordError(writer.commit())
		}
	}
	writer.recordError(errors.Join(packs.results.syncFiles(), packs.prompts.syncFiles()))
	if err := writer.commit(); err != nil {
		return shardState{}, err
	}
	ordinaryCount, _ := slices.BinarySearch(packs.results.files, responseFileBase)
	if lastOrdinaryClock != 0 {
		packs.results.addHolds(packs.results.files[:ordinaryCount], lastOrdinaryClock)
	}
	if lastExpiryClock != 0 {
		packs.results.addHolds(packs.results.files[ordinaryCount:], lastExpiryClock)
	}
	restored, err := loadShardState(store.database, space, packs)
	if err != nil {
		return restored, err
	}
	packs.commit(writer, space, maps.Values(restored.live))
	return restored, writer.commit()
}

// activateGeneration durably makes restored the shard's state.
func (shard *Shard) activateGeneration(restored shardState) error {
	writer := newWriteBatch(shard.store.database)
	writer.setBytes(buildGenerationKey(shard.index), binary.BigEndian.AppendUint32(nil, restored.space.generation))
	err := writer.commit()
	if err == nil {
		err = shard.store.flush()
	}
	if err != nil {
		shard.store.fail(err) // Memory and disk may now name different generations.
		return err
	}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	replaced := shard.shardState
	shard.shardState = restored
	shard.publishLoadedState()
	// Until here a request can count twice, but a server never looks idle.
	replaced.visitLive(func(state *requestState) {
		state.isReplaced = true
		shard.store.load.update(state)
		state.wakeSubscribers()
	})
	if onRestore := shard.store.options.OnRestore; onRestore != nil {
		var live []request.View
		shard.visitLive(func(state *requestState) { live = append(live, request.View{Summary: state.view.Summary}) })
		onRestore(live)
	}
	if err := shard.publishCatalog(); err != nil {
		shard.store.fail(err)
		return err
	}
	shard.signalApplied()
	return nil
}
