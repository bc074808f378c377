package replication

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"lengthwise/internal/cluster/database"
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
// numbers. Tables therefore never overlap and are never compacted. Only one
// goroutine may write; any may read or delete. See journal/log-layout.md.
type diskLog struct {
	database *pebble.DB
	batch    *pebble.Batch // reused by writeRecords
	// writeError holds the result of the last write. Receiving it excludes other writes and flushes.
	writeError chan error
}

func openDiskLog(options Options) (*diskLog, error) {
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
	l := &diskLog{opened, opened.NewBatch(pebble.WithMaxRetainedSizeBytes(memTableBytes)), make(chan error, 1)}
	l.writeError <- nil
	if options.FS == vfs.Default {
		if err := l.prefillWALFiles(); err != nil {
			return nil, fmt.Errorf("allocate log files in directory %q: %w", options.Directory, errors.Join(err, l.close()))
		}
	}
	return l, nil
}

// prefillWALFiles writes the three files that Pebble then reuses in turn.
// Overwriting allocated blocks needs no file system journal commit per sync.
func (l *diskLog) prefillWALFiles() error {
	padding := make([]byte, memTableBytes/3)
	// Memtables otherwise grow from 256 KiB, each with a new file.
	growMemTable := func() error {
		l.batch.Reset()
		return errors.Join(l.batch.Set(encodeKey(0), padding, nil), l.batch.Delete(encodeKey(0), nil), database.CommitSynced(l.batch))
	}
	for _, rotateFile := range []func() error{growMemTable, l.database.Flush, l.database.Flush} {
		for range 3 {
			l.batch.Reset()
			if err := errors.Join(l.batch.LogData(padding, nil), database.CommitSynced(l.batch)); err != nil {
				return err
			}
		}
		if err := rotateFile(); err != nil {
			return err
		}
	}
	return nil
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
func (l *diskLog) runUnlessFailed(operation func() error) error {
	err := <-l.writeError
	if err == nil {
		err = operation()
	}
	l.writeError <- err
	return err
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
	// The sequences ascend, so one iterator reads each block once.
	iterator, err := l.database.NewIter(nil)
	if err != nil {
		return err
	}
	for _, read := range reads {
		if key := encodeKey(read.sequence); !iterator.SeekGE(key) || !bytes.Equal(iterator.Key(), key) {
			return fmt.Errorf("read log record sequence=%d: %w", read.sequence, cmp.Or(iterator.Close(), pebble.ErrNotFound))
		}
		value := iterator.Value()
		read.entry.Data = bytes.Clone(value[len(value)-len(read.entry.Data):])
	}
	return iterator.Close()
}

// deleteRecordsBefore unlinks tables without writing a tombstone, which would
// overlap all of them.
func (l *diskLog) deleteRecordsBefore(ctx context.Context, sequence uint64) error {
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

func (l *diskLog) close() error { return l.database.Close() }
