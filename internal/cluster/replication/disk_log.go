package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"lengthwise/internal/cluster/database"
)

// Record types. A record is a version, its type and its body.
const (
	recordEntry   = 1 // shard, commit index, entry
	recordShard   = 2 // schema.ShardRecord
	recordReplica = 3 // schema.ReplicaRecord

	maxEntryRecordHeaderSize = 4*binary.MaxVarintLen64 + maxEntryHeaderSize
)

const (
	lockFileName = "segment-lock"
	// segmentsOnlyFileName states that the directory has no Pebble database. To the first
	// release it states an unknown Pebble format, so that it refuses the directory.
	segmentsOnlyFileName = "marker.format-version.999999.999"
)

var errRecordDeleted = errors.New("log record has been deleted")

// record is one value of the log: header followed by body.
type record struct {
	sequence     uint64
	header, body []byte
}

// recordVisitor must not retain value.
type recordVisitor = func(sequence uint64, value []byte) error

// entryRead names the record that holds a placeholder entry's data.
type entryRead struct {
	entry    *raftpb.Entry
	sequence uint64
}

// diskLog stores the records of all shards under consecutive sequence numbers: in Pebble up to the first
// record of cluster version 2, and in segment files after it. Only one goroutine may write; any may read or delete.
type diskLog struct {
	options      Options
	lock         io.Closer
	segments     *segmentLog
	usesSegments bool // belongs to the writer

	pebbleMutex sync.RWMutex
	pebble      *pebbleLog // nil if the log has no record of version 1
}

func openDiskLog(options Options) (*diskLog, error) {
	fs := options.FS
	if err := database.CreateDirectory(fs, options.Directory); err != nil {
		return nil, fmt.Errorf("create directory %q: %w", options.Directory, err)
	}
	lock, err := fs.Lock(fs.PathJoin(options.Directory, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock directory %q, which another process may be using: %w", options.Directory, err)
	}
	names, err := fs.List(options.Directory)
	l := &diskLog{options: options, lock: lock, segments: newSegmentLog(fs, options.Directory, names)}
	switch {
	case err != nil:
	case slices.Contains(names, segmentsOnlyFileName):
		l.usesSegments, err = true, l.removePebble() // A crash may have interrupted the removal.
	case slices.ContainsFunc(names, isPebbleFile):
		l.pebble, err = openPebbleLog(options)
	}
	if err != nil {
		return nil, errors.Join(err, l.close())
	}
	return l, nil
}

func isPebbleFile(name string) bool {
	return !strings.HasPrefix(name, "segment-") && name != segmentsOnlyFileName
}

func hasLaterVersion(value []byte) bool { return len(value) > 0 && value[0] > formatVersion }

// scanRecords visits all records in order. It must precede all other calls.
func (l *diskLog) scanRecords(visit recordVisitor) error {
	if l.pebble != nil {
		if err := l.pebble.scanRecords(func(sequence uint64, value []byte) error {
			l.usesSegments = l.usesSegments || hasLaterVersion(value)
			return visit(sequence, value)
		}); err != nil {
			return database.ClassifyError(err)
		}
	}
	if len(l.segments.segments) > 0 && !l.usesSegments {
		return fmt.Errorf("%w: the log has segment files but no record of their version", ErrCorrupt)
	}
	return l.segments.scanRecords(visit)
}

// writeRecords stores records atomically with one sync.
func (l *diskLog) writeRecords(records []record) error {
	if l.usesSegments {
		return l.segments.writeRecords(records)
	}
	l.usesSegments = slices.ContainsFunc(records, func(r record) bool { return hasLaterVersion(r.header) })
	if l.pebble == nil && l.usesSegments {
		if err := l.removePebble(); err != nil {
			return err
		}
		return l.segments.writeRecords(records)
	}
	if l.pebble == nil {
		opened, err := openPebbleLog(l.options)
		if err != nil {
			return err
		}
		l.pebbleMutex.Lock()
		l.pebble = opened
		l.pebbleMutex.Unlock()
	}
	return l.pebble.writeRecords(records)
}

// loadEntries replaces placeholder data. The sequences must ascend. It can return errRecordDeleted.
func (l *diskLog) loadEntries(reads []entryRead) error {
	if len(reads) == 0 {
		return nil
	}
	firstSequence := l.segments.getFirstSequence()
	count := sort.Search(len(reads), func(index int) bool { return reads[index].sequence >= firstSequence })
	l.pebbleMutex.RLock()
	defer l.pebbleMutex.RUnlock()
	if count > 0 && l.pebble == nil {
		return errRecordDeleted
	}
	if count > 0 {
		if err := l.pebble.loadEntries(reads[:count]); err != nil {
			return database.ClassifyError(err)
		}
	}
	return l.segments.loadEntries(reads[count:])
}

// deleteRecordsBefore may keep earlier records. Calls must not overlap.
func (l *diskLog) deleteRecordsBefore(ctx context.Context, sequence uint64) error {
	l.pebbleMutex.RLock()
	pebble := l.pebble
	l.pebbleMutex.RUnlock()
	switch firstSequence := l.segments.getFirstSequence(); {
	case pebble != nil && firstSequence == noSequence:
		return pebble.deleteRecordsBefore(ctx, sequence)
	case sequence < firstSequence:
		return nil // Pebble keeps the record of version 2 until it is removed as a whole.
	case pebble != nil:
		if err := l.removePebble(); err != nil {
			return err
		}
	}
	return l.segments.deleteRecordsBefore(sequence)
}

func (l *diskLog) removePebble() error {
	fs, directory := l.options.FS, l.options.Directory
	file, err := fs.OpenReadWrite(fs.PathJoin(directory, segmentsOnlyFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close(), database.SyncDirectory(fs, directory), l.closePebble()); err != nil {
		return err
	}
	names, err := fs.List(directory)
	for _, name := range names {
		if isPebbleFile(name) {
			err = errors.Join(err, fs.RemoveAll(fs.PathJoin(directory, name)))
		}
	}
	return err
}

func (l *diskLog) closePebble() error {
	l.pebbleMutex.Lock()
	closed := l.pebble
	l.pebble = nil
	l.pebbleMutex.Unlock()
	if closed == nil {
		return nil
	}
	return closed.close()
}

func (l *diskLog) close() error {
	return errors.Join(l.segments.close(), l.closePebble(), l.lock.Close())
}
