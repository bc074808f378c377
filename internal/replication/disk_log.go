package replication

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"lengthwise/internal/database"
)

// Record types. A record is formatVersion, its type and its body.
const (
	recordEntry   = 1 // shard, commit index, entry
	recordShard   = 2 // schema.ShardRecord
	recordReplica = 3 // schema.ReplicaRecord
)

const (
	memTableBytes = 16 << 20
	keySize       = 8
)

// record is one value of the log: header followed by body.
type record struct {
	sequence     uint64
	header, body []byte
}

// entryRead names the record that holds a placeholder entry's data.
type entryRead struct {
	entry    *raftpb.Entry
	sequence uint64
}

// diskLog stores the records of all shards in Pebble under consecutive sequence
// numbers. Tables therefore never overlap and are never compacted. It is safe
// for concurrent use. See journal/log-layout.md.
type diskLog struct{ database *pebble.DB }

func openDiskLog(options Options) (*diskLog, error) {
	pebbleOptions := &pebble.Options{
		FS:                          options.FS,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 4,
		DisableAutomaticCompactions: true,
		DisableTableStats:           true,
	}
	pebbleOptions.Levels[0].BlockSize = 32 << 10
	pebbleOptions.TargetFileSizes[0] = 2 * memTableBytes
	pebbleOptions.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	// Without compactions only reads find corruption, and they return it as an error.
	opened, err := database.Open(options.Directory, pebbleOptions, options.Logger, func(error) {})
	return &diskLog{opened}, err
}

// classifyReadError wraps ErrCorrupt unless the cause is one that an empty
// directory would not fix, such as a denied permission or a full disk.
func classifyReadError(err error) error {
	errno, isSystemError := errors.AsType[syscall.Errno](err)
	if errors.Is(err, ErrIncompatible) || isSystemError && errno != syscall.ENOENT {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

func encodeKey(sequence uint64) []byte { return binary.BigEndian.AppendUint64(nil, sequence) }

// writeRecords stores records atomically with one sync.
func (l *diskLog) writeRecords(records []record) error {
	batch := l.database.NewBatch()
	defer batch.Close()
	for _, record := range records {
		operation := batch.SetDeferred(keySize, len(record.header)+len(record.body))
		binary.BigEndian.PutUint64(operation.Key, record.sequence)
		copy(operation.Value[copy(operation.Value, record.header):], record.body)
		if err := operation.Finish(); err != nil {
			return err
		}
	}
	return database.CommitSynced(batch)
}

// scanRecords visits all records in order. value is valid only during the call.
func (l *diskLog) scanRecords(visit func(sequence uint64, value []byte) error) error {
	iterator, err := l.database.NewIter(nil)
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		if len(iterator.Key()) != keySize {
			err = fmt.Errorf("%w: key_size=%d, expected %d", ErrIncompatible, len(iterator.Key()), keySize)
			break
		}
		err = visit(binary.BigEndian.Uint64(iterator.Key()), iterator.Value())
	}
	return errors.Join(err, iterator.Close())
}

// loadEntries replaces placeholder data. It wraps pebble.ErrNotFound if a
// record has been deleted.
func (l *diskLog) loadEntries(reads []entryRead) error {
	for _, read := range reads {
		value, closer, err := l.database.Get(encodeKey(read.sequence))
		if err != nil {
			return fmt.Errorf("read log record sequence=%d: %w", read.sequence, err)
		}
		read.entry.Data = bytes.Clone(value[len(value)-len(read.entry.Data):])
		if err := closer.Close(); err != nil {
			return err
		}
	}
	return nil
}

// deleteRecordsBefore unlinks tables without writing a tombstone, which would
// overlap all of them.
func (l *diskLog) deleteRecordsBefore(ctx context.Context, sequence uint64) error {
	// An excise that overlaps a memtable blocks commits during the flush.
	flushed, err := l.database.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return l.database.Excise(ctx, pebble.KeyRange{Start: encodeKey(0), End: encodeKey(sequence)})
	case <-ctx.Done():
		return nil
	}
}

func (l *diskLog) close() error { return l.database.Close() }
