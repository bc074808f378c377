package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"
)

// A snapshot stream is a sequence of chunks, each with a 4-byte length and an
// 8-byte checksum. The first is the header, and an empty one ends the stream.
// The recipient answers with one byte once the snapshot is installed.
const (
	chunkHeaderSize = 12
	maxChunkBytes   = 256 << 10
	// snapshotBytesPerSecond leaves network and disk bandwidth for live traffic.
	snapshotBytesPerSecond = 128 << 20
	chunkTimeout           = 10 * time.Second
	confirmationTimeout    = time.Minute
)

type chunkWriter struct {
	ctx        context.Context
	connection net.Conn
	limiter    *rate.Limiter
}

func newChunkWriter(ctx context.Context, connection net.Conn) *chunkWriter {
	return &chunkWriter{ctx, connection, rate.NewLimiter(snapshotBytesPerSecond, 4*maxChunkBytes)}
}

func (w *chunkWriter) Write(data []byte) (int, error) {
	writtenCount := 0
	for chunk := range slices.Chunk(data, maxChunkBytes) {
		if err := w.writeChunk(chunk); err != nil {
			return writtenCount, err
		}
		writtenCount += len(chunk)
	}
	return writtenCount, nil
}

func (w *chunkWriter) writeChunk(chunk []byte) error {
	if err := w.limiter.WaitN(w.ctx, len(chunk)); err != nil {
		return err
	}
	if err := w.connection.SetWriteDeadline(time.Now().Add(chunkTimeout)); err != nil {
		return err
	}
	header := binary.BigEndian.AppendUint32(nil, uint32(len(chunk)))
	buffers := net.Buffers{binary.BigEndian.AppendUint64(header, xxhash.Sum64(chunk))}
	if len(chunk) > 0 {
		buffers = append(buffers, chunk)
	}
	_, err := buffers.WriteTo(w.connection)
	return err
}

// chunkReader returns io.EOF only after the final chunk.
type chunkReader struct {
	connection net.Conn
	buffer     []byte
	unread     []byte
	err        error
}

func (r *chunkReader) Read(destination []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		r.unread, r.err = r.readChunk()
	}
	count := copy(destination, r.unread)
	r.unread = r.unread[count:]
	return count, r.err
}

// readChunk returns data that is valid until the next call.
func (r *chunkReader) readChunk() ([]byte, error) {
	var header [chunkHeaderSize]byte
	if err := readWithTimeout(r.connection, header[:], chunkTimeout); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(header[:]))
	if size > maxChunkBytes {
		return nil, fmt.Errorf("snapshot chunk size=%d, expected at most %d", size, maxChunkBytes)
	}
	r.buffer = slices.Grow(r.buffer[:0], size)[:size]
	if err := readWithTimeout(r.connection, r.buffer, chunkTimeout); err != nil {
		return nil, err
	}
	if expected, actual := binary.BigEndian.Uint64(header[4:]), xxhash.Sum64(r.buffer); actual != expected {
		return nil, fmt.Errorf("snapshot chunk checksum=%016x, expected %016x", actual, expected)
	}
	if size == 0 {
		return nil, io.EOF
	}
	return r.buffer, nil
}

func readWithTimeout(connection net.Conn, destination []byte, timeout time.Duration) error {
	if err := connection.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	_, err := io.ReadFull(connection, destination)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func readConfirmation(connection net.Conn) error {
	return readWithTimeout(connection, make([]byte, 1), confirmationTimeout)
}

func writeConfirmation(connection net.Conn) error {
	_, err := connection.Write([]byte{formatVersion})
	return err
}
