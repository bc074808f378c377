package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/cluster/database"
)

// Reader reads synced records, and keeps their files open until Close. It is not safe for concurrent use.
type Reader struct {
	log   *Log
	files map[*segment]vfs.File
}

// NewReader returns a Reader, which the caller closes.
func (l *Log) NewReader() *Reader { return &Reader{log: l, files: map[*segment]vfs.File{}} }

// ReadRecord returns the value of a record of at most maxSize bytes. It can wrap ErrDeleted or database.ErrCorrupt.
func (r *Reader) ReadRecord(sequence uint64, maxSize int) ([]byte, error) {
	s, offset := r.log.locateRecord(sequence)
	if s == nil {
		return nil, ErrDeleted
	}
	if r.files[s] == nil {
		file, err := r.log.fs.Open(r.log.getPath(s.getName()))
		if remaining, _ := r.log.locateRecord(sequence); errors.Is(err, fs.ErrNotExist) && remaining == nil {
			return nil, ErrDeleted
		} else if err != nil {
			return nil, database.ClassifyError(err)
		}
		r.files[s] = file
	}
	content := make([]byte, recordHeaderSize+maxSize)
	size, err := r.files[s].ReadAt(content, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("read file %s: %w", s.getName(), err)
	}
	value, _, isValid := decodeRecord(content[:size])
	if !isValid {
		return nil, fmt.Errorf("%w: file %s has an invalid record at offset=%d", database.ErrCorrupt, s.getName(), offset)
	}
	return value, nil
}

// Close closes the files.
func (r *Reader) Close() {
	for _, file := range r.files {
		_ = file.Close() // It was only read.
	}
}
