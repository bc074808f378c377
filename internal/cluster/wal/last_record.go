package wal

import (
	"errors"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrFormat1 means that the directory holds a log of format 1, which only Open can read.
var ErrFormat1 = errors.New("the log has format 1")

// ReadLastRecord returns the last record in directory, or nil if there is none. It neither locks nor changes a file.
func ReadLastRecord(fs vfs.FS, directory string) ([]byte, error) {
	names, err := fs.List(directory)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case !slices.Contains(names, segmentsOnlyFileName) && slices.ContainsFunc(names, isPebbleFile):
		return nil, ErrFormat1
	}
	l := &Log{fs: fs, directory: directory}
	if err := l.listSegments(); err != nil {
		return nil, err
	}
	var last []byte
	for _, s := range slices.Backward(l.segments) {
		content, err := l.readFile(s.getName(), nil)
		if err == nil {
			_, _, err = s.scanRecords(content, func(_ uint64, value []byte) error { last = value; return nil })
		}
		if last != nil || err != nil {
			return last, err
		}
	}
	return nil, nil
}
