package packfile

import (
	"encoding/binary"
	"hash/crc32"
)

// HeaderSize is the size of a record's CRC-32C and data size, which precede its data.
const HeaderSize = 8

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Location is the position of a record, header included. File numbers start at 1, so the zero value names no record.
type Location struct{ File, Offset, Size uint32 }

// Encode returns the stored form of location, which is empty for the zero value.
func (location Location) Encode() []byte {
	if location.File == 0 {
		return nil
	}
	encoded := make([]byte, 0, 12)
	for _, field := range [...]uint32{location.File, location.Offset, location.Size} {
		encoded = binary.AppendUvarint(encoded, uint64(field))
	}
	return encoded
}

// DecodeLocation is the inverse of Location.Encode.
func DecodeLocation(encoded []byte) Location {
	readField := func() uint32 {
		value, size := binary.Uvarint(encoded)
		encoded = encoded[max(size, 0):]
		return uint32(value)
	}
	return Location{File: readField(), Offset: readField(), Size: readField()}
}

func appendRecord(destination, data []byte) []byte {
	destination = binary.LittleEndian.AppendUint32(destination, crc32.Checksum(data, castagnoliTable))
	destination = binary.LittleEndian.AppendUint32(destination, uint32(len(data)))
	return append(destination, data...)
}

func decodeDataSize(header []byte) int { return int(binary.LittleEndian.Uint32(header[4:])) }

// isIntact is false for a damaged or erased record. No record is empty.
func isIntact(record []byte) bool {
	return len(record) > HeaderSize && decodeDataSize(record) == len(record)-HeaderSize &&
		binary.LittleEndian.Uint32(record) == crc32.Checksum(record[HeaderSize:], castagnoliTable)
}

// buildErasedRecord keeps the size, so that a scan can skip the record.
func buildErasedRecord(size uint32) []byte {
	record := make([]byte, size)
	binary.LittleEndian.PutUint32(record[4:], size-HeaderSize)
	return record
}
