package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/cluster/database"
)

// In format 1 the log is a Pebble database whose keys are the sequence numbers. Segment files may continue it.
const (
	// segmentsOnlyFileName states that the directory has no Pebble database. To the release that writes
	// format 1 it states an unknown Pebble format, so that release refuses the directory.
	segmentsOnlyFileName = "marker.format-version.999999.999"
	keySize              = 8
	importBatchBytes     = 1 << 20
)

func isPebbleFile(name string) bool {
	return !strings.HasPrefix(name, "segment-") && name != segmentsOnlyFileName
}

// importFormat1 moves the records of a Pebble database, if there is one, to segment files. The database
// is authoritative until the marker file exists, so an interrupted import starts again.
func (l *Log) importFormat1(logger *slog.Logger) error {
	names, err := l.fs.List(l.directory)
	if err != nil {
		return err
	}
	if !slices.Contains(names, segmentsOnlyFileName) {
		if slices.ContainsFunc(names, isPebbleFile) {
			if err := l.copyDatabase(logger); err != nil {
				return database.ClassifyError(err)
			}
		}
		if err := l.createMarkerFile(); err != nil {
			return err
		}
	}
	names, err = l.fs.List(l.directory)
	for _, name := range names {
		if isPebbleFile(name) {
			err = errors.Join(err, l.fs.RemoveAll(l.getPath(name)))
		}
	}
	return err
}

func (l *Log) createMarkerFile() error {
	file, err := l.fs.Create(l.getPath(segmentsOnlyFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), database.SyncDirectory(l.fs, l.directory))
}

func (l *Log) copyDatabase(logger *slog.Logger) error {
	// Without compactions only reads find corruption, and they return it as an error.
	options := &pebble.Options{FS: l.fs, DisableAutomaticCompactions: true}
	source, err := database.Open(l.directory, options, logger, func(error) {})
	if err != nil {
		return err
	}
	iterator, err := source.NewIter(nil)
	if err == nil {
		err = errors.Join(l.copyRecords(iterator), iterator.Close())
	}
	l.active = nil // Later records start a segment of their own.
	return errors.Join(err, source.Close())
}

func (l *Log) copyRecords(iterator *pebble.Iterator) error {
	if !iterator.Last() {
		return nil
	}
	lastSequence, err := decodeKey(iterator.Key())
	if err == nil {
		err = l.listSegments()
	}
	if err == nil { // These segments are left from an interrupted import.
		err = l.removeSegments(func(s *segment) bool { return s.firstSequence <= lastSequence })
	}
	if err != nil {
		return err
	}
	var batch []Record
	var byteCount int
	var previousSequence uint64
	for iterator.First(); iterator.Valid(); iterator.Next() {
		sequence, err := decodeKey(iterator.Key())
		if err != nil {
			return err
		}
		if previousSequence != 0 && sequence != previousSequence+1 {
			return fmt.Errorf("%w: record sequence=%d, expected %d", database.ErrCorrupt, sequence, previousSequence+1)
		}
		previousSequence = sequence
		batch = append(batch, Record{Sequence: sequence, Body: bytes.Clone(iterator.Value())})
		byteCount += len(iterator.Value())
		if byteCount >= importBatchBytes || sequence == lastSequence {
			if err := l.WriteRecords(batch); err != nil {
				return err
			}
			batch, byteCount = nil, 0
		}
	}
	return nil
}

func decodeKey(key []byte) (uint64, error) {
	if len(key) != keySize {
		return 0, fmt.Errorf("directory holds a database that is no log: key_size=%d, expected %d", len(key), keySize)
	}
	return binary.BigEndian.Uint64(key), nil
}
