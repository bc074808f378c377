package request

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// Entries in this size range are compressed: one replica pays for that, and every replica
	// receives and writes fewer bytes. A larger entry holds a large prompt, whose compression
	// would delay the shard's other requests. See journal/scale.md.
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
}

// Encode returns the log data of entry.
func (codec *EntryCodec) Encode(entry *Entry) ([]byte, error) {
	size := entry.SizeVT()
	if size < minCompressedBytes || size > maxCompressedBytes {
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
