package replication

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A segment file is a series of batches, each written with one sync, followed by zeros. A batch is the file's
// random marker and its records. A record is a checksum, a size and the value; the last has lastRecordBit in its size.
// The file's name holds the first record's sequence and the marker.
const (
	segmentNameFormat = "segment-%020d-%016x.log"
	markerSize        = 8
	recordHeaderSize  = 8
	lastRecordBit     = 1 << 31
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type segmentFile struct {
	firstSequence, marker uint64
	// offsets locates each synced record.
	offsets []int64
}

func parseSegmentName(name string) (*segmentFile, bool) {
	s := &segmentFile{}
	_, err := fmt.Sscanf(name, segmentNameFormat, &s.firstSequence, &s.marker)
	return s, err == nil && name == s.getName()
}

func (s *segmentFile) getName() string {
	return fmt.Sprintf(segmentNameFormat, s.firstSequence, s.marker)
}

func (s *segmentFile) getEndSequence() uint64 { return s.firstSequence + uint64(len(s.offsets)) }

func computeChecksum(parts ...[]byte) (checksum uint32) {
	for _, part := range parts {
		checksum = crc32.Update(checksum, checksumTable, part)
	}
	return checksum
}

// encodeBatch buffers a batch that starts at offset, and returns the offsets of its records and of its end.
func (s *segmentFile) encodeBatch(writer *bufio.Writer, offset int64, records []record) (offsets []int64, endOffset int64) {
	_, _ = writer.Write(binary.BigEndian.AppendUint64(writer.AvailableBuffer(), s.marker)) // Flush reports an error.
	offset += markerSize
	header := make([]byte, recordHeaderSize)
	for index, record := range records {
		size := uint32(len(record.header) + len(record.body))
		offsets, offset = append(offsets, offset), offset+recordHeaderSize+int64(size)
		if index == len(records)-1 {
			size |= lastRecordBit
		}
		binary.BigEndian.PutUint32(header[4:], size)
		binary.BigEndian.PutUint32(header, computeChecksum(header[4:], record.header, record.body))
		for _, part := range [][]byte{header, record.header, record.body} {
			_, _ = writer.Write(part)
		}
	}
	return offsets, offset
}

// decodeRecord returns the value of the record at the start of content.
func decodeRecord(content []byte) (value []byte, isLast, isValid bool) {
	if len(content) < recordHeaderSize {
		return nil, false, false
	}
	size := binary.BigEndian.Uint32(content[4:])
	end := recordHeaderSize + int(size&^lastRecordBit)
	if end > len(content) || computeChecksum(content[4:end]) != binary.BigEndian.Uint32(content) {
		return nil, false, false
	}
	return content[recordHeaderSize:end], size&lastRecordBit != 0, true
}

// decodeBatch returns the values of the batch at offset, or nil if it is incomplete.
func (s *segmentFile) decodeBatch(content []byte, offset int) (values [][]byte, offsets []int64, endOffset int) {
	if len(content) < offset+markerSize || binary.BigEndian.Uint64(content[offset:]) != s.marker {
		return nil, nil, 0
	}
	for offset += markerSize; ; {
		value, isLast, isValid := decodeRecord(content[offset:])
		if !isValid {
			return nil, nil, 0
		}
		values, offsets = append(values, value), append(offsets, int64(offset))
		if offset += recordHeaderSize + len(value); isLast {
			return values, offsets, offset
		}
	}
}

// scanRecords indexes and visits the records in content. An incomplete last batch is a
// torn write. An incomplete earlier batch had been synced, and is therefore damaged.
func (s *segmentFile) scanRecords(content []byte, visit recordVisitor) error {
	for offset := 0; offset < len(content); {
		values, offsets, endOffset := s.decodeBatch(content, offset)
		if values == nil {
			if bytes.Contains(content[offset+1:], binary.BigEndian.AppendUint64(nil, s.marker)) {
				return fmt.Errorf("%w: file %s has an invalid batch at offset=%d", ErrCorrupt, s.getName(), offset)
			}
			return nil
		}
		for index, value := range values {
			if err := visit(s.getEndSequence()+uint64(index), value); err != nil {
				return err
			}
		}
		s.offsets, offset = append(s.offsets, offsets...), endOffset
	}
	return nil
}

// readRecord returns the value at offset, which has at most maxSize bytes.
func readRecord(file vfs.File, offset int64, maxSize int) ([]byte, error) {
	content := make([]byte, recordHeaderSize+maxSize)
	size, err := file.ReadAt(content, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	value, _, isValid := decodeRecord(content[:size])
	if !isValid {
		return nil, fmt.Errorf("%w: invalid record at offset=%d", ErrCorrupt, offset)
	}
	return value, nil
}
