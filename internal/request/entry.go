package request

import (
	"fmt"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// A shard compresses while its entries exceed this rate. Compression halves the bytes that a leader sends, which
	// limit a very busy cluster, but doubles the time that each replica needs to apply them. See journal/follower-cost.md.
	minCompressedBytesPerSecond = 512 << 10
	// Only entries in this size range are compressed. A larger one holds a large prompt, whose compression
	// would delay the shard's other requests.
	minCompressedBytes = 8 << 10
	maxCompressedBytes = 256 << 10
)

// Field numbers of record.proto.
const (
	entryRecordsField    = 4
	entryCompressedField = 5
	recordOutputsField   = 3
)

// EntryCodec converts between entries and log data. Its zero value is ready for use by one goroutine at a time.
type EntryCodec struct {
	encoder *zstd.Encoder
	decoder *zstd.Decoder
	buffer  []byte
	// byteCount is the size of the entries in one second of the shard clock, and lastByteCount in the one before.
	second                   int64
	byteCount, lastByteCount int
}

// recordEntry adds an entry to the measured rate, and returns true if that calls for compression.
func (codec *EntryCodec) recordEntry(clock int64, size int) bool {
	switch second := clock / time.Second.Microseconds(); second {
	case codec.second:
	case codec.second + 1:
		codec.second, codec.byteCount, codec.lastByteCount = second, 0, codec.byteCount
	default:
		codec.second, codec.byteCount, codec.lastByteCount = second, 0, 0
	}
	codec.byteCount += size
	return max(codec.byteCount, codec.lastByteCount) > minCompressedBytesPerSecond
}

// Encode returns the log data of entry.
func (codec *EntryCodec) Encode(entry *Entry) ([]byte, error) {
	size := entry.SizeVT()
	if !codec.recordEntry(entry.Clock, size) || size < minCompressedBytes || size > maxCompressedBytes {
		return entry.MarshalVT()
	}
	codec.buffer = slices.Grow(codec.buffer[:0], 2*size)[:size]
	_, err := entry.MarshalToSizedBufferVT(codec.buffer)
	if err != nil {
		return nil, err
	}
	if codec.encoder == nil {
		codec.encoder, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(maxCompressedBytes), zstd.WithEncoderCRC(false))
		if err != nil {
			return nil, err
		}
	}
	return (&Entry{Compressed: codec.encoder.EncodeAll(codec.buffer, codec.buffer[size:])}).MarshalVT()
}

// Decode returns the entry in data. The fragments of its Outputs records are
// valid until data changes or the codec is used again. The other records are copies.
func (codec *EntryCodec) Decode(data []byte) (entry *Entry, err error) {
	entry = &Entry{}
	if err = entry.mergeFields(data); err != nil || len(entry.Compressed) == 0 {
		return entry, err
	}
	if codec.decoder == nil {
		if codec.decoder, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)); err != nil {
			return nil, err
		}
	}
	if codec.buffer, err = codec.decoder.DecodeAll(entry.Compressed, codec.buffer[:0]); err != nil {
		return nil, fmt.Errorf("decompress entry of %d bytes: %w", len(data), err)
	}
	entry.Reset()
	return entry, entry.mergeFields(codec.buffer)
}

// mergeFields is UnmarshalVT without a copy of the fields that no state machine retains, which are two thirds of the bytes.
func (entry *Entry) mergeFields(data []byte) error {
	for len(data) > 0 {
		_, _, size := protowire.ConsumeField(data)
		if size < 0 {
			return protowire.ParseError(size)
		}
		unmarshal := entry.UnmarshalVT
		if isTransientField(data[:size]) {
			unmarshal = entry.UnmarshalVTUnsafe
		}
		if err := unmarshal(data[:size]); err != nil {
			return err
		}
		data = data[size:]
	}
	return nil
}

// isTransientField reports whether an encoded field of Entry is Compressed or an Outputs record.
func isTransientField(field []byte) bool {
	number, _, tagSize := protowire.ConsumeTag(field)
	if number != entryRecordsField {
		return number == entryCompressedField
	}
	record, _ := protowire.ConsumeBytes(field[tagSize:])
	operation, _, _ := protowire.ConsumeTag(record)
	return operation == recordOutputsField
}
