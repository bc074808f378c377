package store

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protodelim"

	"lengthwise/internal/cluster/replication"
)

const (
	snapshotBufferBytes = 64 << 10
	restoreBatchBytes   = 1 << 20
)

// snapshot streams one shard: the format version, its keys without the keyspace prefix, and an empty item.
type snapshot struct {
	*pebble.Snapshot
	space keyspace
	index uint64
}

// OpenSnapshot implements replication.StateMachine.
func (shard *Shard) OpenSnapshot() (replication.Snapshot, error) {
	shard.writePermit <- struct{}{}
	defer func() { <-shard.writePermit }()
	index, err := shard.writeCheckpoint(newWriteBatch(shard.store.database))
	if err != nil {
		return nil, err
	}
	return &snapshot{Snapshot: shard.store.database.NewSnapshot(), space: shard.space, index: index}, nil
}

func (source *snapshot) Index() uint64 { return source.index }

func (source *snapshot) WriteTo(destination io.Writer) (int64, error) {
	writer := bufio.NewWriterSize(destination, snapshotBufferBytes)
	var byteCount int64
	writeItem := func(key, value []byte) error {
		size, err := protodelim.MarshalTo(writer, &SnapshotItem{Key: key, Value: value})
		byteCount += int64(size)
		return err
	}
	if err := writeItem(versionKey, []byte{formatVersion}); err != nil {
		return byteCount, err
	}
	lower, upper := source.space.buildBounds()
	if err := scanRange(source.Snapshot, lower, upper, func(key, value []byte) error { return writeItem(key[len(lower):], value) }); err != nil {
		return byteCount, err
	}
	if err := writeItem(nil, nil); err != nil {
		return byteCount, err
	}
	return byteCount, writer.Flush()
}

// Restore implements replication.StateMachine. Subscriptions to live requests fail afterwards.
func (shard *Shard) Restore(index uint64, source io.Reader) error {
	shard.writePermit <- struct{}{}
	defer func() { <-shard.writePermit }()
	previousSpace := shard.space
	restored, err := receiveSnapshot(shard.store.database, previousSpace.withGeneration(previousSpace.generation+1), source)
	if err == nil && restored.appliedIndex != index {
		err = fmt.Errorf("snapshot has applied index %d", restored.appliedIndex)
	}
	if err == nil {
		err = shard.activateGeneration(restored)
	}
	if err != nil {
		return fmt.Errorf("restore shard %d at index %d: %w", shard.index, index, err)
	}
	writer := newWriteBatch(shard.store.database)
	writer.deleteRange(previousSpace.buildBounds())
	return writer.commit()
}

// receiveSnapshot writes the stream into space and loads the result.
func receiveSnapshot(database *pebble.DB, space keyspace, source io.Reader) (shardState, error) {
	reader := bufio.NewReaderSize(source, snapshotBufferBytes)
	writer := newWriteBatch(database)
	writer.deleteRange(space.buildBounds())
	var item SnapshotItem
	readItem := func() { writer.recordError(protodelim.UnmarshalOptions{MaxSize: -1}.UnmarshalFrom(reader, &item)) }
	readItem()
	writer.recordError(checkFormatVersion(item.Value))
	for readItem(); writer.err == nil && len(item.Key) > 0; readItem() {
		if writer.batch.Len() >= restoreBatchBytes {
			if err := writer.commit(); err != nil {
				return shardState{}, err
			}
		}
		writer.setBytes(space.buildKey(item.Key), item.Value)
	}
	if err := writer.commit(); err != nil {
		return shardState{}, err
	}
	return loadShardState(database, space)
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
	shard.visitLive(func(state *requestState) {
		state.isReplaced = true
		state.wakeSubscribers()
	})
	shard.shardState = restored
	shard.advanceDurableIndex(restored.appliedIndex)
	shard.signalApplied()
	return nil
}
