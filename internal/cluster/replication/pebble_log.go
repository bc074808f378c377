package replication

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"lengthwise/internal/cluster/database"
)

const (
	memTableBytes = 16 << 20
	keySize       = 8
)

// pebbleLog is the log format of cluster version 1. Its keys are the sequence
// numbers, so tables never overlap and are never compacted. Only one
// goroutine may write; any may read or delete. See journal/log-layout.md.
type pebbleLog struct {
	database *pebble.DB
	batch    *pebble.Batch // reused by writeRecords
	// writeError holds the result of the last write. Receiving it excludes other writes and flushes.
	writeError chan error
}

func openPebbleLog(options Options) (*pebbleLog, error) {
	pebbleOptions := &pebble.Options{
		FS:                          options.FS,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 4,
		DisableAutomaticCompactions: true,
		L0StopWritesThreshold:       math.MaxInt32,
		DisableTableStats:           true,
	}
	pebbleOptions.Levels[0].BlockSize = 32 << 10
	pebbleOptions.TargetFileSizes[0] = 2 * memTableBytes
	pebbleOptions.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	// Without compactions only reads find corruption, and they return it as an error.
	opened, err := database.Open(options.Directory, pebbleOptions, options.Logger, func(error) {})
	if err != nil {
		return nil, err
	}
	l := &pebbleLog{opened, opened.NewBatch(pebble.WithMaxRetainedSizeBytes(memTableBytes)), make(chan error, 1)}
	l.writeError <- nil
	return l, nil
}

func encodeKey(sequence uint64) []byte { return binary.BigEndian.AppendUint64(nil, sequence) }

// writeRecords stores records atomically with one sync.
func (l *pebbleLog) writeRecords(records []record) error {
	l.batch.Reset()
	for _, record := range records {
		operation := l.batch.SetDeferred(keySize, len(record.header)+len(record.body))
		binary.BigEndian.PutUint64(operation.Key, record.sequence)
		copy(operation.Value[copy(operation.Value, record.header):], record.body)
		if err := operation.Finish(); err != nil {
			return err
		}
	}
	return l.runUnlessFailed(func() error { return database.CommitSynced(l.batch) })
}

// runUnlessFailed keeps operation from following a failed sync, after which Pebble panics when it rotates its log.
func (l *pebbleLog) runUnlessFailed(operation func() error) error {
	err := <-l.writeError
	if err == nil {
		err = operation()
	}
	l.writeError <- err
	return err
}

// scanRecords visits all records in order. value is valid only during the call.
func (l *pebbleLog) scanRecords(visit recordVisitor) error {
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

// loadEntries replaces placeholder data. It wraps errRecordDeleted if a
// record has been deleted.
func (l *pebbleLog) loadEntries(reads []entryRead) error {
	// The sequences ascend, so one iterator reads each block once.
	iterator, err := l.database.NewIter(nil)
	if err != nil {
		return err
	}
	for _, read := range reads {
		if key := encodeKey(read.sequence); !iterator.SeekGE(key) || !bytes.Equal(iterator.Key(), key) {
			return fmt.Errorf("read log record sequence=%d: %w", read.sequence, cmp.Or(iterator.Close(), errRecordDeleted))
		}
		value := iterator.Value()
		read.entry.Data = bytes.Clone(value[len(value)-len(read.entry.Data):])
	}
	return iterator.Close()
}

// deleteRecordsBefore unlinks tables without writing a tombstone, which would
// overlap all of them.
func (l *pebbleLog) deleteRecordsBefore(ctx context.Context, sequence uint64) error {
	// An excise that overlaps a memtable blocks commits during the flush.
	var flushed <-chan struct{}
	err := l.runUnlessFailed(func() (err error) {
		flushed, err = l.database.AsyncFlush()
		return err
	})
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

func (l *pebbleLog) close() error { return l.database.Close() }
