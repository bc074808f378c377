package replication

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/database"
)

const (
	noSequence = math.MaxUint64

	minSegmentBytes = 256 << 10
	maxSegmentBytes = 32 << 20
	// maxSegmentAge bounds how long a truncated record stays in a file with retained ones.
	maxSegmentAge = 30 * time.Second

	// A sync that overwrites allocated blocks takes a third of the time of one that extends the file, so the next
	// segment is filled with zeros in advance, at 8 MiB/s at most. Faster logs extend their files. See journal/log-layout.md.
	spareFileName   = "segment-spare"
	prefillBytes    = 256 << 10
	prefillInterval = time.Second / 32
	// Larger writes make Linux use large page cache folios, in which small writes cost more.
	prefillWriteBytes = 64 << 10
)

// segmentLog stores records in append-only files. Only one goroutine may write; any may read or delete.
type segmentLog struct {
	fs        vfs.FS
	directory string

	mutex    sync.Mutex // Guards segments and their offsets.
	segments []*segmentFile

	// The writer appends to active, which it has created, so no batch ever follows a torn one.
	active     *segmentFile
	file       writableFile
	offset     int64
	createTime time.Time
	buffer     *bufio.Writer

	spareFiles    chan writableFile
	isPrefilling  bool
	prefiller     sync.WaitGroup
	ctx           context.Context
	stopPrefiller context.CancelFunc
}

type writableFile struct {
	vfs.File
	prefilledBytes int64
}

func newSegmentLog(fileSystem vfs.FS, directory string, names []string) *segmentLog {
	l := &segmentLog{fs: fileSystem, directory: directory, spareFiles: make(chan writableFile, 1)}
	l.ctx, l.stopPrefiller = context.WithCancel(context.Background())
	l.buffer = bufio.NewWriterSize(nil, prefillBytes)
	for _, name := range names {
		if s, isSegment := parseSegmentName(name); isSegment {
			l.segments = append(l.segments, s)
		}
	}
	slices.SortFunc(l.segments, func(left, right *segmentFile) int { return cmp.Compare(left.firstSequence, right.firstSequence) })
	return l
}

func (l *segmentLog) getPath(name string) string { return l.fs.PathJoin(l.directory, name) }

// scanRecords must precede all other calls. It syncs what a killed process may have left in the page cache.
func (l *segmentLog) scanRecords(visit recordVisitor) error {
	var content []byte
	for _, s := range l.segments {
		file, err := l.fs.OpenReadWrite(l.getPath(s.getName()), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		info, err := file.Stat()
		if err == nil {
			content = slices.Grow(content[:0], int(info.Size()))[:info.Size()]
			_, err = io.ReadFull(file, content)
		}
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
		if err := s.scanRecords(content, visit); err != nil {
			return err
		}
	}
	return l.removeSegments(func(s *segmentFile) bool { return len(s.offsets) == 0 })
}

func (l *segmentLog) writeRecords(records []record) error {
	isSpareDue := l.offset >= l.file.prefilledBytes && len(l.spareFiles) > 0
	if l.active == nil || isSpareDue || l.offset >= maxSegmentBytes || time.Since(l.createTime) > maxSegmentAge {
		if err := l.startSegment(records[0].sequence); err != nil {
			return err
		}
	}
	l.buffer.Reset(io.NewOffsetWriter(l.file, l.offset))
	offsets, endOffset := l.active.encodeBatch(l.buffer, l.offset, records)
	if err := l.buffer.Flush(); err != nil {
		return err
	}
	if err := database.SyncData(l.file); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.active.offsets, l.offset = append(l.active.offsets, offsets...), endOffset
	return nil
}

func (l *segmentLog) startSegment(firstSequence uint64) error {
	s := &segmentFile{firstSequence: firstSequence, marker: generateID()}
	file, err := l.createFile(l.getPath(s.getName()))
	if err != nil {
		return err
	}
	if err := errors.Join(l.file.closeIfOpen(), database.SyncDirectory(l.fs, l.directory)); err != nil {
		l.file = file
		return err
	}
	if !l.isPrefilling {
		size := min(max(2*l.offset, minSegmentBytes), maxSegmentBytes)
		l.isPrefilling = true
		l.prefiller.Go(func() { l.spareFiles <- l.prefillSpareFile(size) })
	}
	l.active, l.file, l.offset, l.createTime = s, file, 0, time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.segments = append(l.segments, s)
	return nil
}

func (l *segmentLog) createFile(path string) (writableFile, error) {
	select {
	case spare := <-l.spareFiles:
		if l.isPrefilling = false; spare.File != nil && l.fs.Rename(l.getPath(spareFileName), path) == nil {
			if err := spare.Close(); err != nil {
				return writableFile{}, err
			}
			file, err := l.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			return writableFile{file, spare.prefilledBytes}, err
		}
		_ = spare.closeIfOpen()
	default:
	}
	file, err := l.fs.Create(path, vfs.WriteCategoryUnspecified)
	return writableFile{File: file}, err
}

// prefillSpareFile returns no file after an error. If that persists, the log's own writes report it.
func (l *segmentLog) prefillSpareFile(size int64) writableFile {
	file, err := l.fs.Create(l.getPath(spareFileName), vfs.WriteCategoryUnspecified)
	spare, zeros := writableFile{File: file}, make([]byte, prefillWriteBytes)
	for ; err == nil && spare.prefilledBytes < size && timing.Sleep(l.ctx, prefillInterval); spare.prefilledBytes += prefillBytes {
		for offset := int64(0); offset < prefillBytes && err == nil; offset += prefillWriteBytes {
			_, err = file.WriteAt(zeros, spare.prefilledBytes+offset)
		}
		err = errors.Join(err, database.SyncData(file))
	}
	if err != nil {
		_ = spare.closeIfOpen()
		timing.Sleep(l.ctx, maxSegmentAge)
		return writableFile{}
	}
	return spare
}

func (file writableFile) closeIfOpen() error {
	if file.File == nil {
		return nil
	}
	return file.Close()
}

// getFirstSequence returns the first stored sequence, or noSequence.
func (l *segmentLog) getFirstSequence() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.segments) == 0 {
		return noSequence
	}
	return l.segments[0].firstSequence
}

// locateRecord returns a nil segment if the record has been deleted.
func (l *segmentLog) locateRecord(sequence uint64) (*segmentFile, int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := sort.Search(len(l.segments), func(index int) bool { return l.segments[index].getEndSequence() > sequence })
	if index == len(l.segments) || sequence < l.segments[index].firstSequence {
		return nil, 0
	}
	return l.segments[index], l.segments[index].offsets[sequence-l.segments[index].firstSequence]
}

func (l *segmentLog) loadEntries(reads []entryRead) error {
	files := map[*segmentFile]vfs.File{}
	defer func() {
		for _, file := range files {
			_ = file.Close() // It was only read.
		}
	}()
	for _, read := range reads {
		s, offset := l.locateRecord(read.sequence)
		if s == nil {
			return errRecordDeleted
		}
		if files[s] == nil {
			file, err := l.fs.Open(l.getPath(s.getName()))
			if remaining, _ := l.locateRecord(read.sequence); errors.Is(err, fs.ErrNotExist) && remaining == nil {
				return errRecordDeleted
			} else if err != nil {
				return database.ClassifyError(err)
			}
			files[s] = file
		}
		value, err := readRecord(files[s], offset, maxEntryRecordHeaderSize+len(read.entry.Data))
		if err != nil {
			return fmt.Errorf("read file %s: %w", s.getName(), err)
		}
		read.entry.Data = value[len(value)-len(read.entry.Data):]
	}
	return nil
}

// deleteRecordsBefore removes the files that precede the one with sequence.
func (l *segmentLog) deleteRecordsBefore(sequence uint64) error {
	first, _ := l.locateRecord(sequence)
	return l.removeSegments(func(s *segmentFile) bool { return first != nil && s.firstSequence < first.firstSequence })
}

// removeSegments removes files in order and durably, so that a crash leaves no gap between the others.
func (l *segmentLog) removeSegments(isObsolete func(*segmentFile) bool) error {
	var names []string
	l.mutex.Lock()
	l.segments = slices.DeleteFunc(l.segments, func(s *segmentFile) bool {
		if isObsolete(s) {
			names = append(names, s.getName())
		}
		return isObsolete(s)
	})
	l.mutex.Unlock()
	for _, name := range names {
		if err := errors.Join(l.fs.Remove(l.getPath(name)), database.SyncDirectory(l.fs, l.directory)); err != nil {
			return err
		}
	}
	return nil
}

func (l *segmentLog) close() error {
	l.stopPrefiller()
	l.prefiller.Wait()
	if len(l.spareFiles) > 0 {
		_ = (<-l.spareFiles).closeIfOpen()
	}
	return l.file.closeIfOpen()
}
