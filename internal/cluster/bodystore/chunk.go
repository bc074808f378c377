package bodystore

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
)

// The chunk boundaries are not part of any format: other values only lose the sharing with existing chunks.
const (
	// A chunk has at least 2^smallChunkBits bytes, and twice that on average.
	smallChunkBits = 12
	// From largeChunkOffset on chunks are larger, which keeps the log record of an image small.
	largeChunkBits   = 15
	largeChunkOffset = 1 << 20
	maxChunkFactor   = 8
)

const digestSize = 16

// digest names a chunk: the truncated SHA-256 of the caller and the content.
type digest [digestSize]byte

// record is a digest followed by a Zstandard frame of the chunk, as stored and sent. Without
// the frame it is a reference, which asks the recipient to keep a chunk that it should have.
type record []byte

func (record record) getDigest() digest { return digest(record) }

func (record record) isReference() bool { return len(record) == digestSize }

// codec holds the buffers of one goroutine's compression.
type codec struct {
	encoder *zstd.Encoder
	decoder *zstd.Decoder
}

var codecs = sync.Pool{New: func() any {
	// Both constructors fail only for invalid options.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(maxChunkFactor<<largeChunkBits), zstd.WithEncoderCRC(false))
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	return &codec{encoder, decoder}
}}

// gearValues holds a fixed random number for each byte.
var gearValues = func() (values [256]uint64) {
	random := rand.NewPCG(1, 1)
	for index := range values {
		values[index] = random.Uint64()
	}
	return values
}()

// findBoundary returns the size of the first chunk of data. It ends after the first byte, from 2^bits on, at which the
// Gear hash starts with that many zero bits. That hash depends on the last gearWindowBytes, so it skips the bytes before.
func findBoundary(data []byte, bits int) (size int) {
	const gearWindowBytes = 64
	minSize, limit, hash := 1<<bits, uint64(1)<<(64-bits), uint64(0)
	if len(data) <= minSize {
		return len(data)
	}
	for _, value := range data[minSize-gearWindowBytes : minSize] {
		hash = hash<<1 + gearValues[value]
	}
	for index, value := range data[minSize:] {
		if hash = hash<<1 + gearValues[value]; hash < limit {
			return minSize + index + 1
		}
	}
	return len(data)
}

func computeDigest(caller string, chunk []byte) digest {
	var buffer [sha256.BlockSize]byte
	hash := sha256.New()
	hash.Write(append(binary.AppendUvarint(buffer[:0], uint64(len(caller))), caller...))
	hash.Write(chunk)
	return digest(hash.Sum(buffer[:0]))
}

func compressChunk(name digest, chunk []byte) record {
	compressor := codecs.Get().(*codec)
	defer codecs.Put(compressor)
	return compressor.encoder.EncodeAll(chunk, append(make([]byte, 0, digestSize+len(chunk)*3/4), name[:]...))
}

// estimateContentSize returns at least the size of a valid record's chunk.
func (record record) estimateContentSize() int {
	const maxUnstatedSize = 256 // The header of a shorter frame has no size.
	var header zstd.Header
	if len(record) < digestSize || header.Decode(record[digestSize:]) != nil {
		return 0
	}
	return int(min(header.FrameContentSize, maxChunkFactor<<largeChunkBits)) + maxUnstatedSize
}

// appendChunk appends the verified content of stored to body.
func appendChunk(body []byte, caller string, stored record) ([]byte, error) {
	if len(stored) <= digestSize {
		return nil, fmt.Errorf("%w: a chunk has no record", ErrLost)
	}
	decompressor := codecs.Get().(*codec)
	defer codecs.Put(decompressor)
	extended, err := decompressor.decoder.DecodeAll(stored[digestSize:], body)
	if err == nil && computeDigest(caller, extended[len(body):]) != stored.getDigest() {
		err = errors.New("the content has another digest")
	}
	if err != nil {
		return nil, fmt.Errorf("%w: chunk %x: %w", ErrLost, stored.getDigest(), err)
	}
	return extended, nil
}

// splitDigests iterates over concatenated digests.
func splitDigests(digests []byte) iter.Seq[digest] {
	return func(yield func(digest) bool) {
		for name := range slices.Chunk(digests, digestSize) {
			if len(name) < digestSize || !yield(digest(name)) {
				return
			}
		}
	}
}

// getEncodedSize returns the bytes that the record takes in a payload.
func (record record) getEncodedSize() int {
	return protowire.SizeBytes(len(record))
}

// joinRecords returns a payload. The concatenation of two payloads is a payload.
func joinRecords(records []record) []byte {
	size := 0
	for _, added := range records {
		size += added.getEncodedSize()
	}
	payload := make([]byte, 0, size)
	for _, added := range records {
		payload = protowire.AppendBytes(payload, added)
	}
	return payload
}

// splitRecords returns slices of payload.
func splitRecords(payload []byte) (records []record, err error) {
	for len(payload) > 0 {
		size, start := binary.Uvarint(payload)
		if start <= 0 || size < digestSize || size > uint64(len(payload)-start) {
			return nil, fmt.Errorf("record size=%d, expected %d to %d", size, digestSize, len(payload))
		}
		records, payload = append(records, payload[start:][:size]), payload[start+int(size):]
	}
	return records, nil
}
