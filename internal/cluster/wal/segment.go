package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"lengthwise/internal/cluster/database"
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

type segment struct {
	firstSequence, marker uint64
	// offsets locates each synced record.
	offsets []int64
}

func parseSegmentName(name string) (*segment, bool) {
	s := &segment{}
	_, err := fmt.Sscanf(name, segmentNameFormat, &s.firstSequence, &s.marker)
	return s, err == nil && name == s.getName()
}

func (s *segment) getName() string {
	return fmt.Sprintf(segmentNameFormat, s.firstSequence, s.marker)
}

func (s *segment) getEndSequence() uint64 { return s.firstSequence + uint64(len(s.offsets)) }

func computeChecksum(parts ...[]byte) (checksum uint32) {
	for _, part := range parts {
		checksum = crc32.Update(checksum, checksumTable, part)
	}
	return checksum
}

// encodeBatch appends a batch, and returns the offsets of its records.
func (s *segment) encodeBatch(writer *blockWriter, records []Record) []int64 {
	offsets, header := make([]int64, 0, len(records)), make([]byte, recordHeaderSize)
	writer.appendBytes(binary.BigEndian.AppendUint64(nil, s.marker))
	for index, record := range records {
		size := uint32(len(record.Header) + len(record.Body))
		offsets = append(offsets, writer.getSize())
		if index == len(records)-1 {
			size |= lastRecordBit
		}
		binary.BigEndian.PutUint32(header[4:], size)
		binary.BigEndian.PutUint32(header, computeChecksum(header[4:], record.Header, record.Body))
		for _, part := range [][]byte{header, record.Header, record.Body} {
			writer.appendBytes(part)
		}
	}
	return offsets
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
func (s *segment) decodeBatch(content []byte, offset int) (values [][]byte, offsets []int64, endOffset int) {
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

// scanRecords indexes and visits the records in content, and returns the range of the last complete batch. An
// incomplete last batch is a torn write. An incomplete earlier batch had been synced, and is therefore damaged.
func (s *segment) scanRecords(content []byte, visit Visitor) (startOffset, offset int, err error) {
	for offset < len(content) {
		values, offsets, endOffset := s.decodeBatch(content, offset)
		if values == nil {
			if bytes.Contains(content[offset+1:], binary.BigEndian.AppendUint64(nil, s.marker)) {
				return 0, 0, fmt.Errorf("%w: file %s has an invalid batch at offset=%d",
					database.ErrCorrupt, s.getName(), offset)
			}
			break
		}
		for index, value := range values {
			if err := visit(s.getEndSequence()+uint64(index), value); err != nil {
				return 0, 0, err
			}
		}
		s.offsets, startOffset, offset = append(s.offsets, offsets...), offset, endOffset
	}
	return startOffset, offset, nil
}
