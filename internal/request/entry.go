package request

import (
	"fmt"

	"github.com/klauspost/compress/zstd"
)

const (
	// Entries in this size range are compressed: one replica pays for that, and every replica
	// receives and writes fewer bytes. A larger entry holds a large prompt, whose compression
	// would delay the shard's other requests. See journal/scale.md.
	minCompressedBytes = 8 << 10
	maxCompressedBytes = 256 << 10
)

// EntryCodec converts between entries and log data. Its zero value is ready for use by one goroutine at a time.
type EntryCodec struct {
	encoder *zstd.Encoder
	decoder *zstd.Decoder
	buffer  []byte
}

// Encode returns the log data of entry.
func (codec *EntryCodec) Encode(entry *Entry) ([]byte, error) {
	data, err := entry.MarshalVT()
	if err != nil || len(data) < minCompressedBytes || len(data) > maxCompressedBytes {
		return data, err
	}
	if codec.encoder == nil {
		codec.encoder, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(maxCompressedBytes), zstd.WithEncoderCRC(false))
		if err != nil {
			return nil, err
		}
	}
	codec.buffer = codec.encoder.EncodeAll(data, codec.buffer[:0])
	return (&Entry{Compressed: codec.buffer}).MarshalVT()
}

// Decode returns the entry in data, which shares no memory with it.
func (codec *EntryCodec) Decode(data []byte) (entry *Entry, err error) {
	entry = &Entry{}
	if err = entry.UnmarshalVT(data); err != nil || len(entry.Compressed) == 0 {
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
	return entry, entry.UnmarshalVT(codec.buffer)
}
